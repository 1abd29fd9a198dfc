// Package tally counts a farm node's verdicts as they are made, for the control
// room. The ledger's counts are exact, but come only when a block closes, which
// may be hours later. These are prompt, and count repeated work twice.
package tally

import (
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// StageOne counts the sheet of a slice. m is its menu, and may be nil if it is all dead time.
func StageOne(metrics *telemetry.Set, m *menu.Menu, sheet *parcel.Sheet) {
	t := newTally(metrics, m)
	var incomplete, failed uint64
	boards := map[int]int64{}
	for i := range sheet.Verdicts {
		v := &sheet.Verdicts[i]
		for _, board := range v.Boards {
			boards[int(board)] += int64(v.Len())
		}
		if len(v.Boards) > 0 || v.Reason == parcel.Incomplete {
			incomplete += v.Len()
		}
		if !v.Failed.Empty() { // a suspect event may only be slow, so it counts if stage two sends it to debug
			failed += v.Len()
		}
		switch v.Reason {
		case parcel.DeadTime:
		case parcel.Unjudged, parcel.Suspect:
			t.events[model.StageOneDeferred] += int64(v.Len())
		default:
			t.stageOne(v, sheet.Early)
		}
	}
	for board, n := range boards {
		t.add(telemetry.Labelled("board_incomplete", strconv.Itoa(board)), uint64(n))
	}
	nodeapi.ReportLacked(metrics, boards)
	counts := sheet.Counts()
	t.add("events_failed", failed)
	t.add("events_incomplete", incomplete)
	t.addByStream("stream_unexamined", counts.Unexamined)
	if sheet.Early { // otherwise the cause is a line that is switched off
		byPrescales := slices.Clone(counts.Unexamined)
		for stream := range t.menu.OffStreams().All() {
			if stream < len(byPrescales) {
				byPrescales[stream] = 0
			}
		}
		t.addByStream("stream_prescaled_early", byPrescales)
		t.unexamined = t.byStream(byPrescales)
	}
	for stream := range t.menu.OffStreams().All() {
		if stream < len(counts.Unexamined) {
			unexamined := map[string]uint64{t.menu.Streams[stream].Name: counts.Unexamined[stream]}
			nodeapi.BlockLoss{Block: sheet.Block, LinesOff: unexamined}.Report(metrics, sheet.Fill)
		}
	}
	t.finish(sheet, counts)
}

// StageTwo counts what stage two has decided: the verdicts in after that were not final in before. A late stage one
// is counted apart from the lines' rates, since it is of another time and of the events that were hardest to judge.
func StageTwo(metrics *telemetry.Set, m *menu.Menu, before, after *parcel.Sheet) {
	t := newTally(metrics, m)
	decided := after.Restrict(before.Select(func(v *parcel.Verdict) bool { return !v.Reason.Final() }))
	for i := range decided.Verdicts {
		v := &decided.Verdicts[i]
		parked, _ := before.Find(v.First)
		addAll(t.failed, v.Failed.Minus(parked.Failed), v.Len())
		if v.Late && len(v.Boards) == 0 && !v.Passed.Empty() {
			if addAll(t.late, v.Passed, v.Len()); after.Early {
				t.events[model.StageOneLateEarly] += int64(v.Len())
			}
		}
		if v.Reason == parcel.Saved || v.Reason == parcel.Stage2 || v.Reason == parcel.Summarised {
			t.events[model.StageTwoJudged] += int64(v.Len())
			addAll(t.reached, v.Passed, v.Len())
		}
		if (v.Reason.Decision() == parcel.DecisionSaved || v.Reason == parcel.Summarised) && !v.Fired.Empty() {
			t.events[model.StageTwoSaved] += int64(v.Len())
			addAll(t.fired, v.Fired, v.Len())
		}
	}
	t.finish(after, decided.Counts())
}

// tally gathers one sheet's counts, so that the shared instruments are touched once for each.
type tally struct {
	metrics                                      *telemetry.Set
	menu                                         *menu.Menu
	events, passed, late, reached, fired, failed map[int]int64
	unexamined                                   map[string]uint64 // because of early prescales
}

func newTally(metrics *telemetry.Set, m *menu.Menu) *tally {
	if m == nil {
		m = &menu.Menu{}
	}
	return &tally{metrics, m, map[int]int64{}, map[int]int64{}, map[int]int64{}, map[int]int64{}, map[int]int64{}, map[int]int64{}, nil}
}

func (t *tally) stageOne(v *parcel.Verdict, early bool) {
	t.events[model.StageOneJudged] += int64(v.Len())
	if early {
		t.events[model.StageOneEarly] += int64(v.Len())
	}
	if !v.Passed.Empty() {
		t.events[model.StageOnePassed] += int64(v.Len())
	}
	addAll(t.passed, v.Passed, v.Len())
	addAll(t.failed, v.Failed, v.Len())
}

func addAll(counts map[int]int64, members parcel.Set, n uint64) {
	for i := range members.All() {
		counts[i] += int64(n)
	}
}

func (t *tally) finish(sheet *parcel.Sheet, counts parcel.Counts) {
	version, loss := conditions.Base(sheet.Menu), nodeapi.BlockLoss{Block: sheet.Block, Prescaled: t.byStream(counts.Prescaled), Unexamined: t.unexamined}
	loss.Report(t.metrics, sheet.Fill)
	t.add("events_saved", counts.Saved)
	t.add("events_debug", counts.Debug)
	t.addByStream("stream_saved", counts.Streams)
	t.add("events_summarised", counts.Summaries)
	t.addByStream("stream_summaries", counts.StreamSummaries)
	t.addByStream("stream_prescaled", counts.Prescaled)
	for line, n := range t.failed {
		if line < len(t.menu.Lines) {
			t.add(telemetry.Labelled("line_failed", t.menu.Lines[line].Name), uint64(n))
		}
	}
	t.metrics.AddTally(telemetry.Labelled(model.TallyEvents, version), t.events)
	t.metrics.AddTally(telemetry.Labelled(model.TallyPassed, version), t.passed)
	t.metrics.AddTally(telemetry.Labelled(model.TallyLate, version), t.late)
	t.metrics.AddTally(telemetry.Labelled(model.TallyReached, version), t.reached)
	t.metrics.AddTally(telemetry.Labelled(model.TallyFired, version), t.fired)
}

func (t *tally) add(counter string, n uint64) {
	if n > 0 {
		t.metrics.Counter(counter).Add(int64(n))
	}
}

func (t *tally) addByStream(family string, counts []uint64) {
	for stream, n := range t.byStream(counts) {
		t.add(telemetry.Labelled(family, stream), n)
	}
}

func (t *tally) byStream(counts []uint64) map[string]uint64 {
	byName := map[string]uint64{}
	for stream, n := range counts[:min(len(counts), len(t.menu.Streams))] {
		byName[t.menu.Streams[stream].Name] = n
	}
	return byName
}
