package judge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// childVariable is set in the environment of children alone.
const childVariable = "KESTREL_JUDGE_CHILD"

// The descriptors that a child is started with.
const (
	ordersFD = 3 + iota
	repliesFD
	arenaFD
	sharedFD
)

// A child's replies. It says replyReady when it has started, and after each slot.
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
	// These are sent to the whole process group, and a child that obeyed before
	// its parent did would cast suspicion on an innocent event.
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
	menus      menu.Cache // so that an abandoned batch costs no parsing
	watch      stopwatch
	stageCPU   time.Duration
	used       func() time.Duration
	panics     int
}

type evaluatorKey struct {
	version [32]byte
	boards  int
}

type evaluator struct {
	*menu.Evaluator
	menu *menu.Menu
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
	c.state, c.used = &c.states[number], c.lap
	c.enter(noAlgorithm)
	if c.idle {
		if err := lowerPriority(); err != nil {
			return fmt.Errorf("lower priority: %w", err)
		}
	}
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

// enter shows the watchdog that the child has got further, and into which algorithm.
func (c *child) enter(algorithm int) {
	c.state.progress.Add(1)
	c.state.running.Store(int64(algorithm))
}

// lap is the CPU time that the current stage has taken.
func (c *child) lap() time.Duration {
	c.enter(noAlgorithm)
	c.stageCPU += c.watch.lap()
	return c.stageCPU
}

// work does the slot's free entries, sharing them with any other children.
func (c *child) work(s *slot) (reply byte) {
	c.enter(noAlgorithm)
	key := evaluatorKey{s.version, s.boards}
	ev, err := c.evaluator(key, s)
	if err != nil {
		slog.Error("judging child refused a menu", "error", err)
		return replyBadMenu
	}
	ev.Fatal, c.watch = parcel.SetOfBytes(s.fatal[:s.fatalBytes]), startStopwatch()
	for i, ok := s.claim(c.number, 0); ok; i, ok = s.claim(c.number, i+1) {
		e := &s.entries[i]
		if s.task == fingerprint {
			e.fingerprint = ev.Fingerprint(int(e.id))
			c.enter(noAlgorithm)
		} else {
			c.event = event.Event{Run: s.run, ID: e.id, Data: c.arena.Bytes, Offsets: c.arena.Offsets(s.offsetsAt+4*s.boards*int(i), s.boards)}
			c.prefetchAfter(ev, s, i)
			judged := c.judge(ev, s, &e.result)
			e.reason, e.partly, e.hasSets = judged.Reason, judged.Partly, s.widths.write(s.setsOf(int(i)), judged)
		}
		if s.abandoned.Load() {
			// The event may have been overwritten as it was read, which could
			// leave an algorithm's scratch memory in a state that no event can.
			delete(c.evaluators, key)
		}
		e.state.Store(finished)
	}
	return replyReady
}

func (c *child) evaluator(key evaluatorKey, s *slot) (*evaluator, error) {
	if ev, ok := c.evaluators[key]; ok {
		return ev, nil
	}
	c.enter(readingMenu)
	defer c.enter(noAlgorithm)
	m, err := c.menus.ParseStored(string(bytes.TrimRight(s.version[:], "\x00")), s.text[:s.textBytes])
	if err != nil {
		return nil, err
	}
	if len(c.evaluators) == keptEvaluators {
		clear(c.evaluators)
		c.menus = menu.Cache{}
	}
	ev := &evaluator{menu.NewEvaluator(m, s.boards), m}
	ev.OnRun, c.evaluators[key] = c.enter, ev
	return ev, nil
}

// judge judges the current event, and takes its measure in r.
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
	if judged.Reason == parcel.Saved {
		ev.notePoints(r)
	}
	if judged.Reason == parcel.Debug && !c.quiet {
		if c.panics++; c.panics <= loggedPanics {
			slog.Warn("event goes to debug", "run", s.run, "id", c.event.ID, "cause", ev.Failure())
		}
	}
	return judged
}

func (c *child) endStage(r *result, work uint64, typical bool, failures []menu.Failure) {
	c.stageCPU = 0
	r.longest = max(r.longest, c.lap())
	if AfterStage != nil {
		AfterStage(r.stages+1, work, typical, c.used)
	}
	for _, f := range failures {
		r.failures.add(failure{uint16(f.Algorithm), f.Kind, uint8(r.stages)})
	}
	r.cpu[r.stages] = c.stageCPU
	r.stages++
}

// notePoints takes what the menu has already reconstructed. To run an algorithm
// just for a plot could hang, and so change the decision.
func (ev *evaluator) notePoints(r *result) {
	for i := range ev.menu.Algorithms {
		plot, table := ev.menu.Algorithms[i].Plot, ev.Filled(i)
		if plot.Name == "" || table == nil {
			continue
		}
		for row := range table.Len() {
			if value := plot.Scale * table.Row(row)[table.Column(plot.Column)]; value >= 1 {
				r.points.add(point{uint16(i), int32(min(value, math.MaxInt32))})
			}
		}
	}
}
