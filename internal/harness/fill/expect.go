package fill

import (
	"fmt"
	"math"
	"reflect"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site/scenario"
)

const (
	// shareTolerance is how far the menu's shares may be from the scenario's,
	// beyond shareSigmas standard deviations of chance.
	shareTolerance = 0.2
	shareSigmas    = 4.5
)

// findings is a list of violations.
type findings []string

func (f *findings) unless(ok bool, format string, args ...any) {
	if !ok {
		*f = append(*f, fmt.Sprintf(format, args...))
	}
}

// violations lists what the report shows to be wrong, beyond the audit's findings.
func (e evidence) violations(r *Report) []string {
	var f findings
	for _, applied := range r.Faults {
		f.unless(applied.Error == "", "step %s at %.1f s failed: %s", applied.Action, applied.TimeS, applied.Error)
	}
	e.checkCounts(&f, r)
	e.checkMasks(&f, r)
	checkExpect(&f, e.site.Scenario.Expect, r)
	if besides, most := r.Incomplete-min(r.Incomplete, e.audit.Spoiled), e.site.Scenario.Expect.Incomplete; e.audited {
		f.unless(besides <= most, "incomplete: %d events lacked boards, besides those of `bad`, and at most %d may", besides, most)
	}
	if e.run.Drained {
		e.checkShares(&f, r)
		e.checkPrescales(&f, r)
	}
	return f
}

func (e evidence) checkCounts(f *findings, r *Report) {
	f.unless(r.Undecided == 0, "%d events have no decision", r.Undecided)
	open := r.Blocks - r.BlocksComplete - r.BlocksDamaged
	f.unless(open == 0, "%d of %d blocks are not complete", open, r.Blocks)
	f.unless(r.BlocksDamaged == 0 || r.DeadTimeEvents > 0, "%d blocks are damaged, with no dead time to explain it", r.BlocksDamaged)
	if !e.run.Drained {
		return
	}
	f.unless(e.run.IDs.First == 0 && e.run.IDs.End == r.Events,
		"the beam made IDs 0 to %d, but the blocks cover %d to %d (ends excluded)", r.Events, e.run.IDs.First, e.run.IDs.End)
	counted := r.Rejected + r.Saved + r.DeadTimeEvents
	f.unless(counted <= r.Events, "the ledger counts %d outcomes for %d events", counted, r.Events)
	f.unless(!e.audited || reflect.DeepEqual(e.audit.Totals, e.run.Totals),
		"the ledger counts %+v, but the stores hold %+v", e.run.Totals, e.audit.Totals)
	f.unless(r.Rejected+r.Saved == 0 || r.ResidenceMs.Max > 0, "no readout measured its residence")
}

func checkExpect(f *findings, want scenario.Expect, r *Report) {
	f.unless(r.DeadTimeEvents <= want.DeadTime, "dead_time: %d events were lost, and at most %d may be", r.DeadTimeEvents, want.DeadTime)
	f.unless(r.ResidenceMs.Max <= want.MaxResidence.Seconds()*1000,
		"max_residence: the worst was %.0f ms, and the limit is %v", r.ResidenceMs.Max, want.MaxResidence)
	f.unless(want.Spill != scenario.None || r.SpilledEvents == 0, "spill: %d events went to a disk unjudged, and none may", r.SpilledEvents)
	f.unless(want.Shed != scenario.None || r.shed()+r.PartlyBuilt == 0, "shed: prescales dropped %d events and %d were partly built, and none may be", r.shed(), r.PartlyBuilt)
	f.unless(want.Shed != scenario.Required || r.shed()+r.PartlyBuilt > 0, "shed: prescales dropped nothing, and the scenario requires it")
	f.unless(want.MaxDrain == 0 || r.DrainS <= want.MaxDrain.Seconds(), "max_drain: the drain took %.1f s, and the limit is %v", r.DrainS, want.MaxDrain)
}

// shed is the number of drops by prescales, over all streams, whether they acted after
// stage one or before it. At level 0 only a line that is off leaves events unexamined.
func (r *Report) shed() (drops uint64) {
	if drops = total(r.Prescaled); r.MaxPrescaleLevel > 0 {
		drops += total(r.Unexamined)
	}
	return drops
}

func total(byStream map[string]uint64) (sum uint64) {
	for _, n := range byStream {
		sum += n
	}
	return sum
}

// checkShares makes sure that a fill did the work that its scenario names.
func (e evidence) checkShares(f *findings, r *Report) {
	sc := e.site.Scenario
	if sc.Menu.None || e.ownMenus || len(sc.Signal) > 0 { // real collisions pass as their physics has it
		return
	}
	masked := e.maskedCounts() // a line can select fewer events without a board, or more, so those events are left out
	judged := float64(r.Rejected+r.Saved-r.Incomplete-r.Debug) - float64(masked.Rejected+masked.Saved-masked.Incomplete-masked.Debug)
	check := func(key string, share float64, got uint64, kept float64) {
		low, high := bounds(share * judged)
		low *= kept
		f.unless(float64(got) >= low && float64(got) <= high,
			"menu.%s: %d of %.0f events, where a share of %v means %.0f to %.0f", key, got, judged, share, low, high)
	}
	passed, kept := 1.0, 1.0
	if r.shed() > 0 { // any of the saved may have been among those dropped
		kept = 0
	}
	if total(r.Unexamined) > r.Unexamined["trap"] { // which selects nothing
		passed = 1 - sc.Menu.LowPriority
	}
	check("stage1_pass", sc.Menu.Stage1Pass, r.Stage1Passed-masked.Stage1Passed, passed)
	check("saved", sc.Menu.Saved, r.Saved-r.Debug-(masked.Saved-masked.Debug), kept)
	// An event in debug may have a summary too, and does not count as having passed.
	f.unless(!sc.Menu.Summaries || r.shed() > 0 || r.Summaries >= r.Stage1Passed && r.Summaries <= r.Stage1Passed+r.Debug,
		"menu.summaries: %d events have one, and %d passed stage one", r.Summaries, r.Stage1Passed)
}

// maskedCounts sums the blocks' shares that were judged under a mask.
func (e evidence) maskedCounts() (sum parcel.Counts) {
	for _, b := range e.blocks {
		for _, share := range b.EveryShare() {
			if !share.Masked.Empty() {
				sum.Add(share.Counts)
			}
		}
	}
	return sum
}

// bounds returns the counts that agree with an expected one. The square root of
// a Poisson count has a standard deviation of about a half, whatever its mean.
func bounds(expected float64) (low, high float64) {
	low = max(0, math.Sqrt(expected*(1-shareTolerance))-shareSigmas/2)
	high = math.Sqrt(expected*(1+shareTolerance)) + shareSigmas/2
	return low * low, high * high
}
