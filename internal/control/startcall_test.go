package control

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/internal/util/telemetry"
)

// keepBeating has nodes send heartbeats and take orders until stop is called. told is set just before a readout
// first tells control that it has the orders of a fill.
func (c *cluster) keepBeating(nodes ...site.Node) (stop func(), told *atomic.Bool) {
	return c.keepSaying(nodeapi.Heartbeat{Ready: true}, nodes...)
}

// keepSaying is keepBeating with another heartbeat than that of a ready node.
func (c *cluster) keepSaying(news nodeapi.Heartbeat, nodes ...site.Node) (stop func(), told *atomic.Bool) {
	ctx, cancel := context.WithCancel(c.Context())
	var beating sync.WaitGroup
	told = new(atomic.Bool)
	for _, n := range nodes {
		beating.Go(func() {
			beat, hasFill := news, false
			beat.Node, beat.Program = n, program.ID()
			for alive := true; alive; alive = pace.Sleep(ctx, 100*time.Millisecond) {
				told.CompareAndSwap(false, hasFill && n.Role == site.Readout)
				if orders := must(c.node.Heartbeat(c.Context(), beat)); orders != nil {
					beat.Seen, hasFill = orders.Version, orders.Fill != nil
				}
			}
		})
	}
	return func() { cancel(); beating.Wait() }, told
}

// nodesListen lets a start succeed, until stop is called.
func (c *cluster) nodesListen() (stop func()) {
	stop, _ = c.keepBeating(c.site.Nodes...)
	return stop
}

func (c *cluster) readyToStart() userapi.StartRun {
	request := userapi.StartRun{Menu: must(c.operator.PutMenu(c.Context(), "none", menu.None)).Version}
	for _, role := range site.Roles {
		c.beat(role, telemetry.Snapshot{})
	}
	return request
}

func TestAStartSucceedsOnlyOnceTheReadoutsHaveHeardOfIt(t *testing.T) {
	c := newCluster(t)
	request := c.readyToStart()
	stop, told := c.keepBeating(c.site.Nodes...)
	defer stop()
	if must(c.operator.StartRun(t.Context(), request)); !told.Load() {
		t.Error("the start has succeeded, and no readout has said that it knows of the run")
	}
}

func TestNoRunStartsOnTheLastHeartbeatOfAReadoutThatHasJustDied(t *testing.T) {
	c := newCluster(t)
	request := c.readyToStart()
	stop, _ := c.keepBeating(c.site.Nodes[1:]...)
	defer stop()
	if _, err := c.operator.StartRun(t.Context(), request); !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "readout-0") {
		t.Errorf("the start gives %v", err)
	}
}

func TestNoRunStartsOnTheLastHeartbeatsOfAFarmThatHasJustDied(t *testing.T) {
	c := newCluster(t)
	request := c.readyToStart()
	stop, _ := c.keepBeating(slices.Concat(c.site.Of(site.Readout), c.site.Of(site.Store))...)
	defer stop()
	if _, err := c.operator.StartRun(t.Context(), request); !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "farm-0") {
		t.Errorf("the start gives %v", err)
	}
}

func TestARefusedStartMasksNothing(t *testing.T) {
	for name, refusal := range map[string]error{"bad request": rpc.ErrInvalid, "stores not ready": rpc.ErrNotReady} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(s *site.Site) { s.AutoMask = &site.AutoMask{After: time.Second, AtMost: s.Boards()} })
			request, readouts := c.readyToStart(), c.site.Of(site.Readout)
			stop, _ := c.keepBeating(slices.Delete(slices.Clone(readouts), 1, 2)...)
			defer stop()
			c.servers[2].leader.Load().roster.hear(nodeapi.Heartbeat{Node: readouts[1]}, time.Now().Add(-time.Minute))
			for _, n := range c.site.Of(site.Farm) {
				must(c.node.Heartbeat(t.Context(), nodeapi.Heartbeat{Node: n, Program: program.ID(), Unreached: []int{1}}))
			}
			stopFarm, _ := c.keepSaying(nodeapi.Heartbeat{Unreached: []int{1}}, c.site.Of(site.Farm)...)
			defer stopFarm()
			stopStores, _ := c.keepSaying(nodeapi.Heartbeat{Ready: errors.Is(refusal, rpc.ErrInvalid)}, c.site.Of(site.Store)...)
			defer stopStores()
			if errors.Is(refusal, rpc.ErrInvalid) {
				request.External, request.Beam = true, []profile.Phase{{For: time.Second, Rate: 1}}
			} else {
				for _, n := range c.site.Of(site.Store) {
					must(c.node.Heartbeat(t.Context(), nodeapi.Heartbeat{Node: n, Program: program.ID()}))
				}
			}
			c.want(errOf(c.operator.StartRun(t.Context(), request)), refusal)
			if orders := must(c.node.Heartbeat(t.Context(), nodeapi.Heartbeat{Node: c.site.Nodes[0]})); !orders.Masked.Empty() {
				t.Errorf("the boards %s are masked", orders.Masked.Ranges())
			}
		})
	}
}
