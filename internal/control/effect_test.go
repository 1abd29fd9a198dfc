package control

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestACallerLearnsWhatItsCommandDid(t *testing.T) {
	c := newCluster(t)
	for _, repeat := range []bool{false, true} {
		ctx, effect := rpc.WatchEffect(t.Context())
		if c.want(c.operator.HoldStageTwo(ctx, true), nil); effect.NothingToDo() != repeat {
			t.Errorf("as a repeat (%v), it finds nothing to do: %v", repeat, effect.NothingToDo())
		}
	}

	ctx, effect := rpc.WatchEffect(t.Context())
	if err := effect.Explain(c.operator.SetStanding(ctx, "farm-9", model.Retired)); err == nil || errors.Is(err, rpc.ErrOutcomeUnknown) {
		t.Errorf("a refusal is explained as %v", err)
	}

	// The caller gives up while the leader is committing its command.
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ctx, effect = rpc.WatchEffect(ctx)
	c.store.mu.Lock()
	c.store.refuse = func(puts map[string][]byte) bool {
		resumed := bytes.Contains(puts["head"], []byte(`"held":false`))
		if resumed {
			giveUp()
		}
		return false
	}
	c.store.mu.Unlock()
	if err := effect.Explain(c.operator.HoldStageTwo(ctx, false)); !errors.Is(err, rpc.ErrOutcomeUnknown) {
		t.Errorf("a command that was cut short is explained as %v", err)
	}
}

func TestAMenuThatNobodyChoseReplacesNoneAndJudgesNoOutsideBoards(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	offered := must(c.operator.PutMenu(ctx, "none", menu.None)).Version
	own := must(c.operator.PutMenu(ctx, "own", []byte("name: own\n"))).Version
	start := func(request userapi.StartRun) error { return errOf(c.operator.StartRun(ctx, request)) } // the nodes are not ready
	c.want(start(userapi.StartRun{External: true}), rpc.ErrConflict)
	c.want(c.operator.OfferMenu(ctx, offered), nil)
	c.want(start(userapi.StartRun{External: true}), rpc.ErrConflict)
	for _, request := range []userapi.StartRun{{}, {External: true, DefaultMenu: true}, {External: true, Menu: offered}} {
		c.want(start(request), rpc.ErrNotReady)
	}
	if !must(c.reader.Menu(ctx, "")).Offered || must(c.operator.SwitchMenu(ctx, offered)).Offered {
		t.Error("a waiting command could not tell an offer from a choice")
	}
	c.want(start(userapi.StartRun{External: true}), rpc.ErrNotReady)

	must(c.operator.SwitchMenu(ctx, own))
	if c.want(c.operator.OfferMenu(ctx, offered), nil); must(c.reader.Menu(ctx, "")).Version != own {
		t.Error("the offer has replaced the menu that was chosen")
	}
}
