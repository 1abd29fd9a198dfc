package tally

import (
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestEachEventCountsOnceOverBothStages(t *testing.T) {
	m := &menu.Menu{Lines: []menu.Line{{Name: "z"}, {Name: "d0"}}, Streams: []menu.Stream{{Name: "charm"}, {Name: "muons"}}}
	z, d0, charm, muons := parcel.SetOf(0), parcel.SetOf(1), parcel.SetOf(0), parcel.SetOf(1)
	before, after := parcel.Sheet{Fill: 3, Setting: parcel.Setting{Menu: "v"}}, parcel.Sheet{Fill: 3, Setting: parcel.Setting{Menu: "v"}}
	var next uint64
	add := func(n uint64, first, then parcel.Outcome, boards ...uint16) {
		r := ids.Range{First: next, End: next + n}
		before.Add(parcel.Verdict{Range: r, Outcome: first, Boards: boards})
		if first.Reason.Final() {
			then = first
		}
		after.Add(parcel.Verdict{Range: r, Outcome: then, Boards: boards, Late: first.Reason == parcel.Unjudged})
		next = r.End
	}
	type o = parcel.Outcome
	add(100, o{Reason: parcel.Stage1, Unexamined: charm}, o{})
	add(20, o{Reason: parcel.Prescaled, Passed: d0, Streams: charm}, o{})
	add(5, o{Reason: parcel.Parked, Passed: z}, o{Reason: parcel.Saved, Passed: z, Fired: z, Streams: muons})
	add(2, o{Reason: parcel.Parked, Passed: z}, o{Reason: parcel.Incomplete, Passed: z, Fired: z, Streams: muons}, 7, 9)
	add(3, o{Reason: parcel.Unjudged}, o{Reason: parcel.Stage2, Passed: d0})
	add(1, o{Reason: parcel.Parked, Failed: d0}, o{Reason: parcel.Debug, Failed: d0})
	add(6, o{Reason: parcel.Suspect}, o{Reason: parcel.Suspect}) // which has not failed yet
	add(40, o{Reason: parcel.DeadTime}, o{})

	metrics := telemetry.NewSet()
	StageOne(metrics, m, &before)
	StageTwo(metrics, m, &before, &after)
	report := metrics.Report()
	if want := map[string]int64{
		"events_incomplete": 2, "board_incomplete/7": 2, "board_incomplete/9": 2, "events_failed": 1, "line_failed/d0": 1,
		"events_saved": 6, "events_debug": 1,
		"stream_unexamined/charm": 100, "stream_prescaled/charm": 20, "stream_saved/muons": 5,
	}; !reflect.DeepEqual(report.Counters, want) {
		t.Errorf("the counters are\n%v, want\n%v", report.Counters, want)
	}
	if want := map[string]telemetry.Tally{
		"line_passed/v": {0, 7, 1, 20}, "line_late/v": {1, 3}, "line_reached/v": {0, 5, 1, 3}, "line_fired/v": {0, 5}, "loss/3/0/prescaled/charm": {0, 20},
		"events_lacking": {7, 2, 9, 2},
		"menu_events/v":  {model.StageOneJudged, 128, model.StageOnePassed, 27, model.StageTwoJudged, 8, model.StageTwoSaved, 5, model.StageOneDeferred, 9},
	}; !reflect.DeepEqual(report.Tallies, want) {
		t.Errorf("the tallies are\n%v, want\n%v", report.Tallies, want)
	}
	if again := metrics.Report().Tallies; len(again) > 0 {
		t.Errorf("%v are reported twice", again)
	}
}

func TestASliceInTwoStepsSaysSoAndWhatItPutOff(t *testing.T) {
	sheet := parcel.Sheet{Setting: parcel.Setting{Menu: "v", Early: true}}
	sheet.Add(parcel.Verdict{Range: ids.Range{End: 90}, Outcome: parcel.Outcome{Reason: parcel.Stage1, Partly: true}})
	sheet.Add(parcel.Verdict{Range: ids.Range{First: 90, End: 100}, Outcome: parcel.Outcome{Reason: parcel.Unjudged}})
	metrics := telemetry.NewSet()
	StageOne(metrics, &menu.Menu{}, &sheet)
	want := telemetry.Tally{model.StageOneJudged, 90, model.StageOneEarly, 90, model.StageOneDeferred, 10}
	if got := metrics.Report().Tallies["menu_events/v"]; !reflect.DeepEqual(got, want) {
		t.Errorf("the tally is %v, want %v", got, want)
	}
}

func TestEarlyPrescalesAreNotBlamedForALineThatIsOff(t *testing.T) {
	m := &menu.Menu{Lines: []menu.Line{{Name: "z", Off: true, Streams: []int{1}}}, Streams: []menu.Stream{{Name: "charm"}, {Name: "muons"}}}
	sheet := parcel.Sheet{Setting: parcel.Setting{Menu: "v", Early: true}}
	sheet.Add(parcel.Verdict{Range: ids.Range{End: 90}, Outcome: parcel.Outcome{Reason: parcel.Stage1, Unexamined: parcel.SetOf(0, 1)}})
	metrics := telemetry.NewSet()
	StageOne(metrics, m, &sheet)
	if got := metrics.Report().Counters; got["stream_prescaled_early/charm"] != 90 || got["stream_prescaled_early/muons"] != 0 {
		t.Errorf("the counters are %v", got)
	}
}

func TestEventsThatALineWhichIsOffMissesAreReported(t *testing.T) {
	m := &menu.Menu{Streams: []menu.Stream{{Name: "jets"}}, Lines: []menu.Line{{Name: "jet", Off: true, Streams: []int{0}}}}
	sheet := parcel.Sheet{Verdicts: []parcel.Verdict{{Range: ids.Range{End: 9}, Outcome: parcel.Outcome{Reason: parcel.Stage1, Unexamined: parcel.SetOf(0)}}}}
	metrics := telemetry.NewSet()
	StageOne(metrics, m, &sheet)
	if got := metrics.Report().Tallies["loss/0/0/lines_off/jets"]; !reflect.DeepEqual(got, telemetry.Tally{0, 9}) {
		t.Errorf("the tally is %v", got)
	}
}
