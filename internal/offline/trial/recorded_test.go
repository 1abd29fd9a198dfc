package trial

import (
	"math"
	"os"
	"path/filepath"
	"slices"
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
	return tryExportOf(t, everything, stream, level, pts...)
}

// tryExportOf is tryExport for a variant of that menu. The export has only the events that are saved whole.
func tryExportOf(t *testing.T, text, stream string, level int, pts ...float64) Report {
	m := menutest.Parse(t, text)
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
		o := parcel.Outcome{Reason: reason, Passed: lines, Fired: lines}
		if o.Streams, o.Summaries = m.Route(lines, 1, uint64(id)); stream == "" && (pt < 0 || !o.Streams.Empty()) || o.Streams.Has(m.StreamNumber(stream)) {
			front.Sheet.Add(parcel.Verdict{Range: ids.One(uint64(id)), Outcome: o, Held: true})
		}
	}
	var file strings.Builder
	err := raw.Write(&file, front, func(add func(parcel.Stored) error) (err error) {
		for id := 0; id < len(pts) && err == nil; id++ {
			if _, saved := front.Sheet.Find(uint64(id)); saved {
				err = add(parcel.Stored{ID: uint64(id), Data: menutest.Event{Pt: []float64{math.Abs(pts[id])}}.Bytes(1, uint64(id))})
			}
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
	r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{path}, len(pts))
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

func TestAWholeShareStandsForItsStreamsSummaries(t *testing.T) {
	pts := slices.Repeat([]float64{30, -30, 1, 1, 1, 1, 1, 1, 1, 1}, 400)
	summarising := strings.Replace(everything, "prescales: [1, 4]", "keep: {tables: [toy_particles]}, whole_one_in: 5", 1)
	for _, stream := range []string{"", "unbiased"} {
		if r := tryExportOf(t, summarising, stream, 0, pts...); !r.Unbiased || math.Abs(r.Lines[0].Saved-0.2) > 0.03 {
			t.Errorf("one event in five is hard, and the export of stream %q gives\n%s", stream, r)
		}
	}
}

func TestABlindLineThatKeepsOnlySummariesMakesNoSampleUnbiased(t *testing.T) {
	summarising := strings.Replace(everything, "prescales: [1, 4]", "keep: {boards: 0}", 1)
	if r := tryExportOf(t, summarising, "", 0, 1, 30, 1, 40); r.Unbiased {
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
