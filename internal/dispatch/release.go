package dispatch

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// releaseEvery bounds how often the released set is encoded, and so how often each readout merges it.
	releaseEvery = 3 * time.Millisecond
	// maxRidingRanges keeps a grant small when thousands of slices finish out of order.
	maxRidingRanges = 128
)

// Release records that the IDs are durable, by a builder's word or a readout's.
func (d *Dispatcher) Release(now time.Duration, durable ids.Set) {
	for _, r := range durable {
		if d.released.Covers(r) {
			continue
		}
		if X("urg") && d.planner.Inherited() > 0 && now-d.beam.timeOf(r.First) > d.timing.Park*3/4 { d.builders.xold = true }
		d.released.Add(r)
		d.givenUp.Remove(r)
		d.dequeue(r)
		d.note(now)
	}
}

// note records that the readouts have something to be told.
func (d *Dispatcher) note(now time.Duration) {
	if !d.news {
		d.news, d.newsSince = true, now
	}
}

// Released is a copy of the set of all IDs that are known to be durable.
func (d *Dispatcher) Released() ids.Set { return d.released.Clone() }

// riding is the release that goes out with an assignment, and on with its grants.
func (d *Dispatcher) riding(now time.Duration) wire.Release {
	if d.news && now-d.releaseAt >= releaseEvery {
		d.encodeRelease(now)
	}
	return d.release
}

func (d *Dispatcher) encodeRelease(now time.Duration) {
	durable := d.released
	if len(durable) > maxRidingRanges { // what has left memory is in no hurry
		durable = durable.Within(ids.Range{First: d.beam.idAt(now - d.timing.Buffer), End: math.MaxUint64})
	}
	d.release = wire.NewRelease(d.release.Serial+1, longest(durable, maxRidingRanges), longest(d.givenUp, maxRidingRanges))
	d.news, d.releaseAt = false, now
}

// longest is at most so many of a set's longest ranges. The short ones that it
// leaves out soon join up, and the dispatcher's calls carry the whole set.
func longest(s ids.Set, ranges int) ids.Set {
	if len(s) <= ranges {
		return s
	}
	s = s.Clone()
	for least := uint64(2); len(s) > ranges; least *= 2 {
		s = slices.DeleteFunc(s, func(r ids.Range) bool { return r.Len() < least })
	}
	return s
}

// ReleaseOverdue reports, once, that releases have found no grants to ride on, or that dead time is new,
// so that the caller must send Released and GivenUp to the readouts itself.
func (d *Dispatcher) ReleaseOverdue(now time.Duration) bool {
	if d.builders.xold && now-d.builders.xat > d.timing.Gather/3 { d.builders.xold, d.builders.xat, d.urgent = false, now, true }
	if !d.urgent && (!d.news || now-d.newsSince < 2*d.timing.Gather) {
		return false
	}
	d.urgent = false
	d.encodeRelease(now)
	return true
}

// DoubtLossesBelow says that events below an ID may have been released without this dispatcher's knowledge.
func (d *Dispatcher) DoubtLossesBelow(id uint64) { d.losses.UnsureBelow = id }
