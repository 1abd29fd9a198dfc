package timeline

import "fmt"

// StopRecord is what a fill's record says of its stop. The blocks are 0 until the stop has been placed.
type StopRecord struct {
	// StopNs is the beam time at which the fill was told to stop.
	StopNs int64 `json:"stop_ns,omitempty"`
	// TailFrom is the block at whose start the stopped run ends.
	TailFrom uint64 `json:"tail_from,omitempty"`
	// BoardsStopAt is the block at whose start the readouts are asked to end the fill. It is later than TailFrom only if
	// the clock is in doubt.
	BoardsStopAt uint64 `json:"boards_stop_at,omitempty"`
	// CutShortNs is how long before StopNs the feeders' marks ended, if the fill ended without waiting for the feeders.
	CutShortNs int64 `json:"cut_short_ns,omitempty"`
	// StoodStill means that the fill has been in the phase AwaitingFeeders. It is stored from site version 4 on. Before
	// that only sawStandstill says so, which a new leader lacks.
	StoodStill    bool `json:"stood_still,omitempty"`
	sawStandstill bool
	awaitsRoom    bool // known only to a leader that has been told
}

// AwaitRoom records that only spilled events are left, which wait for room in the disk buffer. That is a standstill too,
// even after a forced stop. It reports whether this is news.
func (s *StopRecord) AwaitRoom() (news bool) {
	news, s.awaitsRoom, s.sawStandstill = !s.awaitsRoom, true, true
	return news
}

// AwaitReadouts records that some readout holds up the fill's end, so that room is not all that the fill lacks.
func (s *StopRecord) AwaitReadouts() { s.awaitsRoom = false }

// HasStoodStill reports whether the fill is, or has been, in the phase AwaitingFeeders.
func (s *StopRecord) HasStoodStill() bool { return s.StoodStill || s.sawStandstill }

// AwaitsFeeders reports whether the run's stop has returned, although feeders may still add to the run.
func (r *Run) AwaitsFeeders() bool { return r.OwnFill.HasStoodStill() && !r.Ended() }

// AwaitsRoom reports whether the run's stop has returned, although spilled events have yet to get room in the disk buffer.
func (r *Run) AwaitsRoom() bool { return r.OwnFill.awaitsRoom && !r.Ended() }

// CutShortNs is the beam time before the run's stop that is in no run. Feeders that come back may yet bring it for the tail.
func (r *Run) CutShortNs() int64 {
	f := r.OwnFill
	if f.CutShortNs == 0 || r.Unasked() || r.FollowedByNext() {
		return 0
	}
	if f.LastRun().Late && f.Count() > f.LastRun().First {
		return min(max(f.StopNs-int64(f.Marked(f.Count()-1)+1)*int64(f.Block), 0), f.CutShortNs)
	}
	return f.CutShortNs
}

// BeforeStop reports whether this is a late run for beam time by which its fill had been cut short.
func (r *Run) BeforeStop() bool {
	return r.Late && r.OwnFill.CutShortNs > 0 && int64(r.Offset()) < r.OwnFill.StopNs
}

// EmptyRunsAhead leaves without blocks each run that was to begin after the fill's known blocks, since the fill was
// stopped before it could.
func (fs *Fills) EmptyRunsAhead(f *Fill) {
	for _, r := range f.Runs {
		if r.First > f.Count() {
			r.First = f.Count()
			fs.SaveRun(r)
		}
	}
}

// NameOfBlock names one of the fill's blocks for the history. The tail has no run number until its first block is added.
func (f *Fill) NameOfBlock(number uint64) string {
	if f.TailFrom != 0 && number >= f.TailFrom && !f.LastRun().Unasked() && !f.Final() {
		return fmt.Sprintf("the tail of fill %d, block %d", f.Number, number-f.TailFrom)
	}
	run, block := f.Place(number)
	return fmt.Sprintf("run %d, block %d", run, block)
}
