package menu_test

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func keeping(t *testing.T, keys string) *menu.Menu {
	t.Helper()
	return menutest.Parse(t, menutest.Keeping(keys))
}

func TestABadKeepIsRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"whole_one_in: 5":                           "has no `keep`",
		"keep: {}":                                  "keeps nothing",
		"keep: {tables: []}":                        "keeps nothing",
		"keep: null":                                "keeps nothing",
		"keep: [toy_sum]":                           "`key: value` pairs",
		"keep: {columns: [pt]}":                     "unknown key",
		"keep: {tables: [toy_nothing]}":             "no algorithm \"toy_nothing\"",
		"keep: {boards: 3-1}":                       "boards",
		"keep: {tables: toy_sum}, whole_one_in: 0":  "whole number",
		"keep: {tables: [[toy_sum]]}":               "one value",
		"keep: {tables: toy_sum}, whole_one_in: no": "whole_one_in",
	} {
		if _, err := menu.Parse("m", []byte(menutest.Keeping(keys))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", keys, err, want)
		}
	}
	if m := keeping(t, "keep: {boards: 1-2}"); m.Fits(3) != nil || m.Fits(2) == nil {
		t.Errorf("boards 1-2 on detectors of 3 and 2 boards: %v, %v", m.Fits(3), m.Fits(2))
	}
}

func TestTheVersionCoversWhatIsKeptAndStageOneDoesNot(t *testing.T) {
	plain, seen := keeping(t, ""), map[string]bool{}
	for _, keys := range []string{"", "keep: {tables: toy_sum}", "keep: {tables: [toy_sum, toy_fragile]}", "keep: {boards: 0}", "keep: {boards: 0-1}", "keep: {boards: 0}, whole_one_in: 7"} {
		m := keeping(t, keys)
		if _, err := m.Deciding(plain); err != nil || seen[m.Version] {
			t.Errorf("%q has the version of another menu, or another stage one: %v", keys, err)
		}
		if seen[m.Version] = true; menutest.Parse(t, string(m.Text)).Version != m.Version {
			t.Errorf("%q: a copy of the stored text has another version", keys)
		}
	}
	if !seen[keeping(t, "keep: {tables: [toy_fragile, toy_sum, toy_sum]}").Version] || !seen[keeping(t, "keep: {boards: [1, 0]}").Version] {
		t.Error("the version depends on the order of tables or boards")
	}
}

func TestAnOutlineDescribesSummariesWithoutTheAlgorithms(t *testing.T) {
	m := keeping(t, "keep: {tables: [toy_sum, toy_particles], boards: 1}, whole_one_in: 3")
	text := strings.ReplaceAll(string(m.Text), "toy_sum", "toy_sun") // which this program lacks
	outline, err := menu.Outline(m.Version, []byte(text))
	want := []menu.KeptTable{{Name: "toy_particles", Columns: []string{"pt"}}, {Name: "toy_sun", Columns: []string{"sum", "highest"}}}
	if err != nil || !reflect.DeepEqual(outline.KeptTables, want) || *outline.Streams[0].Keep != *m.Streams[0].Keep {
		t.Errorf("got %+v: %v", outline, err)
	}
}

// summarise judges an event, and decodes its summary.
func summarise(t *testing.T, m *menu.Menu, e menutest.Event) (o parcel.Outcome, s summary.Summary) {
	t.Helper()
	ev := menutest.NewEvaluator(m, menutest.Boards)
	o = ev.Full(e.View(1, 1), parcel.Setting{})
	if encoded := ev.Summary(5); (encoded == nil) != o.Summaries.Empty() || encoded != nil && s.Decode(encoded) != nil {
		t.Fatalf("%+v has the summary %x", o, encoded)
	}
	return o, s
}

func TestEachStreamIsServed(t *testing.T) {
	m := keeping(t, "keep: {tables: [toy_sum, toy_fragile]}")
	for name, c := range map[string]struct {
		event menutest.Event
		want  parcel.Outcome
	}{
		"rejected": {menutest.Event{Pt: []float64{2, 2}}, parcel.Outcome{Reason: parcel.Stage2, Passed: menutest.Soft}},
		"summarised": {menutest.Event{Pt: []float64{3, 4}},
			parcel.Outcome{Reason: parcel.Summarised, Passed: menutest.Soft, Fired: menutest.Soft, Summaries: menutest.Extra}},
		"saved too": {menutest.Event{Pt: []float64{30}},
			parcel.Outcome{Reason: parcel.Saved, Passed: menutest.Hard, Fired: menutest.Hard, Streams: menutest.Physics, Summaries: menutest.Extra}},
		"a kept table fails": {menutest.Event{Pt: []float64{30}, Fault: menutest.Panic, InFragile: true},
			parcel.Outcome{Reason: parcel.Debug, Passed: menutest.Hard, Fired: menutest.Hard, Failed: menutest.Hard, Streams: menutest.Physics, Summaries: menutest.Extra}},
		"it would fail, and is not needed": {menutest.Event{Pt: []float64{2, 2}, Fault: menutest.Panic, InFragile: true},
			parcel.Outcome{Reason: parcel.Stage2, Passed: menutest.Soft}},
	} {
		got, s := summarise(t, m, c.event)
		if got != c.want {
			t.Errorf("%s: got %+v", name, got)
		} else if !got.Summaries.Empty() && (s.BeamNs != 5 || s.Find(0).Failed != c.event.InFragile || s.Find(1).At(0, 1) != slices.Max(c.event.Pt)) {
			t.Errorf("%s: its summary is %+v", name, s)
		}
	}
	if lines := m.LinesNeeding("toy_fragile"); lines != m.AllLines() {
		t.Errorf("only lines %v are said to need a table that all their streams keep", lines)
	}
}

func TestASummaryHasOnlyTheTablesOfItsOwnStreams(t *testing.T) {
	m := menutest.Parse(t, strings.Replace(menutest.Keeping("keep: {tables: toy_sum}"), "{priority: protected}", "{priority: protected, keep: {tables: toy_particles}}", 1))
	if _, s := summarise(t, m, menutest.Event{Pt: []float64{3, 4}}); len(s.Tables) != 1 || s.Find(1) == nil {
		t.Errorf("an event of one stream has %+v", s)
	}
	if o, s := summarise(t, m, menutest.Event{Pt: []float64{30}}); len(s.Tables) != 2 || o.Reason != parcel.Summarised || o.Summaries != m.AllStreams() {
		t.Errorf("an event of both streams is %+v, and has %+v", o, s)
	}
}

func TestTablesThatAreTooLargeSendTheEventToDebug(t *testing.T) {
	m := keeping(t, "keep: {tables: [toy_particles, toy_sum]}")
	o, s := summarise(t, m, menutest.Event{Pt: slices.Repeat([]float64{2}, summary.MaxValues-16)})
	if o.Reason != parcel.Summarised || s.Find(1).Failed {
		t.Errorf("tables that just fit give %+v", o)
	}
	m = keeping(t, "keep: {tables: [toy_particles, toy_twice]}")
	o, s = summarise(t, m, menutest.Event{Pt: slices.Repeat([]float64{2}, summary.MaxValues/2)})
	if o.Reason != parcel.Debug || o.Failed != menutest.Soft || s.Find(0).Failed || !s.Find(1).Failed {
		t.Errorf("tables that do not fit give %+v", o)
	}
}

func TestTheWholeShareStandsForTheStream(t *testing.T) {
	const events = 200_000
	m := keeping(t, "keep: {boards: 0}, whole_one_in: 50")
	var whole, weight float64
	for id := range uint64(events) {
		saved, summaries := m.Route(menutest.Soft, 1, id)
		if summaries != menutest.Extra {
			t.Fatalf("event %d has summaries in %v", id, summaries)
		}
		whole, weight = whole+float64(saved.Len()), weight+m.WholeWeight(1, saved)
	}
	if want := float64(events / 50); math.Abs(whole-want) > 4*math.Sqrt(want) || weight != 50*whole {
		t.Errorf("%v events are saved whole, with a weight of %v", whole, weight)
	}
	if own, other := m.WholeWeight(0, menutest.Physics), m.WholeWeight(1, menutest.Physics); own != 1 || other != 0 {
		t.Errorf("an event that physics saved counts %v for that stream's line, and %v for the other", own, other)
	}
}

func TestAMenuThatCouldOverfillABlockIsRefused(t *testing.T) {
	m := keeping(t, "keep: {boards: 0}")
	sampled := menutest.Parse(t, strings.ReplaceAll(string(m.Text), "    stage1:", "    sample: 10\n    stage1:"))
	if m.FitsBlocks(30e6*23.3) != nil || m.FitsBlocks(30e6*60) == nil || sampled.FitsBlocks(30e6*60) != nil || keeping(t, "").FitsBlocks(1e12) != nil {
		t.Errorf("a minute at 30 MHz gives %v, and with samples %v", m.FitsBlocks(30e6*60), sampled.FitsBlocks(30e6*60))
	}
}

func TestKeepsLess(t *testing.T) {
	const some = "keep: {tables: toy_sum, boards: 0}, whole_one_in: 10"
	for to, want := range map[string]string{
		some: "", "": "",
		"keep: {tables: [toy_sum, toy_particles], boards: 0-1}, whole_one_in: 5": "",
		"keep: {tables: toy_particles, boards: 0}, whole_one_in: 10":             "no longer keep toy_sum",
		"keep: {tables: toy_sum, boards: 1}, whole_one_in: 10":                   "no longer keep boards 0",
		"keep: {tables: toy_sum, boards: 0}, whole_one_in: 11":                   "fewer than 1 in 10",
		"keep: {tables: toy_sum, boards: 0}":                                     "fewer than 1 in 10",
	} {
		if got := menu.KeepsLess(keeping(t, some), keeping(t, to)); (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("to %q: got %q", to, got)
		}
	}
	if got := menu.KeepsLess(keeping(t, ""), keeping(t, some)); !strings.Contains(got, "in place of whole events") {
		t.Errorf("from whole events: got %q", got)
	}
}

func init() {
	trigger.Register(trigger.Spec{
		Name: "toy_twice", Version: 1, Stage: 2, Columns: []string{"a", "b"}, Needs: []string{"toy_particles"},
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				for _, pt := range in.Needs[0].Values {
					out.Add(pt, pt)
				}
			})
		},
	})
}
