package trial

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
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
	menus  menu.Cache
	left   int // events that it may yet take
	biased bool
}

// add takes the saved or parked events of one block. Those in debug are left out, since
// a trial has no guard against an event that ends its process.
func (r *recording) add(ctx context.Context, was *menu.Menu, sheet *parcel.Sheet, boards int, events parcel.Events) error {
	var blind parcel.Set
	for i, l := range was.Lines {
		if l.Blind {
			blind = blind.Union(parcel.SetOf(i))
		}
	}
	return events(func(stored parcel.Stored) error {
		v, _ := sheet.Find(stored.ID)
		if v.Reason != parcel.Saved && v.Reason != parcel.Parked {
			return nil
		}
		w := <-r.idle
		w.data = append(w.data[:0], stored.Data...)
		e, _ := event.Parse(w.data, sheet.Run, stored.ID, boards)
		if missing := sheet.Mask(e.Offsets); len(missing) > 0 {
			r.idle <- w
			return fmt.Errorf("saved event %d lacks boards %v", e.ID, missing)
		}
		r.biased = r.biased || v.Fired.Intersect(blind).Empty()
		if v.Reason == parcel.Parked {
			v.Fired = v.Passed
		}
		r.start(w, func() Event { return Event{Event: &e, Weight: 1, Classes: was.LineNames(v.Fired)} })
		if r.left--; r.left == 0 {
			return errEnough
		}
		return ctx.Err()
	})
}

func (r *recording) finish(err error, rate float64) (Report, error) {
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
	r := recording{Trial: New(m), left: limit}
	err = archive.Map(ctx, reader, archive.Query{Run: run.Number, Blocks: archive.AllBlocks, Sources: true}, archive.BlocksAtOnce,
		func(ctx context.Context, b api.Block) (*archive.Contents, error) {
			return reader.Read(ctx, b, b.Range())
		},
		func(c *archive.Contents) error {
			for _, share := range c.Shares {
				if err := r.add(ctx, share.Menu, &share.Sheet, detector.Boards, reader.Scan(ctx, c, share.InStream(stream))); err != nil {
					return err
				}
			}
			return nil
		})
	return r.finish(err, run.Rate)
}

// Files tries a menu on up to limit events of exported raw files.
func Files(ctx context.Context, m *menu.Menu, paths []string, limit int) (Report, error) {
	r := recording{Trial: New(m), left: limit}
	for _, path := range paths {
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
	defer func() { _ = file.Close() }() // only read
	reader, err := raw.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	was, err := r.menus.Outline(reader.Sheet.Menu, reader.Menu)
	if err != nil {
		return err
	}
	return r.add(ctx, was, &reader.Sheet, reader.Header.Boards, reader.Events)
}
