package trial

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
)

const everything = `name: all
streams:
  physics: {priority: protected}
  unbiased: {priority: low, prescales: [1, 4]}
lines:
  - {name: hard, stream: physics, stage1: ["any(toy_particles, pt > 20)"]}
  - {name: blind, stream: unbiased, sample: 1}
`

// tryExport tries that menu on its raw export of a stream. The events have a particle of each pt, and are in debug if it is negative.
func tryExport(t *testing.T, stream string, level int, pts ...float64) Report {
	m := menutest.Parse(t, everything)
	front := raw.Front{Header: raw.Header{Boards: menutest.Boards, Stream: stream}, Menu: m.Text, Sheet: parcel.Sheet{Fill: 1, Setting: parcel.Setting{Menu: m.Version, Level: level}}}
	front.Header.Run, front.Header.Menu, front.Header.Level = 1, m.Version, level
	for id, pt := range pts {
		lines, reason := parcel.SetOf(1), parcel.Saved
		if math.Abs(pt) > 20 {
			lines = parcel.SetOf(0, 1)
		}
		if pt < 0 {
			reason = parcel.Debug
		}
		front.Sheet.Add(parcel.Verdict{Range: ids.One(uint64(id)), Outcome: parcel.Outcome{Reason: reason, Passed: lines, Fired: lines, Streams: m.StreamsOf(lines)}, Held: true})
	}
	var file strings.Builder
	err := raw.Write(&file, front, func(add func(parcel.Stored) error) (err error) {
		for id := 0; id < len(pts) && err == nil; id++ {
			err = add(parcel.Stored{ID: uint64(id), Data: menutest.Event{Pt: []float64{math.Abs(pts[id])}}.Bytes(1, uint64(id))})
		}
		return err
	})
	path := filepath.Join(t.TempDir(), "0.raw")
	if err == nil {
		err = os.WriteFile(path, []byte(file.String()), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{path}, 10)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestASampleHasItsStreamsEventsInDebug(t *testing.T) {
	if r := tryExport(t, "unbiased", 0, 1, -30); !r.Unbiased || r.Lines[0].Saved != 0.5 {
		t.Errorf("got\n%s", r)
	}
	run := archivetest.Example(t)
	var debug uint64
	for _, b := range run.Blocks {
		debug += b.Sheet.Counts().Debug
	}
	m := menutest.Parse(t, string(reco.ReferenceMenu(0, false)))
	if r, err := Run(t.Context(), Menus{Tried: m}, run.Serve(t).Reader, 0, archive.DebugStream, 1000); err != nil || uint64(r.Events) != debug || r.Unbiased {
		t.Errorf("%d events are in debug; got %v and\n%s", debug, err, r)
	}
}

func TestASampleIsWeightedForItsPrescales(t *testing.T) {
	if r := tryExport(t, "unbiased", 1, 1, 30); !r.Unbiased || r.Lines[0].Saved != 0.2 {
		t.Errorf("got\n%s", r)
	}
}

func TestAStreamThatNoBlindLineFeedsIsBiased(t *testing.T) {
	if r := tryExport(t, "physics", 0, 30, 40); r.Unbiased {
		t.Errorf("got\n%s", r)
	}
}

func TestTheInputRateOfRealBoardsIsMeasured(t *testing.T) {
	run := model.RunInfo{Run: model.Run{Period: model.Period{External: true, Rate: 5000, Block: 2 * time.Second}}, Blocks: 3, IDs: ids.Range{First: 100, End: 3100}}
	if rate := inputRate(run); rate != 500 {
		t.Errorf("the rate is %v", rate)
	}
}
