package fill

import (
	"math"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// These constants are deliberately not shared with the dispatcher, because they are there to check it.
const (
	// shedAbove is the fill of the buffer below which prescales must not rise for its sake.
	shedAbove = 0.6
	// Prescales must be back at level 0 when the fill is down to shedBelow. Control reports the mean fill, so this
	// leaves room for stores that are fuller than the mean.
	shedBelow = 0.45
	// Prescales may act early for stage two's sake once the fill has passed earlyAbove, if the beam needs busyFarm of the farm.
	// On an idler farm that mark rises in proportion, to alwaysEarlyAbove.
	earlyAbove, busyFarm, alwaysEarlyAbove = 0.7, 0.5, 0.9
	// The readouts show that the site was short if an event used waitedAbove of their buffer. They also show it if an event
	// used queuedAbove of it behind a queue, in which at least queueLength of the beam used half as much.
	waitedAbove, queuedAbove = 0.4, 0.2
	queueLength              = 100 * time.Millisecond
	// A level may lag behind the buffer by levelLag, and control must have answered at least that often.
	levelLag = 4 * time.Second
)

// fillSample is the buffer's fill as control gave it, at a beam time.
type fillSample struct {
	at   time.Duration
	fill float64
}

// checkPrescales compares the settings that the blocks record with what the stores and readouts measured. The wait for
// the drain has already checked that the level returns to 0.
func (e evidence) checkPrescales(f *findings, r *Report) {
	var early, late, fetchedLast bool
	behind := e.fellBehind(r)
	before := 0 // the highest level of the block before
	for _, b := range e.blocks {
		raised, level := false, 0 // raised means that only the buffer can explain the level
		for _, share := range b.EveryShare() {
			early, raised, level = early || share.Early, raised || share.Level > 0 && (!share.Early || !behind), max(level, share.Level)
			fetchedLast = fetchedLast || !share.FetchedLast.Empty()
		}
		// Spilled events are judged long after their block, under the setting of that time.
		if late = late || raised; raised && r.SpilledEvents == 0 {
			began := time.Duration(b.Block) * e.run.Block
			most, falling, known := e.mostFill(began-levelLag, began+e.run.Block+e.site.ReadoutBuffer)
			f.unless(!known || most > shedBelow, "block %d has raised prescales, with the buffer at most %.0f%% full", b.Block, 100*most)
			f.unless(!known || !falling || level <= before || early, "prescales rose in block %d, while the buffer was emptying", b.Block)
		}
		before = level
	}
	f.unless(!late || r.BufferPeak > shedAbove || len(r.HostsLost) > 0, "prescales rose, though the buffer never passed %.0f%%", 100*r.BufferPeak)
	f.unless(!early || behind || r.stageTwoNeededTheFarm(),
		"prescales acted early, though the readouts had no queue, and no event waited more than %.0f ms", r.ResidenceMs.Max)
	f.unless(!fetchedLast || behind,
		"boards were fetched last, though the readouts had no queue, and no event waited more than %.0f ms", r.ResidenceMs.Max)
	f.unless(early || fetchedLast || r.PartlyBuilt == 0 || len(e.blocks) == 0, "%d events were partly built, under no setting that allows it", r.PartlyBuilt)
	f.unless(r.MaxPrescaleLevel > 0 || r.shed() == 0, "prescales dropped %d events, though they were never raised", r.shed())
}

// fellBehind reports whether the readouts' own measurements show that the site could not keep up with the beam.
func (e evidence) fellBehind(r *Report) bool {
	bufferMs := e.site.ReadoutBuffer.Seconds() * 1000
	var residence telemetry.Distribution
	for _, seen := range e.seen {
		residence = residence.Plus(seen.Metrics.Histograms["residence_us"])
	}
	queueMs := float64(residence.Quantile(max(1-queueLength.Seconds()/r.BeamS, 0))) / 1000
	return r.ResidenceMs.Max > waitedAbove*bufferMs || r.ResidenceMs.Max > queuedAbove*bufferMs && queueMs > queuedAbove/2*bufferMs
}

// stageTwoNeededTheFarm reports whether the buffer was so full that stage one had to leave more of the farm to stage two.
func (r *Report) stageTwoNeededTheFarm() bool {
	var busy float64
	if at := slices.IndexFunc(r.Loads, func(l model.Load) bool { return l.Resource == model.FarmResource }); at >= 0 {
		busy = min(r.Loads[at].Load/busyFarm, 1)
	}
	return r.BufferPeak > alwaysEarlyAbove-busy*(alwaysEarlyAbove-earlyAbove)
}

// mostFill returns the buffer's highest fill between two times, and whether the fill fell at every sample. known is
// false unless control answered throughout.
func (e evidence) mostFill(from, to time.Duration) (most float64, falling, known bool) {
	last, previous, falling := from, math.Inf(1), true
	for _, s := range e.fills[sort.Search(len(e.fills), func(i int) bool { return e.fills[i].at >= from }):] {
		if s.at-last > levelLag {
			break
		}
		falling, previous = falling && s.fill < previous, s.fill
		if most, last = max(most, s.fill), s.at; last >= to {
			return most, falling, true
		}
	}
	return 0, false, false
}
