package linerates

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/telemetry"
)

const lines, eventsPerS = 4096, 200_000

// farm reports a menu whose lines pass from 1 event in a million to 1 in 10,000.
type farm struct {
	Meter
	shares []float64
	random *rand.Rand
	now    time.Time
}

func newFarm() *farm {
	f := &farm{random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1000, 0)}
	var names []string
	for i := range lines {
		names, f.shares = append(names, fmt.Sprint("line", i)), append(f.shares, 1e-6*math.Pow(100, float64(i)/lines))
	}
	f.Follow("v1", names)
	return f
}

// run returns the lines that were marked at any time.
func (f *farm) run(seconds int, allExamined bool) map[string]api.LineState {
	marked := map[string]api.LineState{}
	for range seconds {
		var passed telemetry.Tally
		var all int64
		for i, share := range f.shares {
			var n int64
			for left := share*eventsPerS - f.random.ExpFloat64(); left > 0; left -= f.random.ExpFloat64() {
				n++
			}
			passed, all = append(passed, int64(i), n), all+n
		}
		f.Hear(map[string]telemetry.Tally{
			"line_passed/" + f.version: passed, "menu_events/" + f.version: {api.StageOneJudged, eventsPerS, api.StageOnePassed, all},
			"line_passed/other": {0, 1e9},
		})
		f.now = f.now.Add(time.Second)
		f.Tick(f.now, allExamined)
		for _, l := range f.Rates(eventsPerS, 0, allExamined) {
			if l.State != "" {
				marked[l.Name] = l.State
			}
		}
	}
	return marked
}

func TestOnlyLinesThatChangeAreMarked(t *testing.T) {
	f := newFarm()
	f.shares[7] = 0
	if got := f.run(300, true); !reflect.DeepEqual(got, map[string]api.LineState{"line7": api.LineDead}) {
		t.Fatalf("chance marked %v", got)
	}
	if l := f.Rates(eventsPerS, 0, true)[lines-1]; math.Abs(l.Passed-20) > 6 || math.Abs(l.Usual-20) > 1 {
		t.Errorf("a line of 20 Hz shows as %+v", l)
	}
	f.Follow("v2", f.names)
	f.shares[7], f.shares[3000], f.shares[4000] = 1e-6, 20*f.shares[3000], 0
	want := map[string]api.LineState{"line3000": api.LineHot, "line4000": api.LineDead}
	if got := f.run(12, true); !reflect.DeepEqual(got, want) {
		t.Fatalf("within 12 s of a new menu %v are marked", got)
	}
	f.run(600, true)
	if got := f.run(1, true); got["line3000"] != api.LineHot || got["line4000"] != api.LineDead {
		t.Fatalf("ten minutes later %v are marked", got)
	}
}

func TestALineThatPrescalesKeepFromEventsIsNotDead(t *testing.T) {
	f := newFarm()
	f.run(30, true)
	f.shares[4000] = 0
	if got := f.run(30, false); len(got) > 0 {
		t.Fatalf("%v are marked", got)
	}
}

func TestBarren(t *testing.T) {
	var m Meter
	m.Follow("v", nil)
	for _, c := range []struct {
		tally    telemetry.Tally
		one, two int64
	}{
		{telemetry.Tally{api.StageOneJudged, 1000}, 0, 0},
		{telemetry.Tally{api.StageOneJudged, 1000}, 2000, 0},
		{telemetry.Tally{api.StageOneJudged, 98_000, api.StageOnePassed, 10}, 0, 0},
		{telemetry.Tally{api.StageOneJudged, 50_000}, 0, 0}, // five gaps of a tight menu
		{telemetry.Tally{api.StageOneJudged, 400_000, api.StageTwoJudged, 5000}, 450_000, 5000},
		{telemetry.Tally{api.StageOnePassed, 1, api.StageTwoSaved, 1}, 0, 0},
	} {
		m.Hear(map[string]telemetry.Tally{"menu_events/v": c.tally})
		if one, two := m.Barren(); one != c.one || two != c.two {
			t.Errorf("after %v: %d and %d", c.tally, one, two)
		}
	}
}
