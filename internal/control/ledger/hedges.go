package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// A farm node that crawls must be no worse than a dead one, whose tasks other nodes take over within nodeapi.LeaseLife. So
// a task that is already leased may be leased again, as a hedge. The first commit wins, and ends the other leases.
//
// There is one rule: a node gets a hedge if, starting from nothing, it is estimated to finish before every current
// holder. The estimates come from each node's measured speed, and from each lease's recent pace. While other tasks are
// queued, even a slow holder is useful, so the hedge must also save as much time as those tasks will take.

const (
	// paceWindow is the time over which a lease's pace is measured. It is chosen so that a crawling node is noticed as
	// soon as a dead one.
	paceWindow = nodeapi.LeaseLife - 2*nodeapi.RenewPeriod
	// fixedBytes is added to the size of each task's inputs, to stand for the calls and syncs that even the smallest
	// task needs.
	fixedBytes = 256 << 10
)

// job is a kind of task. Each node has a separate speed for each kind, since the kinds stress a node differently.
type job int

const (
	archiveJob job = iota
	compareJob
	judgeJob
	suspectsJob
	jobs
)

func (t *task) job() job {
	switch {
	case t.comparison != nil:
		return compareJob
	case t.seg == nil:
		return archiveJob
	case t.seg.id.Kind == segment.Buffer:
		return judgeJob
	}
	return suspectsJob
}

// speed holds the bytes that a node has processed and the time that it took. Each new task halves the weight of the
// earlier ones.
type speed struct {
	bytes, seconds float64
	cutShort       bool // it was taken from an unfinished lease, so the next finished one replaces it
}

// anyNode is the name under which the speed of the whole farm is kept.
const anyNode = ""

// speedOf returns a node's speed. For a node that has not been measured, it returns that of the whole farm.
func (ls *leases) speedOf(node string, j job) speed {
	return cmp.Or(ls.speeds[j][node], ls.speeds[j][anyNode])
}

func (s speed) with(bytes int64, took time.Duration) speed {
	if s.cutShort {
		s = speed{}
	}
	return speed{bytes: s.bytes/2 + float64(bytes), seconds: s.seconds/2 + took.Seconds()}
}

// timeFor estimates how long a task of this size takes. It returns 0 until something has been measured.
func (s speed) timeFor(bytes int64) time.Duration {
	return time.Duration(min(s.seconds/max(s.bytes, 1)*float64(bytes), longestEstimate.Seconds()) * float64(time.Second))
}

// longestEstimate keeps sums of estimates from overflowing.
const longestEstimate = 365 * 24 * time.Hour

// milestone is the time at which a lease first reported a number of finished steps.
type milestone struct {
	at   time.Time
	done uint64
}

// estimate predicts when the lease will finish, from its pace over the last paceWindow. The step that is under way
// counts as done, so the prediction stays finite, and grows while the lease stands still.
func (held *lease) estimate(renewal nodeapi.Renewal, now time.Time) {
	if renewal.Done > held.milestones[len(held.milestones)-1].done {
		held.milestones = append(held.milestones, milestone{now, renewal.Done})
	}
	for len(held.milestones) > 1 && now.Sub(held.milestones[1].at) >= paceWindow {
		held.milestones = held.milestones[1:]
	}
	if from := held.milestones[0]; now.Sub(from.at) >= paceWindow {
		steps := held.milestones[len(held.milestones)-1].done - from.done + 1
		held.paced, held.due = true, now.Add(speed{bytes: float64(steps), seconds: now.Sub(from.at).Seconds()}.timeFor(int64(min(renewal.Left, math.MaxInt32))+1))
	}
}

// measure updates a node's speed from a lease that has ended. An unfinished lease gives its pace, if it lasted long
// enough to have one. Otherwise it shows only that the node needs longer than the lease lasted.
func (ls *leases) measure(held *lease, finished bool) {
	speeds, took := ls.speeds[held.job()], ls.now.Sub(held.began)
	switch {
	case finished:
		speeds[held.node], speeds[anyNode] = speeds[held.node].with(held.bytes, took), speeds[anyNode].with(held.bytes, took)
	case held.paced:
		speeds[held.node] = speed{float64(held.bytes), max(took, held.due.Sub(held.began)).Seconds(), true}
	case took > ls.speedOf(held.node, held.job()).timeFor(held.bytes):
		speeds[held.node] = speed{float64(held.bytes), took.Seconds(), true}
	}
}

// gains reports whether a hedge by a node of speed s would finish a task sooner.
func (ls *leases) gains(t *task, s speed) bool {
	own := s.timeFor(t.bytes).Seconds()
	waiting := max(own, nodeapi.RenewPeriod.Seconds()) * float64(ls.tasks.waiting(t.job())) / float64(len(ls.byNumber))
	// The margin allows for an error of a quarter, plus one renewal period. It doubles with each hedge that has not
	// helped, since the task or the stores are then the likely cause.
	needed := math.Ldexp(own*5/4+nodeapi.RenewPeriod.Seconds(), len(t.holders)-1) + waiting
	return !slices.ContainsFunc(t.holders, func(held *lease) bool { return held.due.Sub(ls.now).Seconds() <= needed })
}

// findLagging lists the leases that an infinitely fast node should hedge, with the latest finish first. Requests for
// work consider only these.
func (ls *leases) findLagging() {
	ls.lagging = ls.lagging[:0]
	for _, held := range ls.byNumber {
		if len(held.holders) > 0 && held == held.holders[0] && ls.gains(held.task, speed{}) {
			ls.lagging = append(ls.lagging, held)
		}
	}
	slices.SortFunc(ls.lagging, func(a, b *lease) int { return cmp.Or(b.due.Compare(a.due), cmp.Compare(a.number, b.number)) })
	ls.lagging = ls.lagging[:min(len(ls.lagging), maxSkips)]
}

// HasLagging reports whether Lease may have a hedge for some node.
func (ls *leases) HasLagging() bool { return len(ls.lagging) > 0 }

// hedge leases a lagging task once more, if that gains time.
func (ls *leases) hedge(request nodeapi.LeaseRequest) *nodeapi.Task {
	for _, first := range ls.lagging {
		t, j := first.task, first.job()
		switch {
		case ls.byNumber[first.number] == nil || request.Suspects != (j == suspectsJob) || !ls.tasks.mayLease(j):
		case slices.ContainsFunc(t.holders, func(held *lease) bool { return held.node == request.Node }):
		case t.seg != nil && !ls.gates.ofTask(t).open: // its holder was let through to make room
		case ls.gains(t, ls.speedOf(request.Node, j)):
			if out, inputs := ls.describeTask(t); out != nil && !ls.isForOthers(request, t, out) && !slices.ContainsFunc(inputs, (*seg).silent) {
				return ls.grant(t, out, request.Node)
			}
		}
	}
	return nil
}
