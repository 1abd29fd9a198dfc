package control

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/store/syncstate"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/internal/util/telemetry"
)

// memory is a quorum.Store that a test can depose.
type memory struct {
	mu      sync.Mutex
	records map[string][]byte
	refuse  func(puts map[string][]byte) bool
}

func (m *memory) Load(_ context.Context, end string) (map[string][]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	loaded := maps.Clone(m.records)
	maps.DeleteFunc(loaded, func(key string, _ []byte) bool { return key >= end })
	return loaded, nil
}

func (m *memory) Get(_ context.Context, key string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.records[key], nil
}

func (m *memory) Commit(_ context.Context, puts map[string][]byte, deletes []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refuse != nil && m.refuse(puts) {
		m.refuse = nil
		return errors.New("deposed")
	}
	maps.Copy(m.records, puts)
	for _, key := range deletes {
		delete(m.records, key)
	}
	return nil
}

// cluster is three members on real sockets. The last leads first, and each one
// that is deposed hands over to the one before it.
type cluster struct {
	*testing.T
	site                   *site.Site
	store                  *memory
	servers                []*server
	node, operator, reader *nodeapi.Client
	syncStates             []*syncstate.State // of the stores, which report by themselves
	connections            atomic.Int64       // that the members have accepted
	storesHeld             sync.RWMutex       // the stores do not call while it is locked
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCluster(t *testing.T, adjust ...func(*site.Site)) *cluster {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 2, Farm: 2, Store: 2, Control: 3, Racks: 2}
	c := &cluster{T: t, site: sitefile.Local(sc, t.TempDir()).Site, store: &memory{records: map[string][]byte{}}}
	for _, change := range adjust {
		change(c.site)
	}
	c.want(credentials.Create(c.site.Credentials), nil)
	client := func(role credentials.Role) *nodeapi.Client {
		client := nodeapi.NewClient(c.site, must(credentials.Load(c.site.Credentials, role)), site.Node{})
		t.Cleanup(client.Close)
		return client
	}
	c.node, c.operator, c.reader = client(credentials.Node), client(credentials.Operator), client(credentials.Reader)

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var servers []*server
	for _, n := range c.site.Of(site.Control) {
		s := &server{site: c.site, node: n, log: slog.New(slog.DiscardHandler), hint: func() string { return "control-0" }}
		listener := countingListener{must(listen(n, must(credentials.Load(c.site.Credentials, credentials.Node)))), &c.connections}
		running.Go(func() { _ = s.serve(t.Context(), listener, func() []site.Node { return []site.Node{n} }) })
		servers = append(servers, s)
	}
	c.servers = servers
	running.Go(func() {
		for i := len(servers) - 1; i >= 0 && t.Context().Err() == nil; i-- {
			_ = servers[i].lead(t.Context(), c.store)
		}
	})
	for i, n := range c.site.Of(site.Store) {
		c.syncStates = append(c.syncStates, syncstate.New())
		reported := c.syncStates[i]
		running.Go(func() { storetest.Report(t.Context(), heldLedger{c.node, &c.storesHeld}, n, reported) })
	}
	return c
}

func (c *cluster) want(err, want error) {
	c.Helper()
	if !errors.Is(err, want) {
		c.Fatalf("got error %v, want %v", err, want)
	}
}

func (c *cluster) beat(role site.Role, metrics telemetry.Snapshot) {
	for _, n := range c.site.Of(role) {
		must(c.node.Heartbeat(c.Context(), nodeapi.Heartbeat{Node: n, Program: program.ID(), Ready: true, Metrics: metrics}))
	}
}

func (c *cluster) startRun() model.Run {
	for _, role := range site.Roles {
		c.beat(role, telemetry.Snapshot{})
	}
	none := must(c.operator.PutMenu(c.Context(), "none", menu.None))
	defer c.nodesListen()()
	return must(c.operator.StartRun(c.Context(), userapi.StartRun{Menu: none.Version}))
}

func TestEachCredentialMayDoOnlyItsPart(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	for _, change := range []func(*nodeapi.Client) error{
		func(c *nodeapi.Client) error { _, err := c.StartRun(ctx, userapi.StartRun{}); return err },
		func(c *nodeapi.Client) error { _, err := c.StopRun(ctx, 0); return err },
		func(c *nodeapi.Client) error { _, err := c.PutMenu(ctx, "none", menu.None); return err },
		func(c *nodeapi.Client) error { _, err := c.SwitchMenu(ctx, "a"); return err },
		func(c *nodeapi.Client) error { _, err := c.Scrub(ctx); return err },
		func(c *nodeapi.Client) error { _, err := c.Recover(ctx, userapi.Recover{}); return err },
		func(c *nodeapi.Client) error { return c.CloseBlock(ctx, userapi.CloseBlock{}) },
		func(c *nodeapi.Client) error { return c.HoldStageTwo(ctx, true) },
		func(c *nodeapi.Client) error { return c.SetStanding(ctx, "farm-0", model.Retired) },
		func(c *nodeapi.Client) error { return c.PutNote(ctx, userapi.Note{}) },
	} {
		c.want(change(c.reader), rpc.ErrForbidden)
	}
	for _, nodeCall := range []func(*nodeapi.Client) error{
		func(c *nodeapi.Client) error { _, err := c.Heartbeat(ctx, nodeapi.Heartbeat{}); return err },
		func(c *nodeapi.Client) error { _, err := c.ReportBlocks(ctx, nodeapi.BlockReport{}); return err },
		func(c *nodeapi.Client) error { _, err := c.StoreSync(ctx, nodeapi.StoreSync{}); return err },
		func(c *nodeapi.Client) error {
			_, err := c.Lease(ctx, nodeapi.LeaseRequest{Node: "farm-0"})
			return err
		},
		func(c *nodeapi.Client) error { _, err := c.Renew(ctx, []nodeapi.Renewal{{Lease: 1}}); return err },
		func(c *nodeapi.Client) error { return c.Commit(ctx, nodeapi.Commit{}) },
		func(c *nodeapi.Client) error { return c.Fail(ctx, nodeapi.Failure{}) },
	} {
		c.want(nodeCall(c.reader), rpc.ErrForbidden)
		c.want(nodeCall(c.operator), rpc.ErrForbidden)
	}
	if history := must(c.reader.History(ctx)); len(history) != 0 {
		t.Fatalf("something changed: %+v", history)
	}
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	for cause, err := range map[string]error{
		"at most 4096 bytes":         errOf(c.reader.Menu(ctx, strings.Repeat("a", 5000))),
		"bad.yaml":                   errOf(c.operator.PutMenu(ctx, "bad.yaml", []byte("nonsense: 1"))),
		"rate":                       errOf(c.operator.StartRun(ctx, userapi.StartRun{Rate: -1})),
		"rate of 1000000000 is over": errOf(c.operator.StartRun(ctx, userapi.StartRun{Rate: 1e9})),
		"have memory for":            errOf(c.operator.StartRun(ctx, userapi.StartRun{Beam: []profile.Phase{{For: time.Second, Rate: 50}}})),
		"no menu":                    errOf(c.operator.StartRun(ctx, userapi.StartRun{})),
		`needs a "version"`:          errOf(c.operator.SwitchMenu(ctx, "")),
		"no run":                     errOf(c.reader.Blocks(ctx, userapi.BlockQuery{Run: 1})),
		"farm-9":                     c.operator.SetStanding(ctx, "farm-9", model.Retired),
		"site file":                  errOf(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 5, Host: "h"}})),
	} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error that says %q", err, cause)
		}
	}
}

func errOf[T any](_ T, err error) error { return err }

func TestARunWaitsForItsNodesAndNamesThem(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	request := userapi.StartRun{Token: "once", Menu: must(c.operator.PutMenu(ctx, "none", menu.None)).Version}
	c.beat(site.Readout, telemetry.Snapshot{})
	c.beat(site.Store, telemetry.Snapshot{})
	stop, _ := c.keepBeating(slices.Concat(c.site.Of(site.Readout), c.site.Of(site.Store))...)
	defer stop()
	_, err := c.operator.StartRun(ctx, request)
	if c.want(err, rpc.ErrNotReady); err.Error() != "not ready: farm-0, farm-1" {
		t.Fatalf("got %q", err)
	}
	c.beat(site.Farm, telemetry.Snapshot{})
	stopFarm, _ := c.keepBeating(c.site.Of(site.Farm)...)
	defer stopFarm()
	run := must(c.operator.StartRun(ctx, request))
	if again := must(c.operator.StartRun(ctx, request)); again.Number != 1 || !again.Start.Equal(run.Start) {
		t.Fatalf("the repeat gave %+v, after %+v", again, run)
	}

	beat := nodeapi.Heartbeat{Node: c.site.Of(site.Readout)[0]}
	orders := must(c.node.Heartbeat(ctx, beat))
	if orders.Fill.Number != 1 || string(orders.Menus[orders.Menu].Text) != string(menu.None) {
		t.Fatalf("the orders are %+v", orders)
	}
	beat.Seen = orders.Version
	if orders = must(c.node.Heartbeat(ctx, beat)); orders != nil {
		t.Fatalf("orders came twice: %+v", orders)
	}
}

func TestNothingIsSaidToBeDoneUntilItIsCommitted(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	first := must(c.reader.Status(ctx)).Leader
	c.store.mu.Lock()
	c.store.refuse = func(puts map[string][]byte) bool { return bytes.Contains(puts["head"], []byte(`"held":true`)) }
	c.store.mu.Unlock()
	c.want(c.operator.HoldStageTwo(ctx, true), nil)
	if status := must(c.reader.Status(ctx)); !status.Backlog.Held || status.Leader == first {
		t.Fatalf("%s leads after %s, and held is %v", status.Leader, first, status.Backlog.Held)
	}
	if history := must(c.reader.History(ctx)); len(history) != 1 || !strings.HasPrefix(history[0].Who, "operator") {
		t.Fatalf("the history is %+v", history)
	}
}

func TestAWaitingFarmNodeGetsASegmentOnceItIsOnTwoRacks(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.startRun()
	tasks := make(chan *nodeapi.Task, 1)
	go func() {
		defer close(tasks)
		for {
			if task, err := c.node.Lease(ctx, nodeapi.LeaseRequest{Node: "farm-1"}); task != nil || err != nil {
				tasks <- task
				return
			}
		}
	}()
	offer := nodeapi.Offer{Segment: segment.ID{Name: 1, Bytes: 1}, Parts: []model.Part{{Fill: 1, IDs: ids.Of(ids.One(3))}}}
	c.syncStates[0].Sealed(offer.Segment, offer.Parts)
	for must(c.reader.Status(ctx)).Backlog.Offers == 0 {
		if len(tasks) > 0 {
			t.Fatal("one copy is enough for a task")
		}
	}
	c.syncStates[1].Sealed(offer.Segment, offer.Parts)
	if task := <-tasks; task == nil || task.Inputs[0].Segment != offer.Segment {
		t.Fatalf("the task is %+v", task)
	}
	if lost, err := c.node.Renew(ctx, []nodeapi.Renewal{{Lease: 1}, {Lease: 2}}); err != nil || !slices.Equal(lost, []uint64{1, 2}) {
		t.Errorf("of two leases that were never given, %v are lost: %v", lost, err)
	}
}

func TestStatusMergesTheNodesAndRaisesAlarms(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.startRun()
	metrics := telemetry.NewSet()
	metrics.Histogram("dimuon_mass_mev").Record(91_000, 3)
	c.beat(site.Farm, metrics.Snapshot())
	c.beat(site.Readout, telemetry.Snapshot{})
	metrics = telemetry.NewSet()
	metrics.Counter("events_in").Add(500)
	nodeapi.BlockLoss{Dead: ids.Set{{First: 10, End: 14}}}.Report(metrics, 1)
	c.beat(site.Readout, metrics.Report())
	c.want(c.operator.HoldStageTwo(ctx, true), nil)

	status := must(c.reader.Status(ctx))
	if n := status.Metrics.Histograms["dimuon_mass_mev"].Count(); n != 6 || status.Rates.Input <= 0 || status.DeadTimeEvents != 4 || len(status.Nodes) != 9 {
		t.Errorf("%d dimuons, in status %+v", n, status)
	}
	if a := status.Alarms; len(a) < 2 || a[0].Name != "dead_time" || a[len(a)-1].Name != "stage2_held" {
		t.Errorf("the alarms are %+v", a)
	}
}

func TestAReadoutThatNoDispatcherReachesRaisesAnAlarm(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	for uncalledS, want := range map[float64]bool{1: false, 6: true} {
		c.beat(site.Readout, telemetry.Snapshot{Gauges: map[string]float64{"uncalled_s": uncalledS}})
		alarms := must(c.reader.Status(t.Context())).Alarms
		if slices.ContainsFunc(alarms, func(a model.Alarm) bool {
			return a.Name == "readout_unreached" && strings.Contains(a.Message, "readout-0")
		}) != want {
			t.Errorf("after %v s without a call the alarms are %+v", uncalledS, alarms)
		}
	}
}

func TestNotesAreReplacedAndBounded(t *testing.T) {
	var n notes
	now, big := time.Unix(0, 0), make([]byte, userapi.MaxNoteBytes)
	for range 1000 {
		if err := n.put(userapi.Note{Topic: "a", Host: "h", Data: big}, now); err != nil {
			t.Fatal(err)
		}
	}
	var err error
	for host := 0; err == nil && host < 1000; host++ {
		err = n.put(userapi.Note{Topic: "b", Host: string(rune(host)), Data: big}, now)
	}
	if !errors.Is(err, rpc.ErrConflict) || len(n.get("a")) != 1 {
		t.Fatalf("got %v, with %d notes on the first topic", err, len(n.get("a")))
	}
	if err := n.put(userapi.Note{Topic: "c", Data: big}, now.Add(2*noteLife)); err != nil {
		t.Fatalf("old notes did not make room: %v", err)
	}
}
