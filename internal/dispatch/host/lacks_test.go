package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestADispatcherThatLacksOneReadoutGivesWayToOneThatHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		cut  []int
		heir int
	}{
		"one host":   {[]int{firstHost}, secondHost},
		"both hosts": {[]int{firstHost, secondHost}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHostedRig(t)
			r.part(4, c.cut...)
			r.run(3 * time.Second)
			r.machines[1].spillFill = spillPressed
			r.run(time.Minute)
			if r.wantDispatchers(c.heir); r.handovers() != 1 {
				t.Errorf("there were %d handovers", r.handovers())
			}
			r.finish(1)
			r.wantAllWhole(1)
		})
	}
}

func TestAReadoutThatNobodyCanCallLosesTheDutyOnceItIsNotNeeded(t *testing.T) {
	for name, excuse := range map[string]func(*rig){
		"masked": func(r *rig) { r.maskReadouts(0) },
		"absent": func(r *rig) { r.setStanding("readout-0", model.Absent) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newHostedRig(t)
			for caller := 1; caller < len(r.machines); caller++ {
				r.cut[[2]int{caller, 0}] = true
			}
			r.run(10 * time.Second)
			r.wantDispatchers(0) // it alone reaches itself
			excuse(r)
			r.run(20 * time.Second)
			r.wantDispatchers(firstHost)
			r.finish(1)
		})
	}
}

func TestADispatcherThatLacksControlGivesWayToOneThatHasIt(t *testing.T) {
	r := newHostedRig(t)
	r.machines[firstHost].deaf = true
	r.machines[firstHost].ControlSilent(time.Minute)
	r.run(time.Minute)
	if r.wantDispatchers(secondHost); r.handovers() != 1 {
		t.Errorf("there were %d handovers", r.handovers())
	}
	r.finish(1)
}

func TestWhatEveryNodeLacksCausesNoHandover(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"a dead readout":   func(r *rig) { r.kill(4) },
		"a paused readout": func(r *rig) { r.machines[4].frozen = func() bool { return r.now.Unix()%10 < 5 } },
		"half of the farm": func(r *rig) { r.machines[firstHost].Farm = farmOf(2) },
		"control": func(r *rig) {
			for _, m := range r.machines { // they miss it from different moments
				if r.run(500 * ms); m.Self.Role == r.nodes()[firstHost].Role || m == r.machines[0] {
					m.ControlSilent(time.Minute)
				}
			}
		},
	} {
		r := newHostedRig(t)
		fault(r)
		for range 30 * time.Second / dispatch.TickEvery {
			if r.run(dispatch.TickEvery); r.machines[secondHost].Dispatching() || r.machines[0].Dispatching() {
				t.Fatalf("%s: machines %v dispatch", name, r.dispatchers())
			}
		}
	}
}

// The rig's builder is the hosts' neighbour. Two more reach only the readouts, and no summons reaches them.
func TestAHostThatMostOfTheFarmCannotReachGivesWayToAReadout(t *testing.T) {
	r := newSite(t, 5, 2)
	for _, m := range r.machines {
		m.Farm = farmOf(3)
	}
	r.startRun()
	standIn, links := r.machines[0], make([]*dispatch.Builder, 2)
	var held time.Duration
	for range 600 {
		r.run(100 * ms)
		for i, node := range farmOf(3)[1:] {
			if standIn.sessionOf(links[i]) == nil {
				links[i] = standIn.Join(r.now, node.Name(), 1<<20)
			}
			standIn.Report(r.now, links[i], wire.Report{})
		}
		if standIn.Health(r.now).Dispatching {
			held += 100 * ms
		}
	}
	if r.wantDispatchers(0); held < 57*time.Second {
		t.Errorf("the readout led for %v of a minute", held)
	}
	r.finish(1)
}

func TestAHostLeavesTheDutyWithAReadoutWhileMuchOfTheFarmIsDown(t *testing.T) {
	r := newHostedRig(t)
	r.kill(firstHost)
	r.kill(secondHost)
	r.machines[0].Farm = farmOf(6)
	r.run(time.Second)
	r.wantDispatchers(0)
	r.start(secondHost)
	r.machines[secondHost].Farm = farmOf(6)
	for range 30 * time.Second / dispatch.TickEvery {
		if r.run(dispatch.TickEvery); r.machines[secondHost].Dispatching() {
			t.Fatal("the host took a duty that it could not keep")
		}
	}
	r.machines[0].Farm, r.machines[secondHost].Farm = farmOf(1), farmOf(1)
	r.run(2 * time.Second)
	r.wantDispatchers(secondHost)
	r.finish(1)
}
