package reco_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/hugepage"
	"valmont.example/kestrel/internal/util/prefetch"
)

var menuFile = flag.String("menu", "", "a `file` to benchmark in place of the reference menu, such as what examples/large-menu writes")

func benchedMenu(b *testing.B) *menu.Menu {
	if *menuFile == "" {
		return referenceMenu(b, 0, false)
	}
	m, err := menu.Chooser{}.ReadFile(*menuFile)
	if err != nil {
		b.Fatal(err)
	}
	return m
}

// coldEvents lays collisions out as a builder does: on huge pages, in slices that have a piece from each
// readout. They are far larger than the processor's caches, so a pass over them finds each in main memory.
func coldEvents(b *testing.B, s sample, collisions []int) []event.Event {
	const readouts, sliceEvents = 8, 128
	boards := s.Detector.Boards
	bytes := len(collisions) * int(s.Detector.EventBytes) * 11 / 10
	memory, err := hugepage.Map(-1, bytes, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = memory.Close() })
	arena := memory.Bytes
	data, events := arena[:0], make([]event.Event, len(collisions))
	for i := range events {
		events[i] = event.Event{Fill: 1, ID: uint64(i), Data: arena, Offsets: make([]uint32, boards)}
	}
	for slice := range slices.Chunk(events, sliceEvents) {
		for readout := range readouts {
			for _, e := range slice {
				for board := readout * boards / readouts; board < (readout+1)*boards/readouts; board++ {
					e.Offsets[board] = uint32(len(data))
					data = event.AppendFragment(data, uint16(board), e.Fill, e.ID, 0, s.Payload(collisions[e.ID], board))
				}
			}
		}
	}
	return events
}

// draw is the beam's first n collisions that are wanted, with exactly the scenario's share of busy ones.
func draw(s sample, n int, wanted func(collision int) bool) (collisions []int) {
	busy := int(math.Round(float64(n) * s.Busy.Fraction))
	left := map[bool]int{true: busy, false: n - busy}
	for id := uint64(0); len(collisions) < n; id++ {
		if i := s.Pick(id); left[s.Truth(i).Busy] > 0 && wanted(i) {
			left[s.Truth(i).Busy]--
			collisions = append(collisions, i)
		}
	}
	return collisions
}

// measure judges the events in turn. Its ns/op is the mean. The other figures take
// each event's least time in any pass, so other work on the machine moves them less.
func measure(b *testing.B, s sample, collisions []int, judge func(ev *menu.Evaluator, e *event.Event)) {
	ev := menutest.NewEvaluator(benchedMenu(b), s.Detector.Boards)
	events, hints := coldEvents(b, s, collisions), ev.Menu().PrefetchHints(s.Detector.Boards)
	least := slices.Repeat([]float64{math.Inf(1)}, len(events))
	timed := func(i int) {
		start := time.Now()
		prefetch.Slice(events[(i+2)%len(events)].Offsets)
		for _, boards := range hints {
			events[(i+1)%len(events)].Prefetch(int(boards.First), int(boards.Last))
		}
		judge(ev, &events[i])
		least[i] = min(least[i], float64(time.Since(start))/float64(time.Microsecond))
	}
	for i := range events {
		timed(i)
	}
	for i := 0; b.Loop(); i++ {
		timed(i % len(events))
	}
	var sum float64
	var busy []float64
	for i, took := range least {
		if sum += took; s.Truth(collisions[i]).Busy {
			busy = append(busy, took)
		}
	}
	b.ReportMetric(sum/float64(len(least)), "mean-µs")
	b.ReportMetric(median(least), "median-µs")
	b.ReportMetric(median(busy), "busy-µs")
}

func BenchmarkStageOne(b *testing.B) {
	s := fullSample(b)
	measure(b, s, draw(s, 8000, func(int) bool { return true }), func(ev *menu.Evaluator, e *event.Event) { ev.StageOne(e, parcel.Setting{}) })
}

// BenchmarkStageTwo judges the events that pass stage one. As on the farm, that includes stage one again.
func BenchmarkStageTwo(b *testing.B) {
	s := fullSample(b)
	ev := menutest.NewEvaluator(benchedMenu(b), s.Detector.Boards)
	var e event.Event
	parked := make([]bool, s.Len())
	for i := range parked {
		parked[i] = ev.StageOne(s.event(&e, i), parcel.Setting{}).Reason == parcel.Parked
	}
	measure(b, s, draw(s, 2000, func(i int) bool { return parked[i] }), func(ev *menu.Evaluator, e *event.Event) { ev.Full(e, parcel.Setting{}) })
}
