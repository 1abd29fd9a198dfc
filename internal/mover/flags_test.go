package mover

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAFlagIsWorkWhileItsRunWaitsForStageTwo(t *testing.T) {
	j := job{has: model.RunCopy{Complete: ids.Of(ids.Range{End: 2})}}
	if j.run.Complete = 2; j.hasWork() {
		t.Error("a copy that is up to date has work")
	}
	if j.run.Flags.Changes = 1; !j.hasWork() || j.yieldsTo(&j) {
		t.Error("a flag does not reach the copy of a run that has not drained")
	}
	if j.stop, j.resumed = func() {}, true; j.owesProgress() {
		t.Error("a mover counts as stuck while the flag waits for the next manifest")
	}
}
