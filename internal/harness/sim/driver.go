package sim

import (
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// card is one board, with its faults. Each readout has one, whose number is the readout's. On some sites the last
// readout has an extra board too, with a feeder of its own.
type card struct {
	at      *machine
	board   int
	drivers []*driver
	counter counterFault

	unpluggedUntil time.Duration // its feeder has no connection
	laggingUntil   time.Duration // its feeder sends everything extraLag late
	extraLag       time.Duration
	outages        []spell // its driver did not run, so the events of these times are lost
	interrupted    bool    // the feed may have had to go on without it
}

// spell is a stretch of simulated time.
type spell struct{ from, until time.Duration }

func (s spell) has(t time.Duration) bool { return s.from <= t && t < s.until }

func (w *world) addCards() {
	if w.extraBoard {
		w.readouts[len(w.readouts)-1].node.Boards++
	}
	for _, m := range w.readouts {
		for range m.node.Boards {
			w.cards = append(w.cards, &card{at: m, board: len(w.cards)})
		}
	}
}

func (w *world) cardsOf(m *machine) []*card { return w.cards[m.node.FirstBoard:][:m.node.Boards] }

// driver is the program that writes one board's events of one fill. It outlives the readout's processes. To save steps
// it writes only when the readout looks, and then catches up with the clock.
type driver struct {
	*card
	fill     model.Fill
	schedule beam.Schedule
	lag      time.Duration // of its marks behind the clock
	log      []entry
	reached  merge.Mark // the true mark up to which the driver has caught up
	missed   []entry    // of an outage that is not over, if the driver will have to guess them
	guessed  ids.Set    // the blocks whose boundaries it has missed, and so guesses

	// A driver on the readout's machine writes a ring, which lasts as long as that machine has power. Any other driver
	// keeps all its events, to send them again.
	ring      *ring.Ring
	ringSince time.Duration
	inRing    ids.Set // the events that have found room
}

// entry is a mark, and the events that were written just before it.
type entry struct {
	merge.Mark
	events ids.Range
	fromNs int64
}

func (c *card) driverOf(fill model.Fill) *driver {
	for _, d := range c.drivers {
		if d.fill.Number == fill.Number && d.fill.Start.Equal(fill.Start) {
			return d
		}
	}
	d := &driver{card: c, fill: fill, schedule: beam.NewSchedule(fill.Rate, fill.Beam)}
	if fill.External {
		d.lag = c.at.between(0, 250*time.Millisecond)
	}
	c.drivers = append(c.drivers, d)
	return d
}

// nowNs is the beam time that the driver has reached. Its clock is never stepped.
func (d *driver) nowNs() int64 {
	return int64(epoch.Add(d.at.now+d.at.skew).Sub(d.fill.Start) - d.lag)
}

// timeOf is the simulated time at which the driver reaches a beam time.
func (d *driver) timeOf(beamNs int64) time.Duration {
	return d.at.now + time.Duration(beamNs-d.nowNs())
}

// catchUp writes the events and marks up to the present.
func (d *driver) catchUp() {
	m, nowNs, blockNs := d.at, d.nowNs(), int64(d.fill.Block)
	if !m.feedersResend && (d.ring == nil || d.ringSince != m.ringSince) {
		d.ring, d.ringSince, d.inRing = ring.OnHeap(m.ringBytes()), m.ringSince, nil
	}
	if nowNs < 0 {
		return
	}
	if len(d.log) == 0 {
		d.log = append(d.log, entry{})
	}
	for d.reached.BeamNs < nowNs {
		e := d.write(d.reached, min(nowNs, d.reached.BeamNs+int64(m.markEvery), (d.reached.BeamNs/blockNs+1)*blockNs))
		d.reached = e.Mark
		if d.counter.guessing && d.isAway(d.timeOf(e.BeamNs)) {
			d.missed = append(d.missed, e)
			if e.BeamNs%blockNs == 0 {
				d.guessed.Add(ids.One(uint64(e.BeamNs / blockNs)))
			}
			continue
		}
		if len(d.missed) > 0 {
			d.log, d.missed = append(d.log, d.guessBoundaries(d.missed)...), nil
		}
		d.log = append(d.log, e)
	}
}

// ringBytes is the size of a ring that lasts the buffer's time.
func (w *world) ringBytes() int {
	events := int(w.memoryEvents)
	packets := min(events, int(readoutBuffer/w.markEvery+readoutBuffer/w.block))
	return events*(fragmentBytes+4) + packets*(board.PacketHeadBytes+4)
}

// write writes the events from one mark up to a later time.
func (d *driver) write(from merge.Mark, toNs int64) entry {
	nextID, events := d.count(from.BeamNs, toNs, from.ID)
	e := entry{Mark: merge.Mark{BeamNs: toNs, ID: nextID}, fromNs: from.BeamNs}
	if at := d.timeOf(toNs); d.isAway(at) || at < d.ringSince {
		return e
	}
	e.events = events
	if d.ring != nil && !e.events.Empty() {
		d.writeRing(d.packet(e))
	}
	return e
}

func (c *card) isAway(at time.Duration) bool {
	for _, outage := range c.outages {
		if outage.has(at) {
			return true
		}
	}
	return false
}

func (d *driver) writeRing(p board.Packet) {
	message, next := d.ring.Reserve(d.ring.Head(), board.PacketBytes(int(p.Len()), len(p.Data)))
	if message == nil {
		d.at.seen["overflow"]++
		return
	}
	copy(p.Lay(message, p.Offsets[1:]), p.Data)
	d.ring.Publish(next)
	d.inRing.Add(p.Range)
}

func (d *driver) packet(e entry) board.Packet {
	p := board.Packet{
		PacketHead: board.PacketHead{Range: e.events, Fill: d.fill.Number, StartUnixNs: d.fill.Start.UnixNano(), FirstNs: e.fromNs, LastNs: e.fromNs},
		Offsets:    make([]uint32, 1, e.events.Len()+1),
	}
	for id := e.events.First; id < e.events.End; id++ {
		p.Data = appendFragment(p.Data, d.board, d.fill.Number, id)
		p.Offsets = append(p.Offsets, uint32(len(p.Data)))
	}
	return p
}
