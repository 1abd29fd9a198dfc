package trial

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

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
	weights := make([]float64, library.Len())
	for id := range uint64(weighingIDs) {
		weights[library.Pick(id)]++
	}
	t := New(m)
	var data []byte
	for i := 0; i < len(weights) && ctx.Err() == nil; i++ {
		if weights[i] == 0 {
			continue
		}
		data = data[:0]
		for board := range boards {
			data = event.AppendFragment(data, uint16(board), 1, uint64(i), 0, library.Payload(i, board))
		}
		e, _ := event.Parse(data, 1, uint64(i), boards)
		t.Add(Event{Event: &e, Weight: weights[i], Classes: []string{processNames[library.Truth(i).Process]}})
	}
	report := t.Finish()
	report.Unbiased, report.Rate = true, sc.Rate
	return report, ctx.Err()
}

// ErrEmpty means that a recorded sample holds no event to try a menu on.
var ErrEmpty = errors.New("the sample has no saved events")

// errEnough ends the reading of a recorded sample.
var errEnough = errors.New("the sample is large enough")

// recording is a trial on saved events. The classes are the lines that saved them.
type recording struct {
	*Trial
	menus  menu.Cache
	limit  int
	biased bool
}

// add takes the saved events of one block. Those in debug are left out, since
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
		if v.Reason != parcel.Saved {
			return nil
		}
		e, _ := event.Parse(stored.Data, sheet.Run, stored.ID, boards)
		if missing := sheet.Mask(e.Offsets); len(missing) > 0 {
			return fmt.Errorf("saved event %d lacks boards %v", e.ID, missing)
		}
		r.biased = r.biased || v.Fired.Intersect(blind).Empty()
		if r.Add(Event{Event: &e, Weight: 1, Classes: was.LineNames(v.Fired)}); r.sums.Events >= r.limit {
			return errEnough
		}
		return ctx.Err()
	})
}

func (r *recording) finish(err error, rate float64) (Report, error) {
	if err != nil && !errors.Is(err, errEnough) {
		return Report{}, err
	}
	report := r.Finish()
	if report.Events == 0 {
		return Report{}, ErrEmpty
	}
	if report.Unbiased = !r.biased; report.Unbiased {
		report.Rate = rate
	}
	return report, nil
}

// Run tries a menu on up to limit events that a run saved to a stream.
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
	r := recording{Trial: New(m), limit: limit}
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
	r := recording{Trial: New(m), limit: limit}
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
