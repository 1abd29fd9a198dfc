package control

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestTheLastFarmNodeThatWorksIsNotRetired(t *testing.T) {
	now := time.Unix(1000, 0)
	r, members := newRoster(2, now), make([]ledger.Member, 2)
	for i := range members {
		members[i] = ledger.Member{Node: site.Node{Role: site.Farm, Index: i}, Standing: model.Present}
	}
	refused := func(name string) bool {
		return r.refuseLastFarmNode(members, userapi.SetStanding{Node: name, Standing: model.Retired}, now) != nil
	}
	if r.hear(nodeapi.Heartbeat{Node: members[0].Node}, now); !refused("farm-0") || refused("farm-1") {
		t.Error("the last running node can be retired, or a dead one cannot")
	}
	if r.hear(nodeapi.Heartbeat{Node: members[1].Node}, now); refused("farm-0") {
		t.Error("one of two running nodes cannot be retired")
	}
	if members[1].Drain.Until = now.Add(time.Hour); !refused("farm-0") {
		t.Error("a drained node counts as working")
	}
}
