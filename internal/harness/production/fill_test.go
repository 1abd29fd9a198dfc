package production

import (
	"errors"
	"flag"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

var fillLength = flag.Duration("fill", 12*time.Hour, "beam time of the first fill in BenchmarkTwoFills")

const (
	// coarseness makes slices so many times larger than real ones, which leaves each
	// builder one a second. The ledger still gets every segment, in as many blocks as ever.
	coarseness = 16
	// outage is how long a change of leader keeps control from answering.
	outage = 15 * time.Second
	// peakFill is how full the lag would make the buffer with no prescales.
	peakFill = 0.66
	ledgerID = "production"
)

// fills is two fills in simulated time, in steps of a second. Stage two stays a
// third of the first fill behind until that ends. The second fill is a sixth as
// long, and starts a twelfth later, in the middle of the drain.
type fills struct {
	testing.TB
	site              *site.Site
	length, sealAfter time.Duration
	now               time.Duration
	start             time.Time

	ledger *ledger.Ledger
	stored map[string][]byte
	disks  *disks
	lanes  []lane
	taking *taking
	began  time.Duration // of the run being taken
	told   uint64        // blocks that the ledger has of it

	elections                          []election
	faults, storeDeaths, mostLevel     int
	segments                           uint64
	mostFill, mostLagS, lagAtSecondRun float64
	worstWait                          time.Duration
	syncing                            time.Duration // real time that the ledger has spent on stores' reports
}

// election is what one change of leader measured.
type election struct {
	waiting               int
	storedBytes           int
	oldHeap, rebuiltBytes int
	rebuild               time.Duration
}

func (f *fills) clock() time.Time { return f.start.Add(f.now) }

func (f *fills) must(err error) {
	if err != nil {
		f.Helper()
		f.Fatalf("at %v: %v", f.now, err)
	}
}

func newFills(t testing.TB, cluster scenario.Cluster, length time.Duration) *fills {
	f := &fills{
		TB: t, site: localSite(cluster, t.TempDir()), length: length, sealAfter: timing.SealAfter(production.Farm),
		start: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), stored: map[string][]byte{},
	}
	rate := uint64(cluster.Farm) * eventsPerBuilderS
	backlog := 2 * float64(rate) * parkedPerEvent * (length/3 + 3*f.sealAfter).Seconds()
	f.disks = newDisks(f.site.Of(site.Store), rate, int64(backlog/peakFill)/int64(cluster.Store))
	for _, n := range f.site.Of(site.Farm) {
		f.lanes = append(f.lanes, lane{node: n.Name()}, lane{node: n.Name()})
	}
	f.open()
	f.ledger.PutMenu("operator", model.Menu{Version: "v1", Streams: []string{"a", "b", "c", "d", "e", "f", "g", "h"}, Levels: 6}, f.clock())
	return f
}

// run goes on until both fills have drained and every copy is in place.
func (f *fills) run(afterElection func()) {
	second := f.length + f.length/12
	for f.startRun(f.length); ; f.now += time.Second {
		f.takeBeam()
		f.hurtStores()
		if turn := f.now % (f.length / 6); f.now > outage && turn < outage {
			continue
		} else if f.now > outage && turn == outage {
			f.elect()
			afterElection()
		}
		status := f.serve()
		switch runs := len(f.ledger.Runs()); {
		case runs == 1 && f.now >= second && f.taking == nil:
			f.lagAtSecondRun = status.Backlog.OldestOpenS
			f.startRun(f.length / 6)
		case runs == 2 && status.Run.Drained && status.Backlog.OpenBlocks == 0 && status.Storage.Sound(0) && !f.storeIsDown():
			f.settle()
			f.elect()
			return
		case f.now > 3*f.length:
			f.Fatalf("the fills do not end: %+v, %+v", status.Backlog, status.Storage)
		}
	}
}

func (f *fills) startRun(length time.Duration) {
	run, err := f.ledger.StartRun("operator", userapi.StartRun{Token: strconv.Itoa(int(f.now)), Menu: "v1", Block: time.Second}, nil, f.clock())
	f.must(err)
	f.began, f.told = f.now, 0
	f.taking = newTaking(ids.Fill(run.Number), dispatchtest.Config{
		Builders: len(f.lanes) / 2, EventBytes: dispatchtest.EventBytes / coarseness, Levels: 6, Step: beamStep, FaultEvery: 5 * time.Second,
	}, length, f.sealAfter, f.disks)
}

func (f *fills) takeBeam() {
	t := f.taking
	if t == nil {
		return
	}
	if t.advanceTo(f.now - f.began); t.over() {
		f.faults, f.segments, f.worstWait = f.faults+t.Faults, f.segments+t.sealed, max(f.worstWait, t.WorstWait)
		f.taking = nil
	}
}

// hurtStores stops a store for 20 s, 36 times a fill if there is time to repair
// between. Every third comes back empty.
func (f *fills) hurtStores() {
	every := max(f.length/36, 2*time.Minute)
	s := f.disks.stores[f.storeDeaths*7%len(f.disks.stores)]
	switch f.now % every {
	case every / 2:
		s.down = true
	case every/2 + 20*time.Second:
		f.disks.restart(s, f.storeDeaths%3 == 1)
		s.restarted = f.now
		f.storeDeaths++
	}
}

func (f *fills) storeIsDown() bool {
	return f.disks.stores[f.storeDeaths*7%len(f.disks.stores)].down
}

// serve is one second of the leader's work.
func (f *fills) serve() model.Status {
	now := f.clock()
	if t := f.taking; t != nil {
		var err error
		f.told, err = f.ledger.ReportBlocks(t.blocks(f.told, "v1"), now)
		f.must(err)
	}
	for _, s := range f.disks.stores {
		for urgent, calls := !s.down, 0; urgent && calls < 4; calls++ {
			var err error
			urgent, err = f.disks.sync(s, f.storeSync)
			f.must(err)
		}
	}
	f.ledger.Tick(now)
	status := f.ledger.Status(now)
	f.work(f.now > f.length || status.Backlog.OldestOpenS > (f.length/3).Seconds())
	if t := f.taking; t != nil && t.Now < t.Beam.Length {
		level := t.Dispatcher.Ladder().Level
		if level > 0 && min(t.BufferFill, status.Buffer.Fill) < 0.5 {
			f.Errorf("at %v the level is %d, with the buffer %.2f full and reported as %.2f", f.now, level, status.Buffer.Fill, t.BufferFill)
		}
		t.BufferFill, f.mostLevel = status.Buffer.Fill, max(f.mostLevel, level)
	}
	f.mostFill = max(f.mostFill, status.Buffer.Fill)
	f.mostLagS = max(f.mostLagS, status.Backlog.OldestOpenS)
	f.commit()
	return status
}

func (f *fills) commit() {
	puts, deletes := f.ledger.Changes()
	ledger.Batch{Puts: puts, Deletes: deletes}.Apply(f.stored)
}

func (f *fills) storeSync(request nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	defer func(began time.Time) { f.syncing += time.Since(began) }(time.Now())
	defer f.commit()
	return f.ledger.StoreSync(request, f.clock())
}

// lane is one of a farm node's two places for a task.
type lane struct {
	node        string
	task        *nodeapi.Task
	began, done time.Duration
}

// work runs the lanes. Together they are a quarter faster than the beam, and
// twice that with no beam. One task in a thousand dies with its node.
func (f *fills) work(takeMore bool) {
	now, took := f.clock(), 2*f.sealAfter*4/5
	if f.taking == nil {
		took /= 2
	}
	for i := range f.lanes {
		l := &f.lanes[i]
		if l.task != nil && f.ledger.Renew(nodeapi.Renewal{Lease: l.task.Lease, Progress: uint64(f.now)}, now) != nil {
			l.task = nil
		}
		if l.task != nil && f.now >= l.done {
			f.finish(l.task, l.began)
			l.task = nil
		}
		if l.task == nil && takeMore && f.ledger.HasTasks() {
			l.began = f.now
			l.task, l.done = f.ledger.Lease(nodeapi.LeaseRequest{Node: l.node}, now), f.now+time.Duration(float64(took)*(0.75+f.disks.random.Float64()/2))
		}
	}
}

func (f *fills) finish(task *nodeapi.Task, began time.Duration) {
	switch commit, err := f.disks.perform(task); {
	case err != nil:
		f.ledger.Fail(nodeapi.Failure{Lease: task.Lease, Reason: err.Error()}, f.clock())
	case f.disks.random.IntN(1000) > 0:
		// A store that has restarted since the lease began may have lost the output, so the task is done again.
		doubtful := slices.ContainsFunc(f.disks.stores, func(s *store) bool {
			return s.restarted >= began && slices.Contains(commit.Stores, s.node.Name())
		})
		if err := f.ledger.Commit(commit, f.clock()); !doubtful || !errors.Is(err, rpc.ErrLeaseLost) {
			f.must(err)
		}
	}
}

func (f *fills) open() {
	var err error
	f.ledger, err = ledger.Open(ledger.Config{Nodes: f.site.Nodes, NewID: ledgerID}, f.stored, f.clock())
	f.must(err)
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// elect replaces the leader. The old one's heap shows whatever it has leaked.
func (f *fills) elect() {
	e := election{waiting: f.ledger.Status(f.clock()).Backlog.Segments, oldHeap: heapBytes()}
	for key, value := range f.stored {
		e.storedBytes += len(key) + len(value)
	}
	f.ledger = nil
	without, began := heapBytes(), time.Now()
	f.open()
	e.rebuild, e.oldHeap, e.rebuiltBytes = time.Since(began), e.oldHeap-without, heapBytes()-without
	f.elections = append(f.elections, e)
	f.Logf("%9v: %7d segments wait, %7d records of %6.1f MB, heap %6.1f MB, rebuilt as %6.1f MB in %v",
		f.now, e.waiting, len(f.stored), mb(e.storedBytes), mb(e.oldHeap), mb(e.rebuiltBytes), e.rebuild.Round(time.Millisecond))
}

func mb(bytes int) float64 { return float64(bytes) / 1e6 }

// check demands that every block is complete, and that only its archive is left, on two racks.
func (f *fills) check() {
	blocks := 0
	for i, run := range f.ledger.Runs() {
		want := uint64([]time.Duration{f.length, f.length / 6}[i] / time.Second)
		if events := run.Totals.Rejected + run.Totals.Saved; !run.Drained || run.Complete != want || events != want*f.disks.blockIDs {
			f.Errorf("run %d has %d of %d blocks complete, with %d events", run.Number, run.Complete, want, events)
		}
		blocks += int(want)
	}
	f.checkLeftovers(blocks)
	if f.mostLagS < (f.length/3).Seconds() || f.lagAtSecondRun == 0 {
		f.Errorf("stage two was at most %.0f s behind, and %.0f s when the second fill began", f.mostLagS, f.lagAtSecondRun)
	}
	if f.mostLevel == 0 || f.mostFill > 0.9 || f.worstWait > time.Second {
		f.Errorf("the level rose to %d, the buffer filled to %.2f, and an event waited %v", f.mostLevel, f.mostFill, f.worstWait)
	}
	f.Logf("%d blocks from %d segments by %v; %d farm faults, %d store deaths, %d changes of leader, %d history entries",
		blocks, f.segments, f.now, f.faults, f.storeDeaths, len(f.elections), f.ledger.HistoryLen())
	f.Logf("worst wait %v, lag %.0f s (%.0f s at the second start), buffer %.3f, level %d", f.worstWait, f.mostLagS, f.lagAtSecondRun, f.mostFill, f.mostLevel)
}

// checkLeftovers demands that the disks have only the blocks' archives, where the ledger says.
func (f *fills) checkLeftovers(blocks int) {
	segments := 0
	for id := range f.disks.files {
		if id.Kind != segment.Manifest {
			segments++
		}
	}
	if last := f.elections[len(f.elections)-1]; segments != blocks || last.storedBytes > 256*blocks {
		f.Errorf("%d blocks leave %d segments, and %d bytes in the ledger", blocks, segments, last.storedBytes)
	}
	for _, run := range f.ledger.Runs() {
		for from := uint64(0); from < run.Blocks; {
			page, err := f.ledger.Blocks(userapi.BlockQuery{Run: run.Number, From: from})
			if from += uint64(len(page.Blocks)); errors.Is(err, ledger.ErrAgain) {
				f.serve()
				f.now += time.Second
				continue
			}
			f.must(err)
			for _, b := range page.Blocks {
				on, named := f.disks.files[b.Archive.Segment].on, b.Archive.Stores
				if len(on) != 2 || on[0].node.Rack == on[1].node.Rack || !slices.Contains(named, on[0].node.Name()) || !slices.Contains(named, on[1].node.Name()) {
					f.Fatalf("%+v is on %d stores, or on others", b.Archive, len(on))
				}
			}
		}
	}
}

func TestTwoFillsWithABacklogCloseEveryBlock(t *testing.T) {
	f := newFills(t, scenario.Cluster{Readout: 1, Farm: 24, Store: 9, Control: 1, Racks: 3}, 24*time.Minute)
	f.run(func() {})
	f.check()
}

// BenchmarkTwoFills is the production site. Run it with -v to see each change of leader.
// The records at the first full backlog, and those left at the end, also go through etcd.
func BenchmarkTwoFills(b *testing.B) {
	f := newFills(b, production, *fillLength)
	f.run(func() {
		if len(f.elections) == 3 {
			throughEtcd(b, f.stored)
		}
	})
	f.check()
	throughEtcd(b, f.stored)
	var most election
	for _, e := range f.elections {
		most = election{storedBytes: max(most.storedBytes, e.storedBytes), oldHeap: max(most.oldHeap, e.oldHeap), rebuild: max(most.rebuild, e.rebuild)}
	}
	b.ReportMetric(mb(most.storedBytes), "most-stored-MB")
	b.ReportMetric(mb(most.oldHeap), "most-heap-MB")
	b.ReportMetric(most.rebuild.Seconds(), "worst-rebuild-s")
}
