package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/api"
)

func TestARepeatedCommandDoesNotUndoAColleagues(t *testing.T) {
	c := newCluster(t)
	hold := api.AsOneCommand(t.Context())
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	c.want(c.operator.HoldStageTwo(t.Context(), false), nil)
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	if changes := must(c.reader.History(t.Context())); changes[len(changes)-1].Action != "stage2 resume" {
		t.Errorf("the history is %+v", changes)
	}
}
