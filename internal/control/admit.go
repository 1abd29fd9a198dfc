package control

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// verdict is what the leader makes of the sender of a heartbeat.
type verdict struct {
	misfit   error // how it differs from what control believes, if it does; no run then counts on it
	refused  bool  // it gets no orders
	stranger bool  // it is not the member of its name, and says nothing of that one's health
	standby  bool  // it is a spare that waits for its readout to fail, which is no fault
	unfit    error // why it could not do the work of the readout whose place it wants
	renumber *int  // the number under which it is to start again
}

// admit checks who has sent a heartbeat, and lets it join or move.
func (l *leader) admit(lg *ledger.Ledger, beat *nodeapi.Heartbeat, now time.Time) verdict {
	node := beat.Node
	if node.Role == site.Store {
		l.lists.hear(beat, now)
	}
	if node.Role == site.Store { // which joins and moves by its StoreSync
		own, err := lg.CheckStore(beat)
		return verdict{misfit: err, refused: err != nil, stranger: !own}
	}
	var v verdict
	switch node.Role {
	case site.Farm:
		v = l.placeFarmNode(lg, node, now)
	case site.Readout:
		v = l.placeReadout(lg, beat, now)
	case site.Control:
		v = l.placeControlNode(lg, beat, now)
	}
	if v.stranger {
		return v
	}
	if err := lg.Join(node, now); err != nil {
		return verdict{misfit: err, refused: true, stranger: true}
	}
	return verdict{misfit: l.checkLayout(beat)} // it still gets orders, since a run that is open has its own cabling
}

// placeFarmNode finds out whether a farm node has the name of another. Its standing and its place as the dispatcher's
// host go by its name, and the name by its place in a site file that may be older or newer than control's.
func (l *leader) placeFarmNode(lg *ledger.Ledger, node site.Node, now time.Time) verdict {
	named, known := lg.Member(node.Name())
	if known && named.Node.SameAddress(node) {
		return verdict{}
	}
	if known && named.Standing == model.Present && !lg.Occupied(node) { // it may be that member, on another machine
		last := l.roster.pulses([]ledger.Member{named})[0]
		switch heard := cmp.Or(last.At, l.roster.Began); {
		case now.Sub(heard) >= l.roster.LateAfter, last.Heartbeat != nil && last.Node.SameAddress(node):
			return verdict{}
		case last.Heartbeat == nil:
			return verdict{refused: true, stranger: true, misfit: rpc.ErrNotReady.With("control has yet to hear whether %s still runs at %s", node.Name(), named.Node.DataAddr())}
		}
	}
	if number := lg.FarmNumber(node); number != node.Index {
		return verdict{refused: true, stranger: true, renumber: &number}
	}
	return verdict{}
}

// placeControlNode finds out whether a control node has the name of one that runs elsewhere. The quorum decides which of
// the two takes part, and that one is ready.
func (l *leader) placeControlNode(lg *ledger.Ledger, beat *nodeapi.Heartbeat, now time.Time) verdict {
	named, known := lg.Member(beat.Node.Name())
	if !known || beat.Ready {
		return verdict{}
	}
	last := l.roster.pulses([]ledger.Member{named})[0]
	if !last.Alive(now) || !last.Ready || last.Node.SameAddress(beat.Node) {
		return verdict{}
	}
	return verdict{refused: true, stranger: true, misfit: rpc.ErrConflict.With("%s runs at %s, so the machine at %s takes no part under that name; "+
		"stop the one that was replaced, and give every control node the same site file", beat.Node.Name(), last.Node.DataAddr(), beat.Node.DataAddr())}
}

// checkLayout compares a node's site file with the leader's. A farm node takes each run's cabling from the run.
func (l *leader) checkLayout(beat *nodeapi.Heartbeat) error {
	own, its := l.layout, beat.Layout
	if its == own || its == (nodeapi.Layout{}) || beat.Node.Role == site.Farm && its.Readouts == own.Readouts {
		return nil
	}
	return rpc.ErrConflict.With("the site file of %s cables its %d boards to %d readouts otherwise than that of %s, with %d and %d; "+
		"give both the right file, and restart whichever had the wrong one", beat.Node.Name(), its.Boards, its.Readouts, l.name, own.Boards, own.Readouts)
}

// misfit is a node that has lately been found not to be what control believes.
type misfit struct {
	monitor.Misfit
	node      site.Node
	boot      uint64
	passing   bool          // it is about to move
	standby   bool          // it is a spare that stands by
	unfit     error         // as in its verdict
	stays     time.Duration // how long it is named after its last heartbeat
	since, at time.Time     // when this process was first and last found so
}

// noteFit records how a node differs from what control believes, if it does.
func (r *roster) noteFit(beat *nodeapi.Heartbeat, v verdict, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	address, cause := beat.Node.DataAddr(), v.misfit
	m, known := r.misfits[address]
	if cause == nil {
		delete(r.misfits, address)
		return
	} else if !known || m.boot != beat.Boot {
		m.node, m.boot, m.since = beat.Node, beat.Boot, now
		if beat.Refused { // it was found so before, by an earlier leader or before a long cut
			m.since = time.Time{}
		}
	}
	m.Misfit, m.at = monitor.Misfit{Name: beat.Node.Name(), Cause: cause.Error()}, now
	m.passing, m.standby, m.unfit = errors.Is(cause, rpc.ErrNotReady), v.standby, v.unfit
	m.stays = model.SilentAfter
	if errors.Is(cause, rpc.ErrSiteVersion) {
		m.stays = time.Minute // such a node ends at once
	}
	r.misfits[address] = m
}

// misfitSince says when the process that sent a heartbeat was first found not to fit, if it has been.
func (r *roster) misfitSince(beat *nodeapi.Heartbeat) (_ time.Time, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m, found := r.misfits[beat.Node.DataAddr()]
	return m.since, found && m.boot == beat.Boot
}

// recentMisfits lists those that still call. The spares that stand by are listed apart, as addresses by readout.
func (r *roster) recentMisfits(now time.Time) (list []monitor.Misfit, spares map[string][]string) {
	spares = map[string][]string{}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.misfits, func(_ string, m misfit) bool { return now.Sub(m.at) > m.stays })
	for _, address := range slices.Sorted(maps.Keys(r.misfits)) {
		if m := r.misfits[address]; m.standby {
			spares[m.Name] = append(spares[m.Name], address)
		} else if !m.passing {
			list = append(list, m.Misfit)
		}
	}
	return list, spares
}

// checkCabling refuses a run of real boards if the site file states no cabling, and its default differs from what the
// last such run had. The default follows other settings, and no cable moves when those change.
func (l *leader) checkCabling(runs []model.RunInfo, now model.Detector) error {
	for _, r := range slices.Backward(runs) {
		if !r.External || r.Late {
			continue
		}
		was := r.Detector
		if was.Boards == 0 { // the first two releases recorded none, and had only this one
			was = model.Detector{Boards: now.Boards, Cabling: l.site.ScenarioCabling}
		}
		if was.Boards != now.Boards || len(was.Cabling) != len(now.Cabling) || slices.Equal(was.Cabling, now.Cabling) {
			break
		}
		return rpc.ErrInvalid.With("the readouts had %v boards in run %d, and the site file's default now gives them %v. "+
			"State the true cabling with `boards` on each readout, and restart the nodes", was.Cabling, r.Number, now.Cabling)
	}
	return nil
}
