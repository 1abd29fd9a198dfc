package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jobs []job
		for i, cores := range []int{4, 2, 8, 1, 3, 3, 2, 6, 1, 1} {
			jobs = append(jobs, job{name: strings.Repeat("x", i), cores: cores, wholePackage: i%3 == 0})
		}
		var mu sync.Mutex
		held, ran, most := map[int]bool{}, map[string]int{}, 0
		schedule(t.Context(), jobs, []int{1, 3, 5, 7, 8, 9}, func(j job, cores []int) {
			mu.Lock()
			if ran[j.name]++; ran[j.name] > 1 || len(cores) != min(j.cores, 6) {
				t.Errorf("run %d of a job that wants %d cores got %v", ran[j.name], j.cores, cores)
			}
			most = max(most, len(held))
			for _, core := range cores {
				if held[core] {
					t.Errorf("two jobs have core %d", core)
				}
				held[core] = true
			}
			mu.Unlock()
			time.Sleep(time.Duration(1+len(j.name)%3) * time.Second)
			mu.Lock()
			defer mu.Unlock()
			for _, core := range cores {
				delete(held, core)
			}
		})
		if len(ran) != len(jobs) || len(held) > 0 || most == 0 {
			t.Errorf("%d jobs ran, beside at most %d busy cores, and %v are still held", len(ran), most, held)
		}
	})
}

func TestPackagesGetAQuarterOfTheCoresUntilNoSiteWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		jobs := slices.Concat(slices.Repeat([]job{{cores: 2, wholePackage: true}}, 6), slices.Repeat([]job{{cores: 3}}, 4))
		var mu sync.Mutex
		var packages, sites [3]int // by the second in which they start
		began := time.Now()
		schedule(t.Context(), jobs, []int{0, 1, 2, 3, 4, 5, 6, 7}, func(j job, _ []int) {
			mu.Lock()
			if second := time.Since(began) / time.Second; j.wholePackage {
				packages[second]++
			} else {
				sites[second]++
			}
			mu.Unlock()
			time.Sleep(time.Second)
		})
		if packages != [3]int{1, 1, 4} || sites != [3]int{2, 2, 0} {
			t.Errorf("in each second, %v packages and %v sites started", packages, sites)
		}
	})
}

func TestCostsAreReadAsWrittenAndWidenOnlyABusySite(t *testing.T) {
	written := costs{"system: a TestBusy/one (more)": {30 * time.Second, 1.6}, "system: a TestCalm": {time.Minute, 1.3}, "packages: a": {time.Second, 2}}
	read, err := parseCosts(written.String())
	if err != nil || !reflect.DeepEqual(read, written) {
		t.Fatalf("the costs are read as %v (%v)", read, err)
	}
	for key, want := range map[string]int{"system: a TestBusy/one (more)": 3, "system: a TestCalm": 2, "system: a TestNew": 3, "packages: a": 2} {
		step, name, _ := strings.Cut(key, ": ")
		if got := read.size(job{step: step, name: name, cores: 2, site: step == "system"}).cores; got != want {
			t.Errorf("%s gets %d cores, want %d", key, got, want)
		}
	}
	if _, err := parseCosts(recordedCosts); err != nil {
		t.Error(err)
	}
}

func TestPartsCoverEveryTest(t *testing.T) {
	const listing = `
    queue.go:1: TestSplit needs 8 cores
    queue.go:2: TestSplit/a starts a site
    queue.go:2: TestSplit/b/c also runs on a disk
    queue.go:2: TestSplit/b/c starts a site
    queue.go:2: TestOwnSite/inner starts a site
    queue.go:2: TestOwnSite starts a site
--- PASS: TestSplit (0.00s)
    --- SKIP: TestSplit/a (0.00s)
    --- SKIP: TestSplit/b/c (0.00s)
    --- PASS: TestSplit/no_site (0.00s)
--- SKIP: TestOwnSite (0.00s)
    --- SKIP: TestOwnSite/inner (0.00s)
--- PASS: TestSplitNot (0.00s)
    --- PASS: TestSplitNot/a (0.00s)
`
	want := []part{{"TestSplit/a", 8, false}, {"TestSplit/b/c", 8, true}, {"TestSplit/no_site", 8, false}, {test: "TestOwnSite"}, {test: "TestSplitNot"}, {test: "TestUnseen"}}
	if got := divide([]string{"TestSplit", "TestOwnSite", "TestSplitNot", "TestUnseen"}, listing); !slices.Equal(got, want) {
		t.Errorf("the parts are %v, want %v", got, want)
	}
}

func TestPackagesOfOneNameAreBuiltApart(t *testing.T) {
	a, b, c, other := pkg{".", "a/x", "m/a/x"}, pkg{".", "b/x", "m/b/x"}, pkg{".", "c", "m/c"}, pkg{"other", "other/y", "n/y"}
	if got, want := batches([]pkg{a, b, c, other}), [][]pkg{{a, c}, {b}, {other}}; !reflect.DeepEqual(got, want) {
		t.Errorf("the batches are %v, want %v", got, want)
	}
}

// repository has one test of each way to end, and a site that checks what the queue gave it.
var repository = map[string]string{
	"go.mod":           "module example.org/m\ngo 1.26",
	"broken/a_test.go": "package a\nvar _ int = ``",
	"silent/a_test.go": `package a
import ("flag"; "testing")
func TestMain(m *testing.M) { flag.Parse(); flag.Set("test.run", "nothing"); m.Run() }
func TestNeverRun(t *testing.T) {}`,
	"unit/a_test.go": `package a
import "testing"
func TestBad(t *testing.T) { t.Error("the evidence") }
func TestGood(t *testing.T) {}
func TestSkipped(t *testing.T) { t.Skip() }`,
	"internal/mirror/a_test.go": `package a
import ("syscall"; "testing")
func TestYields(t *testing.T) {
	const idle = 5
	if policy, _, _ := syscall.RawSyscall(syscall.SYS_SCHED_GETSCHEDULER, 0, 0, 0); policy != idle { t.Error("does not yield") }
}
func TestInTheBackground(t *testing.T) { t.Error("more evidence") }`,
	"test/system/a_test.go": `package a
import ("os"; "runtime"; "testing")
func TestSites(t *testing.T) {
	for _, name := range []string{"one", "one (more)"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("KESTREL_TEST_LIST") != "" { t.Skipf("%s starts a site", t.Name()) }
			if runtime.NumCPU() != 1 { t.Error("not pinned") }
		})
	}
}`,
}

func TestOneRunShowsEveryFailure(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range repository {
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := output(t.Context(), "sh", "-ec", "git init; git add ."); err != nil {
		t.Fatal(err)
	}
	m, err := newMachine("")
	if err != nil {
		t.Fatal(err)
	}
	defer m.close()
	var out bytes.Buffer
	calm := costs{"system: test/system TestSites/one": {}, "system: test/system TestSites/one_(more)": {}}
	s := &session{machine: m, wanted: regexp.MustCompile(""), costs: calm, report: newReport(&out)}
	chosen := []step{{name: "packages", cores: 1, packages: unit}, {name: "system", cores: 1, packages: system}, {name: "checker", cores: 1, packages: checker}}
	if err := s.prepare(t.Context(), chosen); err != nil {
		t.Fatal(err)
	}
	s.runQueue(t.Context(), chosen)
	if s.report.close() {
		t.Error("the run passed")
	}
	for _, want := range []string{
		"FAIL build: broken", "the evidence\n--- FAIL: TestBad", "these tests gave no verdict: TestNeverRun", "FAIL checker: ",
		"skipped in every step: unit TestSkipped", "system: test/system TestSites/one_(more) (", "more evidence", "\n4 passed, 5 failed\n",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &out)
		}
	}
}

func TestTheQueueCanBeginWhileAJobInTheBackgroundEnds(t *testing.T) {
	var out bytes.Buffer
	s := &session{machine: &machine{cores: []int{0}}, wanted: regexp.MustCompile(""), report: newReport(&out)}
	s.jobs = map[string][]job{"packages": {{step: "packages", name: "waiting", cores: 1}}}
	s.background.Go(func() { s.report.add(result{job: job{step: "static", name: "ending"}}) })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.runQueue(ctx, []step{{name: "packages"}})
	if !strings.Contains(out.String(), "== 1 jobs wait") || !strings.Contains(out.String(), "static: ending") {
		t.Errorf("the report is:\n%s", &out)
	}
}
