package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// These tests have five readouts, and then the two hosts.
const firstHost, secondHost = 5, 6

func newHostedRig(t *testing.T) *rig {
	r := newSite(t, 5, 2)
	r.startRun()
	r.run(time.Second)
	r.wantDispatchers(firstHost)
	return r
}

// worstWait is the longest that any slice has waited to be given out.
func (r *rig) worstWait() (worst time.Duration) {
	for _, b := range r.built {
		worst = max(worst, b.late)
	}
	return worst
}

func (r *rig) handovers() (count int) {
	for i := 1; i < len(r.built); i++ {
		if r.built[i].by != r.built[i-1].by {
			count++
		}
	}
	return count
}

// limp lets a machine's process run for 20 ms in every 100.
func (r *rig) limp(i int) {
	r.machines[i].frozen = func() bool { return r.now.UnixMilli()%100 >= 20 }
}

// lastingSlowness is how long a dispatcher may be slow while no event grows old.
const lastingSlowness = 2 * time.Second

func TestTheSecondHostReplacesTheFirstQuicklyAndOnceWithControlDown(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*rig)
		within time.Duration
		slow   bool // it is replaced only after lastingSlowness
	}{
		"killed":                {func(r *rig) { r.kill(firstHost) }, 120 * ms, false},
		"paused":                {func(r *rig) { r.machines[firstHost].frozen = func() bool { return true } }, 350 * ms, false},
		"cut off":               {func(r *rig) { r.part(firstHost, 0, 1, 2, 3, 4); r.builder.unlinked = []int{firstHost} }, 350 * ms, false},
		"cut from the readouts": {func(r *rig) { r.part(firstHost, 0, 1, 2, 3, 4) }, 350 * ms, false},
		"cut from the farm":     {func(r *rig) { r.builder.unlinked = []int{firstHost} }, 900 * ms, false},
		"short of processor":    {func(r *rig) { r.limp(firstHost) }, 200 * ms, true},
		"swamped by reports": {func(r *rig) {
			first := r.machines[firstHost]
			first.frozen = func() bool { first.Queued(100 * ms); return false }
		}, 100 * ms, true},
		"on a slow link": {func(r *rig) { r.machines[firstHost].delay = 100 * ms }, 300 * ms, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHostedRig(t)
			r.down = true
			reached := uint64(firstID + 1950)
			if c.fault(r); c.slow {
				reached += uint64(lastingSlowness / ms) // an event for each millisecond
				r.run(lastingSlowness)
				if r.handovers() > 0 {
					t.Fatal("it was replaced for a short slowness")
				}
			}
			r.run(time.Second)
			if last := r.built[len(r.built)-1]; last.by != secondHost || last.Range.End < reached {
				t.Fatalf("after a second, the last slice is %+v", last)
			}
			r.run(2 * time.Second)
			first := r.machines[firstHost]
			if first.frozen, first.delay, r.builder.unlinked = nil, 0, nil; first.Node == nil {
				r.start(firstHost)
			}
			clear(r.cut)
			r.run(3 * time.Second)
			r.wantDispatchers(secondHost)
			if r.worstWait() > c.within || r.handovers() != 1 {
				t.Errorf("a slice waited for %v, and there were %d handovers", r.worstWait(), r.handovers())
			}
			r.down = false
			r.finish(1)
			r.wantAllWhole(1)
		})
	}
}

func TestASlowHostIsReplacedSoonerWhileEventsGrowOld(t *testing.T) {
	r := newHostedRig(t)
	r.builder.held = true
	r.limp(firstHost)
	if r.run(1300 * ms); r.builder.at != secondHost {
		t.Errorf("the builder is at machine %d", r.builder.at)
	}
}

func TestAHostThatMissesSomeReadoutsYieldsOnlyIfThoseAreMost(t *testing.T) {
	for unheard, want := range map[int]int{2: firstHost, 3: secondHost} {
		r := newHostedRig(t)
		r.part(firstHost, []int{4, 3, 2}[:unheard]...)
		r.run(900 * ms)
		if last := r.built[len(r.built)-1]; last.by != want && unheard > 2 || r.worstWait() > time.Second {
			t.Errorf("with %d readouts unheard, the last slice is %+v", unheard, last)
		}
		r.run(3 * time.Second)
		clear(r.cut)
		r.finish(1)
		if r.wantAllWhole(1); r.handovers() > 1 {
			t.Errorf("with %d readouts unheard there were %d handovers", unheard, r.handovers())
		}
	}
}

func TestAReadoutStandsInUntilAHostIsBackWithNothingButWhatTheReadoutsTellIt(t *testing.T) {
	r := newHostedRig(t)
	r.switchMenu("b")
	r.run(2 * time.Second)
	r.down = true
	r.kill(firstHost)
	r.kill(secondHost)
	r.run(time.Second)
	r.wantDispatchers(0)
	r.start(secondHost)
	r.run(2 * time.Second)
	r.wantDispatchers(secondHost)
	if last := r.built[len(r.built)-1]; last.by != secondHost || last.Setting.Menu != "b" || r.worstWait() > 200*ms {
		t.Errorf("the last slice is %+v, and one waited for %v", last, r.worstWait())
	}
	r.down = false
	r.finish(1)
	r.wantAllWhole(1)
}

func TestEachOfTheFirstEightInLineTakesOverWithinHalfOfTheBuffer(t *testing.T) {
	for place := 1; place < 8; place++ {
		r := newSite(t, 12, 2)
		r.startRun()
		line := []int{12, 13, 0, 1, 2, 3, 4, 5}
		for _, i := range line[:place] {
			r.machines[i].frozen = func() bool { return true }
		}
		r.run(800 * ms)
		if r.wantDispatchers(line[place]); r.builder.at != line[place] {
			t.Errorf("the builder is at machine %d, not at %d", r.builder.at, line[place])
		}
	}
}

func TestAHostThatNoBuilderCanReachTriesEverMoreRarelyAndDisturbsNothing(t *testing.T) {
	r := newSite(t, 5, 2)
	r.builder.unlinked = []int{firstHost, secondHost}
	r.run(2 * time.Second)
	r.startRun()
	trying := time.Duration(0)
	for range time.Minute / dispatch.TickEvery {
		if r.run(dispatch.TickEvery); r.machines[firstHost].Dispatching() {
			trying += dispatch.TickEvery
		}
	}
	if trying > 2*time.Second || r.handovers() > 0 || r.worstWait() > 100*ms {
		t.Errorf("it tried for %v, there were %d handovers, and a slice waited for %v", trying, r.handovers(), r.worstWait())
	}
}

func TestWhenEveryNodeLimpsTheDutyStaysWhereItIs(t *testing.T) {
	r := newHostedRig(t)
	for i := range r.machines {
		r.limp(i)
	}
	if r.run(20 * time.Second); r.handovers() > 0 {
		t.Errorf("there were %d handovers", r.handovers())
	}
}

func TestWithNoBuildersTheFirstThatHearsMostReadoutsLeadsAlone(t *testing.T) {
	r := newHostedRig(t)
	r.builder.unlinked = []int{0, 1, 2, 3, 4, firstHost, secondHost}
	leaders := func() (list []int) {
		for i, m := range r.machines {
			if m.Health(r.now).Dispatching {
				list = append(list, i)
			}
		}
		return list
	}
	if r.run(3 * time.Second); !slices.Equal(leaders(), []int{firstHost}) {
		t.Errorf("machines %v lead", leaders())
	}
	r.part(firstHost, 0, 1, 2)
	if r.run(3 * time.Second); !slices.Equal(leaders(), []int{secondHost}) {
		t.Errorf("with the first host cut from most readouts, machines %v lead", leaders())
	}
}

func TestEveryReadoutsLoadComesOftenOnTheLargestSite(t *testing.T) {
	r := newSite(t, 1, 0)
	config := r.machines[0].Config
	config.Readouts = slices.Repeat(config.Readouts, 480)
	n := New(r.now, config)
	n.Step(r.now)
	for readout := range config.Readouts {
		if _, next, due := n.CallFor(r.now, readout); !n.Dispatching() || !due || next > 200*ms {
			t.Fatalf("readout %d is called again after %v", readout, next)
		}
	}
}

func TestOnALargeFarmTheHostsOwnBuilderGetsNoSlices(t *testing.T) {
	for _, farm := range []int{spareOwnFrom - 1, spareOwnFrom} {
		r := newHostedRig(t)
		n := r.machines[firstHost].Node
		for _, node := range farmOf(farm - 1)[1:] {
			n.Join(r.now, node.Name(), 1<<20)
		}
		own := n.Join(r.now, n.Self.Name(), 1<<20)
		r.builder.cannot = "a" // so the host's own is the only builder with credit
		r.run(200 * ms)
		n.Report(r.now, own, wire.Report{Credit: 3})
		if got := slices.ContainsFunc(n.Output().Messages, func(m Message) bool { return m.To == own && m.Setup == nil }); got != (farm < spareOwnFrom) {
			t.Errorf("on a farm of %d, the host's own builder gets a slice: %v", farm, got)
		}
	}
}

func TestControlNamesANewHostInPlaceOfOneThatIsLostOrRetired(t *testing.T) {
	r := newSite(t, 2, 4)
	hosts := func() (indexes []int) {
		for _, node := range r.ledger.Orders().Hosts {
			indexes = append(indexes, node.Index)
		}
		return indexes
	}
	r.startRun()
	r.kill(2)
	if r.run(4 * time.Second); !slices.Equal(hosts(), []int{0, 1}) {
		t.Errorf("after 4 s the hosts are %v", hosts())
	}
	if r.run(2 * time.Second); !slices.Equal(hosts(), []int{1, 2}) {
		t.Errorf("after 6 s the hosts are %v", hosts())
	}
	r.start(2)
	r.run(time.Second)
	r.setStanding("farm-1", model.Retired)
	if r.run(time.Second); !slices.Equal(hosts(), []int{2, 0}) || r.worstWait() > 350*ms {
		t.Errorf("with farm-1 retired the hosts are %v, and a slice waited for %v", hosts(), r.worstWait())
	}
	r.wantDispatchers(4)
	r.finish(1)
	r.wantAllWhole(1)
}

// A watcher of many readouts has old news of most of them. It must not take itself for quicker on that account.
func TestWhenAllReadoutsBeginToAnswerLateTheDutyStaysWhereItIs(t *testing.T) {
	r := newSite(t, 120, 2)
	r.startRun()
	r.run(time.Second)
	for _, m := range r.machines {
		m.delay = 150 * ms
	}
	if r.run(3 * time.Second); r.handovers() > 0 {
		t.Errorf("there were %d handovers", r.handovers())
	}
}
