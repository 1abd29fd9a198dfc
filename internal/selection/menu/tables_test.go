package menu_test

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	for name, run := range map[string]trigger.Func{
		"first_row":   func(in *trigger.Input, out *trigger.Table) { out.Add(in.Needs[0].Row(0)[0]) },
		"first_value": func(in *trigger.Input, out *trigger.Table) { out.Add(in.Needs[0].Values[:1][0]) },
		"data_size":   func(in *trigger.Input, out *trigger.Table) { out.Add(float64(cap(in.Event.Data))) },
		"meddler": func(in *trigger.Input, out *trigger.Table) {
			clear(in.Needs[0].Values)
			in.Event.Offsets, in.Needs[0] = nil, nil
			out.Add(1)
		},
	} {
		trigger.Register(trigger.Spec{
			Name: name, Version: 1, Stage: 1, Columns: []string{"x"}, Needs: []string{"toy_particles"},
			New: func(trigger.Setup) trigger.Algorithm { return run },
		})
	}
}

func evaluatorOf(t *testing.T, stageOne string) *menu.Evaluator {
	text := "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [" + stageOne + "]}]}"
	return menutest.NewEvaluator(menutest.Parse(t, text), menutest.Boards)
}

func TestAnEmptyTableGivesNoEarlierEventsRow(t *testing.T) {
	for _, algorithm := range []string{"first_row", "first_value"} {
		ev := evaluatorOf(t, "{algorithm: "+algorithm+"}")
		with := ev.Full(menutest.Event{Pt: []float64{30}}.View(1, 1), parcel.Setting{})
		without := ev.Full(menutest.Event{}.View(1, 2), parcel.Setting{})
		if with.Reason != parcel.Saved || without.Reason != parcel.Debug || !without.Fired.Empty() {
			t.Errorf("%s gives %+v with a particle, and then %+v with none", algorithm, with, without)
		}
	}
}

func TestAnAlgorithmIsNotShownTheMemoryAroundItsEvent(t *testing.T) {
	ev := evaluatorOf(t, "{algorithm: data_size}")
	if ev.Load(menutest.Event{}.View(1, 1)); !slices.Equal(ev.Table("data_size").Values, []float64{0}) {
		t.Errorf("it can reach %v bytes", ev.Table("data_size").Values)
	}
}

func TestAnAlgorithmThatChangesItsInputAffectsNoOther(t *testing.T) {
	ev := evaluatorOf(t, "{algorithm: meddler}, {algorithm: toy_particles, cuts: [pt > 10]}, {algorithm: first_row, cuts: [x > 10]}")
	for id := range uint64(2) {
		if got := ev.Full(menutest.Event{Pt: []float64{30}}.View(1, id), parcel.Setting{}); got.Reason != parcel.Saved {
			t.Errorf("event %d is %+v: %v", id, got, ev.Failure())
		}
	}
}
