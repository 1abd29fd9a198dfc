package host

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	readout "valmont.example/kestrel/internal/readout/follower"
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
	machines []*machine // the readouts, and then any farm nodes
	readouts int
	ledger   *ledger.Ledger
	config   ledger.Config
	records  map[string][]byte // that the ledger has stored
	stores   []func()          // each makes one store's call to the ledger
	down     bool              // control
	cut      map[[2]int]bool
	rejects  bool // cut links are answered by a firewall
	builder  builder
	built    []built
	// generated means that its runs are the synthetic detector's.
	generated bool
}

type built struct {
	wire.Assign
	fill ids.Fill
	by   int
	late time.Duration // since its first collision
}

// machine is a readout with its boards, buffer and disk, or a farm node that may host.
type machine struct {
	*Node   // nil while it is killed
	duty    *readout.Follower
	disk    readout.State
	diskErr error
	amend   func(*wire.FillStatus) // changes its answers, if it is set
	boot    model.Boot             // of its kernel, if the test gives one
	// relays, if it is set, gives its answer for a late fill that it does not hold.
	relays func(*model.LateFill) wire.FillStatus
	// While diskHangs, a write of the state in written does not return.
	diskHangs, writing bool
	written            readout.State
	fills              map[ids.Fill]*wire.FillProgress
	told               map[ids.Fill]eventindex.Told // as in the journals
	seen               uint64
	due                []time.Time // by readout: the next call
	stepAt             time.Time
	// frozen stops its process whenever it returns true, and delay is how long its calls take.
	frozen  func() bool
	delay   time.Duration
	answers []answer
	// stalled stops its marks, and skew is added to their IDs.
	stalled    bool
	deaf       bool // to control
	skew       uint64
	ordered    bool // marks that go back are refused
	spillFill  float64
	memoryFill float64
	void       ids.Range
	elsewhere  ids.Set // as in a wire.FillStatus
	babbles    bool    // its memory is always full
	// early is how far its marks' beam time is ahead, and slowed is by how many times it is slower than the clock, less one.
	early, slowed time.Duration
}

type answer struct {
	at     time.Time
	from   int
	status wire.Status
}

type builder struct {
	at       int
	link     *dispatch.Builder
	setup    *wire.Setup
	open     []wire.Assign
	heard    time.Time
	cannot   string // a menu
	unlinked []int  // machines that it cannot reach
	// While it is held, its attempts do not end. Each of its reports has the laggards and the fill.
	held       bool
	laggards   []wire.Laggard
	bufferFill float64

	heedsCancels bool
}

func newRig(t *testing.T, readouts int) *rig { return newSite(t, readouts, 0) }

// newSite has farm nodes too, which are the machines after the readouts. The rig's builder runs on none of them.
func newSite(t *testing.T, readouts, farmNodes int) *rig {
	r := &rig{T: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), cut: map[[2]int]bool{}, readouts: readouts}
	for range readouts + farmNodes {
		r.machines = append(r.machines, &machine{fills: map[ids.Fill]*wire.FillProgress{}, told: map[ids.Fill]eventindex.Told{}})
	}
	r.resetLedger()
	for i := range r.machines {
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
	r.config, r.records = ledger.Config{Nodes: nodes, NewID: r.now.String()}, map[string][]byte{}
	r.elect()
	for range 3 {
		r.stepControl()
	}
	for _, version := range []string{"a", "b", "c"} {
		r.ledger.PutMenu("op", model.Menu{Version: version, Text: []byte(version)}, r.now)
	}
}

func (r *rig) stepControl() {
	for _, call := range r.stores {
		call()
	}
	r.ledger.Tick(r.now)
	puts, deletes := r.ledger.Changes()
	maps.Copy(r.records, puts)
	for _, key := range deletes {
		delete(r.records, key)
	}
}

// elect gives control a new leader.
func (r *rig) elect() {
	var err error
	r.ledger, err = ledger.Open(r.config, maps.Clone(r.records), r.now)
	r.must(err)
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) nodes() (nodes []site.Node) {
	for i := range r.machines {
		node := site.Node{Role: site.Readout, Index: i, Host: "h", Port: 100 * i, FirstBoard: boardsEach * i, Boards: boardsEach}
		if i >= r.readouts {
			node = site.Node{Role: site.Farm, Index: i - r.readouts, Host: "h", Port: 100 * i, Rack: i - r.readouts}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// farmOf is a site file's farm nodes, of which the rig's builder is the last.
func farmOf(count int) (farm []site.Node) {
	for i := range count {
		farm = append(farm, site.Node{Role: site.Farm, Index: 100 - i})
	}
	return farm
}

func (r *rig) start(i int) {
	m, n := r.machines[i], r.readouts
	m.seen, m.due, m.stepAt, m.answers = 0, make([]time.Time, n), r.now, nil
	m.Node = New(r.now, Config{
		Self: r.nodes()[i], Readouts: r.nodes()[:n], Farm: farmOf(1), Boot: uint64(r.now.UnixMicro()) + uint64(i)<<56,
		Dispatch: dispatch.Config{Timing: timing.For(n, 2*time.Second), Readouts: n, EventBytes: 1000, SpillBytes: 1 << 30},
	})
	if i < n {
		m.duty = readout.New(r.now, readout.Config{Self: m.Self, Calls: m.calls, Buffer: 2 * time.Second, Buffers: m, Boot: m.boot}, m.disk)
		m.Adopt(r.now, &m.disk.Orders)
	}
}

func (r *rig) kill(i int) {
	for to, m := range r.machines[:r.readouts] {
		if m.Node != nil && !r.cut[[2]int{i, to}] {
			m.duty.HungUp(wire.CandidateOf(r.nodes()[i]))
		}
	}
	if r.machines[i].Node = nil; r.builder.at == i {
		r.builder.link = nil
	}
}

// running reports whether a machine's process is running at this moment.
func (m *machine) running() bool { return m.Node != nil && (m.frozen == nil || !m.frozen()) }

func (r *rig) part(a int, others ...int) {
	for _, b := range others {
		r.cut[[2]int{a, b}], r.cut[[2]int{b, a}] = true, true
	}
}

// startRun starts a run under menu a, and goes on to its beam time 0.
func (r *rig) startRun() model.Run {
	run, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: time.Second, External: !r.generated}, nil, r.now)
	r.must(err)
	r.run(run.Start.Sub(r.now))
	return run
}

func (r *rig) stopRun() {
	_, err := r.ledger.StopRun("op", 0, r.now)
	r.must(err)
}

func (r *rig) setStanding(node string, standing model.Standing) {
	r.must(r.ledger.SetStanding("op", userapi.SetStanding{Node: node, Standing: standing}, r.now))
}

func (r *rig) switchMenu(version string) {
	_, err := r.ledger.SwitchMenu("op", version, r.now)
	r.must(err)
}

func (r *rig) mask(masked bool, boards ...int) model.Mask {
	mask, err := r.ledger.MaskBoards("op", userapi.MaskBoards{Boards: boards, Masked: masked}, boardsEach*r.readouts, r.now)
	r.must(err)
	return mask
}

func (m *machine) Progress(fill ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	if m.fills[fill] == nil {
		return wire.FillProgress{}, false
	}
	p := *m.fills[fill]
	rest := p.Boundaries[min(fromBlock, uint64(len(p.Boundaries))):]
	p.FromBlock, p.Boundaries, p.Released = fromBlock, slices.Clone(rest[:min(count, len(rest))]), p.Released.Clone()
	p.Load = wire.Load{Oldest: p.NextID, SpillFill: m.spillFill, MemoryFill: m.memoryFill, Void: m.void}
	if waiting := p.Released.Missing(ids.Range{First: firstID, End: p.NextID}); len(waiting) > 0 { // a spill takes what is older than a second
		p.Load.Oldest = max(waiting[0].First, p.NextID-1000)
		p.Load.Age = time.Duration(p.NextID-p.Load.Oldest) * ms
	}
	if m.spillFill == 1 && m.memoryFill == 0 { // what the spill refuses stays in memory
		p.Load.MemoryFill = 0.7
	}
	if m.babbles {
		p.Load.MemoryFill = 1
	}
	if m.ordered && m.skew > 0 && len(m.fills[fill].Boundaries) > 3 { // nobody releases what it has under IDs to come
		p.Load = wire.Load{Oldest: p.Released.Span().End, Age: time.Second, MemoryFill: 1}
	}
	return p, true
}

func (m *machine) Free(fill ids.Fill, released, _ ids.Set) {
	if p := m.fills[fill]; p != nil {
		p.Released.AddSet(released)
	}
}

// markAsAllowed moves a fill's marks towards the present, and asks the follower again at each boundary.
func (m *machine) markAsAllowed(fill model.Fill, now time.Time) {
	feederNow := fill.Start.Add(now.Sub(fill.Start) / (1 + m.slowed))
	if !feederNow.Before(fill.Start) {
		feederNow = feederNow.Add(m.early)
	}
	for was := int64(-1); ; {
		head, _ := m.Progress(fill.Number, 0, 0)
		if _, mayMark := m.duty.StopOf(now, fill.Number); !mayMark || head.BeamNs == was {
			return
		}
		was = head.BeamNs
		boundary := time.Duration(was).Truncate(fill.Block) + fill.Block
		if m.ordered { // its head may be ahead of the next boundary's ID
			boundary = feederNow.Sub(fill.Start)
		}
		m.mark(fill, fill.Start.Add(min(feederNow.Sub(fill.Start), boundary)))
	}
}

// mark moves a fill's marks up to the present. It ends at its stop, or at its next boundary if it is past that.
func (m *machine) mark(fill model.Fill, now time.Time) {
	if m.fills[fill.Number] == nil {
		m.fills[fill.Number] = &wire.FillProgress{}
	}
	p, at := m.fills[fill.Number], now.Sub(fill.Start)
	if at < 0 || p.Ended || m.stalled || m.duty.Barred(fill.Number) {
		return
	}
	if stop := max(time.Duration(fill.StopBlock)*fill.Block, (time.Duration(p.BeamNs) + fill.Block - 1).Truncate(fill.Block)); fill.StopBlock != 0 && at >= stop {
		at, p.Ended = stop, true
	}
	idAt := func(at time.Duration) uint64 { return firstID + uint64(max(at-m.early, 0)/ms) + m.skew }
	if m.ordered && idAt(at) < p.NextID {
		return
	}
	for block := len(p.Boundaries); time.Duration(block)*fill.Block <= at; block++ {
		p.Boundaries = append(p.Boundaries, idAt(time.Duration(block)*fill.Block))
	}
	p.NextID, p.Filled, p.BeamNs = idAt(at), idAt(at), int64(at)
}

func (r *rig) run(d time.Duration) {
	for until := r.now.Add(d); r.now.Before(until); {
		r.now = r.now.Add(dispatch.TickEvery)
		for i, m := range r.machines {
			if m.running() {
				r.step(i, m)
			}
		}
		if r.build(); !r.down {
			r.stepControl()
		}
	}
}

func (r *rig) step(i int, m *machine) {
	if !r.down && !m.deaf {
		r.heartbeat(m)
	}
	if m.duty != nil {
		state, _ := m.duty.State()
		for _, run := range state.Fills {
			m.markAsAllowed(run.Fill, r.now)
		}
		m.save(r.now)
		m.duty.Step(r.now)
	}
	if !r.now.Before(m.stepAt) {
		m.stepAt = r.now.Add(m.Step(r.now))
	}
	r.deliver(i)
	for to, peer := range r.machines[:r.readouts] {
		waiting := slices.ContainsFunc(m.answers, func(a answer) bool { return a.from == to })
		if cut := r.cut[[2]int{i, to}]; cut || !peer.running() {
			m.Unanswered(to, !cut || r.rejects)
			continue
		} else if waiting || r.now.Before(m.due[to]) {
			continue
		}
		if call, next, due := m.CallFor(r.now, to); due {
			m.due[to] = r.now.Add(next)
			m.answers = append(m.answers, answer{r.now.Add(m.delay), to, r.answer(peer, &call)})
		}
	}
	m.answers = slices.DeleteFunc(m.answers, func(a answer) bool {
		if r.now.Before(a.at) {
			return false
		}
		if m.Hear(r.now, a.from, &a.status); r.deliver(i).CallAgain {
			m.due[a.from] = r.now
		}
		return true
	})
	if report, due := m.BlockReport(r.now); due && !r.down && !m.deaf {
		if lacking, err := r.ledger.ReportBlocks(report, r.now); err == nil {
			m.Reported(report.Fill, lacking)
		}
	}
}

func (m *machine) save(now time.Time) {
	if !m.writing {
		m.written = m.duty.Saving(now)
	}
	if m.writing = m.diskHangs; m.writing {
		return
	}
	if m.duty.Saved(m.written, m.diskErr); m.diskErr == nil {
		m.disk = m.written
	}
}

func (r *rig) heartbeat(m *machine) {
	beat := nodeapi.Heartbeat{Node: m.Self}
	if m.duty != nil {
		state, _ := m.duty.State()
		beat.Leftovers = state.Leftovers()
	}
	r.ledger.Heard(&beat, r.now)
	if orders := r.ledger.Orders(); orders.Version != m.seen {
		m.seen, m.stepAt = orders.Version, r.now
		if m.Obey(r.now, overWire(r, *orders)); m.duty != nil {
			m.duty.Obey(overWire(r, *orders))
		}
	}
}

// answer has a readout answer a call, both of them encoded and decoded.
func (r *rig) answer(m *machine, sent *wire.Call) wire.Status {
	body := func(frame []byte) []byte {
		_, body, err := wire.NewReader(bytes.NewReader(frame)).Next()
		r.must(err)
		return body
	}
	call, err := wire.DecodeCall(body(sent.Append(nil)))
	r.must(err)
	status := m.duty.Answer(r.now, &call)
	if w := m.duty.Reopen(); w != nil && m.fills[w.Fill].NextID == w.NextID {
		m.fills[w.Fill] = &wire.FillProgress{}
	}
	for i := range status.Fills {
		if status.Fills[i].Elsewhere = m.elsewhere; m.amend != nil {
			m.amend(&status.Fills[i])
		}
	}
	state, _ := m.duty.State()
	for _, late := range state.Orders.LateBacklogs(state.Orders.Epoch().Ended) {
		if m.relays != nil && m.fills[late.Number] == nil {
			status.Fills = append(status.Fills, m.relays(late))
		}
	}
	status, err = wire.DecodeStatus(body(status.Append(nil)))
	r.must(err)
	return status
}

func overWire[T any](r *rig, sent T) (received T) {
	text, err := json.Marshal(sent)
	r.must(err)
	r.must(json.Unmarshal(text, &received))
	return received
}

func (r *rig) deliver(from int) Output {
	b, out := &r.builder, r.machines[from].Output()
	if out.StepNow {
		r.machines[from].stepAt = r.now
	}
	if len(out.Summon) > 0 && !slices.Contains(b.unlinked, from) {
		if old := r.machines[b.at]; old.Node != nil && b.link != nil {
			old.Leave(r.now, b.link)
		}
		b.at, b.link = from, nil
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
		case b.heedsCancels:
			b.open = slices.DeleteFunc(b.open, func(a wire.Assign) bool { return a.Attempt == m.Attempt })
		}
	}
	return out
}

// build has the builder find the dispatcher, and end every attempt that it has.
func (r *rig) build() {
	b := &r.builder
	m := r.machines[b.at]
	if m.running() && !slices.Contains(b.unlinked, b.at) {
		b.heard = r.now
	} else if b.link != nil && r.now.Sub(b.heard) < 750*ms { // it takes a builder that long to leave a silent dispatcher
		return
	} else {
		if b.link != nil {
			m.Leave(r.now, b.link)
		}
		b.at, b.link = (b.at+1)%r.readouts, nil
		return
	}
	if b.link == nil {
		if b.link, b.open = m.Join(r.now, farmOf(1)[0].Name(), 1<<20), nil; b.link == nil {
			b.at = slices.Index(r.nodes(), m.Dispatcher(r.now))
			return
		}
		r.deliver(b.at)
	}
	var obstacles wire.Obstacles
	report := wire.Report{Credit: 100, Laggards: b.laggards, BufferFill: b.bufferFill, BufferBytes: m.Dispatch.BufferBytes}
	if b.setup.Menus[b.cannot] != nil {
		if obstacles.Menus = []string{b.cannot}; len(b.setup.Menus) == 1 {
			report.Credit = 0
		}
	}
	for i, other := range r.machines[:r.readouts] {
		if other.Node == nil || slices.Contains(b.unlinked, i) {
			if obstacles.Unreached = append(obstacles.Unreached, i); !slices.Contains(b.setup.Skipped, i) {
				report.Credit = 0
			}
		}
	}
	b.open = slices.DeleteFunc(b.open, func(a wire.Assign) bool {
		result, over := r.try(a, report.Credit > 0 && (a.Dead || a.Setting.Menu != b.cannot))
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
	if r.builder.held {
		return result, false
	}
	fill := r.builder.setup.Fill
	for i, m := range r.machines[:r.readouts] {
		if !able || slices.Contains(a.Skip, i) {
			continue
		}
		if m.Node == nil {
			able = false
		} else if m.relays != nil && m.fills[fill] == nil {
			continue
		} else if state, _ := m.duty.State(); state.Fence(fill, a.Range, m.fills[fill] != nil && m.fills[fill].NextID >= a.Range.End) != wire.Sent {
			able = false
		}
	}
	if !able {
		return wire.Result{Attempt: a.Attempt, Ending: wire.Dropped}, true
	}
	if r.builder.setup.Menus[a.Setting.Menu] == nil {
		r.Fatalf("%v has menu %q, which the builder was not sent", a.Range, a.Setting.Menu)
	}
	r.built = append(r.built, built{a, fill, r.builder.at, a.Age})
	return wire.Result{Attempt: a.Attempt, Ending: wire.Durable, Bytes: 1000 * int(a.Range.Len())}, true
}

// ids is those of a run that were built in slices that are wanted.
func (r *rig) ids(run ids.Run, want func(built) bool) (s ids.Set) {
	for _, b := range r.built {
		if b.fill.FirstRun() == run && want(b) {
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
		if m.running() && m.Dispatching() {
			list = append(list, i)
		}
	}
	return list
}

func (r *rig) wantDispatchers(want ...int) {
	if r.Helper(); !slices.Equal(r.dispatchers(), want) {
		r.Fatalf("machines %v dispatch, and %v should", r.dispatchers(), want)
	}
}

// finish stops a run, and checks that the ledger has just the IDs that were built, each in its own block.
func (r *rig) finish(number ids.Run) ids.Range {
	r.Helper()
	r.stopRun()
	r.run(3 * time.Second)
	if open := r.ledger.Orders().Open; len(open) > 0 {
		r.Fatalf("run %d has not ended", open[0].Number)
	}
	page, err := r.ledger.Blocks(userapi.BlockQuery{Run: number})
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

func (r *rig) wantAllWhole(run ids.Run) {
	r.Helper()
	if partial := r.ids(run, func(b built) bool { return len(b.Skip) > 0 }); len(partial) > 0 {
		r.Errorf("%v were built without a readout", partial)
	}
}

func (m *machine) RecalledBoundaries(ids.Fill) []uint64 { return nil }

func (m *machine) HoldSpill(ids.Fill) {}

func (m *machine) Reopen(fill ids.Fill) { m.fills[fill].Ended = false }

func (m *machine) Rewind(fill ids.Fill, _ ids.Set) { m.Reopen(fill) }

func (m *machine) Rewinding(ids.Fill) bool { return false }

func (*machine) NotePause(ids.Fill, time.Duration) {}

func (m *machine) KeepTold(fill ids.Fill, told eventindex.Told) {
	m.told[fill] = m.told[fill].With(told)
}

func (m *machine) RecalledTold(fill ids.Fill) *eventindex.Told { return new(m.told[fill]) }
