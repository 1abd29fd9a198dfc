package frontend

import (
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site/signalsums"
)

const (
	// tick is the least time between rounds. A longer one would add to residence, and a shorter
	// one costs wake-ups in both processes, and reads of the library (journal/top-rate.md).
	tick = 20 * time.Millisecond

	// mostWaitForTurn is how long after a round is due the last generator of a machine begins it. The events keep the times of
	// their collisions, so the wait counts as residence.
	mostWaitForTurn = 30 * time.Millisecond

	// A round is divided among goroutines so that each has at most shareTime of work. The work is estimated from what
	// recent events took, or from an optimistic model if that gives more, as it does at a run's start.
	shareTime                 = tick * 4 / 5
	leastEventNs, leastByteNs = 100, 0.1

	// Large packets cost a readout less. But a ring is freed by whole packets, so it must
	// hold leastPacketsInRing of them before they grow beyond feeder.PacketBytes.
	mostPacketBytes, leastPacketsInRing = 1 << 20, 64
)

// packet is consecutive events, and their room in the ring if they found any.
type packet struct {
	ids.Range
	room feeder.Packet
	fits bool
}

// generator writes runs in rounds, each of which ends in a mark.
type generator struct {
	Config
	sleep   func(time.Duration) error
	began   time.Time
	shares  []share
	eventNs float64 // what an event has lately taken, which grows fivefold when memory is busy
}

// run is a run with its beam.
type run struct {
	*feeder.Run
	missedNs int64 // the beam time before which it sends no event, as when this process began later
	schedule beam.Schedule
	source   *beam.Source
	every    time.Duration // between rounds
}

// roundEvery is the time between the rounds of a beam with so many events a second, given how often the readout needs a mark.
func roundEvery(markEvery time.Duration, rate float64) time.Duration {
	if rate*markEvery.Seconds() > timing.MarkEvents {
		markEvery = time.Duration(timing.MarkEvents / rate * float64(time.Second))
	}
	return max(markEvery, tick)
}

// inStep reports whether all generators end their rounds at the same beam times, so that no slice has to wait for one
// readout's next round. On a small site that wait is short. Its few generators each write much, and slow each other
// down if they all use the machine's memory at once.
func (r *run) inStep() bool { return r.MarkEvery > tick }

// lastRoundNs is the latest beam time, up to nowNs, at which a round may end.
func (r *run) lastRoundNs(nowNs int64) int64 {
	if r.inStep() {
		return board.LastMarkNs(nowNs, r.every, r.Block)
	}
	return nowNs
}

// nextRoundNs is when the round after the one that ended at markNs is due.
func (r *run) nextRoundNs(markNs int64) int64 {
	if r.inStep() {
		return board.NextMarkNs(markNs, r.every, r.Block)
	}
	return markNs + int64(r.every)
}

// share is one goroutine's part of a round.
type share struct {
	batch   beam.Batch
	packets []packet
	ends    []uint32 // of all their events
	rooms   []beam.Room
}

// generate writes a run's collisions as their times come, and never waits for room.
func (g *generator) generate(ctx context.Context, fed *feeder.Run) error {
	var settings model.Fill
	if err := json.Unmarshal(fed.Settings, &settings); err != nil {
		return err
	}
	r := &run{Run: fed, schedule: beam.NewSchedule(settings.Rate, settings.Beam), every: roundEvery(fed.MarkEvery, settings.Rate)}
	r.missedNs = fed.Now() - int64(time.Since(g.began))
	if err := g.loadSignals(signalsums.In(settings.Scenario)); err != nil {
		slog.Error("these boards send no event in this run, since they would show other collisions than the rest", "run", fed.Number, "error", err)
		r.missedNs = math.MaxInt64
	}
	r.source = g.Source.WithFaults(settings.Faults, r.schedule)
	err := r.Mark(0, 0)
	for markNs := int64(0); ctx.Err() == nil && err == nil; {
		lengthNs, nowNs := min(int64(r.schedule.Length()), r.LengthNs()), r.Now()
		if markNs >= lengthNs {
			break
		}
		dueNs := lengthNs
		if nowNs < lengthNs {
			dueNs = max(r.lastRoundNs(nowNs), markNs)
		}
		if markNs, err = g.round(r, markNs, dueNs, nowNs); err != nil || markNs >= lengthNs {
			break
		}
		var pause time.Duration
		if markNs >= dueNs {
			pause = time.Duration(min(r.nextRoundNs(markNs), lengthNs)-r.Now()) + time.Duration(g.Turn*float64(min(r.every/2, mostWaitForTurn)))
		}
		err = g.sleep(pause)
	}
	return err
}

// loadSignals makes the source play the signal files that a run records, if it records any.
func (g *generator) loadSignals(sums []string) error {
	if len(sums) == 0 || slices.Equal(sums, g.Source.SignalSums()) {
		return nil
	}
	source, err := g.Reload(sums)
	if err == nil {
		g.Source = source
	}
	return err
}

// round moves the mark towards dueNs, and returns how far. After being held up it catches up
// as far as the buffer reaches. It skips older events, and those from before this process.
func (g *generator) round(r *run, fromNs, dueNs, nowNs int64) (toNs int64, err error) {
	blockNs := int64(r.Block)
	boundaryNs := (fromNs/blockNs + 1) * blockNs
	// The slack lets a generator that starts at the buffer's edge catch up, and not skip again at once.
	switch staleNs := nowNs - int64(g.Buffer); {
	case fromNs < r.missedNs:
		toNs = min(r.missedNs, dueNs)
	case fromNs < staleNs-int64(tick):
		toNs = min(staleNs, dueNs)
	default:
		toNs = max(min(dueNs, boundaryNs, fromNs+int64(max(2*tick, r.every))), fromNs)
		g.write(r, ids.Range{First: r.schedule.IDAt(fromNs), End: r.schedule.IDAt(toNs)})
	}
	for ; boundaryNs < toNs; boundaryNs += blockNs {
		if err := r.Mark(boundaryNs, r.schedule.IDAt(boundaryNs)); err != nil {
			return toNs, err
		}
	}
	return toNs, r.Mark(toNs, r.schedule.IDAt(toNs))
}

// write puts the events into the ring, and skips the packets for which it has no room. The packets' places are chosen
// in this goroutine, and filled in parallel.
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
	packetBytes := uint32(min(max(g.RingBytes/leastPacketsInRing, feeder.PacketBytes), mostPacketBytes))
	each(func(s *share, events ids.Range) { s.measure(r, events, packetBytes) })
	for share := range n {
		s := &g.shares[share]
		ends := s.ends
		for i := range s.packets {
			p := &s.packets[i]
			events := feeder.Events{First: p.First, Count: int(p.Len()), FirstNs: r.schedule.TimeOf(p.First), LastNs: r.schedule.TimeOf(p.End - 1)}
			p.room, p.fits = r.Reserve(events, int(ends[p.Len()-1]))
			ends = ends[p.Len():]
		}
	}
	each(func(s *share, _ ids.Range) { s.emit(r) })
	if events.Len() > 0 {
		g.eventNs += (float64(time.Since(began))*float64(n)/float64(events.Len()) - g.eventNs) / 4
	}
}

// measure draws the events, and cuts them into packets.
func (s *share) measure(r *run, events ids.Range, packetBytes uint32) {
	sizes := s.batch.Draw(r.source, r.schedule, events)
	s.packets, s.ends = s.packets[:0], slices.Grow(s.ends[:0], len(sizes))[:len(sizes)]
	for first, ends := events.First, s.ends; len(sizes) > 0; {
		n, end := 0, uint32(0)
		for _, size := range sizes[:min(len(sizes), feeder.PacketEvents)] {
			if end += size; end > packetBytes && n > 0 {
				break
			}
			ends[n], n = end, n+1
		}
		s.packets = append(s.packets, packet{Range: ids.Range{First: first, End: first + uint64(n)}})
		first, sizes, ends = first+uint64(n), sizes[n:], ends[n:]
	}
}

func (s *share) emit(r *run) {
	ends, rooms := s.ends, s.rooms[:0]
	for _, p := range s.packets {
		if p.fits {
			rooms = append(rooms, beam.Room{Range: p.Range, Bytes: p.room.Lay(ends[:p.Len()])})
		}
		ends = ends[p.Len():]
	}
	s.batch.Emit(rooms, ids.Fill(r.Number))
	s.rooms = rooms
}
