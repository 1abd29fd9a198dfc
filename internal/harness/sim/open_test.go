package sim

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// A builder is paused with whole events through a power cut, and they become dead time. It writes them while control
// is down, and the stores restart before they have offered them.
const lateAttemptAtAStart = `site readouts=1 farm=2 stores=2 racks=2 beam=6s
3s cut farm-1 from stores for 1s
3.6s pause farm-1 for 14s
3.6s wipe readout-0 for 1s
3.7s power stores control farm-0 for 1s
17s kill control for 4s
19.5s kill stores for 500ms`

func TestABlockThatWasShownAsFinalStaysSoIfNoDiskIsLost(t *testing.T) {
	s := &script{counts: map[string]int{}}
	for line := range strings.Lines(lateAttemptAtAStart) {
		if err := s.add(strings.Fields(line)); err != nil {
			t.Fatal(err)
		}
	}
	shows := false
	for seed := uint64(1); seed <= 200 && !shows; seed++ {
		outcome, err := play(seed, nil, s.begin)
		if err != nil {
			t.Fatal(err)
		}
		shows = outcome.Seen[finalReopened] > 0
	}
	openbug.Expect(t, shows, "a late attempt that stores have at their start opens a damaged block that was shown as final")
}
