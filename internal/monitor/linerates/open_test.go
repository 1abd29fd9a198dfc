package linerates

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

// No node has run the line on the events that it might pass, so the farm reports the same if the line is sound.
func TestALineThatDiesIsCalledDeadThoughStageTwoJudgesNothing(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	f.early, f.putOff, f.shares[4001] = true, true, 0
	openbug.Expect(t, f.run(60, ordinary)["line4001"] != model.LineDead, "the line is called dead only once stage two judges the parked events")
}
