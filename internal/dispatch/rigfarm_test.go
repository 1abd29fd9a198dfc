package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

const rigSliceBytes = 28 << 20

// node is one of a rig's builders. It has one core, which serves the oldest attempt that can use it.
type node struct {
	*rig
	record  *Builder
	session *builder.Session
	// It runs for one part in limps of each 100 ms, and not at all if that is 0.
	limps int
	speed float64 // against the others
	jobs  []*job
	late  []latePiece
	port  port // its own, which limits nothing if it has no speed
}

// job is an attempt. Its work is in whole events.
type job struct {
	*builder.Attempt
	stage                     wire.Stage
	since, arrives, durable   time.Duration
	toFetch, toJudge, judging float64
	parked                    bool
}

func (r *rig) addBuilder(limps int) *node {
	n := &node{rig: r, limps: limps, speed: 1 + 0.2*float64(len(r.nodes)%2*2-1)*float64(min(r.seed, 1))}
	n.record = r.Join(fmt.Sprint("farm-", len(r.nodes)), rigSliceBytes)
	n.session = builder.NewSession(r.now, r.timing, builder.Link{
		Able: func() bool { return true }, Obstacles: func() wire.Obstacles { return wire.Obstacles{} }, Hinder: func(wire.Obstacles) {},
		BufferFill: func() float64 { return min(r.fill, 1) }, Send: func(report wire.Report) { r.Report(r.now, n.record, report) },
		BufferBytes: func() int64 { return r.config.BufferBytes },
		Ping:        func() {}, Close: func() {}, Last: &r.last, Laggards: n.laggards,
	})
	n.describe()
	r.nodes = append(r.nodes, n)
	return n
}

// describe tells the dispatcher the costs of the rig's menu.
func (n *node) describe() {
	r, costs := n.rig, wire.MenuCosts{}
	if r.machines > 1 {
		costs.Start = parcel.SetBelow(r.readouts).Minus(parcel.SetBelow(r.readouts * 7 / 8))
	}
	for _, prescale := range charmPrescales[:r.levels] {
		costs.Levels = append(costs.Levels, wire.LevelCost{Examined: 1 / prescale, Fetched: startShare + r.lowLine/prescale})
	}
	n.session.Describe(r.now, []wire.MenuCosts{costs})
}

func (r *rig) jobs() (all []*job) {
	for _, n := range r.nodes {
		all = append(all, n.jobs...)
	}
	return all
}

// kill ends so many builders for good.
func (r *rig) kill(builders int) {
	for _, n := range r.nodes[:builders] {
		r.Leave(n.record)
	}
	r.nodes = r.nodes[builders:]
}

func (n *node) obey(o Order) {
	if o.Cancel {
		if i := slices.IndexFunc(n.jobs, func(j *job) bool { return j.Assign.Attempt == o.Attempt }); i >= 0 {
			n.jobs[i].Result.Ending = wire.Dropped
		}
		return
	}
	j := &job{Attempt: &builder.Attempt{Assign: o.Assign, Result: wire.Result{Attempt: o.Attempt}}, since: n.now}
	events, stageOne := float64(o.Range.Len())*(0.8+0.4*n.random.Float64()), 1.0
	if protected := cmp.Or(n.protected, startShare); o.Setting.Early {
		stageOne = protected + min(n.lowLine/(1-startShare), 1)*(1-protected)/charmPrescales[o.Setting.Level]
	}
	if !o.Setting.FetchedLast.Empty() {
		j.Result.LastShare = n.lastShare(o.Assign)
		stageOne += j.Result.LastShare
	}
	if n.trains > 0 && n.random.IntN(8) == 0 {
		stageOne *= 1 + 8*n.trains
	}
	if o.ParkBusy {
		stageOne, j.Result.Unjudged = stageOne*0.8, int(o.Range.End/200-o.Range.First/200)
	}
	j.toFetch, j.toJudge = (1-n.judging)*(n.grants*rigSliceBytes/rigEventBytes+(1-n.grants)*events*n.bytesOf(o.Assign)), events*n.judging*stageOne
	if o.Setting.Early && n.earlyCost > 0 {
		j.toFetch = n.earlyCost*events - j.toJudge
	}
	j.judging, j.Result.Bytes = j.toJudge, int(rigEventBytes*float64(o.Range.Len())*n.bytesOf(o.Assign))
	n.jobs = append(n.jobs, j)
	n.session.Open(n.now, j.Attempt)
}

// work takes the builder through one millisecond.
func (n *node) work() {
	if n.farm == 0 || n.limps == 0 || (n.now+time.Duration(n.record.Name[len(n.record.Name)-1])*7*ms)%(100*ms) >= 100*ms/time.Duration(n.limps) {
		return
	}
	budget := n.speed * n.farm * n.nominal / float64(n.shape.builders) / 1000
	// Receiving bytes and stage one share the core.
	judging := slices.ContainsFunc(n.jobs, func(j *job) bool { return j.stage == wire.Judging })
	fetching := budget
	if judging {
		fetching /= 2
	}
	budget -= fetching
	for _, j := range n.jobs {
		if j.stage == wire.Fetching {
			fetching = n.advance(j, fetching)
		}
	}
	budget += fetching
	for _, stage := range [...]wire.Stage{wire.Judging, wire.Writing, wire.Fetching} {
		for _, j := range n.jobs {
			if j.stage == stage {
				budget = n.advance(j, budget)
			}
		}
	}
	n.jobs = slices.DeleteFunc(n.jobs, func(j *job) bool { return j.stage == builder.Ended })
	if n.now%(10*ms) == 0 {
		n.session.Heard(n.now)
		n.session.Tick(n.now)
	}
}

// advance spends some of the builder's time on a job, and returns what is left.
func (n *node) advance(j *job, budget float64) float64 {
	switch {
	case j.stage == wire.Writing:
		if n.now >= j.durable {
			j.Result.Ending = wire.Durable
			n.count(j)
			n.enter(j, builder.Ended)
		}
	case j.Result.Ending == wire.Dropped:
		n.enter(j, builder.Ended)
	case j.Dead:
		j.durable = n.write(j)
		n.enter(j, wire.Writing)
	case j.stage == wire.Fetching:
		if j.arrives == 0 && budget > 0 {
			n.fetch(j)
		}
		spent := min(budget, j.toFetch)
		if j.toFetch, budget = j.toFetch-spent, budget-spent; spent > 0 {
			j.Job.Progress.Add(uint64(spent / (1 - n.judging) * rigEventBytes))
		}
		switch {
		case j.toFetch > 0 || n.now < j.arrives:
		case j.Result.Bytes > 2*rigSliceBytes:
			j.Result.Ending = wire.TooLarge
			n.enter(j, builder.Ended)
		case n.readout.gone.Overlaps(j.Range):
			j.Result.Ending, j.Result.Released, j.Result.GivenUp = wire.Dropped, n.released.Within(j.Range), n.givenUp.Within(j.Range)
			n.enter(j, builder.Ended)
		default:
			n.enter(j, wire.Judging)
		}
	default:
		if j.ParkAfter > 0 && n.now-j.since >= max(j.ParkAfter, min(2*j.Result.Fetching, n.timing.Park)) && !j.parked {
			j.parked, j.Result.Unjudged = true, int(float64(j.Range.Len())*j.toJudge/j.judging)
			j.toJudge = cmp.Or(n.parkingCost, 2) * float64(j.Result.Unjudged) * (1 - n.judging) // what is left is to send them to two stores
		}
		spent := min(budget, j.toJudge)
		j.toJudge, budget, j.Result.JudgingCPU = j.toJudge-spent, budget-spent, j.Result.JudgingCPU+time.Duration(spent*float64(time.Microsecond)*100)
		if j.Judged.Add(1); j.toJudge == 0 {
			j.durable = n.write(j)
			n.enter(j, wire.Writing)
		}
	}
	return budget
}

func (n *node) enter(j *job, stage wire.Stage) {
	*[...]*time.Duration{&j.Result.Fetching, &j.Result.Judging, &j.Result.Writing}[j.stage] += n.now - j.since
	if j.Result.Ending == wire.Dropped {
		j.Result.Bytes = int(j.Job.Progress.Load())
	}
	j.stage, j.since, j.Result.Waited = stage, n.now, min(j.Result.Waited, j.Result.Fetching)
	n.session.Enter(n.now, j.Attempt, stage)
}
