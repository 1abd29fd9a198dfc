package cli

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAMoveChoosesItsCodeByTheRunThatItMoves(t *testing.T) {
	moved, tail := model.RunInfo{Moves: []model.Move{{From: "faulty", To: "mended"}}}, model.RunInfo{Late: true}
	moved.Number, moved.Start, tail.Number, tail.Start = 1, time.Now(), 2, time.Now()
	if got := backlogOf(0)([]model.RunInfo{moved, tail}, "faulty"); !slices.Contains(got, "mended") {
		t.Errorf("the command looks at %v", got)
	}
}
