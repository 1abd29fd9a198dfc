package monitor

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// This file tells a faulty farm node from a faulty board. Both make events incomplete, and in both cases the farm node
// counts the missing fragments against boards. But a faulty board spoils events on every farm node alike. If only
// some nodes' events are incomplete while the others build the same beam whole, those nodes are *spoilers*.
//
// Events that a readout has not supplied are left out. A readout that comes and goes spoils whole slices, and which
// nodes get those is chance.

const (
	// spoilingShare is the share of a node's events that must be incomplete in each heartbeat of a streak.
	spoilingShare = 0.1
	// spoilerContrast is how many times rarer incomplete events must be on the rest of the farm.
	spoilerContrast = 20
	// spoilerBeats is the length of streak at which a node is named. A board's short burst can hit one node alone.
	spoilerBeats = 3
	// A node that spoils a smaller share is named once slightBeats of its heartbeats have reported incomplete events.
	// They are forgotten over tallyMemory.
	slightBeats, tallyMemory = 16, time.Minute
	// Until then it is only suspected, and only if a board's fault would have spoiled leastMissed events on the other nodes.
	leastMissed = 3
)

// streak follows a farm node's successive heartbeats that report incomplete events.
type streak struct {
	beats int
	since time.Time // when the first of them came
	// wholeAfter is a time after which the node is known to have built whole events.
	wholeAfter time.Time
	tally      tally // outlasts the streak
	// finding means that the last heartbeat reported incomplete events, however few.
	finding bool
}

// tally is a fading count of the events that were built, and of the heartbeats that reported incomplete ones. It counts
// heartbeats because one burst of a board spoils many events on whichever node has the slice.
type tally struct{ built, spoiledBeats float64 }

// supplied returns how many events a node has built from all readouts' parts, and how many of those were incomplete.
func supplied(count func(counter string) float64) (built, incomplete float64) {
	unsupplied := count("events_unsupplied")
	return count("events_built") - unsupplied, max(count("events_incomplete")-unsupplied, 0)
}

// hear takes the node's counters at its previous heartbeat and at its new one.
func (s *streak) hear(before, now telemetry.Snapshot, beforeAt, at time.Time) {
	rise := func(counter string) float64 { return float64(now.Counters[counter] - before.Counters[counter]) }
	built, incomplete := supplied(rise)
	kept := math.Exp(-at.Sub(beforeAt).Seconds() / tallyMemory.Seconds())
	s.tally = tally{kept*s.tally.built + built, kept*s.tally.spoiledBeats + min(incomplete, 1)}
	switch {
	case built > 0 && incomplete >= spoilingShare*built:
		if s.beats++; s.beats == 1 {
			s.since = at
		}
	case built > 0:
		*s = streak{wholeAfter: beforeAt, tally: s.tally}
	case s.beats < spoilerBeats:
		s.beats = 0
	}
	s.finding = incomplete > 0
}

func (s *streak) findsMany() bool { return s.beats > 0 }

func (s *streak) findsSome() bool { return s.finding || s.tally.spoiledBeats >= spoilerBeats }

// spoilers is the farm nodes that alone find events incomplete.
type spoilers struct {
	// suspected has all of them. What they count against the boards is ignored.
	suspected map[string]bool
	// proven names those whose streak is long, and during whose streak another node has built whole events.
	proven []string
}

func (o *observation) findSpoilers() spoilers {
	found := o.spoilersByStreak((*streak).findsMany, 0)
	if found.suspected == nil && !o.othersHaveFoundSome() {
		found.suspected = o.spoilersByStreak((*streak).findsSome, leastMissed).suspected
	}
	if slight := o.spoilersByTally(); len(found.proven) == 0 && len(slight.proven) > 0 {
		return slight
	}
	return found
}

// othersHaveFoundSome reports whether a node that is no suspect has found incomplete events in about the last minute. Each
// burst of a board is met by one node alone, but not always by the same one.
func (o *observation) othersHaveFoundSome() bool {
	for _, p := range o.live(site.Farm) {
		if !p.streak.findsSome() && p.streak.tally.spoiledBeats > 1/math.E {
			return true
		}
	}
	return false
}

// spoilersByTally finds the nodes that spoil few of their events, but do so far more often than the rest of the farm.
func (o *observation) spoilersByTally() spoilers {
	var suspects, others tally
	found := spoilers{suspected: map[string]bool{}}
	for n, p := range o.live(site.Farm) {
		group := &others
		if _, incomplete := supplied(p.rate); incomplete > 0 && p.streak.tally.spoiledBeats >= slightBeats {
			group, found.suspected[n.Name], found.proven = &suspects, true, append(found.proven, n.Name)
		}
		group.built, group.spoiledBeats = group.built+p.streak.tally.built, group.spoiledBeats+p.streak.tally.spoiledBeats
	}
	// The others are given half a spoiled heartbeat, so that they clear the boards only if they have built enough.
	if spoilerContrast*(others.spoiledBeats+0.5)*suspects.built > suspects.spoiledBeats*others.built {
		return spoilers{}
	}
	return found
}

// spoilersByStreak compares the nodes that find events incomplete with the others. Those must have built so many events
// that at least missed of them would be incomplete if they had the same fault.
func (o *observation) spoilersByStreak(finds func(*streak) bool, missed float64) (found spoilers) {
	var suspects, others struct{ nodes, built, incomplete float64 }
	var wholeAfter time.Time
	for _, p := range o.live(site.Farm) {
		group := &others
		if finds(&p.streak) {
			group = &suspects
		} else if p.streak.wholeAfter.After(wholeAfter) {
			wholeAfter = p.streak.wholeAfter
		}
		if built, incomplete := supplied(p.rate); built > 0 {
			group.nodes, group.built, group.incomplete = group.nodes+1, group.built+built, group.incomplete+incomplete
		}
	}
	spoiled := share(suspects.incomplete, suspects.built)
	if suspects.nodes == 0 || others.nodes == 0 || spoilerContrast*share(others.incomplete, others.built) > spoiled || spoiled*others.built < missed {
		return found
	}
	found.suspected = map[string]bool{}
	for n, p := range o.live(site.Farm) {
		found.suspected[n.Name] = finds(&p.streak)
		if _, incomplete := supplied(p.rate); p.streak.beats >= spoilerBeats && incomplete > 0 && !wholeAfter.Before(p.streak.since) {
			found.proven = append(found.proven, n.Name)
		}
	}
	return found
}

// boardRates is rates for a family of the farm's counters that is labelled by board. It leaves the spoilers out.
func (o *observation) boardRates(family string) map[string]float64 {
	sums := map[string]float64{}
	for n, p := range o.live(site.Farm) {
		if !o.spoilers.suspected[n.Name] {
			p.addRates(sums, family)
		}
	}
	return sums
}

func spoilerAlarm(o *observation) {
	o.blame(o.spoilers.proven, model.Alarm{
		Name: "farm_spoils_events", Severity: model.Critical, Losing: true, EventsPerS: o.Rates.Incomplete,
		Message: "The rest of the farm builds whole events, but those of these nodes are incomplete",
		Action:  "Do not mask any board. Take those nodes out with `kestrel node retire`, and then check their program, site file, memory and network.",
	})
}
