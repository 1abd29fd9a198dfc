package changes

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
	_ "valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/trigger"
)

const boards = 120

// rig plays a beam into one histogram, a second at a time.
type rig struct {
	t *testing.T
	*Watcher
	*rand.Rand
	at         Moment
	h          model.Histogram
	stored     []byte
	eventsPerS int
	event      func() // makes one event's entries
}

func newRig(t *testing.T, s histogram.Spec) *rig {
	return &rig{
		t: t, Watcher: &Watcher{}, Rand: rand.New(rand.NewPCG(1, 2)), eventsPerS: 40,
		at: Moment{Time: time.Unix(1e9, 0), Place: Place{Run: 1}, Fill: 1, Menu: "a"}, h: model.Histogram{Spec: s, Cells: make([]uint64, s.Cells())},
	}
}

// skipIfShort is for the long tests, which the race detector would slow to minutes. The package starts no goroutine.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a long beam")
	}
}

func builtIn(name string) histogram.Spec {
	for _, s := range boardwatch.Specs(boards, trigger.All()) {
		if s.Name == name {
			return s
		}
	}
	panic(name)
}

func (r *rig) enter(values ...float64) {
	cell := 0
	for i, value := range values {
		cell = cell*(r.h.Spec.Axes[i].Bins+2) + r.h.Spec.Axes[i].Cell(value)
	}
	r.h.Cells[cell]++
}

// eachBoard gives each board that is not excused one entry in an event.
func (r *rig) eachBoard(value func(board int) float64) {
	r.event = func() {
		for board := range boards {
			if !r.at.Excused.Has(board) {
				r.enter(float64(board), value(board))
			}
		}
	}
}

func (r *rig) poisson(mean float64) (n float64) {
	for sum := r.ExpFloat64(); sum < mean; sum += r.ExpFloat64() {
		n++
	}
	return n
}

func (r *rig) second() {
	r.h.Cells = append([]uint64(nil), r.h.Cells...) // the watcher keeps the last
	for range r.eventsPerS {
		r.h.Events++
		r.event()
	}
	r.at.Time, r.at.Block = r.at.Time.Add(time.Second), r.at.Block+1
	if record := r.Check([]model.Histogram{r.h}, r.at); record != nil {
		r.stored, _ = json.Marshal(record)
	}
}

func (r *rig) found() string {
	var named []string
	for _, f := range r.Findings() {
		named = append(named, fmt.Sprint(f.Board))
	}
	return strings.Join(named, " ")
}

// stays checks that just these boards are found for so many seconds. A histogram that is not by board is "-1".
func (r *rig) stays(want string, seconds int) {
	r.t.Helper()
	for range seconds {
		if r.second(); r.found() != want {
			r.t.Fatalf("in block %d the findings are %+v, and should be of %q", r.at.Block, r.Findings(), want)
		}
	}
}

func (r *rig) becomes(want string, withinSeconds int) {
	r.t.Helper()
	for range withinSeconds {
		if r.second(); r.found() == want {
			return
		}
	}
	r.t.Fatalf("in block %d the findings are %+v, and should be of %q", r.at.Block, r.Findings(), want)
}

func (r *rig) newFill() {
	r.at.Place, r.at.Fill = Place{Run: r.at.Run + 1}, r.at.Fill+1
	r.h.Events, r.h.Cells = 0, make([]uint64, len(r.h.Cells))
}

func (r *rig) newLeader() {
	r.Watcher = &Watcher{}
	if err := json.Unmarshal(r.stored, &r.Record); err != nil {
		r.t.Fatal(err)
	}
}

// withGains watches amplitudes. A board's gain is 1 unless the map has another.
func withGains(t *testing.T) (*rig, map[int]float64) {
	r, gains := newRig(t, builtIn("board_amplitudes")), map[int]float64{}
	r.eachBoard(func(board int) float64 {
		if gain, ok := gains[board]; ok {
			return gain * (100 + 7*r.NormFloat64())
		}
		return 100 + 7*r.NormFloat64()
	})
	return r, gains
}

// withHits watches sizes. hits gives the mean number in a board's fragment.
func withHits(t *testing.T, hits func(board int) float64) *rig {
	r := newRig(t, builtIn("board_sizes"))
	r.eachBoard(func(board int) float64 { return 8 * r.poisson(hits(board)) })
	return r
}

func TestAHalvedGainIsNamedUntilItIsRepaired(t *testing.T) {
	skipIfShort(t)
	r, gains := withGains(t)
	r.stays("", 50)
	gains[7] = 0.5
	r.becomes("7", 17)
	if f := r.Findings()[0]; f.What != "amplitude at 50%" || f.Since.Block > 50 || f.Since.Block < 42 {
		t.Errorf("the gain was halved in block 50, and the finding is %+v", f)
	}
	r.stays("7", 900) // it never becomes usual
	delete(gains, 7)
	r.becomes("", 9)
	r.stays("", 600)
}

func TestABoardThatWasNeverSoundDiffersFromItsLikes(t *testing.T) {
	r, gains := withGains(t)
	gains[7] = 0.5
	r.becomes("7", 18)
}

func TestTheLuminosityExcusesNoGain(t *testing.T) {
	r, gains := withGains(t)
	r.stays("", 20)
	for board := range boards {
		gains[board] = 0.5
	}
	for range 17 {
		r.second()
	}
	if n := len(r.Findings()); n != boards {
		t.Errorf("every gain is halved, and %d boards are named", n)
	}
}

func TestASlowDriftShows(t *testing.T) {
	skipIfShort(t)
	r, gains := withGains(t)
	for second := range 3000 {
		gains[7] = 1 - 0.33*float64(second)/3000
		r.second()
	}
	r.stays("7", 1)
}

func TestTheLuminosityRaisesNothingAndHidesNothingForLong(t *testing.T) {
	skipIfShort(t)
	for name, hits := range map[string]func(board int, luminosity float64) float64{
		"dense":  func(_ int, luminosity float64) float64 { return 25 * luminosity },
		"sparse": func(_ int, luminosity float64) float64 { return 0.5 * luminosity },
		"some boards have only noise": func(board int, luminosity float64) float64 {
			return 25 * [...]float64{1, (1 + luminosity) / 2, luminosity}[min(board%10, 2)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			luminosity, hot := 1.0, 1.0
			r := withHits(t, func(board int) float64 {
				if board == 7 {
					return hot * hits(board, luminosity)
				}
				return hits(board, luminosity)
			})
			for _, luminosity = range []float64{1, 0.5, 2, 0.1, 5, 3, 1.2, 1} {
				r.stays("", 61)
			}
			hot = 6
			r.becomes("7", 17)
		})
	}
}

func TestHalvedSizesAreNamedAfterAStepInTheLuminosity(t *testing.T) {
	hits := map[bool]float64{false: 10, true: 10}
	r := withHits(t, func(board int) float64 { return hits[board == 7] })
	r.stays("", 30)
	hits[false], hits[true] = 40, 40
	r.stays("", 30)
	hits[true] = 20
	r.becomes("7", 17)
}

func TestASizeThatIsHalvedAsTheLuminosityReturnsToAnEarlierLevelIsNamed(t *testing.T) {
	skipIfShort(t)
	for _, nextPeak := range []float64{36, 40, 44} {
		luminosity, faulty := 40.0, 1.0
		r := withHits(t, func(board int) float64 { return luminosity * map[bool]float64{false: 1, true: faulty}[board == 7] })
		for ; luminosity > 20; luminosity *= 0.97 {
			r.stays("", 20)
		}
		r.stays("", 40)
		r.newLeader()
		r.newFill()
		luminosity, faulty = nextPeak, 0.5
		r.becomes("7", 21)
		r.stays("7", 300)
		faulty = 1
		r.becomes("", 9)
		r.stays("", 300)
	}
}

func TestABurstOfSevenSecondsPasses(t *testing.T) {
	skipIfShort(t)
	busy := 1.0
	r := withHits(t, func(board int) float64 { return 10 * [...]float64{busy, 1}[min(board, 1)] })
	for pause := 20; pause < 28; pause++ {
		busy = 1
		r.stays("", 4*pause+1)
		busy = 20
		r.stays("", 7)
	}
}

func TestANewLeaderKeepsTheFindingsAndWhatIsUsual(t *testing.T) {
	hits := map[int]float64{}
	r := withHits(t, func(board int) float64 { return 25 + hits[board] })
	r.stays("", 40)
	hits[7] = 50
	r.becomes("7", 17)
	hits[9] = 50
	r.newLeader()
	r.stays("7", 8)
	r.becomes("7 9", 8)
}

// The crew flags blocks from the one that the alarm gives, so that must not be later than the change.
func TestANewLeaderDoesNotDateAChangeTooLate(t *testing.T) {
	r, gains := withGains(t)
	r.stays("", 50)
	gains[7] = 0.5
	r.stays("", 8)
	r.newLeader()
	r.becomes("7", 17)
	if since := r.Findings()[0].Since; since.Run != 1 || since.Block > 50 {
		t.Errorf("the gain was halved in block 50, and the finding is since %+v", since)
	}
	gains[9] = 0.5
	changed := r.at.Block
	r.becomes("7 9", 17)
	if since := r.Findings()[1].Since; since.Block+8 < changed {
		t.Errorf("the gain was halved in block %d, and the finding is since %+v", changed, since)
	}
}

func TestAChangeLastsIntoTheNextFillUnlessItWasMeant(t *testing.T) {
	hits := map[int]float64{}
	r := withHits(t, func(board int) float64 { return 25 + hits[board] })
	r.stays("", 40)
	hits[7] = 50 // between the fills
	r.newFill()
	r.becomes("7", 17)
	r.newFill()
	r.stays("", 8)
	r.becomes("7", 9)

	r.stored, _ = json.Marshal(r.CallMeant(true))
	r.newLeader()
	r.stays("7", 20)
	r.newFill()
	hits[9] = 50
	r.becomes("9", 17)
	r.stays("9", 60)

	r.at.Source++ // another detector
	r.newFill()
	r.stays("", 60)
}

func TestAGainThatWasMeantIsUsualAlthoughBoardsOfItsKindDiffer(t *testing.T) {
	r, gains := withGains(t)
	gains[7] = 0.5
	r.becomes("7", 20)
	r.CallMeant(true)
	r.newFill()
	r.second()
	r.newLeader() // before anything is learnt again
	r.stays("", 60)
	r.newFill()
	r.stays("", 60)
	delete(gains, 7)
	r.becomes("7", 20)
}

func TestBoardsWhoseGainsWereAllMeantAreStillComparedWithEachOther(t *testing.T) {
	r, gains := withGains(t)
	r.stays("", 40)
	for board := range boards {
		gains[board] = 0.5
	}
	for range 20 {
		r.second()
	}
	if n := len(r.Findings()); n != boards {
		t.Fatalf("%d boards are named", n)
	}
	r.CallMeant(true)
	gains[7] = 1
	r.newFill()
	r.becomes("7", 20)
}

func TestAMaskedBoardIsNeitherJudgedNorLearnt(t *testing.T) {
	r, dead := newRig(t, histogram.Spec{Name: "cells", Alarm: 5, Axes: []histogram.Axis{{Column: "board", Bins: boards, High: boards}}}), -1
	r.event = func() {
		for board := range boards {
			for n := r.poisson(2); n > 0 && board != dead && !r.at.Excused.Has(board); n-- {
				r.enter(float64(board))
			}
		}
	}
	r.at.Excused = parcel.SetOf(7)
	r.stays("", 300)
	r.at.Excused = ""
	r.stays("", 30)
	dead = 7
	r.becomes("7", 17)
	r.at.Excused = parcel.SetOf(7)
	r.stays("", 30)
}

var massSpec = histogram.Spec{Name: "jpsi", Alarm: 5, Axes: []histogram.Axis{{Column: "mass", Bins: 80, Low: 2.9, High: 3.3}}}

func TestAPeakThatMovesIsFoundEvenIfItIsRare(t *testing.T) {
	r, peak := newRig(t, massSpec), 3.1
	r.eventsPerS, r.event = 2, func() { r.enter(peak + 0.03*r.NormFloat64()) }
	r.stays("", 20_000)
	peak += 0.03
	r.becomes("-1", 1700)
	if what := r.Findings()[0].What; !strings.Contains(what, "moved along mass") {
		t.Errorf("the finding says %q", what)
	}
}

func TestAHoleInAMapIsFoundWhateverTheLuminosity(t *testing.T) {
	r := newRig(t, histogram.Spec{Name: "map", Alarm: 5, Axes: []histogram.Axis{{Column: "eta", Bins: 20, High: 20}, {Column: "phi", Bins: 20, High: 20}}})
	clusters, hole := 4.0, false
	r.eventsPerS, r.event = 400, func() {
		for n := r.poisson(clusters); n > 0; n-- {
			if eta, phi := 20*r.Float64(), 20*r.Float64(); !hole || math.Floor(eta) != 3 || math.Floor(phi) != 5 {
				r.enter(eta, phi)
			}
		}
	}
	for _, clusters = range []float64{4, 1.5, 10, 4} {
		r.stays("", 110)
	}
	hole = true
	r.becomes("-1", 130)
	if what := r.Findings()[0].What; what != "entries at 0% where eta is 3 to 4 and phi is 5 to 6" {
		t.Errorf("the finding says %q", what)
	}
}

func TestAHistogramThatStaysEmptyIsFound(t *testing.T) {
	r := newRig(t, massSpec)
	r.eventsPerS, r.event = 200, func() { r.enter(3.1 + 0.03*r.NormFloat64()) }
	r.stays("", 60)
	r.event = func() {}
	r.becomes("-1", 17)
}

func TestOnlyAReferenceRunOutlastsAChangeOfMenu(t *testing.T) {
	r, peak := newRig(t, massSpec), 3.1
	r.event = func() { r.enter(peak + 0.03*r.NormFloat64()) }
	r.stays("", 60)
	reference := &model.ReferenceHistogram{Run: 1, Events: r.h.Events, Cells: r.h.Cells}
	r.at.Menu, peak = "b", 3.2
	r.stays("", 60)

	r.newFill()
	r.h.Reference, r.at.Menu = reference, "c"
	r.becomes("-1", 17)
	if f := r.Findings()[0]; f.Reference != 1 {
		t.Errorf("the finding is %+v", f)
	}
}

// withBroadBoard watches sizes. Board 7 has a fragment in that share of the events, and its sizes vary widely.
func withBroadBoard(t *testing.T, share float64) (r *rig, factor *float64) {
	r, factor = newRig(t, builtIn("board_sizes")), new(1.0)
	r.event = func() {
		for board := range boards {
			if board != 7 {
				r.enter(float64(board), 200)
			} else if r.Float64() < share {
				r.enter(7, *factor*128*math.Exp2(1.4*r.Float64()))
			}
		}
	}
	return r, factor
}

func TestAFaultThatOnlyLongerWindowsShowIsUnlearnt(t *testing.T) {
	skipIfShort(t)
	r, factor := withBroadBoard(t, 0.25)
	r.stays("", 33)
	*factor = 0.5
	r.stays("", 32)
	r.newLeader()
	r.becomes("7", 130)
	r.stays("7", 600)
	*factor = 1
	r.becomes("", 70)
	r.stays("", 900)
}

func TestAFaultIsNamedThoughFewSoundEntriesCameBeforeIt(t *testing.T) {
	skipIfShort(t)
	r, factor := withBroadBoard(t, 0.05)
	r.stays("", 40)
	*factor = 0.5
	r.becomes("7", 1100)
	r.stays("7", 600)
	*factor = 1
	r.becomes("", 600)
	r.stays("", 1800)
}
