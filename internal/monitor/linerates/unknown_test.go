package linerates

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestALineThatNobodyHasRunIsNotShownAsWell(t *testing.T) {
	f := newFarm()
	shown := func() view.Lines { return view.LinesOf(f.Rates(eventsPerS, 0)) }
	unknown := func() bool { return strings.Contains(shown().Summary, "unknown") }
	if f.run(30, ordinary); unknown() {
		t.Errorf("on a sound farm: %s", shown().Summary)
	}
	f.putOff = true
	if f.run(15, ordinary); !unknown() || shown().Rows[0].State != model.LineUnknown || !f.Rates(eventsPerS, 0)[4001].Unknown {
		t.Errorf("while all passes are parked: %s", shown().Summary)
	}
	f.judgedLate = 1
	if f.run(60, ordinary); unknown() {
		t.Errorf("once stage two judges them: %s", shown().Summary)
	}
	if f.judgedLate, f.shares[4001], f.putOff = 0, 0, false; len(f.run(30, Conditions{Lacking: true})) > 0 || !f.Rates(eventsPerS, 0)[4001].Unknown {
		t.Errorf("while events are incomplete: %s", shown().Summary)
	}
}
