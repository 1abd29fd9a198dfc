package model

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// FillRecord says how much of one fill was recorded, and where the rest went. It adds up the fill's runs, but for
// late runs whose IDs all came after the fill was stopped.
type FillRecord struct {
	Fill  ids.Fill  `json:"fill"`
	Runs  []ids.Run `json:"runs"`
	Start time.Time `json:"start"`
	// Events is the number of collisions so far.
	Events uint64 `json:"events"`
	// Recorded is the share of them, from 0 to 1, that were judged with the whole detector. The others are dead time,
	// incomplete, masked or uncounted. Prescales and lines that are off cost only some streams, and do not lower it.
	Recorded float64 `json:"recorded"`
	Losses
	// PartlyBuilt counts the events of closed blocks that were rejected after only some boards had been fetched. Their
	// other boards were never checked, so if there are any such events, Recorded is an upper bound.
	PartlyBuilt uint64 `json:"partly_built,omitempty"`
	// FlaggedBlocks counts the blocks in which some board is flagged as bad. Their events count as recorded.
	FlaggedBlocks uint64 `json:"flagged_blocks,omitempty"`
	// Uncounted estimates the further events that a silent readout has cost, and whose cause is not known yet. It
	// includes the collisions before the stop that no feeder has reported, and those under a mask that are still to be built.
	Uncounted uint64 `json:"uncounted,omitempty"`
	// UncountedMasked is the last of those parts. Such events are not lost, but they do not count as recorded.
	UncountedMasked uint64 `json:"uncounted_masked,omitempty"`
	// Exact means that every figure was counted from the recorded decisions. Otherwise they are estimates.
	Exact bool `json:"exact"`
}

// RecordsOfFills adds runs up by fill, and returns the newest fill first. The runs must be in order of fill. following has the
// losses of the runs that may have lost more than their closed blocks show.
func RecordsOfFills(runs []RunInfo, following map[ids.Run]Losses) (fills []FillRecord) {
	for _, r := range runs {
		if r.Late && !r.BeforeStop || r.Start.IsZero() { // a run with no start stands for a number that a recovery skipped
			continue
		}
		if len(fills) == 0 || fills[len(fills)-1].Fill != r.Fill {
			fills = append(fills, FillRecord{Fill: r.Fill, Start: r.Start, Exact: true})
		}
		lost, followed := following[r.Number]
		if !followed || r.Drained {
			lost = r.Totals.Losses()
		}
		f := &fills[len(fills)-1]
		f.Runs, f.Losses = append(f.Runs, r.Number), f.Plus(lost)
		f.PartlyBuilt += r.Totals.PartlyBuilt
		f.FlaggedBlocks += r.FlaggedBlocks()
		f.Exact = f.Exact && r.Drained && r.Totals.bySetting()
		f.Extend(r.IDs.Len(), 0)
		if unheard := UnheardEvents(runs, r); unheard > 0 {
			f.Exact = false
			f.Extend(unheard, unheard)
		}
	}
	slices.Reverse(fills)
	return fills
}

// UnheardEvents estimates the collisions before a run's stop that no feeder has sent, and which are therefore in no run.
// The beam is taken to have gone on at its mean rate, over those of the runs that are of the same fill.
func UnheardEvents(runs []RunInfo, r RunInfo) uint64 {
	if r.CutShortNs == 0 {
		return 0
	}
	events, heard := r.IDs.Len(), time.Duration(r.Blocks)*r.Block
	for _, earlier := range runs {
		if earlier.Fill == r.Fill && earlier.Number < r.Number {
			events, heard = events+earlier.IDs.Len(), heard+time.Duration(earlier.Blocks)*earlier.Block
		}
	}
	return max(uint64(float64(events)*float64(r.CutShortNs)/float64(max(heard, 1))), 1)
}

// Extend adds further events and uncounted losses to the fill, and works out its recorded share anew.
func (f *FillRecord) Extend(events, uncounted uint64) {
	f.Events, f.Uncounted, f.Recorded = f.Events+events, f.Uncounted+uncounted, 1
	if lost := f.Unrecorded() + f.Uncounted; lost > 0 {
		f.Recorded = 1 - float64(lost)/float64(max(f.Events, lost))
	}
}

// AddShare counts in the verdicts of a block that have one setting, given that setting's menu.
func (t *Totals) AddShare(s Share, menu Menu) {
	t.Add(s.Counts, menu.Streams)
	if whole := s.Counts.Rejected + s.Counts.Saved - s.Counts.Incomplete; s.Masked.Empty() {
		t.Unmasked += whole
	} else {
		t.Masked += whole
	}
	// Late prescales leave an event unexamined too, if they drop it but it is kept for debug or quarantine.
	if s.Early || len(menu.Off) == 0 {
		byPrescales := byName(s.Counts.Unexamined, menu.Streams)
		for _, stream := range menu.OffStreams {
			delete(byPrescales, stream)
		}
		t.UnexaminedEarly = sumByName(t.UnexaminedEarly, byPrescales)
	}
}

// bySetting reports whether AddShare has counted every event. Earlier versions stored sums without the settings.
func (t Totals) bySetting() bool { return t.Unmasked+t.Masked+t.Incomplete == t.Rejected+t.Saved }

// EstimateMasked fills in the masked events of a run whose sums were stored without their settings, from the share of its
// IDs that had a mask. That is exact for a drained run with no dead time and no incomplete event.
func (r *RunInfo) EstimateMasked() {
	t := &r.Totals
	if t.bySetting() || r.IDs.Len() == 0 {
		return
	}
	whole := float64(t.Rejected+t.Saved) - float64(t.Incomplete)
	t.Masked = max(t.Masked, uint64(math.Round(max(whole, 0)*float64(r.UnderMasks())/float64(r.IDs.Len()))))
}

// UnderMasks counts the run's IDs that its record puts under a mask.
func (r *RunInfo) UnderMasks() uint64 {
	var masked ids.Set
	set := func(span ids.Set, anyBoard bool) {
		if masked = masked.Minus(span); anyBoard {
			masked.AddSet(span)
		}
	}
	for _, change := range r.Masks {
		set(ids.Of(r.IDs.Clip(ids.Range{First: change.Begins(), End: math.MaxUint64})), !change.Boards.Empty())
	}
	for _, exception := range r.MaskExceptions {
		set(exception.IDs, !exception.Boards.Empty())
	}
	return masked.Len()
}

// Losses sorts the counted events' losses by cause.
func (t Totals) Losses() Losses {
	l := Losses{DeadTime: t.DeadTime, Incomplete: t.Incomplete, Masked: t.Masked, Prescaled: t.Prescaled, Unexamined: t.UnexaminedEarly}
	for stream, events := range t.Unexamined {
		if early := t.UnexaminedEarly[stream]; events > early {
			l.LinesOff = sumByName(l.LinesOff, map[string]uint64{stream: events - early})
		}
	}
	return l
}

// FlaggedBlocks counts the run's blocks so far in which some board is flagged as bad.
func (r *RunInfo) FlaggedBlocks() uint64 {
	var flagged ids.Set
	for _, flag := range r.Flags.Bad {
		flagged.AddSet(flag.Blocks)
	}
	return flagged.Within(ids.Range{End: r.Blocks}).Len()
}
