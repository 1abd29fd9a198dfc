package sim

import (
	"io"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// This file has the schedules in which a feeder's marks are wrong or guessed. The vote can find the truth only while it
// hears a sound readout, so in these schedules no readout fails and no board is masked.

// counterFault is how a board's event counter departs from the truth.
type counterFault struct {
	stands   spell // the board gets no triggers; afterwards its counter is resynchronised
	jumpsAt  time.Duration
	jumpsBy  uint64 // for the rest of the fill
	guessing bool   // after an outage, the driver does not know the boundaries that it has missed
}

var counterFaults = []fault{
	{"counter stands still", func(w *world, lasts time.Duration) {
		c := pick(w, w.cards...)
		c.trouble(lasts)
		c.counter.stands = spell{w.now, w.now + lasts}
	}},
	{"counter jumps", func(w *world, _ time.Duration) {
		c := pick(w, w.cards...)
		c.trouble(time.Hour)
		c.counter.jumpsAt, c.counter.jumpsBy = w.now, pick[uint64](w, 1, 30, 200_000)
	}},
	{"drivers guess boundaries", func(w *world, lasts time.Duration) {
		for _, c := range w.cards[w.random.IntN(2):] {
			c.counter.guessing = true
			c.stopDriver(pick(w, lasts, w.between(lasts/2, lasts)))
		}
	}},
}

// playCounters plays a seed's second schedule, and adds its rare paths to seen.
func playCounters(seed uint64, seen map[string]int, trace io.Writer) error {
	outcome, err := play(seed, trace, (*world).drawCounterSchedule)
	for what, count := range outcome.Seen {
		seen[what] += count
	}
	return err
}

func (w *world) drawCounterSchedule() {
	w.readoutCount, w.rate, w.runs = pick(w, 2, 2, 3), max(w.rate, 20), 1
	w.family, w.fed, w.noAftermath = ordinary, true, true
	w.build()
	w.plan(pick(w, counterFaults...), w.between(3500*time.Millisecond, w.beam+2*time.Second), w.between(time.Second, longestFault/2))
	for range w.random.IntN(3) { // a new dispatcher must come to the same boundaries
		restart := func(w *world, lasts time.Duration) { pick(w, w.farm...).crash(lasts, false) }
		w.plan(fault{"farm node restart", restart}, w.between(2*time.Second, w.beam+4*time.Second), w.between(0, time.Second))
	}
	w.calmAt += time.Second
}

// count returns the counter's value at a beam time, and the events that the board has had since an earlier time.
func (d *driver) count(fromNs, toNs int64, was uint64) (nextID uint64, events ids.Range) {
	at := d.timeOf(toNs)
	if d.counter.stands.has(at) {
		return was, ids.Range{}
	}
	var offset uint64
	if at >= d.counter.jumpsAt {
		offset = d.counter.jumpsBy
	}
	events = ids.Range{First: d.schedule.IDAt(fromNs) + offset, End: d.schedule.IDAt(toNs) + offset}
	return events.End, events
}

// guessBoundaries replaces the marks of an outage by those of the feeder libraries. They leave one lost ID in each block
// that has begun meanwhile.
func (d *driver) guessBoundaries(missed []entry) []entry {
	back, blockNs := missed[len(missed)-1], int64(d.fill.Block)
	var guessed []entry
	for _, e := range missed[:len(missed)-1] {
		if e.BeamNs%blockNs == 0 {
			begun := uint64((back.BeamNs - e.BeamNs + blockNs - 1) / blockNs)
			guessed = append(guessed, entry{Mark: merge.Mark{BeamNs: e.BeamNs, ID: back.ID - begun}})
		}
	}
	return append(guessed, back)
}

// guessed reports whether a driver has had to guess where a block begins, or where it ends.
func (c *checker) guessed(block uint64) bool {
	return slices.ContainsFunc(c.w.cards, func(of *card) bool {
		return len(of.drivers) > 0 && of.drivers[0].guessed.Overlaps(ids.Range{First: block, End: block + 2})
	})
}

// checkGuessed fails if a block of an outage looks sound. Such a block need not have the beam's own IDs, since the vote
// does not wait for a witness that lags behind the drivers that guess.
func (c *checker) checkGuessed(b model.Block) {
	if b.State == model.Open {
		return
	}
	c.w.seen["block of an outage"]++
	if !b.Range().Empty() {
		c.closed(b)
	}
	for id := b.First; id < b.End; id++ {
		if c.event(b.Fill, id).lost != nothingLost {
			return
		}
	}
	c.w.failf("wrong block: a driver was away in block %d of fill %d, and it has %v with no loss", b.Block, b.Fill, b.Range())
}
