package judge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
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

// seatVariable is set in the environment of children alone.
const seatVariable = "KESTREL_JUDGE_SEAT"

// The descriptors that a child is started with.
const (
	ordersFD = 3 + iota
	repliesFD
	arenaFD
	deskFD
)

// A child's replies. It says replyReady when it has started, and after each docket.
const (
	replyReady byte = iota
	replyBadMenu
)

const (
	keptEvaluators = 4
	loggedPanics   = 10 // by each child, so that a storm cannot fill the log
)

var childMainCalled atomic.Bool

// ChildMain must be called first in main, and in TestMain, by any program that
// makes a pool. It returns at once unless this process is a pool's child.
func ChildMain() {
	seat, err := strconv.Atoi(os.Getenv(seatVariable))
	if err != nil {
		childMainCalled.Store(true)
		return
	}
	// These are sent to the whole process group, and a child that obeyed before
	// its parent did would cast suspicion on an innocent event.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err := runChild(seat); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EPIPE) {
		slog.Error("judging child failed", "error", err)
		os.Exit(1)
	}
	os.Exit(0)
}

type child struct {
	desk
	seat       int
	arena      Arena
	event      event.Event
	evaluators map[[32]byte]*menu.Evaluator
	watch      stopwatch
	panics     int
}

func runChild(seat int) error {
	events, err := mapFile(arenaFD, unix.PROT_READ)
	if err != nil {
		return fmt.Errorf("map the arena: %w", err)
	}
	shared, err := mapFile(deskFD, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return fmt.Errorf("map the desk: %w", err)
	}
	c := &child{desk: deskIn(shared), seat: seat, arena: Arena{Bytes: events}, evaluators: map[[32]byte]*menu.Evaluator{}}
	if c.idle {
		if err := lowerPriority(); err != nil {
			return fmt.Errorf("lower priority: %w", err)
		}
	}
	// If memory runs out, the kernel should take a child and not the node.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	for reply := replyReady; ; {
		docket, err := exchange(reply)
		if err != nil {
			return err
		}
		reply = c.work(&c.dockets[docket])
	}
}

// exchange sends a reply and waits for the next docket's number. Under load it
// makes only raw system calls: an ordinary one that blocks wakes the Go
// runtime's monitor thread, which then polls every 20 µs for a while.
func exchange(reply byte) (docket uint16, err error) {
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

func awaitOrder() (docket uint16, err error) {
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

// work judges the docket's free entries, sharing them with any other children.
func (c *child) work(d *docket) (reply byte) {
	c.progress[c.seat].Add(1)
	ev, err := c.evaluator(d)
	if err != nil {
		slog.Error("judging child refused a menu", "error", err)
		return replyBadMenu
	}
	c.watch = startStopwatch()
	for i, ok := d.claim(c.seat, 0); ok; i, ok = d.claim(c.seat, i+1) {
		c.progress[c.seat].Add(1)
		e := &d.entries[i]
		c.event = event.Event{Run: d.run, ID: e.id, Data: c.arena.Bytes, Offsets: c.arena.Offsets(d.offsetsAt+4*c.boards*int(i), c.boards)}
		c.judge(ev, d, &e.result)
		if d.abandoned.Load() {
			// The event may have been overwritten as it was read, which could
			// leave an algorithm's scratch memory in a state that no event can.
			delete(c.evaluators, d.version)
		}
		e.state.Store(finished)
	}
	return replyReady
}

func (c *child) evaluator(d *docket) (*menu.Evaluator, error) {
	if ev, ok := c.evaluators[d.version]; ok {
		return ev, nil
	}
	m, err := menu.Parse("menu", d.text[:d.textBytes])
	if err != nil {
		return nil, err
	}
	if len(c.evaluators) == keptEvaluators {
		clear(c.evaluators)
	}
	c.evaluators[d.version] = menu.NewEvaluator(m, c.boards)
	return c.evaluators[d.version], nil
}

// judge fills in r for the current event.
func (c *child) judge(ev *menu.Evaluator, d *docket, r *result) {
	outcome := ev.StageOne(&c.event, d.level)
	defer func() { r.outcome = flatten(outcome) }()
	c.endStage(d, r, ev.Work())
	if !d.full || outcome.Reason != parcel.Parked {
		return
	}
	switch outcome = ev.StageTwo(outcome); outcome.Reason {
	case parcel.Saved:
		r.noteMasses(ev)
	case parcel.Debug:
		if c.panics++; c.panics <= loggedPanics && !c.quiet {
			slog.Warn("event goes to debug", "run", d.run, "id", c.event.ID, "cause", ev.Failure())
		}
	}
	c.endStage(d, r, ev.Work()-r.work[0])
}

func (c *child) endStage(d *docket, r *result, work uint64) {
	stage := r.stages
	r.cpu[stage] = burnUntil(addedCost(c.cost[stage], work, d.median[stage]), &c.watch, &c.progress[c.seat].Uint64)
	r.stages, r.work[stage] = stage+1, work
}

// noteMasses takes what the menu has already reconstructed. To run an algorithm
// just for a plot could hang, and so change the decision.
func (r *result) noteMasses(ev *menu.Evaluator) {
	dimuons := ev.Filled("dimuons")
	if dimuons == nil {
		return
	}
	if column := dimuons.Column("mass"); column >= 0 {
		for i := range min(dimuons.Len(), len(r.massesMeV)) {
			r.massesMeV[i] = int32(min(1000*dimuons.Row(i)[column], 1e9))
		}
	}
}
