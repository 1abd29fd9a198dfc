package frontend

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/board"
)

const (
	// tick is the time between rounds. A longer one would add to residence, and a shorter
	// one costs wake-ups in both processes, and reads of the library (journal/top-rate.md).
	tick = 20 * time.Millisecond

	// A round is shared out so that each goroutine has up to shareTime of work: by what
	// events have lately taken, or by a hopeful model if that is more, as at a run's start.
	shareTime                 = tick * 4 / 5
	leastEventNs, leastByteNs = 100, 0.1

	// A packet ends at the first of these limits.
	packetBytes  = 256 << 10
	packetEvents = beam.MaxPlaces
)

// packet is one message in the ring.
type packet struct {
	ids.Range
	run    *run
	serial uint64
	room   []byte // the whole message
	next   uint64 // the position after it
}

// generator writes runs in rounds, each of which ends in a mark.
type generator struct {
	*frontend
	serial  uint64
	packets []packet // of this round
	shares  []share
	eventNs float64 // what an event has lately taken, which grows fivefold when memory is busy
}

// share is one goroutine's part of a round.
type share struct {
	packets []packet
	ends    []uint32 // of all their events
	places  []beam.Place
}

// generate writes each run's collisions as their times come, and never waits for room.
func (f *frontend) generate(ctx context.Context, sleep func(time.Duration) error) (err error) {
	g := generator{frontend: f, shares: make([]share, runtime.GOMAXPROCS(0))}
	for ctx.Err() == nil && err == nil {
		f.mu.Lock()
		at, changed := slices.IndexFunc(f.runs, func(r *run) bool { return !r.written() }), f.changed
		var r *run
		var fromNs, lengthNs int64
		if at >= 0 {
			r = f.runs[at]
			fromNs, lengthNs = r.markNs, r.lengthNs
		}
		f.mu.Unlock()

		var due <-chan time.Time
		switch {
		case r == nil:
		case time.Now().Before(r.Start):
			due = time.After(time.Until(r.Start))
		default:
			err = sleep(g.round(r, max(fromNs, 0), lengthNs))
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-due:
		}
	}
	return err
}

// round moves the mark towards the present, but not past a block boundary, and
// returns the time until the next is due. After being held up it catches up as far
// as the buffer reaches. It skips older events, and those from before this process.
func (g *generator) round(r *run, fromNs, lengthNs int64) time.Duration {
	nowNs, blockNs := int64(time.Since(r.Start)), int64(r.Block)
	toNs := max(min(nowNs, (fromNs/blockNs+1)*blockNs, lengthNs), fromNs)
	g.packets = g.packets[:0]
	// The slack lets a generator that starts at the buffer's edge get away from it.
	switch missedNs, staleNs := int64(g.began.Sub(r.Start)), nowNs-int64(g.Buffer); {
	case fromNs < missedNs:
		toNs = min(missedNs, lengthNs)
	case fromNs < staleNs-int64(tick):
		toNs = min(staleNs, lengthNs)
	default:
		toNs = min(toNs, fromNs+2*int64(tick))
		g.write(r, ids.Range{First: r.schedule.IDAt(fromNs), End: r.schedule.IDAt(toNs)})
	}
	g.update(func() {
		if r.markNs = toNs; toNs > r.lengthNs { // the run was cut short meanwhile
			r.lengthNs = toNs
		}
		if g.Lanes > 0 {
			g.kept = append(g.kept, g.packets...)
			g.free()
		}
	})
	if toNs < nowNs {
		return 0
	}
	return time.Until(r.Start.Add(time.Duration(toNs) + tick))
}

// write puts the events into the ring, less the packets that it has no room for.
// Only the choice of their places is not shared out.
func (g *generator) write(r *run, events ids.Range) {
	workNs := float64(events.Len()) * max(g.eventNs, leastEventNs+leastByteNs*r.source.MeanBytes())
	began, n := time.Now(), min(1+uint64(workNs/float64(shareTime)), uint64(len(g.shares)))
	each := func(do func(*share, ids.Range)) {
		part := func(i uint64) {
			do(&g.shares[i], ids.Range{First: events.First + events.Len()*i/n, End: events.First + events.Len()*(i+1)/n})
		}
		var others sync.WaitGroup
		for i := range n - 1 {
			others.Go(func() { part(i + 1) })
		}
		part(0)
		others.Wait()
	}
	each(func(s *share, events ids.Range) { s.measure(r, events) })
	position := g.ring.Head()
	for _, s := range g.shares[:n] {
		ends := s.ends
		for i := range s.packets {
			p := &s.packets[i]
			if p.room, position = g.ring.Reserve(position, board.PacketBytes(int(p.Len()), int(ends[p.Len()-1]))); p.room != nil {
				p.serial, p.next = g.serial, position
				g.packets, g.serial = append(g.packets, *p), g.serial+1
			}
			ends = ends[p.Len():]
		}
	}
	each(func(s *share, _ ids.Range) { s.emit(r) })
	g.ring.Publish(position)
	if events.Len() > 0 {
		g.eventNs += (float64(time.Since(began))*float64(n)/float64(events.Len()) - g.eventNs) / 4
	}
}

// measure cuts the events into packets.
func (s *share) measure(r *run, events ids.Range) {
	packets, ends := s.packets[:0], s.ends[:0]
	for id, size := events.First, 0; id < events.End; id++ {
		bytes := r.source.Size(r.schedule, id)
		if size += bytes; id == events.First || size > packetBytes || packets[len(packets)-1].Len() == packetEvents {
			packets, size = append(packets, packet{Range: ids.One(id), run: r}), bytes
		}
		packets[len(packets)-1].End, ends = id+1, append(ends, uint32(size))
	}
	s.packets, s.ends = packets, ends
}

func (s *share) emit(r *run) {
	ends, places := s.ends, s.places[:0]
	for _, p := range s.packets {
		if len(places)+int(p.Len()) > beam.MaxPlaces {
			r.source.Emit(places, r.schedule, r.Number)
			places = places[:0]
		}
		if p.room != nil {
			head := board.PacketHead{Range: p.Range, Run: r.Number, StartUnixNs: r.startUnixNs, FirstNs: r.schedule.TimeOf(p.First), LastNs: r.schedule.TimeOf(p.End - 1)}
			data, from := head.Lay(p.room, ends[:p.Len()]), uint32(0)
			for i, end := range ends[:p.Len()] {
				places, from = append(places, beam.Place{ID: p.First + uint64(i), Room: data[from:end]}), end
			}
		}
		ends = ends[p.Len():]
	}
	r.source.Emit(places, r.schedule, r.Number)
	s.places = places
}

// free moves the tail of a ring that feeds TCP. Packets are kept to be sent again
// until they are released, unless the readout has them and room runs low.
func (f *frontend) free() {
	for len(f.kept) > 0 {
		p := f.kept[0]
		low := f.ring.Head()-f.ring.Tail() > f.ring.Size()/4*3
		if st := p.run.status; slices.Contains(f.runs, p.run) && p.End > st.ReleasedBelow && (!low || p.End > st.TakenID && st.Ended == 0) {
			return
		}
		f.ring.Free(p.next)
		f.kept = f.kept[1:]
	}
}
