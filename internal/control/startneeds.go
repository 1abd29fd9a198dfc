package control

// A large site always has some dead machines, so a fill cannot wait for all of them. It needs every readout, and enough
// farm nodes and stores. The site file may say how many that is. Otherwise control goes by what the last beam needed.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

const (
	// comingUpFor is how long a start waits for a node that runs but is not ready. The first fill of a site waits as
	// long for a node that has never called.
	comingUpFor = 20 * time.Second
	// demandSlack is the factor by which a start wants more nodes than the beam has kept busy.
	demandSlack = 1.1
	// mostByDefault is the largest share of a role that a start waits for, unless the site file asks for more. A site
	// that is too small for its beam sheds some events, but one that refuses to start loses them all.
	mostByDefault = 0.9
	// unmeasuredShare of a role must be ready while control has yet to measure a beam.
	unmeasuredShare = 0.5
)

// startQuestion asks whether enough nodes are ready for a fill.
type startQuestion struct {
	request userapi.StartRun
	needs   site.StartNeeds
	demand  model.Demand // at the fill's rate
	first   bool         // the site has had no run
	// bufferFull says that parking has stopped. No farm node can then be ready, but the readouts can spill a new fill's beam.
	bufferFull bool
	// toMask has the readouts that are about to be masked. A farm node that waits for one of them counts as ready.
	toMask []nodeapi.DeadReadout
}

// verdict is the view's, without the reasons that do not hold up this start. The farm is asked apart about the fill's menu.
func (q startQuestion) verdict(v health.View, n site.Node) health.Verdict {
	verdict := v.Works(n.Name()).Excusing(health.LacksMenu)
	if q.request.Partial {
		verdict = verdict.Excusing(health.CutOff)
	}
	p, heard := v.Heard(n.Name())
	awaitsMask := heard && slices.ContainsFunc(q.toMask, func(r nodeapi.DeadReadout) bool { return slices.Contains(p.Unreached, r.Index) })
	if awaitsMask || q.bufferFull && n.Role == site.Farm {
		verdict = verdict.Excusing(health.Pausing | health.Unready)
	}
	return verdict
}

// muster is the nodes of one role, as a start finds them.
type muster struct {
	ready []ledger.Member
	// expected counts the nodes in the site file, except those that an operator has retired or recorded as absent.
	expected int
	// missing names the expected nodes that are not ready, and explained is the refusal for one that has said why.
	missing   []string
	explained error
}

func (m *muster) lack(name string, p health.Pulse, now time.Time) {
	m.missing = append(m.missing, name)
	if p.Alive(now) && p.Obstacle != nil && (m.explained == nil || p.Obstacle.Lasting) {
		m.explained = userapi.RefuseStart(p.Node.Name(), p.Obstacle)
	}
}

// checkReady says what keeps a fill from starting. members leaves out the readouts whose boards are all masked.
func (r *roster) checkReady(members []ledger.Member, q startQuestion, now time.Time) error {
	var farm, stores, readouts, awaited muster
	byRole := map[site.Role]*muster{site.Farm: &farm, site.Store: &stores, site.Readout: &readouts}
	v := viewOf(r.view(now), members)
	for _, m := range members {
		role, name := byRole[m.Node.Role], m.Node.Name()
		if role == nil {
			continue
		}
		verdict := q.verdict(v, m.Node)
		ready := m.InUse() && verdict.Answer() == health.Yes
		if ready {
			role.ready = append(role.ready, m)
		}
		if !m.Listed || m.Standing != model.Present && !m.WrittenOffAsDead {
			continue
		} else if role.expected++; ready {
			continue
		}
		p := v.Pulses[name]
		switch {
		case m.Drain.InForce():
			name += " (drained)"
		case verdict.Has(health.CutOff):
			name += fmt.Sprintf(" (%v)", verdict)
		}
		if role.lack(name, p, now); m.Node.Role == site.Readout || q.worthAwaiting(v, m, verdict) {
			awaited.lack(name, p, now)
		}
	}
	switch {
	case awaited.explained != nil:
		return awaited.explained
	case len(awaited.missing) > 0:
		return rpc.ErrNotReady.With("not ready: %s", view.SomeOf(awaited.missing))
	}
	return q.checkEnough(farm, stores)
}

// worthAwaiting reports whether a start waits for a farm node or store that is not ready, even if the others are enough.
func (q startQuestion) worthAwaiting(v health.View, m ledger.Member, verdict health.Verdict) bool {
	switch p := v.Pulses[m.Node.Name()]; {
	case q.request.Partial || !m.InUse() || verdict.Has(health.BadDisk):
		return false
	case q.request.All:
		return true
	case p.Heartbeat == nil:
		return q.first && v.Now.Sub(v.Began) < comingUpFor
	default:
		return verdict.Excusing(health.Pausing|health.Unready) == 0 && v.Now.Sub(p.UnreadySince) < comingUpFor
	}
}

func (q startQuestion) checkEnough(farm, stores muster) error {
	if err := q.checkRole(farm, "farm nodes", q.needs.Farm, q.demand.Farm); err != nil {
		return err
	} else if err := q.checkRole(stores, "stores", q.needs.Stores, q.demand.Stores); err != nil {
		return err
	}
	switch racks := racksOf(stores.ready); {
	case len(farm.ready) == 0:
		return rpc.ErrNotReady.With("no farm node is ready")
	case racks < 2 && stores.explained != nil && !q.request.Partial:
		return stores.explained
	case racks < 2:
		return rpc.ErrNotReady.With("the stores that are ready do not span two racks%s", stores.nameMissing())
	case racks < q.needs.Racks && !q.request.Partial:
		return rpc.ErrNotReady.With("stores are ready in %d racks, and start_needs asks for %d%s. To start all the same, add --partial", racks, q.needs.Racks, stores.nameMissing())
	}
	return nil
}

func (m *muster) nameMissing() string {
	if len(m.missing) == 0 {
		return ""
	}
	return "; not ready: " + view.SomeOf(m.missing)
}

// checkRole takes the quota that the site file states for a role, and the number of its nodes that the beam would keep busy.
func (q startQuestion) checkRole(m muster, nodes string, stated site.Quota, busy float64) error {
	needed, why := stated.Of(m.expected), "start_needs asks for"
	switch expected := float64(m.expected); {
	case stated != site.Quota{}:
	case q.demand.Rate == 0:
		needed, why = int(math.Ceil(unmeasuredShare*expected)), "until control has measured a beam, a fill needs"
	default:
		needed, why = int(min(math.Ceil(demandSlack*busy), mostByDefault*expected)), fmt.Sprintf("by the last beam's load, %.0f events/s need", q.demand.Rate)
	}
	switch needed = max(needed, min(m.expected, 1)); {
	case q.request.Partial || len(m.ready) >= needed:
		return nil
	case m.explained != nil:
		return m.explained
	}
	return rpc.ErrNotReady.With("%d %s are ready, and %s %d%s. To start with fewer, add --partial", len(m.ready), nodes, why, needed, m.nameMissing())
}

// demandSamples is how many looks at a beam make one measurement. Their median is taken, since the dispatcher's estimate
// jumps with each fault.
const demandSamples = 5

// measureDemand follows how many farm nodes and stores the beam keeps busy.
func (l *leader) measureDemand(status model.Status) {
	if !status.Rates.Known || status.Rates.Input < 1 || loadOf(status, model.FarmResource) == 0 || status.Run == nil || status.Run.Stop {
		l.demands = nil
		return
	}
	working := map[site.Role]float64{}
	for _, n := range status.Nodes {
		if n.Alive && n.Standing == model.Present && !n.Drain.InForce() && (n.Ready || n.Metrics["events_built_per_s"] > 0) {
			working[n.Role]++
		}
	}
	l.demands = append(l.demands, model.Demand{
		Rate: status.Rates.Input, Farm: working[site.Farm] * loadOf(status, model.FarmResource), Stores: working[site.Store] * loadOf(status, model.StoresResource),
	})
	if len(l.demands) < demandSamples {
		return
	}
	var farm, stores []float64
	for _, sample := range l.demands {
		sample = sample.At(status.Rates.Input)
		farm, stores = append(farm, sample.Farm), append(stores, sample.Stores)
	}
	slices.Sort(farm)
	slices.Sort(stores)
	median := model.Demand{Rate: status.Rates.Input, Farm: farm[demandSamples/2], Stores: stores[demandSamples/2]}
	l.demands = nil
	l.apply(func(lg *ledger.Ledger, _ time.Time) { lg.NoteDemand(median) })
}
