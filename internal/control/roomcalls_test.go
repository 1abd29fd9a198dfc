package control

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

func TestAlarmsAndAcknowledgementsOutliveALeader(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.want(c.operator.HoldStageTwo(ctx, true), nil)
	c.want(c.reader.Acknowledge(ctx, "stage2_held"), rpc.ErrForbidden)
	c.want(c.operator.Acknowledge(ctx, "no_such"), rpc.ErrNotFound)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "stage2_held"), nil)
	before := must(c.reader.Status(ctx))
	c.store.mu.Lock()
	c.store.refuse = func(map[string][]byte) bool { return true }
	c.store.mu.Unlock()
	after, past := must(c.reader.Status(ctx)), must(c.reader.Past(ctx, 0))
	held := func(s model.Status) model.Alarm {
		return s.Alarms[slices.IndexFunc(s.Alarms, func(a model.Alarm) bool { return a.Name == "stage2_held" })]
	}
	if after.Leader == before.Leader || held(after).AcknowledgedBy != "node (ada)" || !held(after).Since.Equal(held(before).Since) {
		t.Errorf("%s had %+v, and %s has %+v", before.Leader, held(before), after.Leader, held(after))
	}
	if len(past.Alarms) == 0 || len(past.Changes) != 1 || len(past.Points) == 0 {
		t.Errorf("the past is %+v", past)
	}
	c.want(errOf(c.reader.Past(ctx, 13*time.Hour)), rpc.ErrInvalid)
}
