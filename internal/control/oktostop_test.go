package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// smallSite has node N of each role in rack N mod 3, on the host "hN".
func smallSite() (members []ledger.Member) {
	for i, role := range []site.Role{site.Readout, site.Farm, site.Store, site.Control} {
		for index := range []int{2, 4, 6, 3}[i] {
			members = append(members, ledger.Member{Node: site.Node{Role: role, Index: index, Rack: index % 3, Host: fmt.Sprint("h", index)}, Standing: model.Present})
		}
	}
	return members
}

// rollOf returns a roll call that all members but those that are down have answered, as ready. Those have long been silent.
func rollOf(members []ledger.Member, down ...string) rollCall {
	now := time.Unix(1000, 0)
	roll := rollCall{View: health.View{Listener: health.Listen(len(members), now.Add(-time.Hour)), Now: now, Asked: now, Pulses: map[string]health.Pulse{}}}
	for _, m := range members {
		if !slices.Contains(down, m.Node.Name()) {
			roll.Pulses[m.Node.Name()] = health.Pulse{}.Next(&nodeapi.Heartbeat{Node: m.Node, Ready: true}, now)
		}
	}
	return roll
}

func TestNodesAreChosenByNameHostOrRack(t *testing.T) {
	for want, selection := range map[string]userapi.NodeSelection{
		"[farm-1 farm-2 store-0] <nil>":            {Nodes: []string{"store-0", "farm-[1-2]", "farm-1"}},
		"[readout-1 farm-1 store-1 control-1]":     {Host: "h1"},
		"[farm-1 store-1 store-4 control-1] <nil>": {Rack: new(1)},
		"[readout-0 store-0 store-3] <nil>":        {Rack: new(0), Roles: []site.Role{site.Store, site.Readout}},
		`no node "farm-4"`:                         {Nodes: []string{"farm-[3-4]"}},
		"closing bracket":                          {Nodes: []string{"farm-[3"}},
		"no node fits":                             {Rack: new(7)},
	} {
		chosen, err := rollCall{}.choose(smallSite(), selection)
		if got := fmt.Sprint(namesOf(chosen), err); !strings.Contains(got, want) {
			t.Errorf("%+v gives %s, want %s", selection, got, want)
		}
	}
}

func TestNodesMayStopOnlyIfTheRestCanTakeTheBeam(t *testing.T) {
	for _, c := range []struct {
		stop, drained, down string
		fillThen            float64
		want                string
	}{
		{stop: "farm-0"},
		{stop: "farm-[0-1]", want: "120% of the farm nodes"},
		{stop: "farm-[0-1]", drained: "farm-[0-1]"},
		{stop: "farm-0", drained: "farm-[1-2]", down: "farm-3", want: "no farm node would be left"},
		{stop: "farm-[0-3]", down: "farm-[0-3]"},
		{stop: "store-0", fillThen: 0.55},
		{stop: "store-0", fillThen: 0.65, want: "65% full"},
		{stop: "store-0", drained: "store-0", fillThen: 0.9, want: "90% full"},
		{stop: "store-[0,3]", want: "105% of the stores"},
		{stop: "store-[0,3]", down: "store-[1,4]", want: "on two racks"},
		{stop: "control-0"},
		{stop: "control-0", down: "control-1", want: "1 of its 3 nodes"},
		{stop: "control-0", drained: "control-1", want: "1 of its 3 nodes"},
	} {
		q := newStopQuestion(rollOf(smallSite(), must(site.Expand("node", c.down))...), smallSite())
		q.status.Loads = []model.Load{{Resource: model.FarmResource, Load: 0.6}, {Resource: model.StoresResource, Load: 0.7}}
		for i, m := range q.members {
			among := func(pattern string) bool { return slices.Contains(must(site.Expand("node", pattern)), m.Node.Name()) }
			if q.chosen[m.Node.Name()] = among(c.stop); among(c.drained) {
				q.members[i].Drain.Until = time.Unix(1, 0)
			}
		}
		q.checkControl()
		q.checkFarm()
		q.checkStores(model.Buffer{Fill: c.fillThen})
		if got := fmt.Sprint(q.obstacles); !strings.Contains(got, c.want) || c.want == "" && len(q.obstacles) > 0 {
			t.Errorf("%+v: the obstacles are %s", c, got)
		}
	}
}

func TestFarmNodesOnOneMachineLeaveTheirProcessorsToTheRest(t *testing.T) {
	for _, c := range []struct {
		host             string
		processors, stop int
		load             float64
		want             string
	}{
		{host: "127.0.0.1", processors: 8, stop: 2, load: 0.9},
		{host: "127.0.0.1", processors: 8, stop: 3, load: 0.6, want: "120% of the farm nodes"},
		{host: "127.0.0.1", processors: 8, stop: 1, load: 1.1, want: "110% of the farm nodes"},
		{host: "127.0.0.1", processors: 16, stop: 2, load: 0.9, want: "180% of the farm nodes"},
		{host: "elsewhere", processors: 8, stop: 2, load: 0.9, want: "180% of the farm nodes"},
	} {
		var farm []ledger.Member
		for index := range 4 {
			farm = append(farm, ledger.Member{Node: site.Node{Role: site.Farm, Index: index, Host: c.host, Workers: 4}, Standing: model.Present})
		}
		q := newStopQuestion(rollOf(farm), farm, namesOf(farm[:c.stop])...)
		q.processors, q.status.Loads = c.processors, []model.Load{{Resource: model.FarmResource, Load: min(c.load, 1), Overload: max(c.load-1, 0)}}
		q.checkFarm()
		if got := fmt.Sprint(q.obstacles); !strings.Contains(got, c.want) || c.want == "" && len(q.obstacles) > 0 {
			t.Errorf("%+v: the obstacles are %s", c, got)
		}
	}
}

// The nodes that are left have been seen to need a fifth more than all did.
func TestOpenBugOkToStopIsTooHopefulOnOneMachine(t *testing.T) {
	var farm []ledger.Member
	for index := range 12 {
		farm = append(farm, ledger.Member{Node: site.Node{Role: site.Farm, Index: index, Host: "127.0.0.1", Workers: 4}, Standing: model.Present})
	}
	q := newStopQuestion(rollOf(farm), farm, namesOf(farm[:4])...)
	q.processors, q.status.Loads = 32, []model.Load{{Resource: model.FarmResource, Load: 0.95}}
	q.checkFarm()
	openbug.Expect(t, len(q.obstacles) == 0, "a third of one machine's farm nodes may stop at a load of 95%")
}

func TestADrainThatRanOutIsNoFinishedReboot(t *testing.T) {
	chosen, roll := smallSite()[:1], rollOf(smallSite(), "readout-0")
	if roll.checkNotExpired(chosen) == nil {
		t.Error("a node that is down, and not drained, counts as restarted")
	}
	roll.Pulses["readout-0"] = health.Pulse{}.Next(&nodeapi.Heartbeat{Boot: 7}, roll.Now)
	chosen[0].Drain = model.Drain{Until: time.Unix(1, 0), Boot: 7}
	if roll.checkNotExpired(chosen) != nil || !roll.awaited(chosen[0], true) || roll.awaited(chosen[0], false) {
		t.Error("a drained node that has not stopped yet is misjudged")
	}
}

func TestANodeThatReturnsMisconfiguredIsNotBack(t *testing.T) {
	m := ledger.Member{Node: site.Node{Role: site.Farm}, Standing: model.Present, Drain: model.Drain{Until: time.Unix(1, 0)}}
	beat := &nodeapi.Heartbeat{Boot: 2, Obstacle: &model.Obstacle{Cause: "another site file", Lasting: true}}
	roll := rollOf(nil)
	if roll.Pulses["farm-0"] = (health.Pulse{}).Next(beat, roll.Now); !roll.awaited(m, true) {
		t.Error("the node counts as back")
	}
}
