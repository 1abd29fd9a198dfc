package goworker

import (
	"errors"
	"io"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/util/cputime"
	"valmont.example/kestrel/internal/util/hugepage"
	"valmont.example/kestrel/internal/util/prefetch"
)

type worker struct {
	boards          int
	instances       []*Instance
	arena           []byte
	exchange        *boundary.Exchange
	values          uint64 // how many the exchange has room for
	orders, replies int
	watch           cputime.Stopwatch
	event           event.Event
	seldomAsked     bool // its last blocking wait for an order was longer than longPatience
}

func (w *worker) attach(arena, exchange, orders, replies int) error {
	var stat unix.Stat_t
	if err := unix.Fstat(arena, &stat); err != nil {
		return err
	}
	events, err := hugepage.Map(arena, int(stat.Size), unix.PROT_READ)
	if err != nil {
		return err
	}
	if err := unix.Fstat(exchange, &stat); err != nil {
		return err
	}
	w.values = boundary.ValuesIn(int(stat.Size))
	shared, err := unix.Mmap(exchange, 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	w.arena, w.exchange, w.orders, w.replies = events.Bytes, boundary.ExchangeIn(shared), orders, replies
	return nil
}

func (w *worker) doRounds() error {
	for {
		if err := w.awaitOrder(); err != nil {
			return err
		}
		if err := w.doRound(); err != nil {
			return err
		}
		var reply byte
		if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(w.replies), uintptr(unsafe.Pointer(&reply)), 1); errno != 0 {
			return errno
		}
	}
}

// A worker waits so long for an order before it tells the Go runtime that it is idle. Until then the runtime's monitor
// thread goes on polling, so the short time is for a worker whose slices are far apart (journal/the-farms-share.md).
const longPatience, shortPatience = 100 * time.Millisecond, 8 * time.Millisecond

// awaitOrder makes only raw system calls while orders keep coming. An ordinary call that blocks wakes the Go runtime's
// monitor thread, which then polls every 20 µs for a while.
func (w *worker) awaitOrder() error {
	var order [1]byte
	waited := longPatience
	if w.seldomAsked {
		waited = shortPatience
	}
	poll, patience := unix.PollFd{Fd: int32(w.orders), Events: unix.POLLIN}, unix.NsecToTimespec(int64(waited))
	if ready, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&patience)), 0, 0, 0); ready == 1 {
		if n, _, _ := unix.RawSyscall(unix.SYS_READ, uintptr(w.orders), uintptr(unsafe.Pointer(&order)), 1); n == 1 {
			return nil
		}
	}
	for blocked := time.Now(); ; {
		switch n, err := unix.Read(w.orders, order[:]); {
		case errors.Is(err, unix.EINTR):
		case n == 0:
			return io.EOF
		default:
			w.seldomAsked = waited+time.Since(blocked) > longPatience
			return err
		}
	}
}

func (w *worker) doRound() error {
	x, current := w.exchange, ^uint32(0)
	w.watch = cputime.Start()
	for at := x.First; at < x.End && x.Stop.Load() == 0; at++ {
		r := &x.Requests[at]
		if r.Instance == boundary.Spend {
			w.spend(r)
			continue
		}
		if r.Event != current {
			if current, w.event = r.Event, w.view(r.Event); x.First == 0 {
				w.prefetchAfter(current)
			}
		}
		if err := w.do(at); err != nil {
			return err
		}
	}
	x.Running.Store(0)
	return nil
}

func (w *worker) view(i uint32) event.Event {
	e := w.exchange.Events[i]
	offsets := unsafe.Slice((*uint32)(unsafe.Pointer(&w.arena[e.OffsetsAt:][:4*w.boards][0])), w.boards)
	return event.Event{Fill: w.exchange.Fill, ID: e.ID, Data: w.arena, Offsets: offsets}
}

// prefetchAfter starts to load later events into the processor's cache. It loads the hinted boards of the next event, and
// the offsets of the event after that, which the next call needs in order to find that event's boards.
func (w *worker) prefetchAfter(i uint32) {
	x := w.exchange
	last := x.Requests[x.End-1].Event
	if i+2 <= last {
		prefetch.Slice(w.view(i + 2).Offsets)
	}
	if i+1 <= last {
		next := w.view(i + 1)
		for _, boards := range x.Hints[:x.HintCount] {
			next.Prefetch(int(boards.First), int(boards.Last))
		}
	}
}

// do answers one request. It fails if the instance cannot be set up afresh.
func (w *worker) do(at uint32) error {
	x := w.exchange
	r := &x.Requests[at]
	instance := w.instances[r.Instance]
	for i, index := range x.Needs[r.NeedsAt:][:len(instance.needs)] {
		need := &x.Requests[index]
		if need.Status != boundary.Good && (need.Status != boundary.Exhausted || x.UseExhausted == 0) {
			return nil
		}
		instance.Give(i, w.instances[need.Instance], x.Values[need.ValuesAt:][:need.Length])
	}
	if !instance.Ready() {
		if err := w.setUpAfresh(instance); err != nil || x.Stop.Load() != 0 {
			return err
		}
	}
	x.Progress.Add(1)
	x.Running.Store(at + 1)
	t := instance.Run(&w.event)
	if err := checkCopy(); err != nil {
		return err
	}
	if x.Overwritten.Load() != 0 { // garbage can leave scratch memory in a state that no real event could
		instance.algorithm = nil
	}
	if x.ValuesUsed+uint64(max(len(t.Values), boundary.MaxMessageBytes)) >= w.values {
		return errors.New("the tables of one batch are too large")
	}
	r.ValuesAt, r.Work, r.Nanoseconds = x.ValuesUsed, t.Work, uint64(w.watch.Lap())
	if t.Status == boundary.Failed {
		r.Length = uint32(copy(x.Text(r.ValuesAt, boundary.MaxMessageBytes), t.Message))
	} else {
		r.Length = uint32(copy(x.Values[r.ValuesAt:][:len(t.Values)], t.Values))
	}
	r.Status, x.ValuesUsed = t.Status, x.ValuesUsed+uint64(r.Length)
	return nil
}

// setUpAfresh charges its time to no event. If it fails, SettingUp stays set, so that no event is blamed.
func (w *worker) setUpAfresh(instance *Instance) error {
	x := w.exchange
	x.SettingUp.Store(1)
	x.Running.Store(0)
	if err := instance.SetUp(); err != nil {
		return err
	}
	x.Progress.Add(1)
	x.SettingUp.Store(0)
	w.watch = cputime.Start()
	return nil
}

func (w *worker) spend(r *boundary.Request) {
	x := w.exchange
	x.Running.Store(0)
	for used := time.Duration(0); used < time.Duration(r.Nanoseconds); used += w.watch.Lap() {
		if x.Progress.Add(1); x.Stop.Load() != 0 {
			return
		}
	}
	r.Status = boundary.Good
}
