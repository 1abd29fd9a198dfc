package menu_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

type toy = menutest.Event

func evaluator(t testing.TB, text string) *menu.Evaluator {
	return menutest.NewEvaluator(menutest.Parse(t, text), menutest.Boards)
}

func TestOutcomes(t *testing.T) {
	type o = parcel.Outcome
	const hard, soft, physics, extra = menutest.Hard, menutest.Soft, menutest.Physics, menutest.Extra
	ev := evaluator(t, menutest.Text)
	for _, c := range []struct {
		event       toy
		first, full o
	}{
		{toy{}, o{Reason: parcel.Stage1}, o{Reason: parcel.Stage1}},
		{toy{Pt: []float64{10}}, o{Reason: parcel.Stage1}, o{Reason: parcel.Stage1}},
		{toy{Pt: []float64{math.Nextafter(10, 11)}}, o{Reason: parcel.Parked, Passed: hard}, o{Reason: parcel.Stage2, Passed: hard}},
		{toy{Pt: []float64{21}}, o{Reason: parcel.Parked, Passed: hard}, o{Reason: parcel.Saved, Passed: hard, Fired: hard, Streams: physics}},
		{toy{Pt: []float64{11, 2}}, o{Reason: parcel.Parked, Passed: hard.Union(soft)}, o{Reason: parcel.Saved, Passed: hard.Union(soft), Fired: soft, Streams: extra}},
		{toy{Pt: []float64{21}, Fault: menutest.Spoil}, o{Reason: parcel.Parked, Failed: hard.Union(soft)}, o{Reason: parcel.Debug, Failed: hard.Union(soft)}},
		{toy{Pt: []float64{21}, Fault: menutest.Panic, InStageTwo: true}, o{Reason: parcel.Parked, Passed: hard}, o{Reason: parcel.Debug, Passed: hard, Failed: hard}},
		{toy{Pt: []float64{9}, Fault: menutest.Panic, InStageTwo: true}, o{Reason: parcel.Stage1}, o{Reason: parcel.Stage1}},
		{toy{Pt: []float64{21, 2}}, o{Reason: parcel.Parked, Passed: hard.Union(soft)}, o{Reason: parcel.Saved, Passed: hard.Union(soft), Fired: hard.Union(soft), Streams: physics.Union(extra)}},
	} {
		e := c.event.View(1, 5)
		if first, full := ev.StageOne(e, parcel.Setting{}).Outcome(), ev.Full(e, parcel.Setting{}); first != c.first || full != c.full {
			t.Errorf("%+v gave %+v and %+v", c.event, first, full)
		}
	}
	if got := evaluator(t, string(menu.None)).Full(toy{}.View(1, 1), parcel.Setting{}); got != (o{Reason: parcel.NoMenu}) {
		t.Errorf("no menu gave %+v", got)
	}
}

func TestCutsAtTheirEdges(t *testing.T) {
	values := []float64{-3, math.Nextafter(2, 0), 2, math.Nextafter(2, 3), math.NaN()}
	for cut, want := range map[string]string{
		"pt < 2": "11000", "pt <= 2": "11100", "pt == 2": "00100", "pt != 2": "11010", "pt >= 2": "00110", "pt > 2": "00010",
		"2 <= pt": "00110", "abs( pt ) > 2": "10010", "-3 < pt <= 2": "01100", "2 > pt >= -3": "11000",
	} {
		ev, got := evaluator(t, edited(t, "pt > 10", cut)), ""
		for _, pt := range values {
			got += string("01"[ev.StageOne(toy{Pt: []float64{pt}}.View(1, 1), parcel.Setting{}).Outcome().Passed.Word()])
		}
		if got != want {
			t.Errorf("%s passes %s of %v, want %s", cut, got, values, want)
		}
	}
}

func TestAlgorithmsRunOnlyWhenNeededAndOnce(t *testing.T) {
	ev := evaluator(t, menutest.Text+"calibration: {toy_gain: 2}")
	if ev.Full(toy{Pt: []float64{1}}.View(1, 1), parcel.Setting{}); ev.Work() != 100 {
		t.Errorf("a rejected event took %d steps", ev.Work())
	}
	if sum := ev.Table("toy_sum"); sum.Row(0)[0] != 2 || ev.Work() != 200 || ev.Table("absent") != nil {
		t.Errorf("the sum on demand is %v, after %d steps", sum, ev.Work())
	}
	if ev.Full(toy{Pt: []float64{30, 30}}.View(1, 2), parcel.Setting{}); ev.Work() != 200 {
		t.Errorf("two lines took %d steps", ev.Work())
	}
	if ev.Load(toy{Fault: menutest.Panic}.View(1, 3)); ev.Table("toy_sum") != nil || !strings.Contains(ev.Failure().Error(), "toy_particles panicked: poison") {
		t.Errorf("a panic gave %v", ev.Failure())
	}
}

// survivors is the IDs below n that are parked, if all hold the same particles.
func survivors(ev *menu.Evaluator, fill ids.Fill, n uint64, level int, pt ...float64) (parked []uint64) {
	e := toy{Pt: pt}.View(fill, 0)
	for e.ID = range n {
		if ev.StageOne(e, parcel.Setting{Level: level}).Reason == parcel.Parked {
			parked = append(parked, e.ID)
		}
	}
	return parked
}

func checkShare(t *testing.T, what string, got, n int, share float64) {
	t.Helper()
	if want := share * float64(n); math.Abs(float64(got)-want) > 4*math.Sqrt(want*(1-share)) {
		t.Errorf("%s: %d of %d, want about %.0f", what, got, n, want)
	}
}

func TestPrescales(t *testing.T) {
	const n = 40000
	ev := evaluator(t, menutest.Text)
	var previous []uint64
	for level, share := range []float64{1, 0.5, 0.125, 0.125} {
		kept := survivors(ev, 1, n, level, 2, 2)
		checkShare(t, "low priority", len(kept), n, share)
		checkShare(t, "also protected", len(survivors(ev, 1, n, level, 11, 2)), n, 1)
		if level > 0 && len(common(kept, previous)) != len(kept) {
			t.Errorf("level %d keeps events that the level below drops", level)
		}
		previous = kept
	}
	checkShare(t, "kept in two runs", len(common(previous, survivors(ev, 2, n, 2, 2, 2))), n, 1.0/64)

	both := evaluator(t, edited(t, "protected", "low, prescales: [1, 2]"))
	checkShare(t, "two low streams", len(survivors(both, 1, n, 1, 11, 2)), n, 0.75)
	for id := range uint64(64) {
		got := both.Full(toy{Pt: []float64{21, 2}}.View(1, id), parcel.Setting{Level: 1})
		if got.Streams != menutest.Physics.Union(menutest.Extra) || got.Passed != menutest.Hard.Union(menutest.Soft) || got.Reason != parcel.Saved && got.Reason != parcel.Prescaled {
			t.Fatalf("event %d must be saved to both streams or dropped from both: %+v", id, got)
		}
	}
}

func common(a, b []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(a), func(id uint64) bool {
		_, found := slices.BinarySearch(b, id)
		return !found
	})
}

// Replay of stored runs depends on these very IDs.
func TestLotteriesNeverChange(t *testing.T) {
	prescaled := survivors(evaluator(t, menutest.Text), 7, 64, 2, 2, 2)
	sampled := survivors(evaluator(t, menutest.Text+"  - {name: blind, stream: physics, sample: 10}"), 7, 64, 0)
	if !slices.Equal(prescaled, []uint64{5, 11, 15, 16, 26, 28, 35, 40, 49, 51, 54, 55}) || !slices.Equal(sampled, []uint64{28, 37, 49, 51}) {
		t.Errorf("the prescale keeps %v, and the sample %v", prescaled, sampled)
	}
}

func TestWidestMenu(t *testing.T) {
	got := evaluator(t, menutest.Wide()).Full(toy{Pt: []float64{3001.5}}.View(1, 1), parcel.Setting{})
	if lines := parcel.SetBelow(3000); got != (parcel.Outcome{Reason: parcel.Saved, Passed: lines, Fired: lines, Streams: parcel.SetBelow(menu.MaxStreams)}) {
		t.Errorf("got %v with %d lines and %d streams", got.Reason, got.Fired.Len(), got.Streams.Len())
	}
}

func TestJudgingAllocatesNothing(t *testing.T) {
	for _, text := range []string{menutest.Text, menutest.Wide()} {
		ev := evaluator(t, text)
		for _, e := range []*event.Event{toy{}.View(1, 1), toy{Pt: []float64{2100, 2}}.View(1, 1)} {
			if n := testing.AllocsPerRun(100, func() { ev.StageOne(e, parcel.Setting{Level: 1, Early: true}); ev.StageTwo() }); n != 0 {
				t.Errorf("%v allocations for each event", n)
			}
		}
	}
}

func BenchmarkRejection(b *testing.B) {
	for name, text := range map[string]string{"2 lines": menutest.Text, "4096 lines": menutest.Wide()} {
		for candidates, e := range []toy{{}, {Pt: []float64{0.5}}} {
			b.Run(fmt.Sprint(name, ", candidates ", candidates), func(b *testing.B) {
				ev, e := evaluator(b, text), e.View(1, 1)
				for b.Loop() {
					ev.StageOne(e, parcel.Setting{Level: 1})
				}
			})
		}
	}
}
