package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// This file shows that the simulation catches each bug in planted_test.go. All the bugs go into one test binary,
// through the go command's -overlay flag, so the source tree and the shipped program have none of them. In that binary,
// a function that has a bug begins like this:
//
//	if plantedBug12 { return func() error { /* the body, with the edit */ }() }
//
// An environment variable says which bugs are switched on.

var (
	plant     = flag.Bool("plant", false, "switch on each planted bug in turn, and demand that a schedule fails")
	saveSeeds = flag.Bool("save-seeds", false, "with -plant, record the seeds that caught the bugs in "+catchingSeedsFile)
)

const (
	switchVariable = "KESTREL_PLANTED_BUGS" // the names of the bugs that are on, one on each line
	// catchingSeedsFile has seeds that have caught each bug before. They are tried first, which only saves time.
	catchingSeedsFile = "testdata/catching-seeds.json"
	mostCatchingSeeds = 4
)

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("give -plant; it takes a minute on 32 cores")
	}
	binary := filepath.Join(t.TempDir(), "planted.test")
	goWithBugs(t, "test", "-c", "-vet=off", "-o", binary, ".")
	known := readCatchingSeeds(t)
	var mu sync.Mutex
	updated := maps.Clone(known)
	if *saveSeeds {
		t.Cleanup(func() { writeCatchingSeeds(t, updated) })
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			if script, _ := readScript(scriptPath(bug.name)); script != nil {
				catchByScript(t, binary, bug, script)
				return
			}
			if strings.HasPrefix(bug.file, "offline/") || strings.HasPrefix(bug.file, "mover/") { // only these schedules run that code
				if _, caught := failingSeed(t, binary, bug, "-test.run", "TestMovers"); !caught {
					t.Error("no schedule with movers failed")
				}
				return
			}
			seed := catchByDrawnSchedule(t, binary, bug, known[bug.name])
			mu.Lock()
			defer mu.Unlock()
			if before := known[bug.name]; !slices.Contains(before, seed) {
				updated[bug.name] = append([]uint64{seed}, before[:min(len(before), mostCatchingSeeds-1)]...)
			}
		})
	}
}

func catchByScript(t *testing.T, binary string, bug plantedBug, s *script) {
	t.Helper()
	seed, caught := failingSeed(t, binary, bug, "-test.run", "TestScripts/^"+strings.TrimSuffix(filepath.Base(scriptPath(bug.name)), ".txt")+"$")
	if !caught {
		t.Fatal("its script passes")
	}
	if err := s.play(seed, nil); err != nil {
		t.Errorf("the script fails without the bug too: %v", err)
	}
}

func catchByDrawnSchedule(t *testing.T, binary string, bug plantedBug, likely []uint64) uint64 {
	t.Helper()
	var batches [][]string
	for _, seed := range likely {
		batches = append(batches, []string{"-first", strconv.FormatUint(seed, 10), "-schedules", "1"})
	}
	for _, batch := range append(batches, []string{"-schedules", "30000"}) {
		if seed, caught := failingSeed(t, binary, bug, append(batch, "-test.run", "TestSchedules")...); caught {
			if _, err := Run(seed, nil); err != nil {
				t.Fatalf("the schedule fails without the bug too: %v", err)
			}
			return seed
		}
	}
	t.Fatal("no schedule failed")
	return 0
}

var failedSchedule = regexp.MustCompile(`seed (\d+): at .*`)

// failingSeed runs the test binary with a bug switched on, and returns the first seed that breaks a promise.
func failingSeed(t *testing.T, binary string, bug plantedBug, args ...string) (seed uint64, caught bool) {
	t.Helper()
	command := exec.CommandContext(t.Context(), binary, args...)
	command.Env = append(os.Environ(), switchVariable+"="+bug.name+"\n"+plantedWith[bug.name])
	out, err := command.CombinedOutput()
	if err == nil {
		return 0, false
	}
	failure := failedSchedule.FindSubmatch(out)
	if failure == nil {
		t.Fatalf("%v, but no schedule broke a promise:\n%s", err, out)
	}
	t.Logf("%s", failure[0])
	seed, err = strconv.ParseUint(string(failure[1]), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return seed, true
}

// scriptPath is where the script is that must catch a bug. Without one, drawn schedules must.
func scriptPath(bug string) string {
	return filepath.Join("testdata", strings.ReplaceAll(bug, " ", "-")+".txt")
}

func readCatchingSeeds(t *testing.T) (seeds map[string][]uint64) {
	t.Helper()
	text, err := os.ReadFile(catchingSeedsFile)
	if err == nil {
		err = json.Unmarshal(text, &seeds)
	}
	if err != nil {
		t.Fatal(err)
	}
	return seeds
}

func writeCatchingSeeds(t *testing.T, seeds map[string][]uint64) {
	t.Helper()
	var lines []string
	for _, bug := range plantedBugs {
		if list := seeds[bug.name]; len(list) > 0 {
			lines = append(lines, fmt.Sprintf("  %q: %s", bug.name, strings.ReplaceAll(fmt.Sprint(list), " ", ", ")))
		}
	}
	if err := os.WriteFile(catchingSeedsFile, []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o600); err != nil {
		t.Error(err)
	}
}

// TestPlantedBugsStillApply fails at once if a change to the product has outdated a planted bug's text.
func TestPlantedBugsStillApply(t *testing.T) {
	if testing.Short() {
		writeOverlay(t)
	} else {
		goWithBugs(t, "build", ".")
	}
}

func goWithBugs(t *testing.T, verb string, args ...string) {
	t.Helper()
	args = append([]string{verb, "-overlay", writeOverlay(t)}, args...)
	if out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
		t.Fatalf("a planted bug no longer compiles; bring it up to date in planted_test.go: %v\n%s", err, out)
	}
}

// insertion is text to add to a source file, at a byte offset.
type insertion struct {
	at   int
	text string
}

// writeOverlay returns a file for the go command's -overlay flag, which adds every planted bug and its switch.
func writeOverlay(t *testing.T) string {
	t.Helper()
	sources, insertions := map[string]string{}, map[string][]insertion{}
	for number, bug := range plantedBugs {
		path, err := filepath.Abs(filepath.Join("../..", bug.file))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(path)
		if err != nil {
			t.Errorf("planted bug %q: %v", bug.name, err)
			continue
		}
		switchName := fmt.Sprint("plantedBug", number)
		packageName, guarded, err := bug.guardedBy(switchName, string(source))
		if err != nil {
			t.Errorf("bring the planted bug %q up to date in planted_test.go: %v", bug.name, err)
			continue
		}
		sources[path], insertions[path] = string(source), append(insertions[path], guarded)
		sources[filepath.Join(filepath.Dir(path), strings.ToLower(switchName)+".go")] = fmt.Sprintf(
			`package %s; import ("os"; "slices"; "strings"); var %s = slices.Contains(strings.Split(os.Getenv(%q), "\n"), %q)`,
			packageName, switchName, switchVariable, bug.name)
	}
	if t.Failed() {
		t.FailNow()
	}
	folder, replacements := t.TempDir(), map[string]string{}
	write := func(name string, text []byte) string {
		path := filepath.Join(folder, fmt.Sprint(len(replacements), "-", name))
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, source := range sources {
		slices.SortStableFunc(insertions[path], func(a, b insertion) int { return cmp.Compare(b.at, a.at) })
		for _, in := range insertions[path] { // from the end, so that the other offsets stay right
			source = source[:in.at] + in.text + source[in.at:]
		}
		replacements[path] = write(filepath.Base(path), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", overlay)
}

// guardedBy returns the statement that runs the edited body of the bug's function while a switch is on.
func (bug plantedBug) guardedBy(switchName, source string) (packageName string, _ insertion, _ error) {
	if n := strings.Count(source, bug.right); n != 1 {
		return "", insertion{}, fmt.Errorf("%s has %q %d times", bug.file, bug.right, n)
	}
	file, err := parser.ParseFile(token.NewFileSet(), bug.file, source, parser.SkipObjectResolution)
	if err != nil {
		return "", insertion{}, err
	}
	text := func(n ast.Node) string { return source[n.Pos()-file.FileStart : n.End()-file.FileStart] }
	for _, declaration := range file.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok || function.Body == nil || !strings.Contains(text(function.Body), bug.right) {
			continue
		}
		body := strings.Replace(text(function.Body), bug.right, bug.wrong, 1)
		call := fmt.Sprintf("func() %s(); return", body)
		if results := function.Type.Results; results != nil {
			call = fmt.Sprintf("return func() %s %s()", text(results), body)
		}
		return file.Name.Name, insertion{int(function.Body.Lbrace-file.FileStart) + 1, fmt.Sprintf("\nif %s { %s }\n", switchName, call)}, nil
	}
	return "", insertion{}, fmt.Errorf("%q is not inside the body of one function in %s", bug.right, bug.file)
}
