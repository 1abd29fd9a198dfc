package stagetwo

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

type toy = menutest.Event

var (
	wanted = toy{Pt: []float64{30}}
	dud    = toy{Pt: []float64{15}}

	saved    = parcel.Outcome{Reason: parcel.Saved, Passed: menutest.Hard, Fired: menutest.Hard, Streams: menutest.Physics}
	failed   = parcel.Outcome{Reason: parcel.Stage2, Passed: menutest.Hard}
	rejected = parcel.Outcome{Reason: parcel.Stage1}
)

// node is stage two on real stores, under a ledger that the test plays.
type node struct {
	t        *testing.T
	cluster  *storetest.Cluster
	stores   *storeclient.Client
	menu     *menu.Menu
	metrics  *telemetry.Set
	tasks    map[bool]chan *nodeapi.Task // by Suspects
	answers  chan any                    // a Commit or a Failure
	serial   uint64
	renewed  atomic.Bool // and so told that the lease is lost, if revoke is set
	revoke   atomic.Bool
	progress atomic.Uint64
}

func (n *node) Lease(ctx context.Context, request nodeapi.LeaseRequest) (*nodeapi.Task, error) {
	select {
	case task := <-n.tasks[request.Suspects]:
		return task, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *node) RenewPeriod() time.Duration { return nodeapi.RenewPeriod }

func (n *node) Renew(_ context.Context, renewals []nodeapi.Renewal) ([]uint64, error) {
	n.progress.Store(renewals[0].Progress)
	if n.renewed.Store(true); n.revoke.Load() {
		return []uint64{renewals[0].Lease}, nil
	}
	return nil, rpc.ErrUnavailable // which must not stop the work
}

func (n *node) Commit(_ context.Context, c nodeapi.Commit) error { n.answers <- c; return nil }
func (n *node) Fail(_ context.Context, f nodeapi.Failure) error  { n.answers <- f; return nil }

func (n *node) TryMenus(ctx context.Context, _ nodeapi.MenuAnswers) ([]string, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n *node) Menu(_ context.Context, version string) (model.Menu, error) {
	if version == n.menu.Version {
		return model.Menu{Text: n.menu.Text}, nil
	}
	return model.Menu{Text: []byte(menutest.Text + "algorithms: {toy_sum: 2}")}, nil
}

// start runs the node farm-0.
func start(t *testing.T) *node {
	t.Parallel()
	n := &node{t: t, cluster: storetest.Start(t, 3), menu: menutest.Parse(t, menutest.Text), tasks: map[bool]chan *nodeapi.Task{false: make(chan *nodeapi.Task), true: make(chan *nodeapi.Task)}, answers: make(chan any, 8)}
	n.stores, n.metrics = n.cluster.Client(), telemetry.NewSet()
	ended := make(chan error)
	go func() {
		ended <- Run(t.Context(), Config{Node: site.Node{Role: site.Farm}, Control: n, Stores: n.stores, Workers: 2, Metrics: n.metrics, StageOne: preparer(nil)})
	}()
	t.Cleanup(func() { n.check(<-ended) })
	return n
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// built is a builder's parcel for a range: events parked for a reason, and the rest rejected.
func (n *node) built(fill ids.Fill, block uint64, r ids.Range, reason parcel.Reason, events map[uint64]toy) *parcel.Parcel {
	p := &parcel.Parcel{Sheet: parcel.Sheet{Fill: fill, Block: block, Setting: parcel.Setting{Menu: n.menu.Version}}}
	for id := range each(ids.Of(r)) {
		v := parcel.Verdict{Range: ids.One(id), Outcome: rejected}
		if e, ok := events[id]; ok {
			v.Outcome, v.Held = parcel.Outcome{Reason: reason}, true
			p.Events = append(p.Events, parcel.Stored{ID: id, Data: e.Bytes(fill, id)})
		}
		p.Sheet.Add(v)
	}
	return p
}

func (n *node) put(parcels ...*parcel.Parcel) model.Source {
	n.serial++
	id, stores, err := n.stores.Put(n.t.Context(), segment.Result, n.serial, func(add func(*parcel.Parcel) error) (err error) {
		for i := 0; i < len(parcels) && err == nil; i++ {
			err = add(parcels[i])
		}
		return err
	})
	n.check(err)
	return model.Source{Segment: id, Stores: stores}
}

// do gives out a task and returns the node's answer, which must be an Answer.
func do[Answer nodeapi.Commit | nodeapi.Failure](n *node, task nodeapi.Task) Answer {
	n.t.Helper()
	n.serial++
	task.Lease = n.serial
	n.tasks[task.Suspects] <- &task
	got := <-n.answers
	answer, ok := got.(Answer)
	if !ok {
		n.t.Fatalf("the task ended with %T %+v", got, got)
	}
	return answer
}

func toJudge(source model.Source) nodeapi.Task {
	return nodeapi.Task{Kind: nodeapi.Judge, Inputs: []model.Source{source}}
}

// suspectsOf is the task that follows a commit with suspects.
func suspectsOf(c nodeapi.Commit, crashes ...nodeapi.Crash) nodeapi.Task {
	return nodeapi.Task{Kind: nodeapi.Judge, Inputs: []model.Source{{Segment: c.Segment, Stores: c.Stores}}, Suspects: true, Crashes: crashes}
}

// output is a committed segment, as read from a store.
type output struct {
	t      *testing.T
	sheets []parcel.Sheet
	order  []uint64
	events map[nodeapi.EventRef][]byte
}

func (n *node) read(c nodeapi.Commit) output {
	o := output{t: n.t, events: map[nodeapi.EventRef][]byte{}}
	var err error
	o.sheets, err = n.stores.Sheets(n.t.Context(), c.Segment, c.Stores)
	n.check(err)
	n.check(n.stores.Scan(n.t.Context(), c.Segment, c.Stores, nil, func(fill ids.Fill, e parcel.Stored) error {
		o.order, o.events[nodeapi.EventRef{Fill: fill, ID: e.ID}] = append(o.order, e.ID), slices.Clone(e.Data)
		return nil
	}))
	return o
}

// expect checks an event's verdict, and its bytes if there should be any.
func (o output) expect(fill ids.Fill, id uint64, outcome parcel.Outcome, late bool, data []byte) {
	o.t.Helper()
	var got []parcel.Verdict
	for _, s := range o.sheets {
		if v, ok := s.Find(id); ok && s.Fill == fill {
			got = append(got, v)
		}
	}
	if len(got) != 1 || got[0].Outcome != outcome || got[0].Late != late || got[0].Held != (data != nil) {
		o.t.Errorf("event %d of run %d has verdicts %#v", id, fill, got)
	}
	if !bytes.Equal(o.events[nodeapi.EventRef{Fill: fill, ID: id}], data) {
		o.t.Errorf("event %d of run %d has the wrong bytes", id, fill)
	}
}

func span(first, end uint64) ids.Range { return ids.Range{First: first, End: end} }

func TestJudgeDecidesWhatTheSegmentWon(t *testing.T) {
	n := start(t)
	poison := toy{Pt: []float64{30}, Fault: menutest.Panic}
	quarantine := n.built(1, 1, span(40, 42), parcel.Incomplete, map[uint64]toy{40: {}, 41: {}})
	quarantine.Sheet.Provisional = true
	source := n.put(
		n.built(1, 0, span(10, 20), parcel.Unjudged, map[uint64]toy{11: wanted, 12: dud, 13: {}, 14: poison}),
		n.built(1, 0, span(0, 10), parcel.Parked, map[uint64]toy{1: wanted, 2: dud, 5: {Fault: menutest.Exit}}),
		quarantine,
		n.built(1, 1, span(41, 43), parcel.Parked, map[uint64]toy{41: wanted}),
		n.built(1, 1, span(41, 43), parcel.Parked, map[uint64]toy{41: dud}),
		n.built(2, 0, span(0, 10), parcel.Suspect, map[uint64]toy{1: dud, 5: wanted}),
	)
	source.Lost = map[ids.Fill]ids.Set{1: {span(4, 7)}}
	n.cluster.Stop(slices.IndexFunc(n.cluster.Nodes, func(s site.Node) bool { return s.Name() == source.Stores[0] }))

	commit := do[nodeapi.Commit](n, toJudge(source))
	want := []model.Part{
		{Fill: 1, Block: 0, IDs: ids.Set{span(0, 4), span(7, 20)}}, {Fill: 1, Block: 1, IDs: ids.Set{span(40, 43)}}, {Fill: 2, IDs: ids.Set{span(0, 10)}},
	}
	if !reflect.DeepEqual(commit.Parts, want) || commit.Segment.Kind != segment.Result || commit.Segment.Name != commit.Lease {
		t.Errorf("committed %+v", commit)
	}
	o := n.read(commit)
	o.expect(1, 0, rejected, false, nil)
	o.expect(1, 1, saved, false, wanted.Bytes(1, 1))
	o.expect(1, 2, failed, false, nil)
	o.expect(1, 11, saved, true, wanted.Bytes(1, 11))
	o.expect(1, 12, failed, true, nil)
	o.expect(1, 13, rejected, true, nil)
	o.expect(1, 14, parcel.Outcome{Reason: parcel.Suspect, Failed: menutest.Hard.Union(menutest.Soft)}, true, poison.Bytes(1, 14))
	o.expect(1, 40, parcel.Outcome{Reason: parcel.Incomplete}, false, toy{}.Bytes(1, 40))
	o.expect(1, 41, saved, false, wanted.Bytes(1, 41))
	if len(o.order) != 7 || !reflect.DeepEqual(commit.Suspects, []model.Part{{Fill: 1, IDs: ids.Set{span(14, 15)}}, {Fill: 2, IDs: ids.Set{span(1, 2), span(5, 6)}}}) {
		t.Errorf("the result holds events %v, and its suspects are %v", o.order, commit.Suspects)
	}
	o = n.read(do[nodeapi.Commit](n, suspectsOf(commit, nodeapi.Crash{EventRef: nodeapi.EventRef{Fill: 1, ID: 14}, Nodes: []string{"farm-1"}})))
	o.expect(1, 14, parcel.Outcome{Reason: parcel.Debug, Failed: menutest.Hard.Union(menutest.Soft)}, false, poison.Bytes(1, 14))
	o.expect(2, 1, failed, true, nil)
	o.expect(2, 5, saved, true, wanted.Bytes(2, 5))
}

// Rule 6, and field reports 4 and 5.
func TestDebugNeedsTwoNodes(t *testing.T) {
	for name, fault := range map[string]menutest.Fault{"exit": menutest.Exit, "hang": menutest.Sleep} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			killer, event := toy{Pt: []float64{30}, Fault: fault, InStageTwo: true}, nodeapi.EventRef{Fill: 1, ID: 3}
			first := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{2: wanted, 3: killer, 4: dud}))))
			o := n.read(first) // its neighbours do not wait
			o.expect(1, 2, saved, false, wanted.Bytes(1, 2))
			o.expect(1, 3, parcel.Outcome{Reason: parcel.Suspect}, false, killer.Bytes(1, 3))
			o.expect(1, 4, failed, false, nil)
			for _, task := range []nodeapi.Task{suspectsOf(first), suspectsOf(first, nodeapi.Crash{EventRef: event, Nodes: []string{"farm-0"}})} {
				if failure := do[nodeapi.Failure](n, task); !slices.Equal(failure.Crashes, []nodeapi.EventRef{event}) {
					t.Errorf("one node reported %+v", failure)
				}
			}
			second := do[nodeapi.Commit](n, suspectsOf(first, nodeapi.Crash{EventRef: event, Nodes: []string{"farm-1"}}))
			o = n.read(do[nodeapi.Commit](n, nodeapi.Task{
				Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 9, Menu: n.menu.Version}, Inputs: append(suspectsOf(first).Inputs, suspectsOf(second).Inputs...),
			}))
			o.expect(1, 2, saved, false, wanted.Bytes(1, 2))
			o.expect(1, 3, parcel.Outcome{Reason: parcel.Debug, TimedOut: fault == menutest.Sleep, Passed: menutest.Hard, Failed: menutest.Hard}, false, killer.Bytes(1, 3))
			if fault == menutest.Sleep && n.progress.Load() < 10 {
				t.Errorf("waiting out a hang showed progress %d, so the lease would be lost", n.progress.Load())
			}
		})
	}
}

func TestOneCrashElsewhereSendsNothingToDebug(t *testing.T) {
	n := start(t)
	first := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Suspect, map[uint64]toy{4: dud}))))
	n.read(do[nodeapi.Commit](n, suspectsOf(first, nodeapi.Crash{EventRef: nodeapi.EventRef{Fill: 1, ID: 4}, Nodes: []string{"farm-1"}}))).expect(1, 4, failed, true, nil)
}

func TestLostLeaseEndsTheWorkInSilence(t *testing.T) {
	n := start(t)
	n.revoke.Store(true)
	source := n.put(n.built(1, 0, span(0, 9), parcel.Suspect, map[uint64]toy{3: {Fault: menutest.Sleep}}))
	for range 2 { // the last is taken only when the runner has given up
		task := suspectsOf(nodeapi.Commit{Segment: source.Segment, Stores: source.Stores})
		n.tasks[task.Suspects] <- &task
	}
	time.Sleep(nodeapi.RenewPeriod / 2)
	if !n.renewed.Load() || len(n.answers) > 0 {
		t.Errorf("renewed: %v; answers: %d", n.renewed.Load(), len(n.answers))
	}
}

func TestTasksThatCannotBeDoneAreGivenBack(t *testing.T) {
	n := start(t)
	foreign, hollow := n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: wanted}), n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: wanted})
	foreign.Sheet.Menu, hollow.Events = "0123456789abcdef", nil
	result := n.built(1, 0, span(0, 9), 0, nil)
	result.Sheet.Add(parcel.Verdict{Range: span(9, 10), Outcome: saved, Held: true})
	for want, task := range map[string]nodeapi.Task{
		"but their segments gave 0": {Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 10, Menu: n.menu.Version}, Inputs: []model.Source{n.put(result)}},
		"which this binary lacks":   toJudge(n.put(foreign)),
		"does not hold it":          toJudge(n.put(hollow)),
		"no final verdict on [9,10)": {
			Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 10, Menu: n.menu.Version}, Inputs: []model.Source{n.put(n.built(1, 0, span(0, 9), 0, nil))},
		},
		"has two verdicts": {
			Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 10, Menu: n.menu.Version},
			Inputs: []model.Source{n.put(n.built(1, 0, span(0, 5), 0, nil)), n.put(n.built(1, 0, span(4, 9), 0, nil))},
		},
	} {
		if failure := do[nodeapi.Failure](n, task); !strings.Contains(failure.Reason, want) || len(failure.Crashes) > 0 || (failure.Menu != "") != strings.Contains(want, "lacks") {
			t.Errorf("got %+v, want %q", failure, want)
		}
	}
}

func TestAnArchiveLeavesOutWhatItsInputsHaveLost(t *testing.T) {
	n := start(t)
	old := n.put(n.built(1, 0, span(0, 9), 0, nil))
	old.Lost = map[ids.Fill]ids.Set{1: {span(4, 9)}}
	task := nodeapi.Task{Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 9, Menu: n.menu.Version}, Inputs: []model.Source{old, n.put(n.built(1, 0, span(4, 9), 0, nil))}}
	if commit := do[nodeapi.Commit](n, task); commit.Counts.Events() != 9 {
		t.Errorf("committed %+v", commit)
	}
}

func TestArchiveMergesInIDOrder(t *testing.T) {
	for name, size := range map[string]struct{ padding, sheets int }{"one sheet": {0, 1}, "too large for one parcel": {60000, 2}} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			big, all := toy{Pt: []float64{30}, Padding: size.padding}, map[uint64]toy{}
			for id := range uint64(1000) {
				all[id] = big
			}
			var halves [2][]*parcel.Parcel
			for i := range uint64(10) {
				halves[i%2] = append(halves[i%2], n.built(1, i/7, span(100*i, 100*i+100), parcel.Parked, all))
			}
			task := nodeapi.Task{Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 700, Menu: n.menu.Version}, Gone: ids.Set{span(0, 100)}}
			for _, parcels := range [][]*parcel.Parcel{halves[1], halves[0][1:], {n.built(2, 0, span(0, 700), parcel.Parked, map[uint64]toy{200: wanted})}} {
				result := do[nodeapi.Commit](n, toJudge(n.put(parcels...)))
				task.Inputs = append(task.Inputs, model.Source{Segment: result.Segment, Stores: result.Stores})
			}
			commit := do[nodeapi.Commit](n, task)
			if c := commit.Counts; c.Saved != 600 || c.DeadTime != 100 || c.Events() != 700 || !reflect.DeepEqual(commit.Parts, []model.Part{{Fill: 1, IDs: ids.Set{span(0, 700)}}}) {
				t.Errorf("committed %+v", commit)
			}
			o := n.read(commit)
			if len(o.sheets) != size.sheets || len(o.order) != 600 || !slices.IsSorted(o.order) {
				t.Errorf("%d sheets, and events %v", len(o.sheets), o.order)
			}
			o.expect(1, 99, parcel.Outcome{Reason: parcel.DeadTime}, false, nil)
			for id := range each(ids.Set{span(100, 700)}) {
				o.expect(1, id, saved, false, big.Bytes(1, id))
			}
		})
	}
}

func TestABlockWithTwoLevelsIsArchivedAsTwoShares(t *testing.T) {
	n := start(t)
	events := map[uint64]toy{1: wanted, 4: wanted, 8: wanted}
	middle := n.built(1, 0, span(3, 5), parcel.Parked, events)
	middle.Sheet.Level = 1
	result := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 3), parcel.Parked, events), middle, n.built(1, 0, span(5, 9), parcel.Parked, events))))
	commit := do[nodeapi.Commit](n, nodeapi.Task{
		Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 9, Menu: n.menu.Version, Level: 1},
		Inputs: []model.Source{{Segment: result.Segment, Stores: result.Stores}},
	})
	if s := commit.Shares; len(s) != 2 || s[0].Level != 0 || s[0].Counts.Events() != 7 || s[1].Level != 1 || commit.Counts.Saved != 3 {
		t.Errorf("committed %+v", commit)
	}
	o := n.read(commit)
	for id := range events {
		o.expect(1, id, saved, false, wanted.Bytes(1, id))
	}
}

func (n *node) PayloadsOf(context.Context, string) (conditions.Sets, error) {
	return conditions.Sets{}, nil
}
