package fetch

import "time"

const (
	// portLoadPeriod is the time over which the port's load is measured.
	portLoadPeriod = 250 * time.Millisecond
	// The port may be short once the records need this share of the best rate that it has been seen to deliver.
	shortPortShare = 0.4
	// firstMeasuredIn is how long a port counts as short after its first piece, since nothing is known of it yet.
	firstMeasuredIn = 4 * portLoadPeriod
	// shortPortHold is how long a port that was short counts as short. A builder's slices come unevenly.
	shortPortHold = 5 * time.Second
)

// portLoad finds out whether the builder's own port is short. Only then is it worth the processors' time to pack the
// records (journal/packing-when-short.md). It has no I/O and no clock.
//
// A high rate is not enough to tell, since the best rate so far may have been set by the builder's processor. But a
// builder whose processor is short finds each piece complete when it comes to read it, and one whose port is short does not.
type portLoad struct {
	since time.Duration // the start of the present period
	bytes int           // in that period, as they would be unpacked

	busy             bool // the rate was high in the last period
	looked, arriving int  // pieces that were looked at while busy, and those that were not complete yet

	shortUntil time.Duration
}

// look records whether a piece was still arriving when the builder began to read it.
func (p *portLoad) look(arriving bool) {
	if p.looked++; arriving {
		p.arriving++
	}
}

// add takes the unpacked size of a piece that has arrived, and the port's best rate in bytes a second.
func (p *portLoad) add(now time.Duration, bytes int, bestRate float64) {
	if p.shortUntil == 0 {
		p.shortUntil = now + firstMeasuredIn
	}
	if p.bytes += bytes; now-p.since < portLoadPeriod {
		return
	}
	if p.busy && 2*p.arriving > p.looked {
		p.shortUntil = now + shortPortHold
	}
	busy := bestRate > 0 && float64(p.bytes) > shortPortShare*bestRate*(now-p.since).Seconds()
	*p = portLoad{since: now, busy: busy, shortUntil: p.shortUntil}
}

func (p *portLoad) short(now time.Duration) bool { return p.shortUntil == 0 || now < p.shortUntil }
