package sim

import (
	"regexp"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// Any change of timing gives a seed another course. So a seed that passes proves no fix: find the cause, or another
// schedule that fails alike, before taking its line out.
func TestDrawnSchedulesThatStillFail(t *testing.T) {
	for _, c := range []struct {
		name         string
		seed, replay uint64
		failure, bug string
	}{
		{"dead time", 1100406710, 0, `lost after release: .* ends as dead_time`, "a released verdict that lacks boards ends as dead time"},
		{"damaged block", 1100401942, 0, `not final: .* was damaged, and has changed; it is open`, "a damaged block opens again"},
		{"mask", 1100407501, 0, `not as recorded: .* still has the mask`, "an event's mask differs from the run's record"},
		{"listing", 1100306371, 132, `no progress: .* some blocks cannot be listed`, "blocks cannot be listed two minutes after the last fault"},
	} {
		t.Run(c.name, func(t *testing.T) {
			_, err := runReplay(c.seed, c.replay)
			if err != nil && !regexp.MustCompile(c.failure).MatchString(err.Error()) {
				t.Fatalf("it fails in another way: %v", err)
			}
			openbug.Expect(t, err != nil, c.bug)
		})
	}
}

// runReplay is Run for replay 0. Any other has the seed's site and faults, those after the drain too, with other delays.
func runReplay(seed, replay uint64) (Outcome, error) {
	if replay == 0 {
		return Run(seed, nil)
	}
	return play(seed, nil, func(w *world) {
		w.replay = replay
		w.build()
		w.drawFaults()
		w.drawCommands()
	})
}
