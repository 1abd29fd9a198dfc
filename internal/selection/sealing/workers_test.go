package sealing

// These tests show that a decision depends on the event, and not on the worker that made it.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
)

// rare is the momentum of a particle that is saved, and that the sample lacks.
const rare = 30.5

// onRare stores a release in which a rare particle gains the value of some C statements, and returns its menu.
func (r *rig) onRare(statements string, flags ...string) *menu.Menu {
	r.t.Helper()
	r.put("c", compile(r.t, append(flags, fmt.Sprintf("-DEXTRA=(pt == %v ? ({ %s; }) : 0)", rare, statements))...))
	return r.menu(menutest.Text + "release: c")
}

// replayRare replays that many events with a rare particle, in one worker.
func (r *rig) replayRare(m *menu.Menu, events int) ([]parcel.Verdict, error) {
	replayer, err := judge.NewReplayer(engine.NewHost(r), 1)
	must(r.t, err)
	defer func() { must(r.t, replayer.Close()) }()
	var cases []judge.Case
	for id := range uint64(events) {
		cases = append(cases, judge.Case{Stored: parcel.Stored{ID: id, Data: toy{Pt: []float64{rare}}.Bytes(1, id)}, Fill: 1, Menu: m, Boards: menutest.Boards})
	}
	return replayer.Replay(r.t.Context(), cases)
}

func (r *rig) folders() (folders []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c := range r.copies {
		folders = append(folders, c.Folder)
	}
	return folders
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it never happened that", what)
		}
	}
}

// inOwnProcess reports whether the test has a process to itself. Otherwise it has just run the test in one.
func inOwnProcess(t *testing.T) bool {
	const variable = "KESTREL_TEST_ALONE"
	if os.Getenv(variable) != "" {
		return true
	}
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), variable+"=1"), t.Output(), t.Output()
	must(t, cmd.Run())
	return false
}

func TestEveryWorkerMaySignalItselfAndNothingElse(t *testing.T) {
	for name, setUp := range map[string]string{"forked": "", "separate": `open("toy", O_RDONLY)`} {
		for statements, want := range map[string]parcel.Reason{"raise(SIGABRT); 0": parcel.Suspect, "kill(getppid(), 0) && kill(0, 0) ? 0 : -pt": parcel.Saved} {
			r := newRig(t)
			if got := r.decide(r.onRare(statements, "-DON_SET_UP="+setUp), rare); got != want {
				t.Errorf("in a %s worker, %q gave %v, want %v", name, statements, got, want)
			}
		}
	}
}

func TestWorkersShareNoMemoryThatTheyCanWrite(t *testing.T) {
	r := newRig(t)
	m := r.onRare("*(double *)state = 0; abort(); 0",
		"-DON_SET_UP=return memcpy(mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), &gain, 8)")
	if r.decide(m, rare); r.decide(m, 30) != parcel.Saved {
		t.Error("a worker saw what another had written")
	}
}

func TestAThreadCanExit(t *testing.T) {
	r := newRig(t)
	m := r.onRare("pthread_t t; pthread_create(&t, NULL, (void *)pthread_exit, NULL); pthread_join(t, NULL)", "-include", "pthread.h", "-pthread")
	if got := r.decide(m, rare); got != parcel.Saved {
		t.Errorf("got %v", got)
	}
}

const failsOnceSpent = `static int leaked; if (++leaked > 3) kestrel_fail(event, "no memory"); 0`

func TestAFailureCountsOnlyInAFreshWorker(t *testing.T) {
	r := newRig(t)
	got, err := r.replayRare(r.onRare(failsOnceSpent), 6)
	if err != nil || slices.ContainsFunc(got, func(v parcel.Verdict) bool { return v.Reason != parcel.Saved }) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestFailuresThatSpoilASeparateWorkerCostNoOtherEvent(t *testing.T) {
	r := newRig(t)
	m := r.onRare(`static int spoiled; if ((spoiled |= event->id != 1 && event->id != 12)) kestrel_fail(event, "spoiled"); 0`, `-DON_SET_UP=open("toy", O_RDONLY)`)
	got, err := r.replayRare(m, 13)
	if err != nil || got[1].Reason != parcel.Saved || got[11].Reason != parcel.Debug || got[12].Reason != parcel.Saved {
		t.Errorf("got %+v and %v", got, err)
	}
}

// soundAfterFailures returns the decision on a sound event that follows 12 whose failures spoil a worker that cannot be forked.
func soundAfterFailures(t *testing.T, setUp string) parcel.Reason {
	r := newRig(t)
	m := r.onRare(`static int spoiled; if ((spoiled |= event->id != 12)) kestrel_fail(event, "spoiled"); 0`, `-DON_SET_UP=open("toy", O_RDONLY); `+setUp)
	got, err := r.replayRare(m, 13)
	must(t, err)
	return got[12].Reason
}

func TestAStormOfFailuresThatSpoilASeparateWorkerCostsNoOtherEvent(t *testing.T) {
	if got := soundAfterFailures(t, ""); got != parcel.Saved {
		t.Errorf("got %v", got)
	}
}

func TestOpenBugAStormThatOutrunsTheSetUpsSendsASoundEventToDebug(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, soundAfterFailures(t, "sleep(2)") != parcel.Saved, "W5: in a long storm of failures, a spoiled worker sends a sound event to debug")
}

func TestAWorkerThatKeepsFailingIsReplaced(t *testing.T) {
	r := newRig(t)
	m := r.onRare(failsOnceSpent)
	saved := 0
	eventually(t, "more events were saved than the first three workers can save", func() bool {
		if r.decide(m, rare) == parcel.Saved {
			saved++
		}
		return saved > 9
	})
}

func TestANodeTellsWhichFailuresAFreshWorkerRepeats(t *testing.T) {
	for statements, genuine := range map[string]bool{failsOnceSpent: false, `kestrel_fail(event, "always"); 0`: true} {
		r := newRig(t)
		b := r.load(r.onRare(statements), slices.Repeat([]toy{{Pt: []float64{rare}}}, 20)...)
		b.Full = false
		_, err := r.judge(b)
		must(t, err)
		eventually(t, "a panic was tried again", func() bool { return r.metrics.Snapshot().Counters[model.PanicsRepeated] > 0 })
		if counters := fmt.Sprint(r.metrics.Snapshot().Counters); strings.Contains(counters, model.AlgorithmFreshPanics[0]) != genuine {
			t.Errorf("%q gives %s", statements, counters)
		}
	}
}

func TestInheritedLimitsChangeNoDecision(t *testing.T) {
	if err := engine.Cramped(true); err != nil {
		t.Skip(err)
	} else if !inOwnProcess(t) {
		return
	}
	r := newRig(t)
	m := r.onRare("volatile char *deep = __builtin_alloca(12 << 20); for (int at = 12 << 20; at > 0;) deep[at -= 4096] = 0; 0")
	must(t, unix.Setrlimit(unix.RLIMIT_STACK, &unix.Rlimit{Cur: 8 << 20, Max: 64 << 20}))
	if got, err := r.replayRare(m, 1); err != nil || got[0].Reason != parcel.Saved {
		t.Errorf("under a soft limit, got %+v and %v", got, err)
	}
	must(t, unix.Setrlimit(unix.RLIMIT_STACK, &unix.Rlimit{Cur: 8 << 20, Max: 8 << 20}))
	if got, err := r.replayRare(m, 1); !strings.Contains(fmt.Sprint(err), "ulimit -s") {
		t.Errorf("under a hard limit, got %+v and %v", got, err)
	}
}

func TestWorkersRunWhereFilesAreLimited(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	r := newRig(t)
	menus := []*menu.Menu{r.onRare("0"), menutest.Parse(t, menutest.Text)}
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 30, Max: 1 << 30}))
	for _, m := range menus {
		if got, err := r.replayRare(m, 1); err != nil || got[0].Reason != parcel.Saved {
			t.Errorf("got %+v and %v", got, err)
		}
	}
}

func TestAReplayWithManyWorkersFitsASmallLimitOnFiles(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 100 << 20, Max: 100 << 20}))
	replayer, err := judge.NewReplayer(nil, 8)
	must(t, err)
	must(t, replayer.Close())
}

func TestWhatAWorkerHasStartedEndsWithIt(t *testing.T) { wantDescendantsEnded(t, "") }

func TestAWorkerThatRaisesAllItsLimitsLeavesNoProcessBehind(t *testing.T) {
	wantDescendantsEnded(t, "for (int i = 0; i < 16; i++) { struct rlimit l; getrlimit(i, &l); l.rlim_cur = l.rlim_max; setrlimit(i, &l); }")
}

func TestAWorkerLeavesNoProcessBehindWhereLocksAreLimited(t *testing.T) {
	if inOwnProcess(t) {
		must(t, unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: 100, Max: 100}))
		wantDescendantsEnded(t, "")
	}
}

// wantDescendantsEnded has a worker run some C statements, start processes and crash.
func wantDescendantsEnded(t *testing.T, statements string) {
	for i, setUp := range []string{"", `open("toy", O_RDONLY)`} {
		r, name := newRig(t), fmt.Sprintf("fit%d-%d", i, os.Getpid())
		r.decide(r.onRare(fmt.Sprintf(`%s prctl(PR_SET_NAME, "%s"); if (!fork()) fork(), sleep(90); abort(); 0`, statements, name), "-DON_SET_UP="+setUp, "-D_GNU_SOURCE", "-include", "sys/resource.h"), rare)
		eventually(t, "the worker's descendants ended", func() bool {
			all, _ := filepath.Glob("/proc/[0-9]*/stat")
			return !slices.ContainsFunc(all, func(file string) bool {
				stat, _ := os.ReadFile(file)
				return strings.Contains(string(stat), name+") ") && !strings.Contains(string(stat), ") Z")
			})
		})
	}
}

func TestAChangedModelDecidesNothing(t *testing.T) {
	for _, otherFiles := range []int{0, 100} {
		r := newRig(t)
		folder := compile(t, `-DON_SET_UP=int f = open("model", O_RDONLY); void *model = mmap(NULL, 8, PROT_READ, MAP_PRIVATE, f, 0); close(f); return model`)
		must(t, os.WriteFile(folder+"/model", []byte{6: 0xf0, 7: 0x3f}, 0o600)) // a gain of 1
		for i := range otherFiles {
			must(t, os.WriteFile(fmt.Sprint(folder, "/", i), nil, 0o600))
		}
		r.put("c", folder)
		m := r.menu(menutest.Text + "release: c")
		must(t, r.pool.Prepare(t.Context(), m, menutest.Boards))
		models := r.folders()
		for i := range models {
			models[i] += "/model"
			must(t, os.Chmod(models[i], 0o600))
		}
		if got := r.decide(m, 30); got != parcel.Saved {
			t.Fatalf("after a change of mode, got %v", got)
		}
		for _, model := range models {
			overwriteKeepingTimes(t, model, make([]byte, 8))
		}
		if got, err := r.judge(r.load(m, toy{Pt: []float64{30}})); got[0].Reason != parcel.Unjudged || !errors.Is(err, release.ErrDamaged) {
			t.Errorf("beside %d other files, got %+v and %v", otherFiles, got, err)
		}
	}
}

func overwriteKeepingTimes(t *testing.T, name string, data []byte) {
	before, err := os.Stat(name)
	must(t, err)
	time.Sleep(20 * time.Millisecond) // an older kernel's times are this coarse
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	must(t, err)
	_, err = file.Write(data)
	must(t, errors.Join(err, file.Close(), os.Chtimes(name, time.Time{}, before.ModTime())))
}
