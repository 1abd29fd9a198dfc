package control

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/harness/openbug"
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
	now = now.Add(3 * time.Second)
	r.hear(nodeapi.Heartbeat{Node: members[0].Node}, now)
	openbug.Expect(t, !refused("farm-0"), "T6: a retirement counts on a node that has just died")
	if members[1].Drain.Until = now.Add(time.Hour); !refused("farm-0") {
		t.Error("a drained node counts as working")
	}
}

func TestAStoreIsNotRetiredIfTheFarmWouldReachOnlyOneRack(t *testing.T) {
	now := time.Unix(1000, 0)
	r, members := newRoster(4, now), []ledger.Member{{Node: site.Node{Role: site.Farm}, Standing: model.Present}}
	beat := nodeapi.Heartbeat{Node: members[0].Node, Ready: true}
	beat.Metrics.Gauges = map[string]float64{model.StoreUnreached + "/store-0": 1}
	r.hear(beat, now)
	for rack := range 3 {
		members = append(members, ledger.Member{Node: site.Node{Role: site.Store, Index: rack, Rack: rack}, Standing: model.Present})
		r.hear(nodeapi.Heartbeat{Node: members[rack+1].Node, Ready: true}, now)
	}
	for name, refused := range map[string]bool{"store-0": false, "store-1": true} {
		if err := r.refuseLastRackInReach(members, userapi.SetStanding{Node: name, Standing: model.Retired}, now); (err != nil) != refused {
			t.Errorf("retiring %s gives %v", name, err)
		}
	}
}
