package timeline

// This file asks the other nodes what beam time it is. Any node that saw a fill ordered keeps its time until its machine
// reboots, and says so in its heartbeats. That outlasts a step of every wall clock, and a restart of every process.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// KeepersWithin is how long a new leader listens for such a timekeeper before it goes by other evidence alone.
	KeepersWithin = CaughtUpAfter
	// mostKeepers is enough to outvote a few whose clocks were out when the fill began.
	mostKeepers = 9
)

// timekeeper is what one node has said of a fill's start.
type timekeeper struct {
	node string
	// start is the earliest that it has implied, since a heartbeat that was held up implies too late a one.
	start time.Time
	// confirmed means that two of its heartbeats have agreed. The first may have waited through an election, but a node makes
	// the next only after the answer.
	confirmed bool
}

func (e *beamEvidence) HearKeeper(node string, start time.Time) {
	if at := slices.IndexFunc(e.keepers, func(k timekeeper) bool { return k.node == node }); at >= 0 {
		k := &e.keepers[at]
		k.confirmed = k.confirmed || start.Sub(k.start).Abs() <= model.ClockTolerance
		if start.Before(k.start) {
			k.start = start
		}
	} else if len(e.keepers) < mostKeepers {
		e.keepers = append(e.keepers, timekeeper{node: node, start: start})
	}
}

// keepersStart is the fill's start by the processes that saw it ordered, or zero if none has been heard. proved means that
// this is more than a bound.
func (e *beamEvidence) keepersStart() (start time.Time, proved bool) {
	var all, confirmed []time.Time
	for _, k := range e.keepers {
		if all = append(all, k.start); k.confirmed {
			confirmed = append(confirmed, k.start)
		}
	}
	if !e.keptStart.IsZero() {
		confirmed = append(confirmed, e.keptStart)
	}
	if len(confirmed) > 0 {
		slices.SortFunc(confirmed, time.Time.Compare)
		return confirmed[(len(confirmed)-1)/2], true
	} else if len(all) > 0 {
		return slices.MinFunc(all, time.Time.Compare), false
	}
	return time.Time{}, false
}

// AtLeastKept returns a beam time, or the timekeepers' if that is later.
func (e *beamEvidence) AtLeastKept(beamTime time.Duration, now time.Time) time.Duration {
	if start, _ := e.keepersStart(); !start.IsZero() {
		return max(beamTime, now.Sub(start))
	}
	return beamTime
}

// askedKeepers reports whether a timekeeper has proved the time, or any that is running would have done so by now.
func (e *beamEvidence) askedKeepers(now time.Time) bool {
	_, proved := e.keepersStart()
	return proved || now.Sub(e.Since) >= KeepersWithin
}
