package trial

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site/scenario"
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
func Generated(ctx context.Context, releases release.Source, menus Menus, sc scenario.Scenario) (Report, error) {
	boards := sc.Detector.Boards
	library, err := collision.NewLibrary(sc, 0, boards)
	if err != nil {
		return Report{}, err
	}
	t, err := New(releases, menus)
	if err != nil {
		return Report{}, err
	}
	for i, weight := range weigh(library) {
		if weight == 0 || ctx.Err() != nil {
			continue
		}
		data := <-t.idle
		t.start(ctx, data, func() Event {
			*data = (*data)[:0]
			for board := range boards {
				*data = event.AppendFragment(*data, uint16(board), 1, uint64(i), 0, library.Payload(i, board))
			}
			c := judge.Case{Stored: parcel.Stored{ID: uint64(i), Data: *data}, Fill: 1, Boards: boards}
			return Event{Case: c, Weight: weight, Classes: []string{processNames[library.Truth(i).Process]}}
		})
	}
	report, err := t.Finish()
	report.Unbiased, report.Rate = true, sc.Rate
	return report, cmp.Or(ctx.Err(), err)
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

// Run tries a menu on up to limit events that a run saved to a stream, or that are in archive.ParkedSample.
func Run(ctx context.Context, menus Menus, reader *archive.Reader, number ids.Run, stream string, limit int) (Report, error) {
	run, err := reader.Run(ctx, number)
	if err == nil {
		err = reader.CheckStream(ctx, run, stream)
	}
	if err != nil {
		return Report{}, err
	}
	report, err := recorded(ctx, reader.Releases, menus, limit, func(s *sample) error {
		s.debug = stream != "" // all saved events together serve to measure what the usual ones cost
		return s.readRun(ctx, reader, run.Number, stream)
	})
	if report.Unbiased {
		report.Rate = inputRate(run)
	}
	return report, err
}

// inputRate is the generator's rate, or the mean of real boards. A run of those records only the site's highest.
func inputRate(run model.RunInfo) float64 {
	if !run.External || run.Blocks == 0 {
		return run.Rate
	}
	return float64(run.IDs.Len()) / (float64(run.Blocks) * run.Block.Seconds())
}

// Files tries a menu on up to limit events of exported raw files.
func Files(ctx context.Context, releases release.Source, menus Menus, paths []string, limit int) (Report, error) {
	return recorded(ctx, releases, menus, limit, func(s *sample) error { return s.readFiles(ctx, paths) })
}

// ErrEmpty means that a recorded sample holds no event to try a menu on.
var ErrEmpty = errors.New("the sample has no saved events")

// recorded is a trial on stored events. The classes are the lines that selected them.
func recorded(ctx context.Context, releases release.Source, menus Menus, limit int, read func(*sample) error) (Report, error) {
	t, err := New(releases, menus)
	if err != nil {
		return Report{}, err
	}
	s := &sample{left: uint64(limit), debug: true, take: func(c judge.Case, v parcel.Verdict, from streams) error {
		if v.Reason == parcel.Parked {
			v.Fired = v.Passed
		}
		weight := weightOf(c.Menu, v, c.Setting.Level, from)
		data := <-t.idle
		*data = append((*data)[:0], c.Data...)
		c.Data = *data
		t.start(ctx, data, func() Event { return Event{Case: c, Weight: weight, Classes: c.Menu.LineNames(v.Fired)} })
		return nil
	}}
	readErr := read(s)
	report, err := t.Finish()
	if err = cmp.Or(readErr, err); err == nil && report.Events == 0 {
		err = ErrEmpty
	}
	report.Unbiased = !s.biased
	return report, err
}
