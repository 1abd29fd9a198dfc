package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestTheLastNodesThatWorkAreNotRetired(t *testing.T) {
	members := []ledger.Member{{Node: site.Node{Role: site.Farm}}, {Node: site.Node{Role: site.Farm, Index: 1}}}
	for rack := range 3 {
		members = append(members, ledger.Member{Node: site.Node{Role: site.Store, Index: rack, Rack: rack}})
	}
	for i := range members {
		members[i].Standing = model.Present
	}
	flag := func(node string, gauges ...string) func(*stopQuestion) {
		return func(q *stopQuestion) {
			q.Pulses[node].Metrics.Gauges = map[string]float64{}
			for _, name := range gauges {
				q.Pulses[node].Metrics.Gauges[name] = 1
			}
		}
	}
	died := func(node string, ago time.Duration) func(*stopQuestion) {
		return func(q *stopQuestion) { q.Pulses[node] = q.Pulses[node].Next(q.Pulses[node].Heartbeat, q.Now.Add(-ago)) }
	}
	unready := func(node string) func(*stopQuestion) { return func(q *stopQuestion) { q.Pulses[node].Ready = false } }
	// waiting has both farm nodes wait, and farm-1 say that it is otherwise able to work.
	waiting := func(unreachedBy0, unreachedBy1 []int, gaugesOf1 ...string) func(*stopQuestion) {
		return func(q *stopQuestion) {
			unready("farm-0")(q)
			unready("farm-1")(q)
			flag("farm-1", append(gaugesOf1, model.StandingBy)...)(q)
			q.Pulses["farm-0"].Unreached, q.Pulses["farm-1"].Unreached = unreachedBy0, unreachedBy1
		}
	}
	const unreached = model.StoreUnreached + "/store-"
	for name, c := range map[string]struct {
		fault         func(*stopQuestion)
		refused, free string
		want          string
	}{
		"no fault":                                  {fault: func(*stopQuestion) {}, free: "farm-0"},
		"a farm node is dead":                       {died("farm-1", time.Minute), "farm-0", "farm-1", "farm-1 (silent)"},
		"a farm node has just died":                 {died("farm-1", time.Millisecond), "farm-0", "farm-1", "farm-1 (not heard just now)"},
		"a farm node is drained":                    {func(q *stopQuestion) { q.members[1].Drain.Until = q.Now }, "farm-0", "farm-1", "farm-1 (drained)"},
		"a farm node is not ready":                  {unready("farm-1"), "farm-0", "farm-1", "farm-1 (not ready"},
		"a farm node is cut off":                    {flag("farm-1", unreached+"0", unreached+"1"), "farm-0", "farm-1", "farm-1 (cut off"},
		"a farm node lacks the menu":                {flag("farm-1", model.MenuUnbuildable+"/a"), "farm-0", "farm-1", "farm-1 (cannot run the menu)"},
		"a readout is down":                         {waiting([]int{1}, []int{1}), "farm-1", "farm-0", "farm-0 (not ready"},
		"the buffer is full":                        {waiting(nil, nil), "farm-1", "farm-0", "farm-0 (not ready"},
		"a waiting node misses one more readout":    {waiting([]int{1}, []int{1, 2}), "farm-0", "store-0", "farm-1 (not ready"},
		"a waiting node is cut off from the stores": {waiting(nil, nil, unreached+"0", unreached+"1"), "farm-0", "store-0", "farm-1 (cut off"},
		"one node waits while the other works": {func(q *stopQuestion) {
			unready("farm-1")(q)
			flag("farm-1", model.StandingBy)(q)
		}, "farm-0", "farm-1", "farm-1 (not ready"},
		"a store has just died":      {died("store-0", time.Millisecond), "store-1", "store-0", "store-0 (not heard just now)"},
		"a store takes no writes":    {unready("store-0"), "store-1", "store-0", "store-0 (not ready"},
		"a farm node misses a store": {flag("farm-0", unreached+"0"), "store-1", "store-0", "farm-0 could not reach"},
		"a farm that waits for a readout misses a store": {func(q *stopQuestion) {
			for _, node := range []string{"farm-0", "farm-1"} {
				flag(node, unreached+"0")(q)
				unready(node)(q)
			}
		}, "store-1", "store-0", "farm-0, farm-1 could not reach"},
	} {
		obstacles := func(node string) []ledger.Obstacle {
			q := newStopQuestion(rollOf(members), slices.Clone(members), node)
			c.fault(q)
			q.checkLastNodes(func(string) bool { return false }, model.Buffer{})
			return q.obstacles
		}
		if got := fmt.Sprint(obstacles(c.refused)); !strings.Contains(got, c.want) {
			t.Errorf("%s: retiring %s meets %s", name, c.refused, got)
		}
		if got := obstacles(c.free); len(got) > 0 {
			t.Errorf("%s: retiring %s meets %v", name, c.free, got)
		}
	}
}

func TestANodeWhoseRoomOrPowerTheBeamNeedsIsNotRetired(t *testing.T) {
	for _, c := range []struct {
		node           string
		load, fillThen float64
		want           string
	}{
		{"store-0", 0.5, 0.5, ""}, {"farm-0", 0.5, 0.73, ""},
		{"store-0", 0.5, 0.73, "73% full"}, {"store-0", 0.95, 0.1, "of the stores that are left"}, {"farm-0", 0.95, 0.1, "of the farm nodes that are left"},
	} {
		q := newStopQuestion(rollOf(smallSite()), smallSite(), c.node)
		q.status.Loads = []model.Load{{Resource: model.FarmResource, Load: c.load}, {Resource: model.StoresResource, Load: c.load}}
		q.checkLastNodes(func(string) bool { return false }, model.Buffer{Fill: c.fillThen})
		if got := fmt.Sprint(q.obstacles); !strings.Contains(got, c.want) || c.want == "" && len(q.obstacles) > 0 {
			t.Errorf("%+v: the obstacles are %s", c, got)
		}
	}
}

func TestARetirementDoesNotCountOnAHeartbeatFromBeforeIt(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	farm := c.site.Of(site.Farm)
	stop, _ := c.keepBeating(append(c.site.Of(site.Readout), farm[0])...) // the readouts say that there is no beam
	defer stop()
	for _, n := range farm[1:] {
		must(c.node.Heartbeat(t.Context(), nodeapi.Heartbeat{Node: n, Ready: true}))
	}
	retire := func() error {
		return c.operator.SetStanding(t.Context(), "farm-0", model.Retired)
	}
	if err := retire(); !errors.Is(err, rpc.ErrConflict) && !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "no farm node would be left") {
		t.Errorf("just after the others' death, the retirement gives %v", err)
	}
	stopSecond, _ := c.keepBeating(farm[1])
	defer stopSecond()
	if err := retire(); err != nil {
		t.Errorf("with another node back, the retirement gives %v", err)
	}
}

func TestARetirementWaitsForANodeThatHasJustBeenPutBack(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	farm, l := c.site.Of(site.Farm), c.servers[2].leader.Load()
	stop, _ := c.keepBeating(append(c.site.Of(site.Readout), farm[0])...) // the readouts say that there is no beam
	defer stop()
	l.roster.hear(nodeapi.Heartbeat{Node: farm[1], Ready: true}, time.Now().Add(-time.Minute)) // before it was drained
	stopUnready, _ := c.keepSaying(nodeapi.Heartbeat{}, farm[1])
	retired := make(chan error)
	go func() { retired <- c.operator.SetStanding(t.Context(), "farm-0", model.Retired) }()
	time.Sleep(2 * time.Second)
	stopUnready()
	stopReady, _ := c.keepBeating(farm[1])
	defer stopReady()
	if err := <-retired; err != nil {
		t.Errorf("the retirement gives %v", err)
	}
}

func TestAMaskedReadoutIsNotAbsentWhileItRunsAndHasEarlierEvents(t *testing.T) {
	c := newCluster(t)
	run, readout := c.startRun(), c.site.Of(site.Readout)[1]
	stop, _ := c.keepBeating(readout)
	must(c.node.ReportBlocks(t.Context(), nodeapi.BlockReport{
		Fill: ids.Fill(run.Number), Blocks: []model.BlockCut{{End: 100, Menu: run.Menu}}, Front: model.Front{NextID: 150, BeamNs: int64(run.Block)},
	}))
	mask, l := userapi.MaskBoards{Masked: true}, c.servers[2].leader.Load()
	for board := range readout.Boards {
		mask.Boards = append(mask.Boards, readout.FirstBoard+board)
	}
	l.apply(func(lg *ledger.Ledger, now time.Time) { must(lg.MaskBoards("op", mask, c.site.Boards(), now)) })
	request := userapi.SetStanding{Node: readout.Name(), Standing: model.Absent}
	if _, err := l.changeStanding(caller{ctx: t.Context(), who: "op"}, request); !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "before the mask") {
		t.Errorf("while the readout runs, the command gives %v", err)
	}
	stop()
	if err := c.operator.ChangeStanding(t.Context(), request); err != nil {
		t.Errorf("once it has stopped, the command gives %v", err)
	}
}

func TestAReadoutIsNotAbsentWhileItRunsAndHasUnbuiltEvents(t *testing.T) {
	t.Run("after a stop", func(t *testing.T) { refusesAbsenceWithUnbuiltEvents(t, true) })
	t.Run("with no beam", func(t *testing.T) { refusesAbsenceWithUnbuiltEvents(t, false) })
}

func refusesAbsenceWithUnbuiltEvents(t *testing.T, stopped bool) {
	c := newCluster(t)
	run, readout := c.startRun(), c.site.Of(site.Readout)[1]
	stop, _ := c.keepBeating(readout)
	must(c.node.ReportBlocks(t.Context(), nodeapi.BlockReport{
		Fill: ids.Fill(run.Number), Blocks: []model.BlockCut{{End: 100, Menu: run.Menu}}, Front: model.Front{NextID: 150, BeamNs: int64(run.Block)},
	}))
	l := c.servers[2].leader.Load()
	if stopped {
		l.apply(func(lg *ledger.Ledger, now time.Time) { must(lg.StopRun("op", 0, now)) })
	}
	request := userapi.SetStanding{Node: readout.Name(), Standing: model.Absent}
	if _, err := l.setStanding(caller{ctx: t.Context(), who: "op"}, request); !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "still wait on it") {
		t.Errorf("while the readout runs, the command gives %v", err)
	}
	stop()
	if err := c.operator.ChangeStanding(t.Context(), request); err != nil {
		t.Errorf("once it has stopped, the command gives %v", err)
	}
}
