package succession

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/syncstate"
)

const (
	ms = time.Millisecond
	// The beam has one event in each millisecond, from firstID on, and each readout has two boards.
	firstID, boardsEach = 5000, 2
)

// rig is a site of real Nodes and a real ledger, with a network that takes no
// time, and one builder that finishes at once each slice that the readouts can serve.
type rig struct {
	*testing.T
	now      time.Time
	machines []*machine
	ledger   *ledger.Ledger
	stores   []func() // each makes one store's call to the ledger
	down     bool     // control
	cut      map[[2]int]bool
	builder  builder
	built    []built
	// generated means that its runs are the synthetic detector's.
	generated bool
}

type built struct {
	wire.Assign
	run  uint32
	by   int
	late time.Duration // since its first collision
}

// machine is a readout's boards, buffer and disk.
type machine struct {
	*Node   // nil while it is killed
	disk    State
	diskErr error
	runs    map[uint32]*Progress
	seen    uint64
	due     []time.Time // by readout: the next call
	// stalled stops its marks, and skew is added to their IDs.
	stalled   bool
	deaf      bool // to control
	skew      uint64
	ordered   bool // marks that go back are refused
	spillFill float64
}

type builder struct {
	at       int
	link     *dispatch.Builder
	setup    *wire.Setup
	open     []wire.Assign
	cannot   string // a menu
	unlinked []int  // readouts that it cannot reach
}

func newRig(t *testing.T, readouts int) *rig {
	r := &rig{T: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), cut: map[[2]int]bool{}}
	for range readouts {
		r.machines = append(r.machines, &machine{runs: map[uint32]*Progress{}})
	}
	r.resetLedger()
	for i := range readouts {
		r.start(i)
	}
	return r
}

func (r *rig) resetLedger() {
	nodes := r.nodes()
	r.stores = nil
	for rack := range 2 { // they hold no results, but the ledger needs them for its own records
		store, files, replica := site.Node{Role: site.Store, Index: rack, Host: "h", Rack: rack}, syncstate.New(), new(mirrortest.Memory).Open()
		nodes, r.stores = append(nodes, store), append(r.stores, func() {
			request := files.Request()
			request.Node, request.Mirror = store, replica.Report()
			orders, err := r.ledger.StoreSync(request, r.now)
			r.must(err)
			files.Apply(request, orders)
			r.must(replica.Apply(orders.Mirror))
		})
	}
	var err error
	r.ledger, err = ledger.Open(ledger.Config{Nodes: nodes, NewID: r.now.String()}, nil, r.now)
	r.must(err)
	for range 3 {
		r.stepControl()
	}
	for _, version := range []string{"a", "b", "c"} {
		r.ledger.PutMenu("op", api.Menu{Version: version, Text: []byte(version)}, r.now)
	}
}

func (r *rig) stepControl() {
	for _, call := range r.stores {
		call()
	}
	r.ledger.Tick(r.now)
	r.ledger.Changes()
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) nodes() (nodes []site.Node) {
	for i := range r.machines {
		nodes = append(nodes, site.Node{Role: site.Readout, Index: i, Host: "h", Port: 100 * i, FirstBoard: boardsEach * i, Boards: boardsEach})
	}
	return nodes
}

func (r *rig) start(i int) {
	m, n := r.machines[i], len(r.machines)
	m.seen, m.due = 0, make([]time.Time, n)
	m.Node = New(r.now, Config{
		Self: i, Addr: r.nodes()[i].DataAddr(), Readouts: r.nodes(), Farm: 1, Boot: uint64(r.now.UnixMicro()), Buffers: m,
		Dispatch: dispatch.Config{Timing: dispatch.TimingFor(n, 2*time.Second), Readouts: n, EventBytes: 1000, SpillBytes: 1 << 30},
	}, m.disk)
}

func (r *rig) kill(i int) {
	if r.machines[i].Node = nil; r.builder.at == i {
		r.builder.link = nil
	}
}

func (r *rig) part(a int, others ...int) {
	for _, b := range others {
		r.cut[[2]int{a, b}], r.cut[[2]int{b, a}] = true, true
	}
}

// startRun starts a run under menu a, and goes on to its beam time 0.
func (r *rig) startRun() api.Run {
	run, err := r.ledger.StartRun("op", api.StartRun{Menu: "a", Block: time.Second, External: !r.generated}, nil, r.now)
	r.must(err)
	r.run(run.Start.Sub(r.now))
	return run
}

func (r *rig) stopRun() {
	_, err := r.ledger.StopRun("op", 0, r.now)
	r.must(err)
}

func (r *rig) setStanding(node string, standing api.Standing) {
	r.must(r.ledger.SetStanding("op", api.SetStanding{Node: node, Standing: standing}, r.now))
}

func (r *rig) switchMenu(version string) {
	_, err := r.ledger.SwitchMenu("op", version, r.now)
	r.must(err)
}

func (r *rig) mask(masked bool, boards ...int) api.Mask {
	mask, err := r.ledger.MaskBoards("op", api.MaskBoards{Boards: boards, Masked: masked}, boardsEach*len(r.machines), r.now)
	r.must(err)
	return mask
}

func (m *machine) Progress(run uint32, fromBlock uint64, count int) Progress {
	if m.runs[run] == nil {
		return Progress{}
	}
	p := *m.runs[run]
	rest := p.Boundaries[min(fromBlock, uint64(len(p.Boundaries))):]
	p.FromBlock, p.Boundaries, p.Released = fromBlock, slices.Clone(rest[:min(count, len(rest))]), p.Released.Clone()
	p.Load.SpillFill = m.spillFill
	if m.ordered && m.skew > 0 && len(m.runs[run].Boundaries) > 3 { // nobody releases what it has under IDs to come
		p.Load = dispatch.Load{Oldest: p.Released.Span().End, Age: time.Second, MemoryFill: 1}
	}
	return p
}

func (m *machine) Free(run uint32, released, _ ids.Set) {
	if p := m.runs[run]; p != nil {
		p.Released.AddSet(released)
	}
}

// mark moves a run's marks up to the present. One that is past its stop goes back to it.
func (m *machine) mark(run Run, now time.Time) {
	if m.runs[run.Number] == nil {
		m.runs[run.Number] = &Progress{}
	}
	p, at := m.runs[run.Number], now.Sub(run.Start)
	if at < 0 || p.Ended || m.stalled {
		return
	}
	if stop := time.Duration(run.StopBlock) * run.Block; stop != 0 && at >= stop {
		at, p.Ended, p.Boundaries = stop, true, p.Boundaries[:min(len(p.Boundaries), int(run.StopBlock))]
	}
	idAt := func(at time.Duration) uint64 { return firstID + uint64(at/ms) + m.skew }
	if m.ordered && idAt(at) < p.NextID {
		return
	}
	for block := len(p.Boundaries); time.Duration(block)*run.Block <= at; block++ {
		p.Boundaries = append(p.Boundaries, idAt(time.Duration(block)*run.Block))
	}
	p.NextID, p.Filled, p.BeamNs = idAt(at), idAt(at), int64(at)
}

func (r *rig) run(d time.Duration) {
	for until := r.now.Add(d); r.now.Before(until); {
		r.now = r.now.Add(dispatch.TickEvery)
		for i, m := range r.machines {
			if m.Node != nil {
				r.step(i, m)
			}
		}
		if r.build(); !r.down {
			r.stepControl()
		}
	}
}

func (r *rig) step(i int, m *machine) {
	if orders := r.ledger.Orders(); !r.down && !m.deaf && orders.Version != m.seen {
		m.seen = orders.Version
		m.Obey(r.now, overWire(r, *orders))
	}
	state, _ := m.State()
	for _, run := range state.Runs {
		m.mark(run, r.now)
	}
	if m.Saved(state, m.diskErr); m.diskErr == nil {
		m.disk = state
	}
	m.Step(r.now)
	r.deliver(i)
	for to, peer := range r.machines {
		if to == i || peer.Node == nil || r.cut[[2]int{i, to}] || r.now.Before(m.due[to]) {
			continue
		}
		if call, next, due := m.CallFor(r.now, to); due {
			m.due[to] = r.now.Add(next)
			m.Hear(r.now, to, overWire(r, peer.Answer(r.now, overWire(r, call))))
			r.deliver(to)
			r.deliver(i)
		}
	}
	if report, due := m.BlockReport(r.now); due && !r.down && !m.deaf {
		if lacking, err := r.ledger.ReportBlocks(report, r.now); err == nil {
			m.Reported(report.Run, lacking)
		}
	}
}

func overWire[T any](r *rig, sent T) (received T) {
	text, err := json.Marshal(sent)
	r.must(err)
	r.must(json.Unmarshal(text, &received))
	return received
}

func (r *rig) deliver(from int) {
	b, out := &r.builder, r.machines[from].Output()
	if w := out.Reopen; w != nil && r.machines[from].runs[w.Run].NextID == w.NextID {
		r.machines[from].runs[w.Run] = &Progress{}
	}
	if out.CallAll {
		clear(r.machines[from].due)
	}
	for _, m := range out.Messages {
		switch {
		case m.To != b.link:
		case m.Close:
			b.link = nil
		case m.Setup != nil:
			b.setup = m.Setup
		case !m.Cancel:
			b.open = append(b.open, m.Assign)
		}
	}
}

// build has the builder find the dispatcher, and end every attempt that it has.
func (r *rig) build() {
	b := &r.builder
	m := r.machines[b.at]
	if b.link != nil && slices.Contains(b.unlinked, b.at) {
		m.Leave(r.now, b.link)
		b.link = nil
	}
	switch {
	case m.Node == nil || slices.Contains(b.unlinked, b.at):
		b.at = (b.at + 1) % len(r.machines)
		return
	case b.link == nil:
		if b.link, b.open = m.Join(r.now, "farm-0", 1<<20), nil; b.link == nil {
			b.at = m.Dispatcher(r.now)
			return
		}
		r.deliver(b.at)
	}
	var obstacles wire.Obstacles
	report := wire.Report{Credit: 100}
	if b.setup.Menus[b.cannot] != nil {
		obstacles.Menus, report.Credit = []string{b.cannot}, 0
	}
	for i, other := range r.machines {
		if other.Node == nil || slices.Contains(b.unlinked, i) {
			if obstacles.Unreached = append(obstacles.Unreached, i); !slices.Contains(b.setup.Skipped, i) {
				report.Credit = 0
			}
		}
	}
	b.open = slices.DeleteFunc(b.open, func(a wire.Assign) bool {
		result, over := r.try(a, report.Credit > 0)
		if over {
			report.Results = append(report.Results, result)
		}
		return over
	})
	m.Hinder(b.link, obstacles)
	m.Report(r.now, b.link, report)
	r.deliver(b.at)
}

func (r *rig) try(a wire.Assign, able bool) (result wire.Result, over bool) {
	run := r.builder.setup.Run
	for i, m := range r.machines {
		if !able || slices.Contains(a.Skip, i) {
			continue
		}
		if m.Node == nil {
			able = false
		} else if state, _ := m.State(); state.Fence(run, a.Range, m.Progress(run, 0, 0).NextID >= a.Range.End) != wire.Sent {
			able = false
		}
	}
	if !able {
		return wire.Result{Attempt: a.Attempt, Ending: wire.Dropped}, true
	}
	if r.builder.setup.Menus[a.Setting.Menu] == nil {
		r.Fatalf("%v has menu %q, which the builder was not sent", a.Range, a.Setting.Menu)
	}
	r.built = append(r.built, built{a, run, r.builder.at, a.Age})
	return wire.Result{Attempt: a.Attempt, Ending: wire.Durable, Bytes: 1000 * int(a.Range.Len())}, true
}

// ids is those of a run that were built in slices that are wanted.
func (r *rig) ids(run uint32, want func(built) bool) (s ids.Set) {
	for _, b := range r.built {
		if b.run == run && want(b) {
			s.Add(b.Range)
		}
	}
	return s
}

func all(built) bool { return true }

func without(readout int) func(built) bool {
	return func(b built) bool { return slices.Contains(b.Skip, readout) }
}

func (r *rig) dispatchers() (list []int) {
	for i, m := range r.machines {
		if m.Node != nil && m.Dispatching() {
			list = append(list, i)
		}
	}
	return list
}

func (r *rig) wantDispatchers(want ...int) {
	if r.Helper(); !slices.Equal(r.dispatchers(), want) {
		r.Fatalf("readouts %v dispatch, and %v should", r.dispatchers(), want)
	}
}

// finish stops a run, and checks that the ledger has just the IDs that were built, each in its own block.
func (r *rig) finish(number uint32) ids.Range {
	r.Helper()
	r.stopRun()
	r.run(3 * time.Second)
	if open := r.ledger.Orders().Open; len(open) > 0 {
		r.Fatalf("run %d has not ended", open[0].Number)
	}
	page, err := r.ledger.Blocks(api.BlockQuery{Run: number})
	r.must(err)
	span := ids.Range{First: firstID, End: firstID}
	for _, b := range page.Blocks {
		if span.End = b.End; b.First != firstID+1000*b.Block {
			r.Errorf("block %d has %v", b.Block, b.Range())
		}
	}
	if got := r.ids(number, all); !slices.Equal(got, ids.Of(span)) {
		r.Errorf("run %d has %v, and %v were built", number, span, got)
	}
	if misplaced := r.ids(number, func(b built) bool {
		return (b.Range.First-firstID)/1000 != b.Block || (b.Range.End-1-firstID)/1000 != b.Block
	}); len(misplaced) > 0 {
		r.Errorf("%v were built as part of another block", misplaced)
	}
	return span
}

func (r *rig) wantAllWhole(run uint32) {
	r.Helper()
	if partial := r.ids(run, func(b built) bool { return len(b.Skip) > 0 }); len(partial) > 0 {
		r.Errorf("%v were built without a readout", partial)
	}
}
