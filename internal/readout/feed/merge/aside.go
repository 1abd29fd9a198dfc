package merge

// Only merged events can be spilled, so the packets of prompt lanes would fill the memory while another lane lags. They
// are *set aside* instead: the caller copies the oldest to the spill's disk, and the lane keeps the copies in their place.
// If the disk is full, slow or broken, the memory fills, and the merger goes on without the lagging lane.

import (
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// Once a lane's oldest packet holds up asideAbove of a ring, those that hold up over asideDownTo are set aside. The
// first is a little less than the share at which a lane is ahead.
const asideAbove, asideDownTo = 0.45, 0.35

// mostAsideBytes ends an Aside, which takes that much memory until it is on disk.
const mostAsideBytes = 32 << 20

// Aside is some packets of one lane, which are to be copied to disk. It pins none of them, since the disk may hang.
type Aside struct {
	// Data is a copy of the packets' messages, end to end.
	Data []byte
	// Bytes is their length together.
	Bytes int64
	// Order and Hello name their fill and lane. FromRing means that their feeder cannot send them again.
	Order    model.Fill
	Hello    board.Hello
	FromRing bool

	fill    *Fill
	lane    *lane
	packets []*eventindex.Batch
	parts   []eventindex.Part // pinned only within DueAside
	sizes   []int             // of their messages
}

// DueAside returns the next packets to set aside, of at most room bytes, or nil. The caller must call it at each tick for as
// long as it is ready to copy some, and must pass each Aside to Done.
func (f *Fill) DueAside(room int64) *Aside {
	a := f.pinDue(room)
	if a == nil {
		return nil
	}
	defer (&eventindex.Batch{Parts: a.parts}).Unpin()
	a.Data = make([]byte, a.Bytes)
	err := ring.Guard(func() {
		rest := a.Data
		for i, part := range a.parts {
			p, size := a.packets[i], messageBytes(part)
			head := board.PacketHead{Range: p.Range, Fill: f.Order.Number, StartUnixNs: f.Order.Start.UnixNano(), FirstNs: p.FirstNs, LastNs: p.LastNs}
			copy(head.Lay(rest[:size], offsetsFromZero(part)[1:]), part.Data[part.Offsets[0]:])
			rest, a.sizes = rest[size:], append(a.sizes, size)
		}
	})
	if err != nil { // the ring has shrunk, and the feed's sweep refuses it
		a.Done(nil, nil)
		return nil
	}
	return a
}

func recordBytes(part eventindex.Part) int {
	return int(part.Offsets[len(part.Offsets)-1] - part.Offsets[0])
}

func messageBytes(part eventindex.Part) int {
	return board.PacketBytes(len(part.Offsets)-1, recordBytes(part))
}

// offsetsFromZero copies a part's offsets, as they are if its data begins with its first record.
func offsetsFromZero(part eventindex.Part) []uint32 {
	offsets := slices.Clone(part.Offsets)
	for i := range offsets {
		offsets[i] -= part.Offsets[0]
	}
	return offsets
}

func (f *Fill) pinDue(room int64) *Aside {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.merger.lanes {
		waiting := l.inMemory()
		if len(waiting) == 0 || !f.maySetAside(l) || f.holdsUp(l, waiting[0]) <= asideAbove {
			continue
		}
		a := &Aside{Order: f.Order, Hello: l.Hello, FromRing: !l.overTCP(), fill: f, lane: l}
		for _, p := range waiting {
			part := p.Parts[0]
			if p.End > l.last.id || f.holdsUp(l, p) <= asideDownTo || part.Lease.IsCopy() || a.Bytes >= mostAsideBytes {
				break
			}
			a.packets, a.parts, a.Bytes = append(a.packets, p), append(a.parts, part), a.Bytes+int64(messageBytes(part))
		}
		if a.Bytes > room {
			f.asideUntil = 0
			return nil
		}
		if a.Bytes > 0 {
			for _, part := range a.parts {
				part.Lease.Pin()
			}
			f.asideUntil = f.now + f.merger.patience/2
			return a
		}
	}
	return nil
}

// holdsUp is the share of a ring that a waiting packet holds up. A feeder on TCP also keeps the packet in a ring of its own,
// which need last only for the buffer's time.
func (f *Fill) holdsUp(l *lane, p *eventindex.Batch) float64 {
	at := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].id >= p.End })
	if at == len(l.marks) || !l.overTCP() {
		return l.fill(p)
	}
	return max(l.fill(p), float64(f.now-l.marks[at].arrived)/float64(f.Buffer.Depth()))
}

// Done takes a copy of Data that is on disk, or nil if none could be made. It calls release, which must not block, once
// nothing uses the copy.
func (a *Aside) Done(copied []byte, release func()) {
	f, l := a.fill, a.lane
	f.mu.Lock()
	defer f.mu.Unlock()
	if copied == nil {
		f.asideUntil = 0
		return
	}
	waits := func(p *eventindex.Batch) bool { // otherwise the head has passed it meanwhile
		at := l.after(p.First)
		return at < len(l.packets) && l.packets[at] == p
	}
	first := slices.IndexFunc(a.packets, waits)
	if first < 0 {
		release()
		return
	}
	lease := a.packets[first].Parts[0].Lease.ForCopy(release)
	defer lease.Unpin()
	for i, p := range a.packets {
		message := copied[:a.sizes[i]]
		if copied = copied[len(message):]; waits(p) {
			data := message[len(message)-recordBytes(p.Parts[0]):]
			lease.Pin()
			l.held -= inboxBytes(p)
			offsets := offsetsFromZero(p.Parts[0]) // a ring's reader takes them back with the lease
			p.Unpin()
			p.Parts[0], l.asideTo = eventindex.Part{Offsets: offsets, Data: data, Lease: lease}, max(l.asideTo, p.End)
		}
	}
	for _, k := range l.marks {
		if k.id > l.asideTo || k.beamNs > l.sentNs {
			break
		}
		l.taken = k
	}
}

// maySetAside reports whether a lane waits for a feeder that lags, and cannot simply be held back. A feeder that has gone
// does not lag, and nor is one waited for whose boards the site would rather mask. The head cannot reach a new mask while it
// waits, but that mask covers the waiting events too.
func (f *Fill) maySetAside(l *lane) bool {
	if len(l.marks) == 0 || l.masked || l.early || f.reachedStop(l) || l.overTCP() && l.marks[0].backlog && l.last.backlog {
		return false
	}
	return slices.ContainsFunc(f.merger.lanes, func(other *lane) bool {
		lags := other.feeder != nil && len(other.marks) == 0 && !other.late && !other.masked && (other.last == nil || !other.last.end)
		if masks := f.merger.masks; len(masks) > 0 && other.maskedBy(masks[len(masks)-1]) {
			return false
		}
		return lags && !f.feed.config.AutoMasked.Covers(ids.Range{First: uint64(other.FirstBoard), End: uint64(other.FirstBoard) + uint64(other.Boards)})
	})
}

// isBeingSetAside reports whether the disk is taking a lane's packets as fast as they come.
func (f *Fill) isBeingSetAside(l *lane) bool {
	return f.now < f.asideUntil && f.maySetAside(l) && (l.overTCP() || l.inMemory()[0].Fill() <= crowdedAbove)
}

// setAsideUpToStop reports whether a lane has packets on disk, and has reached the stop. Its ring then fills with events that are
// of no fill, and those packets would report that as a lack of memory.
func (f *Fill) setAsideUpToStop() bool {
	return slices.ContainsFunc(f.merger.lanes, func(l *lane) bool { return l.asideTo > f.merger.head.NextID && f.reachedStop(l) })
}

// inMemory lists the lane's packets from the first that is not set aside.
func (l *lane) inMemory() []*eventindex.Batch {
	if len(l.packets) == 0 || !l.packets[0].Parts[0].Lease.IsCopy() {
		return l.packets
	}
	return l.packets[l.after(l.asideTo):]
}

// overTCP reports whether the lane's packets came over TCP. It must have one.
func (l *lane) overTCP() bool { return l.packets[len(l.packets)-1].Parts[0].Lease.Reserved }

// addTaken tells a lane's feeder of the marks whose packets are set aside, since it frees only what is taken. Its other
// lanes share its ring, so the lowest mark counts.
func (f *Fill) addTaken(status *board.Status, l *lane) {
	taken := l.taken
	for _, sibling := range f.merger.lanes {
		if sibling.FirstBoard == l.FirstBoard && sibling.taken.beamNs < taken.beamNs {
			taken = sibling.taken
		}
	}
	if status.Ended == 0 && taken.beamNs > status.TakenNs && taken.id >= status.TakenID {
		status.TakenNs, status.TakenID, status.NextBlock = taken.beamNs, taken.id, uint64(taken.beamNs/int64(f.Order.Block))+1
	}
}
