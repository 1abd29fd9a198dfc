package sim

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// Any change of timing gives a seed another schedule, so this asks only that one of them still fails.
func TestOpenBugSomeSchedulesBeyondThoseOfCIFail(t *testing.T) {
	failed := 0
	for _, seed := range []uint64{880000812, 880001658, 880004855, 880007933, 880009345, 880014156, 880015560, 880016479} {
		if _, err := Run(seed, nil); err != nil {
			failed++
			t.Log(err)
		}
	}
	openbug.Expect(t, failed > 0, "about one new schedule in 2,500 breaks a rule of the simulation's checker")
}
