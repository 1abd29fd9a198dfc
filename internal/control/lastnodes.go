package control

// A node that is retired or recorded as absent gets no more work, so during a fill one that the beam needs is refused.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// changeStanding makes its check and its change in one step, so two operators cannot each take one of two nodes.
func (l *leader) changeStanding(c caller, request userapi.SetStanding) (rpc.None, error) {
	var roll rollCall
	var status model.Status
	if request.Standing != model.Present {
		roll, status = l.callRoll(c.ctx), l.look()
	}
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		q := newStopQuestion(roll, lg.Members(), request.Node)
		if q.status = status; takesFromBeam(lg, request) {
			q.checkLastNodes(lg.UsedUnheard, lg.BufferWithout([]string{request.Node}))
		} else if request.Standing == model.Absent && lg.ReadoutsHoldEvents() {
			q.checkMaskedReadouts(lg.Orders(), lg.HoldsUnmaskedEvents)
			q.checkStoppedReadout(lg.HoldsUnmaskedEvents)
		}
		if len(q.obstacles) == 0 {
			return rpc.None{}, lg.SetStanding(c.who, request, now)
		}
		refusal, leaving := rpc.ErrConflict, q.members[slices.IndexFunc(q.members, q.isChosen)]
		if q.fleeting || slices.ContainsFunc(q.count(leaving.Node.Role).doubtful, q.maySoonWork) {
			refusal = rpc.ErrNotReady // which the caller tries again, since seconds will tell
		}
		return rpc.None{}, refusal.With("without %s, %s", request.Node, q.obstacles[0].Reason)
	})
}

func (q *stopQuestion) isChosen(m ledger.Member) bool { return q.chosen[m.Node.Name()] }

// maySoonWork reports whether no cause is known that would keep a node from working. A farm node that has just been
// resumed, taken back or started has been unready for a long time, and yet is about to be ready.
func (q *stopQuestion) maySoonWork(m ledger.Member) bool {
	return q.Works(m.Node.Name()).Excusing(health.Unheard|health.Pausing|health.Unready) == 0
}

// takesFromBeam reports whether a change would take a farm node or store out of an open fill. An operator who writes a
// store off with --lose-data has said that its disk is gone.
func takesFromBeam(lg *ledger.Ledger, request userapi.SetStanding) bool {
	m, known := lg.Member(request.Node)
	leaves := known && m.Standing == model.Present && request.Standing != model.Present && len(lg.Orders().Open) > 0
	return leaves && (m.Node.Role == site.Farm || m.Node.Role == site.Store && (request.Standing != model.Absent || !request.LoseData))
}

// checkLastNodes is the part of ok-to-stop that asks whether the nodes that are left could take the beam. A store that
// cannot work is no loss.
func (q *stopQuestion) checkLastNodes(inUse func(name string) bool, bufferThen model.Buffer) {
	if farm := q.count(site.Farm); farm.chosen > 0 && !q.anotherStandsBy(farm) {
		q.checkFarm()
	}
	for _, m := range q.members {
		if m.Node.Role == site.Store && q.isChosen(m) && q.Works(m.Node.Name()).Excusing(health.Pausing) == 0 {
			q.checkStores(bufferThen)
		}
	}
	q.checkUnheard(inUse)
}

// anotherStandsBy reports whether no farm node works, and one that would be left waits for nothing that the chosen one has.
// That is how a sound farm looks while a readout is down or the buffer is full.
func (q *stopQuestion) anotherStandsBy(farm headcount) bool {
	chosen := q.Pulses[q.members[slices.IndexFunc(q.members, q.isChosen)].Node.Name()]
	return len(farm.working) == 0 && slices.ContainsFunc(farm.doubtful, func(m ledger.Member) bool {
		p, heard := q.Heard(m.Node.Name())
		return heard && p.Metrics.Gauges[model.StandingBy] > 0 && q.maySoonWork(m) &&
			!slices.ContainsFunc(p.Unreached, func(readout int) bool { return !slices.Contains(chosen.Unreached, readout) })
	})
}
