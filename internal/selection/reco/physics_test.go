package reco_test

import (
	"math"
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
)

func wantNear(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	t.Logf("%s: %.6g, for %.6g", what, got, want)
	if !(math.Abs(got-want) <= tolerance*want) {
		t.Errorf("%s is not within %g%%", what, 100*tolerance)
	}
}

// Backgrounds must fail without exception: one saved by mistake would stand
// for as many events as all the signals together.
func TestEachProcessMeetsItsFate(t *testing.T) { forBothSizes(t, checkFates) }

func checkFates(t *testing.T, s sample) {
	ev := menutest.NewEvaluator(referenceMenu(t, 0, false), s.Detector.Boards)
	var e event.Event
	total, right := map[collision.Process]float64{}, map[collision.Process]float64{}
	for i := range s.Len() {
		process, want := s.Truth(i).Process, parcel.Saved
		switch {
		case process == collision.Quiet:
			want = parcel.Stage1
		case process < collision.Charm:
			want = parcel.Stage2
		}
		got := ev.Full(s.event(&e, i), parcel.Setting{}).Reason
		if got == parcel.Saved && want != got {
			t.Errorf("collision %d of process %d was saved", i, process)
		}
		total[process]++
		if got == want {
			right[process]++
		}
	}
	for process := range collision.FromFile {
		t.Logf("process %d: %.0f of %.0f", process, right[process], total[process])
		if !(right[process] >= 0.95*total[process]) {
			t.Errorf("process %d: too few had the intended fate", process)
		}
	}
}

func TestSavedMassesPeakAtTheTrueOnes(t *testing.T) {
	forBothSizes(t, func(t *testing.T, s sample) {
		ev := menutest.NewEvaluator(referenceMenu(t, 0, false), s.Detector.Boards)
		var e event.Event
		for process, want := range map[collision.Process]float64{collision.JPsi: 3.0969, collision.Upsilon: 9.4604, collision.Z: 91.1876} {
			var masses []float64
			for i := range s.Len() {
				if s.Truth(i).Process == process && ev.Full(s.event(&e, i), parcel.Setting{}).Reason == parcel.Saved {
					masses = append(masses, column(ev, "dimuons", "mass")...)
				}
			}
			wantNear(t, "median mass", median(masses), want, 0.005)
		}
	})
}

func TestTracksMatchTheirParticles(t *testing.T) {
	forBothSizes(t, func(t *testing.T, s sample) {
		ev := menutest.NewEvaluator(referenceMenu(t, 0, false), s.Detector.Boards)
		var e event.Event
		var charged, found, tracks float64
		for i := 0; i < s.Len(); i += 16 {
			ev.Load(s.event(&e, i))
			pt, phi, d0 := column(ev, "tracks", "pt"), column(ev, "tracks", "phi"), column(ev, "tracks", "d0")
			charge := column(ev, "tracks", "charge")
			tracks += float64(len(pt))
			for _, p := range s.Truth(i).Particles {
				if p.Charge == 0 || math.Abs(p.CotTheta) > 5.4 {
					continue
				}
				charged++
				for j := range pt {
					if math.Abs(pt[j]/p.Pt-1) < 0.1 && math.Abs(math.Sin((phi[j]-p.Phi)/2)) < 0.001 &&
						math.Abs(d0[j]-p.D0) < 0.1 && charge[j] == p.Charge {
						found++
						break
					}
				}
			}
		}
		wantNear(t, "particles with a track", found, charged, 0.01)
		// Pile-up leaves a third of the hits on an ordinary board of the first layer.
		layout, _ := detector.NewLayout(s.Detector.Boards)
		_, sectors := layout.Boards(0)
		pileUp := float64(sectors) * (s.BoardBytes()[0] - event.HeadBytes - event.TailBytes) / detector.HitBytes / 3
		wantNear(t, "other tracks an event", (tracks-found)/math.Ceil(float64(s.Len())/16), pileUp, 0.03)
	})
}

type menuShares struct{ passed, saved, lowPriority, busyPassed float64 }

func measureShares(t *testing.T, s sample, variant int, weights []float64) (got menuShares) {
	m := referenceMenu(t, variant, false)
	ev := menutest.NewEvaluator(m, s.Detector.Boards)
	got.passed, got.saved = reco.UnbiasedShare, reco.UnbiasedShare
	var e event.Event
	var busy float64
	for i, weight := range weights {
		if weight == 0 {
			continue
		}
		outcome := ev.Full(s.event(&e, i), parcel.Setting{})
		if s.Truth(i).Busy {
			busy += weight
		}
		if outcome.Reason == parcel.Stage1 {
			continue
		}
		got.passed += weight
		if s.Truth(i).Busy {
			got.busyPassed += weight
		}
		if outcome.Reason == parcel.Saved {
			got.saved += weight
		}
		if streams := m.StreamNames(m.StreamsOf(outcome.Passed)); len(streams) == 1 && streams[0] == "charm" {
			got.lowPriority += weight
		}
	}
	got.lowPriority /= got.passed
	got.busyPassed /= busy
	return got
}

func checkShares(t *testing.T, s sample, events uint64, variants ...int) {
	weights := s.weights(events)
	for _, variant := range variants {
		got := measureShares(t, s, variant, weights)
		wantNear(t, "share passed", got.passed, s.Menu.Stage1Pass, 0.02)
		wantNear(t, "share saved", got.saved, s.Menu.Saved, 0.05)
		wantNear(t, "low-priority share", got.lowPriority, s.Menu.LowPriority, 0.02)
		wantNear(t, "share of busy events passed", got.busyPassed, s.Menu.Stage1Pass, 0.1)
	}
}

func TestMenuTakesTheScenariosShares(t *testing.T) {
	t.Run("default", func(t *testing.T) { checkShares(t, fullSample(t), 100e6, 0) })
	t.Run("another mix, with variants", func(t *testing.T) {
		sc := smallScenario()
		sc.Seed, sc.Busy.Fraction = 1212, 0.05
		sc.Menu = scenario.Mix{Stage1Pass: 0.1, Saved: 0.003, LowPriority: 0.8}
		checkShares(t, newSample(t, sc), 3e6, 0, 10)
	})
}

func TestBusyEventsTakeTheirFactorOfWork(t *testing.T) {
	forBothSizes(t, checkBusyFactor)
	t.Run("another factor", func(t *testing.T) {
		sc := smallScenario()
		sc.Busy.Factor = 5
		checkBusyFactor(t, newSample(t, sc))
	})
}

// The generator is sized by the released menu. A scenario's `cost` is paid in medians, so a
// cheaper reference menu must not make busy events, or the mean, fewer medians than they were.
func checkBusyFactor(t *testing.T, s sample) {
	busy, mean := workInMedians(s, releasedMenu(t))
	wantNear(t, "busy factor", busy, s.Busy.Factor, 0.1)
	if nowBusy, nowMean := workInMedians(s, referenceMenu(t, 0, false)); nowBusy < busy || nowMean < mean {
		t.Errorf("a busy event takes %.1f medians and the mean %.3f, against %.1f and %.3f under the released menu", nowBusy, nowMean, busy, mean)
	}
}

func workInMedians(s sample, m *menu.Menu) (busyFactor, mean float64) {
	ev := menutest.NewEvaluator(m, s.Detector.Boards)
	var e event.Event
	var all, busy []float64
	for id := uint64(0); len(busy) < 100; id++ {
		i := s.Pick(id)
		if id >= 1000 && !s.Truth(i).Busy {
			continue
		}
		ev.StageOne(s.event(&e, i), parcel.Setting{})
		if id < 1000 {
			all = append(all, float64(ev.Work()))
		} else {
			busy = append(busy, float64(ev.Work()))
		}
	}
	for i, weight := range s.weights(20_000) {
		if weight > 0 {
			ev.StageOne(s.event(&e, i), parcel.Setting{})
			mean += weight * float64(ev.Work())
		}
	}
	return median(busy) / median(all), mean / median(all)
}

func TestVariantsHaveTheirOwnVersions(t *testing.T) {
	seen := map[string]bool{referenceMenu(t, 0, true).Version: true}
	for variant := range 11 {
		version := referenceMenu(t, variant, false).Version
		if seen[version] {
			t.Errorf("variant %d repeats a version", variant)
		}
		seen[version] = true
	}
}

func TestCheapRequirementsChangeNoOutcomeAndSpareTheTracker(t *testing.T) {
	forBothSizes(t, func(t *testing.T, s sample) {
		m, boards := referenceMenu(t, 0, false), s.Detector.Boards
		released, ev := menutest.NewEvaluator(releasedMenu(t), boards), menutest.NewEvaluator(m, boards)
		short := parcel.Setting{Level: m.Levels() - 1, Early: true}
		start, whole := m.StartBoards(short, boards), 0.0
		var e event.Event
		for i, weight := range s.weights(100_000) {
			s.event(&e, i)
			if got, want := ev.Full(&e, parcel.Setting{}), released.Full(&e, parcel.Setting{}); got != want {
				t.Fatalf("collision %d is %+v, and was %+v", i, got, want)
			}
			want := ev.StageOne(&e, short).Outcome()
			for board := range parcel.SetBelow(boards).Minus(start).All() {
				e.Offsets[board] = event.Unfetched
			}
			got := ev.Screen(&e, short).Outcome()
			if want.Partly = true; !got.Reason.Final() {
				whole += weight
			} else if got != want {
				t.Fatalf("part of collision %d is %+v, and all of it %+v", i, got, want)
			}
		}
		if start.Len() > boards/8 || whole > 0.02 {
			t.Errorf("it starts from %d boards, and needs %.1f%% of events whole", start.Len(), 100*whole)
		}
	})
}

func TestNoWorkIsBegunOnPartOfAnEventThatCharmWillExamine(t *testing.T) {
	s := smallSample(t)
	m, boards := referenceMenu(t, 0, false), s.Detector.Boards
	if start := m.StartBoards(parcel.Setting{Early: true}, boards); !start.Empty() {
		t.Errorf("at level 0 it starts from %d boards, though every event is needed whole", start.Len())
	}
	ev, half := menutest.NewEvaluator(m, boards), parcel.Setting{Level: 1, Early: true}
	var e event.Event
	for id := range uint64(200) {
		s.event(&e, s.Pick(id)).ID = id
		whole := ev.StageOne(&e, half).Outcome()
		if examined := whole.Unexamined.Empty(); whole.Reason.Final() && (ev.Screen(&e, half).Reason == parcel.Unjudged && ev.Work() == 0) != examined {
			t.Errorf("event %d is %+v, and screening it took %d steps", id, whole, ev.Work())
		}
	}
}
