package scenario

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/yamlfile"
)

const sample = `# A comment.
name: sample
rate: 20000
detector: {event_bytes: 60000, hot_boards: {factor: 3}}
menu: {saved: 0.001}
buffer_bytes: 512MiB
beam:
  - {for: 3s, rate: 0.1, to: 1.0}
  - {for: 7s}
steps:
  - {at: 8s, do: kill, role: store, rack: 0, for: 4s, every: 10s}
expect: {spill: allowed, max_drain: 40s}
`

func wantSample() Scenario {
	s := Default()
	s.Name, s.Rate, s.BufferBytes, s.Menu.Saved = "sample", 20000, 512<<20, 0.001
	s.Detector.EventBytes, s.Detector.HotBoards.Factor = 60000, 3
	s.Beam = []profile.Phase{{For: 3 * time.Second, Rate: 0.1, To: new(1.0)}, {For: 7 * time.Second, Rate: 1}}
	s.Steps = []Step{{At: 8 * time.Second, Do: Kill, Role: "store", Rack: new(0), For: 4 * time.Second, Every: 10 * time.Second}}
	s.Expect.Spill, s.Expect.MaxDrain = Allowed, 40*time.Second
	return s
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	wide := []byte{0xFF, 0xFE}
	for _, unit := range utf16.Encode([]rune(sample)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, text := range map[string]string{
		"plain":     sample,
		"CRLF":      strings.ReplaceAll(sample, "\n", "\r\n"),
		"BOM":       "\ufeff" + sample,
		"UTF-16":    string(wide),
		"markers":   "---\n" + sample + "---\n",
		"spellings": strings.NewReplacer("20000", "2e4", "60000", `"60_000"`, "512MiB", "0.5 GiB", "40s", "40 s", "rack: 0", "rack: 00").Replace(sample),
		"empty map": sample + "bad:\n",
		"merge":     strings.Replace(sample, "{for: 7s}", "{<<: {for: 7s}}", 1),
	} {
		got, err := Parse(name, []byte(text))
		if err != nil || !reflect.DeepEqual(got, wantSample()) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestOnlyAnEmptyMapIsTheDefault(t *testing.T) {
	if _, err := Parse("empty", []byte("# nothing\n")); !errors.Is(err, yamlfile.ErrEmpty) {
		t.Errorf("a file with no keys, as a failed download leaves it, gave %v", err)
	}
	got, err := Parse("empty", []byte("{}"))
	if err != nil || !reflect.DeepEqual(got, Default()) || got.Check() != nil {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"name: x\nrat: 5":                                "line 2: rat: unknown key",
		"\ndetector:\n  bords: 4":                        "line 3: detector.bords: unknown key",
		"seed: 1\nseed: 2":                               "line 2",
		"rate: 20,000":                                   `line 1: rate: "20,000" is not a number`,
		"rate: NaN":                                      "line 1: rate: NaN is not between",
		"rate:":                                          "line 1: rate: has no value",
		"\nblock: 5":                                     `line 2: block: "5" is not a time`,
		"buffer_bytes: 1,5GiB":                           "line 1: buffer_bytes:",
		"detector: {boards: 48.5}":                       "line 1: detector.boards:",
		"\ndetector: {event_bytes: 1000}":                "line 2: detector.event_bytes: 1000 bytes leave",
		"detector: {boards: 4, event_bytes: 4000}":       "line 1: detector.boards: 8 readouts",
		"menu: all":                                      "line 1: menu:",
		"menu: {saved: 0.5}":                             "line 1: menu.saved: 0.5 is more than",
		"cluster: {racks: 1}":                            "line 1: cluster.racks:",
		"beam: {for: 3s}":                                "line 1: beam: expected a list",
		"beam:\n- {for: 1s}\n- {rate: 1}":                "line 3: beam[1].for:",
		"beam:\n- {for: 1s, rate: 20000}":                "it is a multiple",
		"steps:\n- {do: explode}":                        "line 2: steps[0].do:",
		"steps:\n- {do: kill}":                           "line 2: steps[0].role:",
		"steps:\n- {do: slow, role: farm}":               "line 2: steps[0].factor:",
		"steps:\n- {do: scale_board, board: 1}":          "scale_board needs a factor",
		"steps:\n- {do: scale_board, factor: 2}":         "needs a board",
		"steps:\n- {do: switch_menu, role: farm}":        "takes no role",
		"steps:\n- {do: reboot, rack: 0}":                "reboot needs `for`",
		"steps:\n- {do: reboot, for: 9s}":                "line 2: steps[0].role:",
		"steps:\n- {do: reboot, role: readout, for: 9s}": "cannot be drained",
		"steps:\n- {do: kill, role: farm, for: 0s}":      "leave it out",
		"expect: {spill: required}":                      "line 1: expect.spill:",
		"name: a\n---\nname: b":                          "second document",
		"name: a\nbeam:\n\t- {for: 1s}":                  "line 3",
		"name:\u00a0a\nseed: 1":                          "line 1 has a no-break space",
		"```yaml\nseed: 1\n```":                          "fence on line 1",
		"- a":                                            "line 1: expected `key: value`",
	} {
		if _, err := Parse("s.yaml", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), "s.yaml: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestSignalIsRelativeToTheFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "s.yaml")
	if err := os.WriteFile(path, []byte("signal: [z.csv, /data/j.csv]"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := Load(path)
	if want := []string{filepath.Join(dir, "z.csv"), "/data/j.csv"}; err != nil || !reflect.DeepEqual(s.Signal, want) {
		t.Fatalf("got %v, %v", s.Signal, err)
	}
}

func TestHotBoardsKeepTheMeanEvent(t *testing.T) {
	s := Default()
	var total float64
	for _, bytes := range s.BoardBytes() {
		total += bytes
	}
	if math.Abs(total-120000) > 1e-6 {
		t.Errorf("boards add up to %v bytes", total)
	}
	hotInEighth := make([]int, 8)
	for board, hot := range s.HotBoards() {
		if hot {
			hotInEighth[board/60]++
		}
	}
	if want := []int{3, 3, 3, 3, 3, 3, 3, 3}; !reflect.DeepEqual(hotInEighth, want) {
		t.Errorf("hot boards by eighth: %v", hotInEighth)
	}
}

func TestRandomDestroysOneRackAtMost(t *testing.T) {
	used := map[Action]bool{}
	for seed := range uint64(200) {
		s := Random(seed, seed%2 == 0)
		roundTrip(t, s)
		racks := map[string]int{}
		for _, step := range s.Steps {
			used[step.Do] = true
			if step.Do == Cut && seed%2 != 0 {
				t.Fatalf("seed %d cuts unasked", seed)
			}
			if step.Role == "farm" || step.Do != Wipe && step.Do != Rollback && step.Do != CorruptDisk {
				continue
			}
			if rack, hit := racks[step.Role]; hit && rack != *step.Rack {
				t.Fatalf("seed %d destroys %s data in two racks", seed, step.Role)
			}
			racks[step.Role] = *step.Rack
		}
	}
	used[KillDisk] = true                            // a drawn cluster has one disk in each process, and Wipe destroys that
	used[ScaleBoard] = true                          // that tests an alarm and no promise, and it changes the shares that pass
	if used[Reboot] || len(used) != len(actions)-1 { // a sound site may refuse a reboot, so that is never drawn
		t.Errorf("only %v are drawn", used)
	}
}

func roundTrip(t *testing.T, s Scenario) {
	t.Helper()
	text, err := s.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Parse("again", text); err != nil || !reflect.DeepEqual(again, s) {
		t.Fatalf("%s\nreads back as %+v, %v", text, again, err)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{sample, "menu: none", "seed: 18446744073709551615", "a: &a [*a]", "detector: &d {hot_boards: *d}"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := Parse("fuzz", text); err == nil {
			roundTrip(t, s)
		}
	})
}
