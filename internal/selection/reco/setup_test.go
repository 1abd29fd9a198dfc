package reco_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

// sample is a scenario with its whole library.
type sample struct {
	scenario.Scenario
	*collision.Library
}

func newSample(t testing.TB, sc scenario.Scenario) sample {
	t.Helper()
	library, err := collision.NewLibrary(sc, 0, sc.Detector.Boards)
	if err != nil {
		t.Fatal(err)
	}
	return sample{sc, library}
}

func smallScenario() scenario.Scenario {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = 48, 12000
	return sc
}

var shared struct {
	small, full sample
	onceSmall   sync.Once
	onceFull    sync.Once
}

func smallSample(t testing.TB) sample {
	shared.onceSmall.Do(func() { shared.small = newSample(t, smallScenario()) })
	return shared.small
}

func fullSample(t testing.TB) sample {
	if testing.Short() || raceDetector {
		t.Skip("the full detector takes too long for -short or -race, and the small one runs the same code")
	}
	shared.onceFull.Do(func() { shared.full = newSample(t, scenario.Default()) })
	return shared.full
}

// forBothSizes runs a test on a small detector and on the default one.
func forBothSizes(t *testing.T, test func(*testing.T, sample)) {
	t.Run("48 boards", func(t *testing.T) { test(t, smallSample(t)) })
	t.Run("480 boards", func(t *testing.T) { test(t, fullSample(t)) })
}

// build overwrites e with an event whose boards have the given payloads.
func build(e *event.Event, boards int, payload func(board int) []byte) *event.Event {
	e.Fill, e.ID, e.Data, e.Offsets = 1, 1, e.Data[:0], e.Offsets[:0]
	for board := range boards {
		e.Offsets = append(e.Offsets, uint32(len(e.Data)))
		e.Data = event.AppendFragment(e.Data, uint16(board), e.Fill, e.ID, 0, payload(board))
	}
	return e
}

func (s sample) event(e *event.Event, collision int) *event.Event {
	return build(e, s.Detector.Boards, func(board int) []byte { return s.Payload(collision, board) })
}

// weights is the share of events that shows each collision.
func (s sample) weights(events uint64) []float64 {
	weights := make([]float64, s.Len())
	for id := range events {
		weights[s.Pick(id)] += 1 / float64(events)
	}
	return weights
}

func referenceMenu(t testing.TB, variant int, traps bool) *menu.Menu {
	t.Helper()
	m, err := menu.Parse("reference", reco.ReferenceMenu(variant, traps))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// releasedMenu is the reference menu without its cheap first requirements, which the generator is sized by.
func releasedMenu(t testing.TB) *menu.Menu {
	t.Helper()
	text := bytes.ReplaceAll(reco.ReferenceMenu(0, false), []byte("      - {algorithm: muon_stubs, count: 2}\n"), nil)
	m, err := menu.ParseStored("e0ab139a10cffba3", text)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// column lists one column of an algorithm's table for the evaluator's event.
func column(ev *menu.Evaluator, algorithm, name string) []float64 {
	table := ev.Table(algorithm)
	spec, _ := trigger.Lookup(algorithm)
	values := make([]float64, table.Len())
	for i := range values {
		values[i] = table.Row(i)[slices.Index(spec.Columns, name)]
	}
	return values
}

func median(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
