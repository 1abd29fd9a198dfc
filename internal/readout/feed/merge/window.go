package merge

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
)

// WindowPackets is how many packets are read ahead of the marks.
const WindowPackets = 64

// Window is the packets that have been read from a ring, and wait for the marks that cover them.
//
// Nothing in a ring may hold up a mark. A packet with a damaged head may claim a run or IDs that no mark will cover, so
// each mark picks its packets from the window in any order. A packet that stays behind is a stray. It is freed once
// more packets have overtaken it than are waiting with it, or once the marks have found no packet for a long time.
type Window struct {
	*ring.Reader

	mu      sync.Mutex
	waiting []ringPacket // in the ring's order
	readTo  uint64       // the ID after the packet that was read last
	// The marks have found no packet since starvedAt, when the ring's head was at starvedHead.
	starvedAt   time.Time
	starvedHead uint64
	// condemned means that the packets before starvedHead are strays, unless the next mark covers them or their own
	// beam time lies from sparedFromNs to sparedToNs.
	condemned                bool
	sparedFromNs, sparedToNs int64
}

// NewWindow begins to read a feeder's ring at its tail. All connections that bring the ring must share the Window.
func (feed *Feed) NewWindow(memory *ring.Ring) *Window {
	return &Window{Reader: ring.NewReader(memory, &feed.frozen)}
}

type ringPacket struct {
	board.Packet
	lease     *ring.Lease
	overtaken int
}

// next takes out the earliest packet that a mark covers. Its lease is nil if there is none.
func (w *Window) next(covered func(*board.PacketHead) bool, passOver func(error)) (earliest ringPacket) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		w.fill(passOver)
		at := -1
		for i := range w.waiting {
			if p := &w.waiting[i]; (at < 0 || inFillOrder(p, &w.waiting[at]) < 0) && covered(&p.PacketHead) {
				at = i
			}
		}
		if at >= 0 {
			earliest = w.waiting[at]
			w.waiting = slices.Delete(w.waiting, at, at+1)
			return earliest
		}
		if !w.condemned || !w.freeStrays(w.isCondemned, passOver) {
			w.condemned = false
			return earliest
		}
	}
}

func inFillOrder(a, b *ringPacket) int {
	return cmp.Or(cmp.Compare(a.StartUnixNs, b.StartUnixNs), cmp.Compare(a.First, b.First))
}

func (w *Window) fill(passOver func(error)) {
	for len(w.waiting) < WindowPackets {
		p, lease, damage := w.Next()
		if passOver(damage); lease == nil {
			return
		}
		jumps := p.First != w.readTo
		if w.readTo = p.End; jumps {
			if err := CheckLabel(&p); err != nil {
				passOver(err)
				lease.Unpin()
				continue
			}
		}
		w.waiting = append(w.waiting, ringPacket{Packet: p, lease: lease})
	}
}

// CheckLabel refuses a packet whose first and last fragments are both intact but carry other IDs than the packet
// claims. Such a packet would displace the true packet with those IDs.
func CheckLabel(p *board.Packet) error {
	length := func(at int) int { return int(binary.LittleEndian.Uint32(p.Data[at+4:])) }
	misfiled := func(from, to int) bool {
		if to-from < event.MinFragmentBytes || to > len(p.Data) {
			return false
		}
		after, _ := slices.BinarySearch(p.Offsets, uint32(from)+1)
		id, of := binary.LittleEndian.Uint64(p.Data[to-event.TailBytes:]), int(binary.LittleEndian.Uint16(p.Data[from+2:]))
		return id != p.First+uint64(after-1) && event.Index(p.Data, from, to, uint32(p.Fill), id, of, make([]uint32, 1))
	}
	var wrong bool
	err := ring.Guard(func() {
		if len(p.Data) == 0 || !misfiled(0, length(0)) {
			return
		}
		last := 0
		for n := length(0); n >= event.MinFragmentBytes && last+n+event.MinFragmentBytes <= len(p.Data); n = length(last) {
			last += n
		}
		wrong = misfiled(last, len(p.Data))
	})
	if wrong {
		return board.Refuse(board.CodeOrder, "a packet of the events %v has the fragments of other events", p.Range)
	}
	return err
}

// taken notes that the packet with this lease had new events.
func (w *Window) taken(lease *ring.Lease, passOver func(error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.starvedAt = time.Time{}
	behind := 0
	for ; behind < len(w.waiting) && w.waiting[behind].lease.Before(lease.At()); behind++ {
		w.waiting[behind].overtaken++
	}
	if behind > 0 {
		w.freeStrays(func(p ringPacket) bool { return p.overtaken > behind }, passOver)
	}
}

func (w *Window) isCondemned(p ringPacket) bool {
	return p.lease.Before(w.starvedHead) && (p.LastNs < w.sparedFromNs || p.LastNs > w.sparedToNs)
}

// starve records a mark whose packets are missing, and which lags the clock by so much. Packets that were already in
// the ring patience before the mark's own time cannot belong to later events.
//
// A clock that has been set back hides some of the lag. So a packet is kept if its own beam time is after the mark, and
// at most SilentPatience ahead of the clock. If even the mark is ahead of the clock, any later time is believed.
func (w *Window) starve(now time.Time, markNs int64, lag, patience time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case len(w.waiting) == 0:
		w.starvedAt = time.Time{}
	case w.starvedAt.IsZero():
		w.starvedAt, w.starvedHead = now, w.Head()
	case now.Sub(w.starvedAt)-max(lag, 0) >= patience:
		w.starvedAt, w.condemned = time.Time{}, true
		w.sparedFromNs, w.sparedToNs = markNs, markNs+int64(lag+SilentPatience)
		if lag < -patience/4 {
			w.sparedToNs = math.MaxInt64
		}
	}
}

func (w *Window) freeStrays(stray func(ringPacket) bool, passOver func(error)) (found bool) {
	w.waiting = slices.DeleteFunc(w.waiting, func(p ringPacket) bool {
		if !stray(p) {
			return false
		}
		passOver(board.Refuse(board.CodeOrder, "no mark covers the packet of the events %v of run %d, with the start %d", p.Range, p.Fill, p.StartUnixNs))
		p.lease.Unpin()
		found = true
		return true
	})
	return found
}

// crowded reports whether events that the site has yet to take have nearly filled the ring.
func (w *Window) crowded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Fill() > crowdedAbove && (len(w.waiting) == 0 || w.waiting[0].lease.At() != w.Tail())
}

// CloseIfIdle unmaps the ring, unless a buffer has events in it. The waiting packets stay in it for its next reader.
func (w *Window) CloseIfIdle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Reader.CloseIfIdle(len(w.waiting))
}
