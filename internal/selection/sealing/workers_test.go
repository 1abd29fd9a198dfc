package sealing

// These tests show that a decision depends on the event, and not on the worker that made it.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rare is the momentum of a particle that is saved, and that the sample lacks.
const rare = 30.5

// onRare stores a release in which a rare particle gains the value of some C statements, and returns its menu.
func (r *rig) onRare(statements string, flags ...string) *menu.Menu {
	r.t.Helper()
	r.put("c", compile(r.t, append(flags, fmt.Sprintf("-DEXTRA=(pt == %v ? ({ %s; }) : 0)", rare, statements))...))
	return r.menu(menutest.Text + "release: c")
}

func rareCase(m *menu.Menu, id uint64) judge.Case {
	return judge.Case{Stored: parcel.Stored{ID: id, Data: toy{Pt: []float64{rare}}.Bytes(1, id)}, Fill: 1, Menu: m, Boards: menutest.Boards}
}

// replayRare replays that many events with a rare particle, in one worker.
func (r *rig) replayRare(m *menu.Menu, events int) ([]parcel.Verdict, error) {
	replayer, err := judge.NewReplayer(engine.NewHost(r), 1)
	must(r.t, err)
	defer func() { must(r.t, replayer.Close()) }()
	var cases []judge.Case
	for id := range uint64(events) {
		cases = append(cases, rareCase(m, id))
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

// earlierHeader makes a program behave as if its kestrel.h knew nothing of Landlock's scopes.
const earlierHeader = "-DBEFORE_MAIN=unsetenv(KESTREL_SCOPED_)"

func TestEveryWorkerMaySignalItselfAndItsChildrenAndNothingElse(t *testing.T) {
	for name, flag := range map[string]string{"forked": "-DON_SET_UP=", "separate": `-DON_SET_UP=open("toy", O_RDONLY)`, "earlier": earlierHeader} {
		for statements, want := range map[string]parcel.Reason{
			"raise(SIGABRT); 0": parcel.Suspect,
			"kill(getppid(), 0) && kill(0, 0) && kill(-1, 0) ? 0 : -pt":                 parcel.Saved,
			"pid_t child = fork(); if (!child) pause(); kill(child, SIGKILL) ? -pt : 0": parcel.Saved,
		} {
			r := newRig(t)
			if got := r.decide(r.onRare(statements, flag), rare); got != want {
				t.Errorf("in a %s worker, %q gave %v, want %v", name, statements, got, want)
			}
		}
	}
}

func TestAProgramWithAnEarlierHeaderIsStillForked(t *testing.T) {
	r := newRig(t)
	if got := r.decide(r.onRare(fmt.Sprintf("getppid() == %d ? -pt : 0", os.Getpid()), earlierHeader), rare); got != parcel.Saved {
		t.Errorf("got %v", got)
	}
}

// signalsItself is not 0 if a timer has interrupted one of its signals.
const signalsItself = `({ int failed = 0;
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = (void (*)(int))(void (*)(void))getpid}, NULL);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
	for (int i = 0; i < 2000; i++) failed |= kill(getpid(), 0) | raise(SIGALRM);
	setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 0}}, NULL); failed; })`

func TestATimerNeverInterruptsAWorkersSignalToItself(t *testing.T) {
	failed := strings.ReplaceAll(signalsItself, "\n", " ")
	for name, c := range map[string]struct{ statements, flag string }{
		"a forked worker":                 {failed + " ? -pt : 0", "-DON_SET_UP="},
		"a separate worker":               {failed + " ? -pt : 0", `-DON_SET_UP=open("toy", O_RDONLY)`},
		"an earlier header":               {failed + " ? -pt : 0", earlierHeader},
		"an earlier header, that crashes": {"if (" + failed + ") abort(); 0", earlierHeader},
		"a set-up":                        {"0", "-DON_SET_UP=if (" + failed + ") gain = 0"},
	} {
		r := newRig(t)
		if got := r.decide(r.onRare(c.statements, "-include", "sys/time.h", c.flag), rare); got != parcel.Saved {
			t.Errorf("%s gave %v", name, got)
		}
	}
}

func TestSignalsWorkAlikeOnAKernelWithoutScopes(t *testing.T) {
	if inOwnProcess(t) {
		sandbox.CanScope = func() bool { return false }
		t.Run("targets", TestEveryWorkerMaySignalItselfAndItsChildrenAndNothingElse)
		t.Run("timer", TestATimerNeverInterruptsAWorkersSignalToItself)
		t.Run("descendants", TestWhatAWorkerHasStartedEndsWithIt)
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

func TestAStormThatOutrunsTheSetUpsCostsNoOtherEvent(t *testing.T) {
	t.Parallel()
	if got := soundAfterFailures(t, "sleep(2)"); got != parcel.Saved {
		t.Errorf("got %v", got)
	}
}

func TestSuspectsShareAWorkerOnlyOnceTheBufferIsShortAndTheSetUpsFallBehind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		setUp         string
		short, shares bool
	}{"both": {"sleep(2)", true, true}, "slow set-ups": {"sleep(2)", false, false}, "a short buffer": {"", true, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			m := r.onRare(`static int spoiled; if ((spoiled |= event->id != 12)) kestrel_fail(event, "spoiled"); 0`, `-DON_SET_UP=open("toy", O_RDONLY); `+c.setUp)
			pipelines, err := judge.NewPipelines(judge.PoolConfig{Host: engine.NewHost(r), Workers: 1, Quiet: true, BufferShort: func() bool { return c.short }}, 1)
			must(t, err)
			var last parcel.Outcome
			pipelines.All[0].Isolate = true
			must(t, pipelines.All[0].Judge(t.Context(), func(add func(judge.Case) error) (err error) {
				for id := range uint64(13) {
					err = errors.Join(err, add(rareCase(m, id)))
				}
				return err
			}, func(j judge.Judged) { last = j.Outcome }))
			must(t, pipelines.Close())
			if want := map[bool]parcel.Reason{false: parcel.Saved, true: parcel.Debug}[c.shares]; last.Reason != want || last.TimedOut != c.shares {
				t.Errorf("the sound event is %+v", last)
			}
		})
	}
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

func TestJudgingAgainShowsAReleaseThatReadsTheClock(t *testing.T) {
	const byClock = "struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); now.tv_nsec / 1000 % 2 ? -pt : 0"
	for statements, unrepeatable := range map[string]bool{byClock: true, "0": false} {
		r := newRig(t)
		m := r.onRare(statements)
		first, err := r.replayRare(m, 40)
		must(t, err)
		checker := judge.NewRechecker(engine.NewHost(r), 1000, r.metrics)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { checker.Run(ctx) })
		for _, v := range first {
			eventually(t, "the checker wanted an event", func() bool { return checker.Wants(2, m) })
			checker.Offer(2, rareCase(m, v.First), v.Outcome)
		}
		eventually(t, "it judged them", func() bool { return r.metrics.Snapshot().Counters[model.RecheckedEvents] == int64(len(first)) })
		stop()
		running.Wait()
		if got := maps.Collect(telemetry.Family(r.metrics.Snapshot().Counters, model.UnrepeatableEvents)); (len(got) > 0) != unrepeatable {
			t.Errorf("%q gave %v", statements, got)
		}
	}
}

func TestTheWorkerThatJudgesAgainIsSetUpOnIdleTime(t *testing.T) {
	r := newRig(t)
	// The program cannot be forked. It loses a rare particle unless its set-up had a low priority.
	m := r.onRare(`getenv("YIELDED") ? 0 : -pt`, "-include", "sys/resource.h",
		`-DON_SET_UP=open("toy", O_RDONLY); if (getpriority(PRIO_PROCESS, 0) >= 15) setenv("YIELDED", "1", 1)`)
	host := engine.NewHost(r)
	beam, err := judge.NewReplayer(host, 1)
	must(t, err)
	defer func() { must(t, beam.Close()) }()
	_, err = beam.Replay(t.Context(), []judge.Case{rareCase(m, 1)})
	must(t, err)

	checker := judge.NewRechecker(host, 1, r.metrics)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { checker.Run(ctx) })
	checker.Offer(1, rareCase(m, 1), parcel.Outcome{Reason: parcel.Stage1})
	eventually(t, "it judged the event", func() bool { return r.metrics.Snapshot().Counters[model.RecheckedEvents] == 1 })
	stop()
	running.Wait()
	if len(maps.Collect(telemetry.Family(r.metrics.Snapshot().Counters, model.UnrepeatableEvents))) == 0 {
		t.Error("its set-up competed with the beam")
	}
}
