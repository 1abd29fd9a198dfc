package merge

// If the event counter stands still while the feeders are away, no ID is lost, and their outage looks like a gap in the
// beam. So a feeder says when it has joined, and the readout notes the blocks in which nobody was watching.

import (
	"encoding/binary"
	"math"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
)

// shortestOutage is the least beam time in a block that counts as an outage.
const shortestOutage = 50 * time.Millisecond

// unwatched is the beam time from a lane's last mark by one feeder's process until the next process joins. Events that
// the boards have kept vouch only for their own moments, since a board whose memory is full may hold the trigger.
type unwatched struct{ fromNs, untilNs int64 }

// Joined takes a feeder's word that its process has known of a fill only since a beam time. A new connection alone shows
// no outage, since a feeder that was only disconnected has watched all along.
func (f *Feeder) Joined(fill uint64, beamNs int64) {
	st := f.streamOf(fill)
	if st == nil {
		return
	}
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	l := st.lane
	if l.unwatched.untilNs <= st.Fill.merger.head.BeamNs && l.last != nil { // otherwise the last outage has yet to be noted
		l.unwatched.fromNs = l.last.beamNs
	}
	l.unwatched.untilNs = beamNs
}

// noteOutage tells the readout if no lane was watching during a part of a step that the buffer is about to take.
func (f *Fill) noteOutage(s step) {
	all, joinedNs := unwatched{untilNs: s.beamNs}, int64(math.MaxInt64)
	for _, l := range f.merger.lanes {
		if !l.late {
			all = unwatched{max(all.fromNs, l.unwatched.fromNs), min(all.untilNs, l.unwatched.untilNs)}
			joinedNs = min(joinedNs, l.unwatched.untilNs)
		}
	}
	if !f.Order.External || all.untilNs-all.fromNs < int64(shortestOutage) { // the synthetic detector's counter never stands still
		return
	}
	head := f.Buffer.Newest()
	if head.BeamNs >= all.untilNs {
		return
	}
	span := ids.Range{First: head.NextID, End: s.id}
	// A feeder does not send a new readout the events that have results, although it was there for them. But one that joined
	// after the journal's last mark was not, and the last process may have died before it could note that.
	arrived := f.Buffer.Released().Within(span)
	if resumed, _ := f.Buffer.Resumed(); len(arrived) > 0 {
		if f.liveNs = max(f.liveNs, min(f.Buffer.RecalledNs(), s.beamNs)); !resumed {
			f.liveNs = s.beamNs
		}
	}
	block := head.BeamNs / int64(f.Order.Block)
	f.liveNs = max(f.liveNs, all.fromNs, block*int64(f.Order.Block))
	var gapNs int64
	for _, b := range s.batches {
		arrived.Add(b.Range)
		_ = ring.Guard(func() { // a ring that has shrunk has lost its events, and the feed's sweep refuses it
			for i, part := 0, &b.Parts[0]; i < int(b.Len()); i++ {
				if at := StatedNs(part.Data[part.Offsets[i]:part.Offsets[i+1]]); at > f.liveNs && at < s.beamNs {
					gapNs, f.liveNs = max(gapNs, min(at, all.untilNs)-f.liveNs), at
				}
			}
		})
	}
	if max(gapNs, all.untilNs-f.liveNs) >= int64(shortestOutage) {
		lostIDs := !span.Empty() && !arrived.Covers(span)
		f.readout().NoteOutage(f.Order.Number, uint64(block), lostIDs && !f.mayHaveResults(head.BeamNs, s.beamNs, joinedNs))
		f.unsavedOutage = f.unsavedOutage || !lostIDs
	}
}

// mayHaveResults reports whether an earlier process may have released a step's IDs without saving that. They then only seem
// lost, and show no outage. That is so just after its journal's last mark, and from there on if it had the same feeders.
func (f *Fill) mayHaveResults(fromNs, untilNs, joinedNs int64) bool {
	resumed, _ := f.Buffer.Resumed()
	savedNs := f.Buffer.RecalledNs()
	return untilNs > savedNs && (resumed && fromNs <= savedNs || joinedNs > savedNs && joinedNs < f.takenNs)
}

// saveOutages puts the notes on disk before the buffer takes a step, since the journal or a release could otherwise take a
// restarted readout past an outage. A block that ends empty is not good anyway, so a long outage need wait only twice.
func (f *Fill) saveOutages(s step) {
	if !f.unsavedOutage || f.feed.config.SaveOutages == nil {
		return
	}
	blockNs := int64(f.Order.Block)
	first := f.Buffer.Boundaries(uint64(f.Buffer.Newest().BeamNs / blockNs))
	if endsEmpty := s.beamNs%blockNs == 0 && len(first) > 0 && s.id == first[0]; !endsEmpty {
		f.feed.config.SaveOutages()
		f.unsavedOutage = false
	}
}

// StatedNs is the beam time in the tail of the last of some fragments, unverified, or -1 if there is none.
func StatedNs(fragments []byte) int64 {
	if len(fragments) < event.MinFragmentBytes {
		return -1
	}
	return int64(binary.LittleEndian.Uint64(fragments[len(fragments)-event.TailBytes+8:]))
}
