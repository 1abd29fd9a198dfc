package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// shift is a farm that takes a stream of blocks through stage two, while node 0 changes its speed.
type shift struct {
	seed                uint64
	nodes               int
	blocks              int
	taskS               float64 // the mean time to judge a segment, of which each block has one
	load                float64 // what the stream needs of all the nodes but one
	troubleS, recoveryS float64
	speed               float64 // of node 0 between those times; at 0 it is dead
}

// outcome is how long the slowest block and the whole shift took. It also counts the leases that were
// lost later than a few tasks after the recovery, by when every speed has been measured.
type outcome struct {
	worstS, endS float64
	needless     int
}

// runner is one of a model node's two tasks.
type runner struct {
	task         *nodeapi.Task
	needS, doneS float64
	renewed      time.Time
}

const bytesPerS, stepS, archiveS = 8 << 20, 0.25, 0.1

func (s shift) run(t *testing.T) (o outcome) {
	r, random := newRig(t, s.nodes), rand.New(rand.NewPCG(s.seed, 0))
	r.cut(uint64(s.blocks), true)
	began, gapS := r.clock, (s.taskS+archiveS)/s.load/float64(2*(s.nodes-1))
	runners, needs, arrived := make([]runner, 2*s.nodes), map[segment.ID]float64{}, []float64{}
	order := rand.New(rand.NewPCG(s.seed, 1))
	for archived := 0; archived < s.blocks; r.pass(TickPeriod) {
		if o.endS = r.clock.Sub(began).Seconds(); o.endS > 3600 {
			t.Fatalf("%+v never ends", s)
		}
		for n := uint64(len(arrived)); int(n) < s.blocks && float64(n)*gapS <= o.endS; n++ {
			size := s.taskS * (0.5 + random.Float64())
			id := segment.ID{Kind: segment.Buffer, Name: n + 1, Bytes: int64(size * bytesPerS)}
			parts := span(n*blockIDs, (n+1)*blockIDs)
			r.write(id, parts, 0, 1)
			r.parked.AddSet(parts[0].IDs)
			needs[id], arrived = size*(0.9+0.2*random.Float64()), append(arrived, o.endS)
		}
		for _, i := range order.Perm(len(runners)) {
			w, speed := &runners[i], 1.0
			if i < 2 && o.endS >= s.troubleS && o.endS < s.recoveryS {
				speed = s.speed
			}
			if speed == 0 {
				continue
			}
			var err error
			switch w.doneS += speed * TickPeriod.Seconds(); {
			case w.task == nil:
			case w.doneS >= w.needS:
				commit, _ := r.perform(w.task, 2, 3)
				if err = r.Commit(commit, r.clock); err == nil && w.task.Kind == nodeapi.Archive {
					archived, o.worstS = archived+1, max(o.worstS, o.endS-arrived[w.task.Block])
				}
				w.task = nil
			case r.clock.Sub(w.renewed) >= nodeapi.RenewPeriod:
				w.renewed = r.clock
				err = r.Renew(nodeapi.Renewal{Lease: w.task.Lease, Progress: uint64(w.doneS * 1e6), Done: uint64(w.doneS / stepS), Left: uint64((w.needS - w.doneS) / stepS)}, r.clock)
			}
			if errors.Is(err, rpc.ErrLeaseLost) {
				if w.task = nil; o.endS > s.recoveryS+4*s.taskS+10 {
					o.needless++
				}
			} else {
				r.must(err)
			}
			if w.task == nil {
				if *w = (runner{task: r.Lease(fmt.Sprint("farm-", i/2), r.clock), needS: archiveS, renewed: r.clock}); w.task != nil && w.task.Kind == nodeapi.Judge {
					w.needS = needs[w.task.Inputs[0].Segment]
				}
			}
		}
	}
	r.wantStates(slices.Repeat([]model.BlockState{model.Complete}, s.blocks)...)
	return o
}

func drawShift(seed uint64) shift {
	random := rand.New(rand.NewPCG(seed, 2))
	between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	s := shift{seed: seed, nodes: 3 + random.IntN(4), blocks: 60, taskS: between(0.3, 10), load: between(0.1, 0.6), speed: 1 / between(2, 1000), recoveryS: math.Inf(1)}
	s.troubleS = random.Float64() * 30 * s.taskS / s.load / float64(2*(s.nodes-1))
	return s
}

const shifts = 16

// The tolerance is the time in which a death is noticed, and half a task.
func TestAFarmNodeThatCrawlsIsNoWorseThanADeadOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(shifts) {
		s := drawShift(seed)
		crawling := s.run(t)
		dead := s
		dead.speed = 0
		want, tolerance := dead.run(t), nodeapi.LeaseLife.Seconds()+s.taskS/2
		if crawling.worstS > want.worstS+tolerance || crawling.endS > want.endS+tolerance {
			t.Errorf("%+v: %+v, and with the node dead %+v", s, crawling, want)
		}
	}
}

// A node that has recovered is hedged until it finishes a task, which costs one hedge for each of its two.
func TestHedgesCostLittleOnASoundFarmAndEndWithTheTrouble(t *testing.T) {
	t.Parallel()
	for seed := range uint64(shifts) {
		s := drawShift(seed)
		s.recoveryS = s.troubleS + 10
		recovered := s.run(t)
		s.speed, s.troubleS, s.recoveryS = 1, 0, 0
		if sound := s.run(t); sound.needless > 1 || recovered.needless > 2 {
			t.Errorf("seed %d: %+v, and after trouble %+v", seed, sound, recovered)
		}
	}
}

func TestASlowNodeStillHelpsWithABacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(shifts / 4) {
		s := shift{seed: seed, nodes: 3, blocks: 100, taskS: 2, load: 100, speed: 1.0 / 3, recoveryS: math.Inf(1)}
		helped := s.run(t)
		s.speed = 0
		if alone := s.run(t); helped.endS > alone.endS*0.92 { // with no waste it would be 0.86
			t.Errorf("seed %d: %+v, and without the node %+v", seed, helped, alone)
		}
	}
}

func TestAHedgedTaskCommitsOnceAndOutlivesEitherLease(t *testing.T) {
	for _, winner := range []int{0, 1} {
		for _, loserFails := range []bool{false, true} {
			r, first := leased(t, 3)
			var second *nodeapi.Task
			for i := uint64(1); second == nil && i < 10; i++ {
				r.must(r.Renew(nodeapi.Renewal{Lease: first.Lease, Progress: i}, r.clock))
				if r.pass(nodeapi.RenewPeriod); r.Lease("farm-0", r.clock) != nil {
					t.Fatal("a node hedges its own lease")
				}
				second = r.Lease("farm-1", r.clock)
			}
			tasks := []*nodeapi.Task{first, second}
			won, _ := r.perform(tasks[winner], 2, 3)
			lost, _ := r.perform(tasks[1-winner], 4, 5)
			if loserFails {
				r.Ledger.Fail(nodeapi.Failure{Lease: lost.Lease}, r.clock)
				if r.pass(custody.FirstBackoff + TickPeriod); r.HasTasks() {
					t.Error("the task is queued while it is still out")
				}
			}
			if r.must(r.Commit(won, r.clock)); !errors.Is(r.Commit(lost, r.clock), rpc.ErrLeaseLost) {
				t.Error("both leases commit")
			}
			r.drain(0, 1)
			r.wantStates(model.Complete)
			r.wantOnlyArchives()
		}
	}
}
