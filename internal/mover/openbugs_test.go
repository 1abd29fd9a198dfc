package mover

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugAFlagIsNoWorkWhileItsRunWaitsForStageTwo(t *testing.T) {
	j := job{has: model.RunCopy{Complete: ids.Of(ids.Range{End: 2})}}
	j.run.Complete, j.run.Flags.Changes = 2, 1
	openbug.Expect(t, !j.hasWork(), "a flag does not reach the copy of a run that has not drained")
}
