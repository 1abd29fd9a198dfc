package judge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/profiler"
)

// childVariable is set in the environment of children alone.
const childVariable = "KESTREL_JUDGE_CHILD"

// These are the descriptors that a child is started with.
const (
	ordersFD = 3 + iota
	repliesFD
	arenaFD
	sharedFD
	profilerFD
	papersFD // the first of paperFiles, and only in an Examiner's pool
)

// These are a child's replies. It sends replyReady when it has started, and after each slot.
const (
	replyReady byte = iota
	replyBadMenu
)

const (
	keptEvaluators = 4
	loggedPanics   = 10 // by each child, so that a storm cannot fill the log
)

// AfterStage, if it is set before ChildMain, is called in a child when an event has been
// through a stage, 1 or 2. typical means that the event was whole and no prescale
// spared it a line. used gives the stage's CPU time so far. Time that is spent
// calling used never counts toward a limit, so no decision depends on it.
var AfterStage func(stage int, work uint64, typical bool, used func() time.Duration)

var childMainCalled atomic.Bool

// ChildMain must be called first in main, and in TestMain, by any program that
// makes a pool. It returns at once unless this process is a pool's child.
func ChildMain() {
	number, err := strconv.Atoi(os.Getenv(childVariable))
	if err != nil {
		childMainCalled.Store(true)
		return
	}
	// A helper that an algorithm starts must neither hold the pool's files nor take itself for a child.
	_ = os.Unsetenv(childVariable)
	for fd := ordersFD; fd < papersFD+paperFiles; fd++ {
		syscall.CloseOnExec(fd)
	}
	// These signals are sent to the whole process group. A child that exited before its parent did would cast suspicion
	// on an innocent event.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err := runChild(number); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EPIPE) {
		slog.Error("judging child failed", "error", err)
		os.Exit(1)
	}
	os.Exit(0)
}

type child struct {
	shared
	number     int
	state      *childState
	arena      Arena
	event      event.Event
	evaluators map[evaluatorKey]*evaluator
	lastUsed   evaluatorKey
	watch      stopwatch
	cpu        time.Duration // the time that events have taken, as of the watch's last lap
	stageBegan time.Duration // by cpu
	slot       *slot         // the one that it works on
	used       func() time.Duration
	panics     int
	passed     map[passedCheck]bool
	everPassed map[string]bool // by algorithm

	points       []point // of the last saved event
	answerMemory []byte  // of the last examination
}

type evaluatorKey struct {
	version [32]byte
	boards  int
}

type evaluator struct {
	*menu.Evaluator
	menu    *menu.Menu
	sampler sampler
}

func runChild(number int) error {
	events, err := mapFile(arenaFD, unix.PROT_READ)
	if err != nil {
		return fmt.Errorf("map the arena: %w", err)
	}
	memory, err := mapFile(sharedFD, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return fmt.Errorf("map shared memory: %w", err)
	}
	c := &child{shared: sharedIn(memory), number: number, arena: Arena{Bytes: events}, evaluators: map[evaluatorKey]*evaluator{}}
	c.state, c.used, c.passed, c.everPassed = &c.states[number], c.lap, map[passedCheck]bool{}, map[string]bool{}
	c.Enter(noAlgorithm)
	c.state.settingUp.Store(false) // the child before this one may have died there
	c.state.checking.Store(false)
	if c.idle {
		if err := lowerPriority(); err != nil {
			return fmt.Errorf("lower priority: %w", err)
		}
	}
	go profiler.Obey(os.NewFile(profilerFD, "profiler"))
	// If memory runs out, the kernel should take a child and not the node.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	for reply := replyReady; ; {
		slot, err := exchange(reply)
		if err != nil {
			return err
		}
		reply = c.work(&c.slots[slot])
	}
}

// exchange sends a reply and waits for the next slot's number. Under load it
// makes only raw system calls: an ordinary one that blocks wakes the Go
// runtime's monitor thread, which then polls every 20 µs for a while.
func exchange(reply byte) (slot uint16, err error) {
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, repliesFD, uintptr(unsafe.Pointer(&reply)), 1); errno != 0 {
		return 0, errno
	}
	poll, patience := unix.PollFd{Fd: ordersFD, Events: unix.POLLIN}, unix.NsecToTimespec(int64(100*time.Millisecond))
	ready, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&patience)), 0, 0, 0)
	var order [2]byte
	if ready == 1 {
		if n, _, _ := unix.RawSyscall(unix.SYS_READ, ordersFD, uintptr(unsafe.Pointer(&order)), 2); n == 2 {
			return binary.NativeEndian.Uint16(order[:]), nil
		}
	}
	return awaitOrder()
}

func awaitOrder() (slot uint16, err error) {
	for {
		var order [2]byte
		switch n, err := unix.Read(ordersFD, order[:]); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return 0, err
		case n != len(order):
			return 0, io.EOF
		default:
			return binary.NativeEndian.Uint16(order[:]), nil
		}
	}
}

// Enter shows the watchdog that the child has got further, and into which instance of an algorithm.
func (c *child) Enter(instance int) {
	c.state.progress.Add(1)
	c.state.running.Store(int64(instance))
}

// SetUp runs an algorithm's set-up, whose time counts neither toward the watchdog's limits for events nor toward Clock.
// It reports whether the batch is still wanted.
func (c *child) SetUp(instance int, setUp func()) (wanted bool) {
	c.Clock()
	c.Enter(instance)
	c.state.settingUp.Store(true)
	defer func() {
		c.Enter(instance)
		c.state.settingUp.Store(false)
		c.watch = startStopwatch()
	}()
	if c.state.checking.Load() {
		setUp()
		return true
	}
	// A set-up is often so slow that the batch is given up meanwhile. If that cost the instances which ran before it,
	// a chain of slow set-ups would never be complete.
	if !c.slot.overwritten.Load() {
		c.evaluators[c.lastUsed].TrustSoFar()
	}
	if read := reads(setUp); c.slot.task != fingerprint && c.slot.task != trySetUp {
		c.checkSelf(instance, read)
	}
	return !c.slot.abandoned.Load()
}

// Clock is the CPU time that events have taken.
func (c *child) Clock() time.Duration {
	c.cpu += c.watch.lap()
	return c.cpu
}

// lap is the CPU time that the current stage has taken.
func (c *child) lap() time.Duration {
	c.Enter(noAlgorithm)
	return c.Clock() - c.stageBegan
}

// work judges the slot's unclaimed entries, sharing them with any other children.
func (c *child) work(s *slot) (reply byte) {
	c.Enter(noAlgorithm)
	ev, err := c.evaluator(evaluatorKey{s.version, s.boards}, s)
	if err != nil {
		slog.Error("judging child refused a menu", "error", err)
		return replyBadMenu
	}
	c.lastUsed = evaluatorKey{s.version, s.boards}
	ev.Fatal, c.slot, c.watch, c.stageBegan = parcel.SetOfBytes(s.fatal[:s.fatalBytes]), s, startStopwatch(), c.cpu
	// Among others, an event whose formulas take long is set aside like any slow one. Alone, it gets the time.
	if ev.BeforeFormula = nil; s.alone {
		ev.BeforeFormula = func() { c.state.progress.Add(1) }
	}
	for i, ok := s.claim(c.number, 0); ok; i, ok = s.claim(c.number, i+1) {
		e := &s.entries[i]
		switch s.task {
		case fingerprint:
			c.fingerprint(ev, e)
		case trySetUp:
			c.trySetUp(ev, int(e.id))
		case readMenu:
		case examine:
			ev.Load(c.view(s, i))
			c.examine(ev, s.papers[i])
		default:
			c.view(s, i)
			c.prefetchAfter(ev, s, i)
			judged := c.judge(ev, s, &e.result)
			e.reason, e.partly, e.hasSets = judged.Reason, judged.Partly, s.widths.write(s.setsOf(int(i)), judged)
			ev.noteCost(e.cpu[0]+e.cpu[1], &s.costs)
		}
		if s.overwritten.Load() {
			ev.Distrust()
		}
		e.state.Store(finished)
	}
	return replyReady
}

// view makes entry i the current event.
func (c *child) view(s *slot, i uint32) *event.Event {
	c.event = event.Event{Fill: uint32(s.fill), ID: s.entries[i].id, Data: c.arena.Bytes, Offsets: c.arena.Offsets(s.offsetsAt+4*s.boards*int(i), s.boards)}
	return &c.event
}

func (c *child) evaluator(key evaluatorKey, s *slot) (*evaluator, error) {
	if ev, ok := c.evaluators[key]; ok {
		return ev, nil
	}
	c.Enter(readingMenu)
	defer c.Enter(noAlgorithm)
	m, err := menu.ParseStored(string(bytes.TrimRight(s.version[:], "\x00")), s.text[:s.textBytes])
	if err != nil {
		return nil, err
	}
	if len(c.evaluators) == keptEvaluators { // the last one may have events to come
		maps.DeleteFunc(c.evaluators, func(other evaluatorKey, _ *evaluator) bool { return other != c.lastUsed })
	}
	ev := &evaluator{Evaluator: menu.NewEvaluator(m, s.boards), menu: m}
	if last := c.evaluators[c.lastUsed]; last != nil {
		ev.ShareInstances(last.Evaluator)
	}
	ev.Supervisor, c.evaluators[key] = c, ev
	return ev, nil
}

// judge judges the current event, and records its times and failures in r.
func (c *child) judge(ev *evaluator, s *slot, r *result) (judged *menu.Result) {
	setting := parcel.Setting{Level: s.level, Early: s.early}
	if s.task == screen {
		judged = ev.Screen(&c.event, setting)
	} else {
		judged = ev.StageOne(&c.event, setting)
	}
	work, failures := ev.Work(), ev.Failures()
	if s.task == screen { // an event that fails is built whole, and shows then whether the failure is real
		failures = nil
	}
	c.endStage(r, work, s.task == stageOne && !s.early, failures)
	if s.task != bothStages || judged.Reason != parcel.Parked {
		return judged
	}
	judged = ev.StageTwo()
	c.endStage(r, ev.Work()-work, true, ev.Failures()[len(failures):])
	r.panicked = slices.ContainsFunc(ev.Failures(), func(f menu.Failure) bool { return f.Kind == menu.Panicked })
	if judged.Reason == parcel.Saved {
		c.points = ev.appendPoints(c.points[:0])
		r.points = s.plots.add(c.points)
	}
	if judged.Reason == parcel.Debug && !c.quiet {
		if c.panics++; c.panics <= loggedPanics {
			slog.Warn("event goes to debug", "run", s.fill, "id", c.event.ID, "cause", ev.Failure())
		}
	}
	return judged
}

func (c *child) endStage(r *result, work uint64, typical bool, failures []menu.Failure) {
	r.longest = max(r.longest, c.lap())
	if AfterStage != nil {
		AfterStage(r.stages+1, work, typical, c.used)
	}
	for _, f := range failures {
		r.failures.add(failure{uint16(f.Algorithm), f.Kind, uint8(r.stages)})
	}
	r.cpu[r.stages], c.stageBegan = c.cpu-c.stageBegan, c.cpu
	r.stages++
}
