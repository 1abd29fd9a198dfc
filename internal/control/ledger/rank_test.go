package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// lackingBoards makes the verdicts of some parts incomplete, with that many boards missing.
func lackingBoards(missing int, parts []model.Part) []model.Part {
	for i := range parts {
		parts[i].Grade, parts[i].Missing = parcel.ProvisionalIncomplete, missing
	}
	return parts
}

func TestTheVerdictThatLacksTheFewestBoardsWins(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(lackingBoards(5, span(0, 100)), 0, 1)
	best := r.park(lackingBoards(1, span(0, 100)), 2, 3)
	r.park(lackingBoards(2, span(0, 100)), 4, 5)
	r.pass(2 * time.Second)
	r.wantWinners(0, best)
}

func TestAWorseVerdictWaitsUntilABetterOneIsOnTwoRacksAgain(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(lackingBoards(5, span(0, 100)), 0, 1)
	better := r.park(lackingBoards(1, span(0, 100)), 2)
	r.pass(tracker.LoneGrace + 2*time.Second)
	r.wantWinners(0, better)
}
