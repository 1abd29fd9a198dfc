package sim

import (
	"math/rand/v2"
	"time"
)

// feederStream is the random stream of the feeders' faults. It lies far from the streams of the replays' delays.
const feederStream = 1 << 32

// harmlessLag is a lag for which the feed waits even when it is pressed.
const harmlessLag = readoutBuffer / 3

var feederFaults = []fault{
	{"feeder disconnected", func(w *world, lasts time.Duration) { pick(w, w.cards...).unplug(lasts) }},
	{"feeder lags", func(w *world, lasts time.Duration) { pick(w, w.cards...).delay(w.between(0, lasts), lasts) }},
	{"driver restart", func(w *world, lasts time.Duration) { pick(w, w.cards...).stopDriver(lasts / 2) }},
	{"all drivers away", stopAllDrivers},
}

// drawFeederFaults plans faults for half of the sites whose beam comes from feeders.
func (w *world) drawFeederFaults() {
	defer w.drawFrom(rand.New(rand.NewPCG(w.seed, feederStream)))()
	if w.extraBoard && w.oneIn(2) {
		w.plan(fault{"masked feeder ahead", maskFeederAhead}, w.between(time.Second, w.beam), w.between(longestFault/4, longestFault))
	}
	if !w.fed || w.oneIn(2) {
		return
	}
	for range 1 + w.random.IntN(4) {
		w.plan(pick(w, feederFaults...), w.between(time.Second, w.beam+3*time.Second), w.between(10*time.Millisecond, pick(w, longestFault/4, longestFault)))
	}
}

// trouble tells the checker that the card's feeder may hold up its readout for so long.
func (c *card) trouble(lasts time.Duration) {
	c.at.feederTroubleUntil = max(c.at.feederTroubleUntil, c.at.now+lasts)
}

// unplug breaks the feeder's connection. The driver goes on writing, and sends what it has kept once it is back.
func (c *card) unplug(lasts time.Duration) {
	c.trouble(lasts)
	c.interrupted, c.unpluggedUntil = true, max(c.unpluggedUntil, c.at.now+lasts)
}

// delay has the feeder send everything late, for a while.
func (c *card) delay(by, lasts time.Duration) {
	c.trouble(lasts)
	c.interrupted = c.interrupted || by > harmlessLag
	c.extraLag, c.laggingUntil = by, c.at.now+lasts
}

// stopDriver loses the board's events for a while. Nobody can send them again.
func (c *card) stopDriver(lasts time.Duration) {
	c.trouble(lasts)
	c.interrupted, c.outages = true, append(c.outages, spell{c.at.now, c.at.now + lasts})
}

func stopAllDrivers(w *world, lasts time.Duration) {
	for _, c := range w.cards {
		c.stopDriver(w.between(lasts/4, lasts/2))
	}
}

// maskFeederAhead masks the extra board while the other feeder of its readout lags. The masked feeder's packets then
// crowd its ring, so the feed drops them until it hears of the unmask.
func maskFeederAhead(w *world, lasts time.Duration) {
	extra := len(w.cards) - 1
	w.cards[extra-1].delay(harmlessLag, lasts*3/4)
	w.orderMaskOf(extra, true)
	w.after(lasts, func() { w.orderMaskOf(extra, false) })
}
