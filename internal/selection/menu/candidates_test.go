package menu_test

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestACandidateFiresALineOnlyByPassingAllOfIt(t *testing.T) {
	for line, want := range map[string]parcel.Set{
		`stage1: ["any(toy_particles, pt > 10)"], stage2: ["any(toy_particles, pt > 20)"]`:               parcel.SetOf(2, 3),
		`stage1: ["any(toy_particles, pt < 40)"], stage2: [{algorithm: toy_particles, cuts: [pt > 20]}]`: parcel.SetOf(2),
		`stage1: ["count(toy_particles) >= 2", "any(toy_particles, pt > 40)"]`:                           parcel.SetOf(3),
		`stage1: ["any(toy_particles, pt > 10)"], stage2: ["none(toy_particles, pt > 99)"]`:              parcel.SetOf(1, 2, 3),
		`stage1: ["any(toy_particles, pt > 10)"], stage2: ["any(toy_sum, sum > 5)"]`:                     parcel.SetOf(1, 2, 3),
		`stage1: ["any(toy_particles, pt > 10)"], stage2: ["any(toy_sum, sum > 500)"]`:                   "",
	} {
		ev := evaluator(t, menutest.Text+"  - {name: probe, stream: physics, "+line+"}")
		ev.Load(toy{Pt: []float64{5, 15, 25, 45}}.View(1, 1))
		if got := ev.Candidates(2)["toy_particles"]; got != want {
			t.Errorf("%s marks %q, want %q", line, got, want)
		}
	}
}

func TestMarksAreOfTheCandidatesThatStageTwosConstantsGive(t *testing.T) {
	for line, want := range map[string]parcel.Set{
		`stage1: ["any(toy_particles, pt > 20 and pt < 40)"]`:                                         parcel.SetOf(1),
		`stage1: [{algorithm: toy_particles, cuts: [pt > 20, pt < 40]}]`:                              parcel.SetOf(1),
		`stage1: ["any(toy_particles, pt > 20 and pt < 29)"], stage2: ["any(toy_particles, pt > 1)"]`: "",
	} {
		ev := evaluator(t, menutest.Text+"  - {name: probe, stream: physics, "+line+"}\nstage2_calibration: {toy_gain: 2}")
		ev.Load(toy{Pt: []float64{5, 15, 25, 45}}.View(1, 1))
		if got := ev.Candidates(2); got == nil || got["toy_particles"] != want {
			t.Errorf("%s marks %q, want %q", line, got, want)
		}
	}
}
