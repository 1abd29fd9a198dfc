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

func TestAnAttemptWhoseHookIsAtWorkYieldsOnlyToOneWithSomethingToCopy(t *testing.T) {
	copied := model.RunCopy{Complete: ids.Of(ids.Range{End: 2})}
	live := job{run: model.RunInfo{Complete: 2}, has: copied, hook: &hook{}, resumed: true}
	awaitsHook, uncopied := job{run: model.RunInfo{Complete: 2, Drained: true}, has: copied}, job{run: model.RunInfo{Complete: 2}}
	if live.idle() || live.yieldsTo(&awaitsHook) || !live.yieldsTo(&uncopied) {
		t.Errorf("it is idle: %v; it yields to another hook: %v; to a copy: %v", live.idle(), live.yieldsTo(&awaitsHook), live.yieldsTo(&uncopied))
	}
	if live.has.Announced = copied.Complete; !live.yieldsTo(&awaitsHook) {
		t.Error("it keeps its place with nothing to do")
	}
}
