package host

// A readout of site version 3 ends a stopped fill by the clock if it has had no feeder since a restart, unless it is told
// that it is awaited. So while such readouts may be running, each is told so. One that had given up before is told only if
// some other has not. Otherwise the fill ends, and the feeders are asked again for its last events.

import "valmont.example/kestrel/internal/format/ids"

// gaveUp reports whether a readout has ended the fill without its feeders.
func (f *follower) gaveUp() bool { return f.unfed || len(f.lacked) > 0 }

// awaits reports whether a readout must not end the fill for lack of its feeders, or must take such an end back.
func (t *tracker) awaits(f *follower) bool {
	return t.waitsForFeeders() && !f.Mute && f.heard && (!f.gaveUp() || t.someStillWait)
}

// noteUnfed finds out whether the ends of readouts that gave up count.
func (l *lead) noteUnfed(t *tracker) {
	t.someStillWait = false
	for i := 0; t.waitsForFeeders() && !t.vote.Ended && i < len(t.readouts); i++ {
		f := &t.readouts[i]
		t.someStillWait = t.someStillWait || f.heard && f.Counts() && !l.skipped(i) && !f.gaveUp()
	}
	for i := 0; t.ordered.Stop && i < len(t.readouts); i++ {
		if f := &t.readouts[i]; f.unfed {
			f.Ended = !t.awaits(f)
		}
	}
}

// builtUnfed returns the IDs of an ended fill that were built without some readout, if every readout with a say gave up on
// its feeders. No feeder has then been told that it may drop them, so they can yet be built whole. The ledger holds their
// incomplete verdicts back meanwhile.
func (t *tracker) builtUnfed() (unfed ids.Set) {
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute {
			if len(f.lacked) == 0 {
				return nil
			}
			unfed.AddSet(f.lacked)
		}
	}
	return unfed.Within(ids.Range{First: t.vote.Boundaries[0], End: t.vote.NextID})
}

// allKnowOfEnd reports whether a fill's IDs may be given out. A readout that has yet to hear that some are asked for again
// would tell a builder that they are released or lost.
func (l *lead) allKnowOfEnd(t *tracker) bool {
	for i := 0; t.late != nil && len(t.late.Unfed) > 0 && i < len(t.readouts); i++ {
		if !t.readouts[i].heard && !l.skipped(i) {
			return false
		}
	}
	return true
}
