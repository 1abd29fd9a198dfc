package menu_test

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func TestEarlyPrescalesKeepTheSameEventsWithAllTheirLines(t *testing.T) {
	late, early := parcel.Setting{Level: 2}, parcel.Setting{Level: 2, Early: true}
	for _, text := range []string{menutest.Text, edited(t, "protected", "low, prescales: [1, 2]")} {
		m := menutest.Parse(t, text)
		ev := menutest.NewEvaluator(m, menutest.Boards)
		for id := range uint64(400) {
			// What a stream's prescale does with this ID shows on an event that only it selects.
			var dropping parcel.Set
			for _, alone := range []toy{{Pt: []float64{4, 4}}, {Pt: []float64{21}}} {
				if o := ev.Full(alone.View(1, id), late); o.Reason == parcel.Prescaled {
					dropping = dropping.Union(o.Streams)
				}
			}
			for _, pt := range [][]float64{nil, {11}, {21}, {4, 4}, {21, 4}} {
				e := toy{Pt: pt}.View(1, id)
				want := ev.Full(e, late)
				if want.Reason == parcel.Stage1 || want.Reason == parcel.Prescaled {
					want = parcel.Outcome{Reason: parcel.Stage1, Unexamined: dropping}
				}
				if got := ev.Full(e, early); got != want {
					t.Fatalf("event %d with %v gave %+v, want %+v", id, pt, got, want)
				}
			}
		}
	}
}

func TestEarlyPrescalesSpareTheirLinesWork(t *testing.T) {
	const n = 4000
	ev, ran := evaluator(t, menutest.Text+menutest.FragileLine), 0
	for id := range uint64(n) {
		if ev.StageOne(toy{}.View(1, id), parcel.Setting{Level: 2, Early: true}); ev.Work() > 100 {
			ran++
		}
	}
	checkShare(t, "ran the low line's algorithm", ran, n, 1.0/8)
}

// The ways in which an algorithm might come by board 0.
var prying = map[string]func(e *event.Event) int{
	"payload": func(e *event.Event) int { return len(e.Payload(0)) },
	"size":    (*event.Event).Size,
	"bytes":   func(e *event.Event) int { return len(e.AppendTo(nil)) },
	"missing": func(e *event.Event) int { return len(e.Missing()) },
	"copy":    func(e *event.Event) int { own := *e; return len(own.Fragment(0)) },
	"data":    func(e *event.Event) int { return int(e.Data[e.Offsets[0]]) },
}

func init() {
	for name, pry := range prying {
		trigger.Register(trigger.Spec{
			Name: "zz_" + name, Version: 1, Stage: 1, Columns: []string{"n"},
			New: func(trigger.Setup) trigger.Algorithm {
				return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(pry(in.Event))) })
			},
		})
	}
}

func TestAlgorithmThatTouchesAnUnfetchedBoardNeedsTheWholeEvent(t *testing.T) {
	const text = "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: %s, count: 2}]}]}"
	e, setting := toy{}.View(1, 1), parcel.Setting{Early: true}
	e.Offsets[0] = event.Unfetched
	for name := range prying {
		m := menutest.Parse(t, fmt.Sprintf(text, "zz_"+name))
		if got := menutest.NewEvaluator(m, menutest.Boards).Screen(e, setting).Outcome(); got != (parcel.Outcome{}) || !m.StartBoards(setting, 2).Empty() {
			t.Errorf("by %s it gave %+v", name, got)
		}
	}
	m := menutest.Parse(t, fmt.Sprintf(text, "toy_fragile"))
	got := menutest.NewEvaluator(m, menutest.Boards).Screen(e, setting).Outcome()
	if start := m.StartBoards(setting, 2); got != (parcel.Outcome{Reason: parcel.Stage1, Partly: true}) || start != parcel.SetOf(1) {
		t.Errorf("one that starts from boards %v, and reads no others, gave %+v", start, got)
	}
}
