package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
)

func TestARepeatedCommandDoesNotUndoAColleagues(t *testing.T) {
	c := newCluster(t)
	hold := rpc.AsOneCommand(t.Context())
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	c.want(c.operator.HoldStageTwo(t.Context(), false), nil)
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	if changes := must(c.reader.History(t.Context())); changes[len(changes)-1].Action != "stage2 resume" {
		t.Errorf("the history is %+v", changes)
	}
}

func TestARepeatedAcknowledgementDoesNotActAgain(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	seen := rpc.AsOneCommand(ctx)
	c.want(c.operator.HoldStageTwo(ctx, true), nil)
	c.want(c.operator.Acknowledge(seen, "stage2_held"), nil)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "stage2_held"), nil) // which, like a worsening, ends the first
	c.store.mu.Lock()
	c.store.refuse = func(map[string][]byte) bool { return true } // so another leader gets the repeat
	c.store.mu.Unlock()
	must(c.reader.Status(ctx))
	c.want(c.operator.Acknowledge(seen, "stage2_held"), nil)
	for _, a := range must(c.reader.Status(ctx)).Alarms {
		if a.Name == "stage2_held" && a.AcknowledgedBy != "node (ada)" {
			t.Errorf("the repeat has acted: %+v", a)
		}
	}
}

func TestARepeatedScrubBeginsNoOther(t *testing.T) {
	c, once := newCluster(t), rpc.AsOneCommand(t.Context())
	if first, again := must(c.operator.Scrub(once)), must(c.operator.Scrub(once)); first != again {
		t.Errorf("the scrubs are %d and %d", first, again)
	}
}
