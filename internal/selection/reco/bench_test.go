package reco_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// coldEvents builds every collision. Together they are far larger than the
// processor's caches, so a pass over them finds each in main memory.
func coldEvents(s sample) []event.Event {
	events := make([]event.Event, s.Len())
	for i := range events {
		s.event(&events[i], i)
	}
	return events
}

// BenchmarkStageOne follows the scenario's mix. Its ns/op is the mean.
func BenchmarkStageOne(b *testing.B) {
	s := fullSample(b)
	ev := menu.NewEvaluator(referenceMenu(b, 0, false), s.Detector.Boards)
	events := coldEvents(s)
	var all, busy []float64
	evict := make([]byte, 256<<20)
	seen := make([]bool, len(events))
	for id := uint64(0); b.Loop(); id++ {
		i := s.Pick(id)
		for tries := 0; seen[i]; i = s.Pick(id) {
			if id++; tries > 2 { // most have been used: push them out of the caches
				b.StopTimer()
				clear(seen)
				for at := 0; at < len(evict); at += 64 {
					evict[at]++
				}
				b.StartTimer()
			}
			tries++
		}
		seen[i] = true
		start := time.Now()
		ev.StageOne(&events[i], parcel.Setting{})
		took := float64(time.Since(start)) / float64(time.Microsecond)
		if all = append(all, took); s.Truth(i).Busy {
			busy = append(busy, took)
		}
	}
	b.ReportMetric(median(all), "median-µs")
	if len(busy) > 0 {
		b.ReportMetric(median(busy)/median(all), "busy-factor")
	}
}

// BenchmarkBothStages judges ordinary events that pass stage one.
func BenchmarkBothStages(b *testing.B) {
	s := fullSample(b)
	ev := menu.NewEvaluator(referenceMenu(b, 0, false), s.Detector.Boards)
	var parked []event.Event
	for i, e := range coldEvents(s) {
		if !s.Truth(i).Busy && ev.StageOne(&e, parcel.Setting{}).Reason == parcel.Parked {
			parked = append(parked, e)
		}
	}
	for i := 0; b.Loop(); i++ {
		ev.Full(&parked[i%len(parked)], parcel.Setting{})
	}
}
