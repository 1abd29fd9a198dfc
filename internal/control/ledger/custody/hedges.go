package custody

import (
	"cmp"
	"math"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// A farm node that crawls must be no worse than a dead one, whose tasks other nodes take over within nodeapi.LeaseLife. So
// a task that is already leased may be leased again, as a hedge. The first commit wins, and ends the other leases.
//
// There is one rule: a node gets a hedge if, starting from nothing, it is estimated to finish before every current
// holder. The estimates come from each node's measured speed, and from each lease's recent pace. While other tasks are
// queued, even a slow holder is useful, so the hedge must also save as much time as those tasks will take.

// anyNode is the name under which the speed of the whole farm is kept.
const anyNode = ""

// speedOf returns a node's speed. For a node that has not been measured, it returns that of the whole farm.
func (ls *Leases) speedOf(node string, j gating.Job) gating.Speed {
	return cmp.Or(ls.speeds[j][node], ls.speeds[j][anyNode])
}

// measure updates a node's speed from a lease that has ended. An unfinished lease gives its pace, if it lasted long
// enough to have one. Otherwise it shows only that the node needs longer than the lease lasted.
func (ls *Leases) measure(held *gating.Lease, finished bool) {
	speeds, took := ls.speeds[held.Job()], ls.Now.Sub(held.Began)
	switch {
	case finished:
		speeds[held.Node], speeds[anyNode] = speeds[held.Node].With(held.Bytes, took), speeds[anyNode].With(held.Bytes, took)
	case held.Paced:
		speeds[held.Node] = gating.Speed{Bytes: float64(held.Bytes), Seconds: max(took, held.Due.Sub(held.Began)).Seconds(), CutShort: true}
	case took > ls.speedOf(held.Node, held.Job()).TimeFor(held.Bytes):
		speeds[held.Node] = gating.Speed{Bytes: float64(held.Bytes), Seconds: took.Seconds(), CutShort: true}
	}
}

// gains reports whether a hedge by a node of speed s would finish a task sooner.
func (ls *Leases) gains(t *gating.Task, s gating.Speed) bool {
	own := s.TimeFor(t.Bytes).Seconds()
	waiting := max(own, nodeapi.RenewPeriod.Seconds()) * float64(ls.Tasks.Waiting(t.Job())) / float64(len(ls.ByNumber))
	// The margin allows for an error of a quarter, plus one renewal period. It doubles with each hedge that has not
	// helped, since the task or the stores are then the likely cause.
	needed := math.Ldexp(own*5/4+nodeapi.RenewPeriod.Seconds(), len(t.Holders)-1) + waiting
	return !slices.ContainsFunc(t.Holders, func(held *gating.Lease) bool { return held.Due.Sub(ls.Now).Seconds() <= needed })
}

// findLagging lists the leases that an infinitely fast node should hedge, with the latest finish first. Requests for
// work consider only these.
func (ls *Leases) findLagging() {
	ls.lagging = ls.lagging[:0]
	for _, held := range ls.ByNumber {
		if len(held.Holders) > 0 && held == held.Holders[0] && ls.gains(held.Task, gating.Speed{}) {
			ls.lagging = append(ls.lagging, held)
		}
	}
	slices.SortFunc(ls.lagging, func(a, b *gating.Lease) int { return cmp.Or(b.Due.Compare(a.Due), cmp.Compare(a.Number, b.Number)) })
	ls.lagging = ls.lagging[:min(len(ls.lagging), maxSkips)]
}

// HasLagging reports whether Lease may have a hedge for some node.
func (ls *Leases) HasLagging() bool { return len(ls.lagging) > 0 }

// hedge leases a lagging task once more, if that gains time.
func (ls *Leases) hedge(request nodeapi.LeaseRequest) *nodeapi.Task {
	for _, first := range ls.lagging {
		t, j := first.Task, first.Job()
		switch {
		case ls.ByNumber[first.Number] == nil || request.Suspects != (j == gating.SuspectsJob) || !ls.Tasks.MayLease(j):
		case slices.ContainsFunc(t.Holders, func(held *gating.Lease) bool { return held.Node == request.Node }):
		case t.Seg != nil && !ls.gates.OfTask(t).Open: // its holder was let through to make room
		case ls.gains(t, ls.speedOf(request.Node, j)):
			if out, inputs := ls.describeTask(t); out != nil && !ls.isForOthers(request, t, out) && !slices.ContainsFunc(inputs, (*tracker.Segment).Silent) {
				return ls.grant(t, out, request.Node)
			}
		}
	}
	return nil
}
