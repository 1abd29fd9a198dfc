package control

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

func TestANewReleaseIsRefusedIfAFarmNodeCannotHoldIt(t *testing.T) {
	const mib, tooSmall, tooFull = 1 << 20, "Make them smaller", "together with those in use"
	c, ctx := newCluster(t), t.Context()
	menuWith := func(release, line string) string {
		text := fmt.Sprintf("name: m\nrelease: %s\nstreams: {s: {priority: protected}}\nlines: [{name: %s, stream: s, stage1: [{algorithm: tagger}]}]", release, line)
		return must(c.operator.PutMenu(ctx, "m.yaml", []byte(text))).Version
	}
	menus := map[string]string{}
	for name, size := range map[string]int{"old": 3 * mib, "new": 3*mib + 1, "small": mib, "huge": 6 * mib} {
		c.storeRelease(newRelease(t, name, strings.Repeat("x", size)))
		menus[name] = menuWith(name, "l")
	}
	menus["old, with other cuts"] = menuWith("old", "m")
	l, op := c.servers[len(c.servers)-1].leader.Load(), caller{ctx: ctx, who: "op"}

	// ask gives a command while the farm sets every menu up. Only farm-1 says how much room it has.
	ask := func(room int64, command func() error) error {
		beat := func() {
			for _, n := range c.site.Of(site.Farm) {
				_, _ = c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: n, Program: program.ID(), Ready: true, ReleaseRoom: room * int64(n.Index)})
				answers := map[string]string{}
				for _, version := range menus {
					answers[version] = ""
				}
				l.algorithms.farm.hear(nodeapi.MenuAnswers{Node: n.Name(), Program: program.ID(), Refusals: answers})
			}
		}
		beat()
		done := make(chan struct{})
		var beating sync.WaitGroup
		defer beating.Wait()
		defer close(done)
		beating.Go(func() {
			for ; pace.Sleep(ctx, 10*time.Millisecond); beat() {
				select {
				case <-done:
					return
				default:
				}
			}
		})
		return command()
	}
	check := func(when string, room int64, name string, u use, want string) {
		t.Helper()
		err := ask(room, func() error { return errOf(l.runnable(op, menus[name], u)) })
		if want == "" && err != nil || want != "" && (!errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "memory of farm-1,")) {
			t.Errorf("%s, the release %q gives %v, want %q", when, name, err, want)
		}
	}
	putInForce := func(name string) {
		must(durably(l, op, func(lg *ledger.Ledger, now time.Time) (any, error) { return lg.SwitchMenu("op", menus[name], now) }))
	}

	c.want(ask(5*mib, func() error { return errOf(l.prepareMenu(op, userapi.MenuRef{Version: menus["huge"]})) }), rpc.ErrConflict)
	if asked := l.algorithms.farm.wanted(); len(asked) > 0 {
		t.Errorf("the farm is asked to fetch %v", asked)
	}
	check("on a new site", 5*mib, "huge", inForce(0), tooSmall)
	check("on a farm of an earlier program", 0, "huge", inForce(0), "")
	putInForce("old")
	check("between fills", 5*mib, "new", inForce(0), "")
	check("for a move between fills", 5*mib, "new", forBacklog(0), tooFull)
	check("after an upgrade, between fills", 2*mib, "old", inForce(0), "")

	c.startRun()
	putInForce("old")
	check("under beam", 5*mib, "new", inForce(0), tooFull)
	check("under beam", 5*mib, "small", inForce(0), "")
	check("for a move", 5*mib, "new", forBacklog(0), tooFull)
	check("after an upgrade", 2*mib, "old, with other cuts", inForce(0), "")
	check("after an upgrade", 2*mib, "small", inForce(0), "")
	check("after an upgrade", 2*mib, "new", inForce(0), tooSmall)

	l.apply(func(lg *ledger.Ledger, now time.Time) {
		run, from, _ := lg.BacklogMenus(0)
		lg.MoveBacklog("op", run, from, menus["small"], now)
	})
	check("beside the release of a move", 7*mib, "new", inForce(0), tooFull)
}

func TestASmallFarmNodeStopsNoReleaseThatEnoughOthersCanHold(t *testing.T) {
	for small, refused := range map[int]bool{1: false, 2: false, 3: true} {
		var farm []*nodeapi.Heartbeat
		for i := range 20 {
			farm = append(farm, &nodeapi.Heartbeat{Node: site.Node{Role: site.Farm, Index: i}, ReleaseRoom: 9})
		}
		for _, beat := range farm[:small] {
			beat.ReleaseRoom = 4
		}
		if err := (releaseBytes{own: 5, all: 5}).checkFarm("v", farm); (err != nil) != refused {
			t.Errorf("with %d small nodes of 20, the release gives %v", small, err)
		}
	}
}

func TestADrainedFarmNodeHasNoSayInWhetherAReleaseCanRun(t *testing.T) {
	farm := []*nodeapi.Heartbeat{{Node: site.Node{Role: site.Farm}}, {Node: site.Node{Role: site.Farm, Index: 1}}}
	members := []ledger.Member{{Node: farm[0].Node}, {Node: farm[1].Node}}
	for drained, want := range []int{2, 1, 2} { // if all are drained, all get work
		for i := range drained {
			members[i].Drain.Until = time.Unix(1000, 0)
		}
		if left := withoutDrained(farm, members); len(left) != want || left[want-1] != farm[1] {
			t.Errorf("with %d nodes drained, %d count", drained, len(left))
		}
	}
}
