package trial

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// weighingIDs is the length of beam over which a library's collisions are weighed.
const weighingIDs = 50_000_000

var processNames = map[collision.Process]string{
	collision.Quiet: "quiet", collision.CharmBackground: "charm background", collision.MuonBackground: "muon background",
	collision.JetBackground: "jet background", collision.PhotonBackground: "photon background",
	collision.Charm: "charm", collision.JPsi: "J/psi", collision.Upsilon: "Upsilon", collision.Z: "Z",
	collision.Jet: "jet", collision.Photon: "photon", collision.FromFile: "from files",
}

// Generated tries a menu on every collision of a scenario's library, each
// weighted by how often the beam shows it. The classes are the true processes.
func Generated(ctx context.Context, m *menu.Menu, sc scenario.Scenario) (Report, error) {
	boards := sc.Detector.Boards
	library, err := collision.NewLibrary(sc, 0, boards)
	if err != nil {
		return Report{}, err
	}
	t := New(m)
	for i, weight := range weigh(library) {
		if weight == 0 || ctx.Err() != nil {
			continue
		}
		w := <-t.idle
		t.start(w, func() Event {
			w.data = w.data[:0]
			for board := range boards {
				w.data = event.AppendFragment(w.data, uint16(board), 1, uint64(i), 0, library.Payload(i, board))
			}
			e, _ := event.Parse(w.data, 1, uint64(i), boards)
			return Event{Event: &e, Weight: weight, Classes: []string{processNames[library.Truth(i).Process]}}
		})
	}
	report := t.Finish()
	report.Unbiased, report.Rate = true, sc.Rate
	return report, ctx.Err()
}

// weigh counts how often the beam shows each collision.
func weigh(library *collision.Library) []float64 {
	parts := make([][]float64, runtime.GOMAXPROCS(0))
	var counting sync.WaitGroup
	for i := range parts {
		parts[i] = make([]float64, library.Len())
		counting.Go(func() {
			for id := i; id < weighingIDs; id += len(parts) {
				parts[i][library.Pick(uint64(id))]++
			}
		})
	}
	counting.Wait()
	for _, part := range parts[1:] {
		for i, n := range part {
			parts[0][i] += n
		}
	}
	return parts[0]
}

// ErrEmpty means that a recorded sample holds no event to try a menu on.
var ErrEmpty = errors.New("the sample has no saved events")

// errEnough ends the reading of a recorded sample.
var errEnough = errors.New("the sample is large enough")

// recording is a trial on saved events. The classes are the lines that saved them.
type recording struct {
	*Trial
	menus   menu.Cache
	reading *errgroup.Group
	left    uint64 // events that it may yet take
	biased  bool
}

func newRecording(ctx context.Context, m *menu.Menu, limit int) (*recording, context.Context) {
	r := &recording{Trial: New(m), left: uint64(limit)}
	r.reading, ctx = errgroup.WithContext(ctx)
	r.reading.SetLimit(archive.BlocksAtOnce())
	return r, ctx
}

// choose takes the first saved or parked events among those offered, as far as the limit. Those in
// debug are left out, since a trial has no guard against an event that ends its process.
func (r *recording) choose(was *menu.Menu, sheet *parcel.Sheet, offered ids.Set) (chosen ids.Set) {
	var blind parcel.Set
	for i, l := range was.Lines {
		if l.Blind {
			blind = blind.Union(parcel.SetOf(i))
		}
	}
	for _, v := range sheet.Verdicts {
		if v.Reason != parcel.Saved && v.Reason != parcel.Parked {
			continue
		}
		for _, part := range offered.Within(v.Range) {
			if part.End = part.First + min(part.Len(), r.left); !part.Empty() {
				chosen.Add(part)
				r.left, r.biased = r.left-part.Len(), r.biased || v.Fired.Intersect(blind).Empty()
			}
		}
	}
	return chosen
}

// add judges the chosen events of one sheet. Several may run at once.
func (r *recording) add(ctx context.Context, was *menu.Menu, sheet *parcel.Sheet, boards int, chosen ids.Set, events parcel.Events) error {
	return events(func(stored parcel.Stored) error {
		if !chosen.Has(stored.ID) {
			return ctx.Err()
		}
		v, _ := sheet.Find(stored.ID)
		w := <-r.idle
		w.data = append(w.data[:0], stored.Data...)
		e, _ := event.Parse(w.data, sheet.Run, stored.ID, boards)
		if missing := sheet.Mask(e.Offsets); len(missing) > 0 {
			r.idle <- w
			return fmt.Errorf("saved event %d lacks boards %v", e.ID, missing)
		}
		if v.Reason == parcel.Parked {
			v.Fired = v.Passed
		}
		r.start(w, func() Event { return Event{Event: &e, Weight: 1, Classes: was.LineNames(v.Fired)} })
		return ctx.Err()
	})
}

// enough is errEnough once the limit is reached.
func (r *recording) enough() error {
	if r.left == 0 {
		return errEnough
	}
	return nil
}

func (r *recording) finish(err error, rate float64) (Report, error) {
	err = cmp.Or(r.reading.Wait(), err)
	report := r.Finish()
	if err != nil && !errors.Is(err, errEnough) {
		return Report{}, err
	}
	if report.Events == 0 {
		return Report{}, ErrEmpty
	}
	if report.Unbiased = !r.biased; report.Unbiased {
		report.Rate = rate
	}
	return report, nil
}

// Run tries a menu on up to limit events that a run saved to a stream, or that are in archive.ParkedSample.
func Run(ctx context.Context, m *menu.Menu, reader *archive.Reader, number uint32, stream string, limit int) (Report, error) {
	run, err := reader.Run(ctx, number)
	if err == nil {
		err = reader.CheckStream(ctx, run, stream)
	}
	if err != nil {
		return Report{}, err
	}
	detector, err := reader.Detector(ctx, run.Number)
	if err != nil {
		return Report{}, err
	}
	r, ctx := newRecording(ctx, m, limit)
	err = archive.Map(ctx, reader, archive.Query{Run: run.Number, Blocks: archive.AllBlocks, Sources: true}, archive.BlocksAtOnce(),
		func(ctx context.Context, b api.Block) (*archive.Contents, error) {
			return reader.Read(ctx, b, b.Range())
		},
		func(c *archive.Contents) error {
			for _, share := range c.Shares {
				chosen := r.choose(share.Menu, &share.Sheet, share.InStream(stream))
				r.reading.Go(func() error {
					return r.add(ctx, share.Menu, &share.Sheet, detector.Boards, chosen, reader.Scan(ctx, c, chosen))
				})
			}
			return r.enough()
		})
	return r.finish(err, run.Rate)
}

// Files tries a menu on up to limit events of exported raw files.
func Files(ctx context.Context, m *menu.Menu, paths []string, limit int) (Report, error) {
	r, ctx := newRecording(ctx, m, limit)
	for _, path := range paths {
		if err := cmp.Or(ctx.Err(), r.enough()); err != nil {
			return r.finish(err, 0)
		}
		if err := r.addFile(ctx, path); err != nil {
			return r.finish(fmt.Errorf("%s: %w", path, err), 0)
		}
	}
	return r.finish(nil, 0)
}

func (r *recording) addFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var was *menu.Menu
	reader, err := raw.NewReader(bufio.NewReader(file))
	if err == nil {
		was, err = r.menus.Outline(reader.Sheet.Menu, reader.Menu)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	chosen := r.choose(was, &reader.Sheet, reader.Sheet.Held())
	r.reading.Go(func() error {
		if err := errors.Join(r.add(ctx, was, &reader.Sheet, reader.Header.Boards, chosen, reader.Events), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return nil
}
