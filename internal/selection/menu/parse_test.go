package menu_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"unicode/utf16"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	nothing := func(trigger.Setup) trigger.Algorithm { return trigger.Func(func(*trigger.Input, *trigger.Table) {}) }
	for _, s := range []trigger.Spec{
		{Name: "revised", Version: 1},
		{Name: "revised", Version: 2},
		{Name: "circular", Version: 1, Needs: []string{"circular"}},
		{Name: "needy", Version: 1, Needs: []string{"toy_sum"}},
	} {
		s.Stage, s.Columns, s.New = 1, []string{"pt"}, nothing
		trigger.Register(s)
	}
}

// edited is the toy menu with the first of each pair replaced by the second.
func edited(t *testing.T, pairs ...string) string {
	t.Helper()
	text := menutest.Text
	for i := 0; i < len(pairs); i += 2 {
		if !strings.Contains(text, pairs[i]) {
			t.Fatalf("the menu has no %q", pairs[i])
		}
		text = strings.Replace(text, pairs[i], pairs[i+1], 1)
	}
	return text
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"name: toy", "nmae: toy", `line 1: unknown key "nmae"`},
		{"name: toy", "# none", "line 2: `name` is missing"},
		{"protected}", "high}", "line 3: priority is"},
		{"protected}", "protected, prescales: [1, 2]}", "line 3: stream physics is protected"},
		{"{priority: protected}", "", "line 3: `priority` is missing"},
		{"[1, 2, 8]", "[2, 8]", "line 4: the first prescale"},
		{"[1, 2, 8]", "[1, 8, 2]", "line 4: prescales must not fall"},
		{"[1, 2, 8]", "[1, 2.5]", "line 4: a prescale must be a whole number"},
		{"[1, 2, 8]", "4", "line 4: prescales must be a list"},
		{"  extra:", "  debug:", `line 4: the stream name "debug" is reserved`},
		{"  extra:", "  physics:", `line 4: "physics" is already given on line 3`},
		{"stream: physics", "stream: phisics", `line 7: stream "phisics" is not declared`},
		{"    stream: physics", "\tstream: physics", "line 7: "},
		{"toy_particles", "toy_sum", "line 9: stage1 cannot use toy_sum"},
		{"toy_particles", "needy", "line 9: stage1 cannot use needy, which needs toy_sum"},
		{"toy_particles", "circular", "line 9: algorithms need each other in a circle"},
		{"toy_particles", "muons", `line 9: this binary has no algorithm "muons"`},
		{"pt > 10", "et > 10", `line 9: cut "et > 10": no column "et"; the columns are: pt`},
		{"pt > 10", "pt = 10", `line 9: "pt = 10" is not a cut`},
		{"pt > 10", "pt > 10 GeV", `"10 GeV" is not a plain number`},
		{"pt > 10", "pt > 2,5", `"2,5" is not a plain number`},
		{"pt > 10", "pt > nan", `"nan" is not a plain number`},
		{"pt > 10", "20 < pt < 10", "line 9: cut \"20 < pt < 10\": a window"},
		{"name: soft", "name: hard", `line 12: two trigger lines are named "hard"`},
		{"count: 2", "count: 0", "line 15: count must be a whole number"},
		{"stage1:\n      - {algorithm: toy_particles, cuts: [\"pt > 10\"]}", "stage1:", "line 6: trigger line hard would park every event"},
		{"name: toy", "name: toy\ncalibration: {toy_gian: 2}", `line 2: no algorithm has a constant "toy_gian"`},
		{"name: toy", "name: toy\nalgorithms: {toy_sum: 7}", "line 2: the menu needs version 7 of algorithm toy_sum"},
		{"streams:", "---\nstreams:", "line 2: a second document"},
		{menutest.Text, "# nothing\n", "the menu is empty"},
		{menutest.Text[strings.Index(menutest.Text, "lines:"):], "", "line 3: there are streams but no lines"},
	} {
		_, err := menu.Parse("my.yaml", []byte(edited(t, c.old, c.new)))
		if err == nil || !strings.HasPrefix(err.Error(), "my.yaml: ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q for %q: got %v, want %q", c.new, c.old, err, c.want)
		}
	}
}

func TestLayoutIsNotPartOfTheVersion(t *testing.T) {
	wide := []byte{0xFF, 0xFE}
	for _, unit := range utf16.Encode([]rune(menutest.Text)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	want := menutest.Parse(t, menutest.Text)
	for name, text := range map[string]string{
		"BOM and CRLF":     "\uFEFF" + strings.ReplaceAll(menutest.Text, "\n", "\r\n"),
		"UTF-16":           string(wide),
		"document marks":   "---\n" + menutest.Text + "...\n",
		"name and comment": edited(t, "name: toy", "name: other # by me"),
		"spelling":         edited(t, `"pt > 10"`, `1e1<pt, "pt>10.0"`, "count: 2", `count: "2"`),
		"stream order":     edited(t, "  physics: {priority: protected}\n", "", "lines:", "  physics: {priority: protected}\nlines:"),
		"repeated level":   edited(t, "[1, 2, 8]", "[1, 2, 8, 8]"),
		"defaults":         edited(t, "streams:", "calibration: {toy_gain: 1.0}\nalgorithms:\nstreams:", "stream: extra", "stream: extra\n    sample: 1"),
		"aliases":          edited(t, "toy_sum", "&s toy_sum", "algorithm: toy_sum", "algorithm: *s"),
	} {
		if got := menutest.Parse(t, text); got.Version != want.Version || len(menu.Diff(want, got)) > 0 {
			t.Errorf("%s changed the version: %v", name, menu.Diff(want, got))
		}
	}
}

func TestMeaningIsPartOfTheVersion(t *testing.T) {
	base := menutest.Parse(t, menutest.Text)
	for _, c := range []struct{ old, new, what string }{
		{"pt > 10", "pt > 10.000000000000002", "line hard stage1[1]"},
		{"pt > 10", "pt >= 10", "line hard stage1[1]"},
		{"pt > 10", "abs(pt) > 10", "line hard stage1[1]"},
		{"count: 2", "count: 3", "line soft stage1[1]"},
		{"sum > 5", "highest > 5", "line soft stage2[1]"},
		{"[1, 2, 8]", "[1, 2, 9]", "stream extra"},
		{"protected", "low", "stream physics"},
		{"stream: extra", "stream: physics", "line soft stream"},
		{"stream: extra", "stream: extra\n    sample: 2", "line soft sample"},
		{"streams:", "calibration: {toy_gain: 1.01}\nstreams:", "calibration toy_gain"},
	} {
		m := menutest.Parse(t, edited(t, c.old, c.new))
		if diff := menu.Diff(base, m); m.Version == base.Version || len(diff) != 1 || diff[0].What != c.what {
			t.Errorf("%q: version %s against %s, differences %v", c.new, m.Version, base.Version, diff)
		}
	}
}

func TestStoredTextPinsWhatTheBinarySupplied(t *testing.T) {
	m := menutest.Parse(t, edited(t, "toy_particles", "revised", "lines:", "# Keep this.\nlines:"))
	for _, want := range []string{"revised: 2", "toy_particles: 1", "toy_gain: 1", "# Keep this."} {
		if !bytes.Contains(m.Text, []byte(want)) {
			t.Errorf("the stored text lacks %q:\n%s", want, m.Text)
		}
	}
	old := menutest.Parse(t, strings.Replace(string(m.Text), "revised: 2", "revised: 1", 1))
	if old.Version == m.Version || old.Algorithms[0].Version != 1 {
		t.Errorf("a pin of version 1 gave version %d, in menu %s", old.Algorithms[0].Version, old.Version)
	}
	if _, err := menu.ParseStored(m.Version, old.Text); err == nil {
		t.Error("a text was accepted under another menu's version")
	}
}

func TestOutlineNeedsNoAlgorithms(t *testing.T) {
	m, err := menu.Outline("v", []byte(edited(t, "toy_sum", "elsewhere", "streams:", "algorithms: {elsewhere: 4}\ncalibration: {x: 1}\nstreams:")))
	if err != nil {
		t.Fatal(err)
	}
	if want := menutest.Parse(t, menutest.Text); !reflect.DeepEqual(m.Streams, want.Streams) || m.LineNames(menutest.Soft)[0] != "soft" {
		t.Errorf("outline is %+v", m)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(menutest.Text))
	f.Add(menu.None)
	f.Add([]byte("{name: a, calibration: &c {}, algorithms: , streams: {s: {priority: low}}, lines: [{name: l, stream: s, sample: 3, stage2: [{algorithm: toy_sum, cuts: [1 < abs(sum) <= 2]}]}]}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		m, err := menu.Parse("fuzz", text)
		if err != nil {
			return
		}
		again, err := menu.ParseStored(m.Version, m.Text)
		if err != nil || !bytes.Equal(again.Text, m.Text) {
			t.Fatalf("the stored text is not stable: %v", err)
		}
		if o := menutest.NewEvaluator(m, menutest.Boards).Full(menutest.Event{Pt: []float64{3, 30}}.View(1, 1), parcel.Setting{Level: 1}); !o.Reason.Final() {
			t.Fatalf("outcome %v", o)
		}
	})
}
