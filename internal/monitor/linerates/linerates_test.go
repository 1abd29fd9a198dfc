package linerates

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

const lines, eventsPerS = 4096, 200_000

// farm reports a menu whose lines pass from 1 event in a million to 1 in 10,000.
type farm struct {
	Meter
	menu        menu.Menu
	shares      []float64
	saves       map[int]float64 // the share of a line's passes that stage two keeps, if it runs
	early       bool            // prescales act before their lines
	putOff      bool            // the events that would pass are parked unjudged
	judgedLate  float64         // the share of those that stage two then gets to
	spotChecked float64         // the share of those that builders judge on the side
	random      *rand.Rand
	now         time.Time
}

func newFarm() *farm {
	f := &farm{random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1000, 0), saves: map[int]float64{}}
	f.menu = menu.Menu{Version: "v1", Streams: []menu.Stream{{}, {Protected: true}}}
	for i := range lines {
		f.menu.Lines = append(f.menu.Lines, menu.Line{Name: fmt.Sprint("line", i), Sample: 1, Streams: []int{i % 2}})
		f.shares = append(f.shares, 1e-6*math.Pow(100, float64(i)/lines))
	}
	f.Follow(&f.menu)
	return f
}

func (f *farm) draw(mean float64) (n int64) {
	for left := mean - f.random.ExpFloat64(); left > 0; left -= f.random.ExpFloat64() {
		n++
	}
	return n
}

// run returns the lines that were marked at any time.
func (f *farm) run(seconds int, c Conditions) map[string]model.LineState {
	marked := map[string]model.LineState{}
	for range seconds {
		var passed, late, reached, fired telemetry.Tally
		var all int64
		for i, share := range f.shares {
			n := f.draw(share * eventsPerS)
			passed, all = append(passed, int64(i), n), all+n
			if seen := f.judgedLate + f.spotChecked; seen > 0 {
				late = append(late, int64(i), f.draw(share*eventsPerS*seen))
			}
			if saves, runs := f.saves[i]; runs {
				reached, fired = append(reached, int64(i), n), append(fired, int64(i), f.draw(saves*float64(n)))
			}
		}
		events := telemetry.Tally{model.StageOneJudged, eventsPerS, model.StageOnePassed, all}
		if f.putOff {
			passed, events = nil, telemetry.Tally{model.StageOneJudged, eventsPerS - all, model.StageOneDeferred, all}
			events = append(events, model.StageOneSpotChecked, int64(f.spotChecked*float64(all)))
		}
		if f.early {
			events = append(events, model.StageOneEarly, events[1])
		}
		f.Hear(map[string]telemetry.Tally{
			"line_passed/" + f.version: passed, "menu_events/" + f.version: events,
			"line_reached/" + f.version: reached, "line_fired/" + f.version: fired, "line_passed/other": {0, 1e9}, "line_late/" + f.version: late,
		})
		f.now = f.now.Add(time.Second)
		f.Tick(f.now, c)
		for _, l := range f.Rates(eventsPerS, 0) {
			if l.State != "" {
				marked[l.Name] = l.State
			}
		}
	}
	return marked
}

var ordinary Conditions

func TestOnlyLinesThatChangeAreMarked(t *testing.T) {
	f := newFarm()
	f.shares[7] = 0
	if got := f.run(300, ordinary); !reflect.DeepEqual(got, map[string]model.LineState{"line7": model.LineDead}) {
		t.Fatalf("chance marked %v", got)
	}
	if l := f.Rates(eventsPerS, 0)[lines-1]; math.Abs(l.Passed-20) > 6 || math.Abs(l.Usual-20) > 1 {
		t.Errorf("a line of 20 Hz shows as %+v", l)
	}
	f.menu.Version = "v2"
	f.Follow(&f.menu)
	f.shares[7], f.shares[3000], f.shares[4000] = 1e-6, 20*f.shares[3000], 0
	want := map[string]model.LineState{"line3000": model.LineHot, "line4000": model.LineDead}
	if got := f.run(12, ordinary); !reflect.DeepEqual(got, want) {
		t.Fatalf("within 12 s of a new menu %v are marked", got)
	}
	f.run(600, ordinary)
	if got := f.run(1, ordinary); got["line3000"] != model.LineHot || got["line4000"] != model.LineDead {
		t.Fatalf("ten minutes later %v are marked", got)
	}
}

func TestALineThatIsKeptFromEventsIsNotDeadAndHidesNoOther(t *testing.T) {
	f := newFarm()
	f.menu.Lines[9].Sample, f.shares[9] = 200_000, 0
	f.Follow(&f.menu)
	f.run(30, ordinary)
	f.menu.Lines[4003].Off, f.shares[4003], f.shares[4000], f.shares[4001] = true, 0, 0, 0
	f.Follow(&f.menu)
	if got := f.run(30, Conditions{Lacking: true}); len(got) != 1 {
		t.Fatalf("while events are incomplete, %v are marked", got)
	}
	want := map[string]model.LineState{"line4003": model.LineOff, "line4001": model.LineDead} // which is protected, as line4000 is not
	f.early = true
	if got := f.run(300, ordinary); !reflect.DeepEqual(got, want) {
		t.Fatalf("%v are marked", got)
	}
}

func TestALineWhosePassesAreParkedUnjudgedIsNotDead(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	f.early, f.putOff = true, true
	if got := f.run(60, ordinary); len(got) > 0 {
		t.Fatalf("while the farm is short, %d lines are marked", len(got))
	}
	if one, _ := f.Barren(); one > 0 {
		t.Errorf("stage one is said to have passed none of %d events", one)
	}
	f.early, f.putOff, f.shares[4001] = false, false, 0
	if got := f.run(30, ordinary); !reflect.DeepEqual(got, map[string]model.LineState{"line4001": model.LineDead}) {
		t.Fatalf("once the farm is whole, %v are marked", got)
	}
}

func TestALineDiesAtEitherStageAndIsOrdinaryOnceMended(t *testing.T) {
	f := newFarm()
	share := f.shares[4000]
	f.saves[4001] = 0.2
	f.run(15, ordinary)
	f.shares[4000], f.saves[4001] = 0, 0
	f.run(120, ordinary)
	if rates := f.Rates(eventsPerS, 0); rates[4000].DeadAt != 1 || rates[4001].DeadAt != 2 {
		t.Fatalf("the lines are %+v", rates[4000:4002])
	}
	f.shares[4000], f.saves[4001] = share, 0.2
	f.run(2, ordinary)
	if got := f.run(60, ordinary); len(got) > 0 {
		t.Fatalf("once they are mended, %v are marked", got)
	}
}

func TestBarren(t *testing.T) {
	var m Meter
	m.Follow(&menu.Menu{Version: "v"})
	for _, c := range []struct {
		tally    telemetry.Tally
		one, two int64
	}{
		{telemetry.Tally{model.StageOneJudged, 1000}, 0, 0},
		{telemetry.Tally{model.StageOneJudged, 1000}, 2000, 0},
		{telemetry.Tally{model.StageOneJudged, 98_000, model.StageOnePassed, 10}, 0, 0},
		{telemetry.Tally{model.StageOneJudged, 50_000}, 0, 0}, // five gaps of a tight menu
		{telemetry.Tally{model.StageOneJudged, 400_000, model.StageTwoJudged, 5000}, 450_000, 5000},
		{telemetry.Tally{model.StageOnePassed, 1, model.StageTwoSaved, 1}, 0, 0},
	} {
		m.Hear(map[string]telemetry.Tally{"menu_events/v": c.tally})
		if one, two := m.Barren(); one != c.one || two != c.two {
			t.Errorf("after %v: %d and %d", c.tally, one, two)
		}
	}
}
