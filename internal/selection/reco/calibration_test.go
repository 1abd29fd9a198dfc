package reco_test

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestABoardsEnergyScaleChangesOnlyTheClustersThatItSeeds(t *testing.T) {
	s := smallSample(t)
	layout, _ := detector.NewLayout(s.Detector.Boards)
	board, _ := layout.Boards(detector.ECal)
	const text = "{name: m, streams: {s: {priority: low}}, lines: [{name: l, stream: s, stage1: [{algorithm: clusters}]}], calibration: {%s}}"
	plain := menutest.NewEvaluator(menutest.Parse(t, fmt.Sprintf(text, "")), s.Detector.Boards)
	scaled := menutest.NewEvaluator(menutest.Parse(t, fmt.Sprintf(text, fmt.Sprintf("energy_scale: {default: 1, boards: {%d: 2}}", board))), s.Detector.Boards)
	ratios := map[float64]int{}
	for i := range s.Len() {
		e := s.event(new(event.Event), i)
		plain.Load(e)
		scaled.Load(e)
		after := column(scaled, "clusters", "et")
		for j, et := range column(plain, "clusters", "et") {
			ratios[after[j]/et]++
		}
	}
	if len(ratios) != 2 || ratios[1] == 0 || ratios[2] == 0 {
		t.Errorf("the clusters' energies changed by %v", ratios)
	}
}
