package export_test

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/replay"
)

// exportColumns writes a stream's tables, and returns each column's values as text, by event.
func exportColumns(t *testing.T, c *archivetest.Cluster, change func(*export.Config)) map[string]map[uint64]string {
	t.Helper()
	columns, cfg := map[string]map[uint64]string{}, config(t, c, export.Parquet)
	cfg.Stream, cfg.Progress = "muons", func(f export.File) {
		data, err := os.ReadFile(f.Path)
		if err != nil {
			t.Error(err)
			return
		}
		r := parquet.NewReader(bytes.NewReader(data))
		for row := (map[string]any{}); r.Read(&row) == nil; row = map[string]any{} {
			id := reflect.ValueOf(row["event"]).Convert(reflect.TypeFor[uint64]()).Uint()
			for name, value := range row {
				if columns[name] == nil {
					columns[name] = map[uint64]string{}
				} else if _, twice := columns[name][id]; twice {
					t.Errorf("event %d is there twice", id)
				}
				columns[name][id] = fmt.Sprint(value)
			}
		}
	}
	if change != nil {
		change(&cfg)
	}
	if _, err := export.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	return columns
}

func TestSummariesHaveTheValuesOfWholeEvents(t *testing.T) {
	twin := exportColumns(t, archivetest.TakeKeeping(t, "").Serve(t), func(c *export.Config) { c.Payloads = []int{22, 23} })
	run := archivetest.TakeKeeping(t, archivetest.Turbo)
	// No program has these algorithms, so none can have been run.
	run.Menus[0].Text = bytes.ReplaceAll(run.Menus[0].Text, []byte("vertices"), []byte("retired"))
	got := exportColumns(t, run.Serve(t), nil)
	for name, values := range got {
		if !slices.Contains([]string{"menu", "saved_whole", "kept_boards", "n_kept_boards"}, name) && !reflect.DeepEqual(values, twin[name]) {
			t.Errorf("column %s has %v, and the twin's %v", name, values, twin[name])
		}
	}
	for _, name := range []string{"dimuons_mass", "muons_pt", "payload_23", "weight_jpsi", "beam_ns", "masked_boards"} {
		if len(got[name]) < 20 {
			t.Errorf("column %s has %d rows", name, len(got[name]))
		}
	}
	kinds := map[string]int{}
	for id, whole := range got["saved_whole"] {
		kinds[whole+got["kept_boards"][id]]++
	}
	if got["tracks_pt"] != nil || got["payload_21"] != nil || len(kinds) != 2 || kinds["true[22 23]"] == 0 || kinds["false[22 23]"] == 0 {
		t.Errorf("the table has what the stream does not keep, or the wrong kinds of row: %v", kinds)
	}
}

func TestAStreamMayChangeFromWholeEventsToSummariesInARun(t *testing.T) {
	twin := exportColumns(t, archivetest.TakeKeeping(t, "").Serve(t), func(c *export.Config) { c.Payloads = []int{3, 22} })
	run := archivetest.TakeKeeping(t, "", archivetest.Turbo)
	run.Split()
	got := exportColumns(t, run.Serve(t), func(c *export.Config) {
		c.Payloads, c.Columns = []int{3}, []string{"event", "menu", "dimuons_mass", "payload_22"}
	})
	if !reflect.DeepEqual(got["dimuons_mass"], twin["dimuons_mass"]) || !reflect.DeepEqual(got["payload_22"], twin["payload_22"]) {
		t.Errorf("the masses are %v, and the twin's %v", got["dimuons_mass"], twin["dimuons_mass"])
	}
	for id, version := range got["menu"] {
		if whole := version == run.Menus[0].Version; whole != (got["kept_boards"][id] == "[3 22 23]") || whole != (got["payload_3"][id] == twin["payload_3"][id]) {
			t.Errorf("event %d, of menu %s, has the boards %s", id, version, got["kept_boards"][id])
		}
	}
}

func TestATableWithSummariesDoesNotSayWhichCandidatesFired(t *testing.T) {
	got := exportColumns(t, archivetest.TakeKeeping(t, "", archivetest.Turbo).Serve(t), nil)
	if marks := got["dimuons_fired_jpsi"]; marks != nil || got["dimuons_mass"] == nil {
		t.Errorf("no summary has marks, and yet the table gives %v", marks)
	}
}

func TestWholeEventsOfAStreamWithSummariesStandForAllOfIt(t *testing.T) {
	run := archivetest.TakeKeeping(t, archivetest.Turbo)
	c := run.Serve(t)
	got := exportColumns(t, c, func(c *export.Config) { c.Stream = "" })
	var shares, summarised uint64
	for id, fired := range got["line_jpsi"] {
		want := "0"
		if fired == "true" && got["stream_muons"][id] == "true" {
			want, shares = "4", shares+1
		}
		if got["weight_jpsi"][id] != want {
			t.Errorf("event %d has the weight %s, want %s", id, got["weight_jpsi"][id], want)
		}
	}
	for _, b := range run.Blocks {
		summarised += b.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Summarised }).Len()
	}
	tally, err := replay.Cluster(t.Context(), c.Reader, archivetest.Number, ids.Range{End: 9}, "", replay.Options{Workers: 1})
	if err != nil || shares == 0 || tally.Events != uint64(len(got["event"])) || tally.Differing > 0 || tally.NotReplayable != summarised || summarised == 0 {
		t.Errorf("%d events are in the share, and %d are summarised; replay gives %+v: %v", shares, summarised, tally, err)
	}
	cfg := config(t, c, export.ROOT)
	cfg.Stream, cfg.Payloads = "muons", []int{3, 22}
	if _, err := export.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "does not keep boards 3") {
		t.Errorf("asking for a board that was left out gives %v", err)
	}
}

func TestADeadBoardLeavesNoMoreInQuarantineThanTheStreamsKeep(t *testing.T) {
	inQuarantine := func(keep string) (_ *archivetest.Cluster, _ map[string]map[uint64]string, bytes int) {
		sc := archivetest.Scenario()
		sc.Bad.Missing = 0.9
		run, err := archivetest.TakeUnder(sc, archivetest.TakeKeeping(t, keep).Menus, func(int) int { return 0 })
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range run.Blocks {
			for _, e := range b.Events {
				if v, _ := b.Sheet.Find(e.ID); v.Reason == parcel.Incomplete && v.Streams == parcel.SetOf(run.Menus[0].StreamNumber("muons")) {
					bytes += e.Bytes()
				}
			}
		}
		c := run.Serve(t)
		return c, exportColumns(t, c, func(c *export.Config) { c.Stream, c.Payloads = "quarantine", []int{22} }), bytes
	}
	_, twin, wholeBytes := inQuarantine("")
	c, got, bytes := inQuarantine(", keep: {tables: [dimuons, muons], boards: 22}")
	if bytes == 0 || bytes > wholeBytes/4 {
		t.Errorf("quarantine has %d bytes for the stream, and %d if it saves whole events", bytes, wholeBytes)
	}
	for _, name := range []string{"event", "beam_ns", "missing_boards", "dimuons_mass", "muons_pt", "failed_muons", "payload_22", "weight_jpsi", "stream_muons"} {
		if len(got[name]) < 20 || !reflect.DeepEqual(got[name], twin[name]) {
			t.Errorf("column %s has %v, and the twin's %v", name, got[name], twin[name])
		}
	}
	ofStream, summaries := exportColumns(t, c, nil), uint64(0)
	for id, only := range got["summary_only"] {
		if only == "true" {
			summaries++
		}
		if only == "true" && got["failed_tracks"][id] != "true" || ofStream["event"][id] != "" || (got["kept_boards"][id] == "[]") != (got["n_payload_22"][id] == "0") {
			t.Errorf("incomplete event %d is among its stream's rows, or seems to have what was left out", id)
		}
	}
	tally, err := replay.Cluster(t.Context(), c.Reader, archivetest.Number, ids.Range{End: 9}, "quarantine", replay.Options{Workers: 1})
	if err != nil || summaries == 0 || tally.NotReplayable != summaries || tally.Events+summaries != uint64(len(got["event"])) || tally.Differing > 0 {
		t.Errorf("quarantine has %d summaries, and replay gives %+v: %v", summaries, tally, err)
	}
}

func TestASummaryThatLacksWhatItsStreamKeepsIsNotExported(t *testing.T) {
	for want, spoil := range map[string]func(*parcel.Stored){
		"lacks board 22":          func(e *parcel.Stored) { e.Data = nil },
		"lacks the table dimuons": func(e *parcel.Stored) { e.Summary = summary.Begin(nil, 0) },
	} {
		run := archivetest.TakeKeeping(t, archivetest.Turbo)
		b := &run.Blocks[0]
		spoil(&b.Events[b.Place(b.First(t, parcel.Summarised).First)])
		c := run.Serve(t)
		cfg := config(t, c, export.ROOT)
		cfg.Stream = "muons"
		_, err := export.Run(t.Context(), cfg)
		_, listErr := c.Reader.Summaries(t.Context(), c.Block(0), "")
		if err == nil || listErr == nil || !strings.Contains(err.Error(), want) || !strings.Contains(listErr.Error(), want) {
			t.Errorf("want %q, got %v and %v", want, err, listErr)
		}
	}
}

// crowdedBlock serves a block in which one event in 30 has a summary with two muons and their pair. With several levels, the
// block's slices take those in turn.
func crowdedBlock(t testing.TB, summaries uint64, levels int) *archivetest.Cluster {
	run := archivetest.TakeKeeping(t, ", keep: {tables: [dimuons, muons]}")
	run.Blocks = run.Blocks[:1]
	b := &run.Blocks[0]
	kept := b.First(t, parcel.Summarised)
	shares := make([]parcel.Parcel, levels)
	for i := range shares {
		shares[i].Sheet = b.Sheet.Restrict(nil)
		shares[i].Sheet.Level = i
	}
	values := make([]float64, 14)
	for n := range summaries {
		p, id := &shares[n/33%uint64(levels)], 30*n
		for i := range values {
			values[i] = float64(id) + 1/float64(3+uint64(i)+n%977)
		}
		kept.Range = ids.One(id)
		p.Sheet.Add(kept)
		p.Sheet.Add(parcel.Verdict{Range: ids.Range{First: id + 1, End: id + 30}, Outcome: parcel.Outcome{Reason: parcel.Stage1}})
		p.Events = append(p.Events, parcel.Stored{ID: id, Summary: summary.AppendTable(summary.AppendTable(summary.Begin(nil, int64(id)), 0, 7, values[:7]), 1, 7, values)})
	}
	if b.Parcel, b.Cut.First, b.Cut.End = shares[0], 0, 30*summaries; levels > 1 {
		b.Second = &shares[1]
	}
	return run.Serve(t)
}

func TestTheRowsOfALargeBlockAreInOrder(t *testing.T) {
	const summaries = 50_000
	c := crowdedBlock(t, summaries, 2)
	for format, read := range map[export.Format]func(string) ([]record, error){
		export.ROOT:    readROOT,
		export.Parquet: func(path string) ([]record, error) { return parquet.ReadFile[record](path) },
	} {
		var path string
		cfg := config(t, c, format)
		cfg.Stream, cfg.Progress = "muons", func(f export.File) { path = f.Path }
		if _, err := export.Run(t.Context(), cfg); err != nil {
			t.Fatal(err)
		}
		rows, err := read(path)
		if err != nil || len(rows) != summaries {
			t.Fatalf("%s has %d rows: %v", path, len(rows), err)
		}
		for n, r := range rows {
			if r.Event != 30*uint64(n) || len(r.Masses) != 1 || uint64(r.Masses[0]) != r.Event {
				t.Fatalf("row %d of %s is %+v", n, path, r)
			}
		}
	}
}

func BenchmarkAMillionSummaries(b *testing.B) {
	const summaries = 1_000_000
	c := crowdedBlock(b, summaries, 1)
	for _, format := range []export.Format{export.ROOT, export.Parquet} {
		b.Run(string(format), func(b *testing.B) {
			var path string
			for b.Loop() {
				cfg := export.Config{Reader: c.Reader, Blocks: ids.One(0), Stream: "muons", Format: format, Dir: b.TempDir(), Workers: 1, Progress: func(f export.File) { path = f.Path }}
				if result, err := export.Run(b.Context(), cfg); err != nil || result.Events != summaries {
					b.Fatalf("%+v: %v", result, err)
				}
			}
			b.ReportMetric(summaries*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
			info, err := os.Stat(path)
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(info.Size())/summaries, "bytes/row")
		})
	}
}
