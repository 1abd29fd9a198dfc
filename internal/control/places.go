package control

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// fragmentsDueWithin is how long the other readouts may take events before a spare that has had none counts as uncabled.
const fragmentsDueWithin = 2 * time.Second

// trialTakes is how long a site's only readout may go without a fragment in a fill, on a machine that has borrowed the place.
const trialTakes = 10 * time.Second

// placeReadout refuses a readout that does not hold the place of its name, and may not take it.
func (l *leader) placeReadout(lg *ledger.Ledger, beat *nodeapi.Heartbeat, now time.Time) verdict {
	m, known := lg.Member(beat.Node.Name())
	if !known {
		return verdict{}
	}
	if m.Place.At(m.Node).SameAddress(beat.Node) {
		if !m.Place.BorrowedAt.IsZero() && l.showsCables(m, beat) {
			lg.ConfirmPlace(beat.Node.Name(), now)
		}
		return verdict{}
	}
	holder := l.roster.pulses([]ledger.Member{m})[0]
	since, waiting := l.roster.misfitSince(beat)
	heardSince := waiting && holder.At.After(since)
	claim := membership.Claim{
		Node: beat.Node, Spare: beat.Spare, Fed: beat.Fed,
		RanBesideHolder: beat.Refused || heardSince,
		HolderSilent:    l.roster.Late(holder, now),
		HolderUnfed:     holder.Heartbeat != nil && !holder.Fed,
		At:              now,
		HasStoppedFill:  l.hasStoppedFill(lg.Orders(), m.Place.Left, beat),
	}
	stoodBy := m.Place.StandsBy(claim) && (heardSince || holder.Heartbeat == nil && beat.Refused) // in the second case, under an earlier leader
	if heardFor := l.roster.hearClaimant(beat.Node, now); claim.HolderSilent {
		claim.HolderSilent = l.holderIsGone(lg, m, holder, stoodBy, heardFor, now)
	}
	if borrowed := m.Place.Borrowed(l.roster.Began); !borrowed.IsZero() && holder.Heartbeat != nil {
		// After a stop, other readouts' feeders may be sending what this holder has had already.
		claim.HolderMissesBeam = l.roster.beamBetween(borrowed, holder.At) >= fragmentsDueWithin && (!m.Place.OnTrial || !stopping(lg.Orders()))
		claim.HolderFailsTrial = l.failsTrial(lg, borrowed, holder.At)
	}
	unfit := l.checkSpare(lg, beat)
	err := cmp.Or(m.Place.CheckClaim(claim, m.Node), unfit)
	if stoodBy {
		lg.NoteStandby(beat.Node, now)
	}
	stoodBy = stoodBy || m.Place.StandsBy(claim) && m.Place.HasStoodBy(beat.Node) // before it restarted
	if err == nil && stoodBy {
		err = checkNotResting(lg, m, claim)
	}
	byPerson := !stoodBy && !m.Place.WasHeldBy(beat.Node) && claim.HolderSilent
	if err == nil {
		if leaving := l.checkLeaving(lg, m.Place.At(m.Node), byPerson, now); leaving != nil {
			err = rpc.ErrConflict.With("%s also runs at %s, and cannot have the place yet: %v", beat.Node.Name(), beat.Node.DataAddr(), leaving)
		}
	}
	if err == nil {
		if !byPerson {
			l.noteLeftBacklog(lg, m.Place.At(m.Node), beat.Node, now)
		}
		if stoodBy && !claim.Fed || m.Place.BeginsTrial(claim) {
			lg.LendPlace(beat.Node, now)
		}
		return verdict{}
	}
	if left := lg.Orders().LeftBacklogFor(m.Place.At(m.Node)); left != nil && left.At.SameAddress(beat.Node) {
		err = rpc.ErrConflict.With("%s has its place at %s, and may have events of fill %d only at %s. Keep that running until the fill is built",
			beat.Node.Name(), m.Place.At(m.Node).DataAddr(), left.Fill, beat.Node.DataAddr())
	}
	v := verdict{misfit: err, refused: true, stranger: true, unfit: unfit}
	if errors.Is(err, rpc.ErrConflict) && m.Place.StandsBy(claim) {
		otherFile := l.checkLayout(beat) // the crew should hear of that before the spare is needed
		v.misfit, v.standby = cmp.Or(otherFile, err), otherFile == nil
	}
	return v
}

// showsCables reports whether a heartbeat proves that a borrower has the boards. One on trial has held the place before,
// so only its new fragments count.
func (l *leader) showsCables(m ledger.Member, beat *nodeapi.Heartbeat) bool {
	var had int64
	if m.Place.OnTrial {
		last := l.roster.pulses([]ledger.Member{m})[0]
		if last.Heartbeat == nil || !last.Node.SameAddress(beat.Node) || last.Boot != beat.Boot {
			return beat.Fed
		}
		had = last.Metrics.Counters["bytes_in"]
	}
	return beat.Fed || beat.Metrics.Counters["bytes_in"] > had
}

// hasStoppedFill reports whether no beam is due, and a claimant has left a backlog that a holder without marks cannot fetch.
// Other readouts' marks serve for a fill that has ended.
func (l *leader) hasStoppedFill(orders *model.Orders, left model.LeftBacklog, beat *nodeapi.Heartbeat) bool {
	if !left.At.SameAddress(beat.Node) {
		return false
	} else if len(orders.Open) > 0 {
		return stopping(orders) && orders.Open[0].Number == left.Fill
	}
	return len(l.site.Of(site.Readout)) == 1 && len(beat.Leftovers) > 0
}

func stopping(orders *model.Orders) bool { return len(orders.Open) > 0 && orders.Open[0].Stop }

// failsTrial reports whether a site's only readout, which has had no fragment, has been in a fill for long enough between two times.
func (l *leader) failsTrial(lg *ledger.Ledger, borrowed, heard time.Time) bool {
	open := lg.Orders().Open
	return len(open) > 0 && !open[0].Stop && len(l.site.Of(site.Readout)) == 1 && lg.SiteVersion() >= siteversion.Fourth &&
		min(heard.Sub(borrowed), lg.BeamTime(heard)) >= trialTakes
}

// checkSpare keeps a place from a process that could not do its work. While a fill is open, it needs only that fill's
// boards for its place, since it then saves the beam whatever else its site file says. Otherwise no fill would start with it.
func (l *leader) checkSpare(lg *ledger.Ledger, beat *nodeapi.Heartbeat) error {
	open, its := lg.Orders().Open, beat.Node
	if len(open) == 0 || its.Index >= len(open[0].Detector.Cabling) {
		return l.checkLayout(beat)
	}
	cabling := open[0].Detector.Cabling
	needed := open[0].Detector.Cable(make([]site.Node, len(cabling)))[its.Index]
	if its.FirstBoard == needed.FirstBoard && its.Boards == needed.Boards {
		return nil
	}
	return rpc.ErrConflict.With("the site file of %s at %s gives it the boards %s, and the fill needs %s from it; give it the right file, and restart it",
		its.Name(), its.DataAddr(), model.BoardsOf(its).Ranges(), model.BoardsOf(needed).Ranges())
}

// checkNotResting keeps a drained readout's place from a spare that has only stood by. The holder's silence is planned,
// and costs nothing while no fill needs its boards.
func checkNotResting(lg *ledger.Ledger, m ledger.Member, claim membership.Claim) error {
	if orders := lg.Orders(); !m.Drain.InForce() || claim.Fed || len(orders.Open) > 0 && !model.AllMasked(m.Node, orders.Masked) {
		return nil
	}
	return rpc.ErrConflict.With("%s is drained, and keeps its place; if it will not be back, give `kestrel node move %[1]s --to %s`", m.Node.Name(), claim.Node.DataAddr())
}

// beamBetween returns for how long, between two times, the readouts' latest stretch of beam has lasted.
func (r *roster) beamBetween(from, until time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.beamSince.After(from) {
		from = r.beamSince
	}
	if r.beamUntil.Before(until) {
		until = r.beamUntil
	}
	return until.Sub(from)
}

// moveReadout gives a readout's place to a process that is waiting for it.
func (l *leader) moveReadout(c caller, request userapi.MoveReadout) (rpc.None, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		to, err := l.checkMove(lg, request, now)
		if err != nil {
			return rpc.None{}, err
		}
		return rpc.None{}, lg.MoveReadout(c.who, to, now)
	})
}

// checkMove returns the process that an operator has named.
func (l *leader) checkMove(lg *ledger.Ledger, request userapi.MoveReadout, now time.Time) (site.Node, error) {
	at, known := lg.ReadoutAt(request.Node)
	if !known {
		return at, rpc.ErrNotFound.With("there is no readout %q; names look like readout-2, and only a readout's place can be moved", request.Node)
	}
	named := func(n site.Node) bool {
		return n.Name() == request.Node && (request.To == n.Host || request.To == n.DataAddr())
	}
	claimants := l.roster.claimants(named, now)
	switch {
	case named(at) && len(claimants) == 0:
		return at, nil
	case named(at) && claimants[0].node.SameAddress(at): // its first heartbeat as the holder has yet to come
		return at, nil
	case len(claimants) == 0:
		return at, rpc.ErrNotReady.With("%s is not running at %s; start it there first", request.Node, request.To)
	case len(claimants) > 1 || named(at):
		return at, rpc.ErrInvalid.With("%s has several addresses on %s; name one, such as %s", request.Node, request.To, claimants[0].node.DataAddr())
	case claimants[0].unfit != nil:
		return at, claimants[0].unfit
	}
	if err := l.checkLeaving(lg, at, true, now); err != nil {
		return at, rpc.ErrNotReady.With("%v", err)
	}
	return claimants[0].node, nil
}

// longestWaitForBacklog is enough for a readout's process to be restarted.
const longestWaitForBacklog = 10 * time.Second

// checkLeaving says whether a place may leave its holder. Every move asks it.
//
// byPerson means that an operator commands the move, or has started a spare for a holder that is gone. That gives up a silent
// holder at once. But nothing would send a running holder's events again, so that one must have none.
//
// After any other move, the new holder fetches what it lacks from the old one (noteLeftBacklog). Even so, a running holder keeps
// the place until its backlog is short, so that no fill needs both machines for long. That does not hold for one on trial, which
// would lose the beam meanwhile. A silent holder may be restarting, and
// only it can read what its boards write meanwhile. So it is waited for as long as its backlog is, up to longestWaitForBacklog.
// Neither wait applies while events wait for another readout's former holder, since even a few of those make every backlog seem long.
// A running holder still keeps the place for a fill that has ended, which a machine that has part of that fill would not fetch.
func (l *leader) checkLeaving(lg *ledger.Ledger, at site.Node, byPerson bool, now time.Time) error {
	holder, buffer := l.roster.pulses([]ledger.Member{{Node: at}})[0], l.site.ReadoutBuffer
	heldUp := !byPerson && canLeaveBacklog(lg) && l.roster.anotherAwaitsFormerHolder(at, now)
	if l.roster.Late(holder, now) {
		wait := l.waitForBacklog(lg, holder)
		if heldUp && holder.Heartbeat != nil {
			wait = min(wait, 0)
		}
		if byPerson || now.Sub(cmp.Or(holder.At, l.roster.Began)) >= l.roster.LateAfter+wait {
			return nil
		}
		return fmt.Errorf("%s at %s may have a backlog in its spill, and may be restarting; if it will not be back, give `kestrel node move`", at.Name(), at.DataAddr())
	}
	switch {
	case holder.Heartbeat == nil, holder.Opening, byPerson && (len(lg.Orders().Open) > 0 || len(holder.Leftovers) > 0):
		return fmt.Errorf("%s is running at %s, and may hold events; stop it there, or wait until the fill has ended", at.Name(), at.DataAddr())
	case holder.Backlog > buffer/2 && (!heldUp || len(holder.Leftovers) > 0) && (byPerson || !onTrial(lg, at) || !canLeaveBacklog(lg)):
		return fmt.Errorf("%s at %s may have the only copy of its backlog; keep it running and fed until that is built", at.Name(), at.DataAddr())
	}
	return nil
}

func onTrial(lg *ledger.Ledger, holder site.Node) bool {
	m, _ := lg.Member(holder.Name())
	return m.Place.OnTrial
}

// canLeaveBacklog reports whether a new holder would fetch the old one's backlog.
func canLeaveBacklog(lg *ledger.Ledger) bool {
	orders := lg.Orders()
	return lg.SiteVersion() >= siteversion.Fourth && (len(orders.Open) > 0 || len(orders.LateBacklogs(orders.Epoch().Ended)) > 0 || lg.HasBacklog())
}

// noteLeftBacklog records the backlog of a holder that is losing its place, if that may have the only copy of some events.
// A holder that has died has lost its memory, and spills only what is older than half of readout_buffer.
func (l *leader) noteLeftBacklog(lg *ledger.Ledger, at, to site.Node, now time.Time) {
	holder := l.roster.pulses([]ledger.Member{{Node: at}})[0]
	backlog, known := l.roster.backlogOf(holder)
	has := !known || backlog > 0
	if l.roster.Late(holder, now) {
		has = l.site.SpillBytes > 0 && (!known || backlog > l.site.ReadoutBuffer/2 || l.mayHaveSpilledSince(lg, at, to, now))
	}
	if has && canLeaveBacklog(lg) {
		lg.LeaveBacklog(at, now)
	}
}

// mayHaveSpilledSince reports whether a silent holder may only be cut off, and have taken beam since its last heartbeat. That
// doubt is not enough for a borrower, which has had no fragment, or to displace an earlier holder's backlog from the record.
// Nothing is displaced if that backlog is given up, or if the place goes to the machine that has it.
func (l *leader) mayHaveSpilledSince(lg *ledger.Ledger, at, to site.Node, now time.Time) bool {
	m, _ := lg.Member(at.Name())
	orders := lg.Orders()
	earlier := orders.LeftBacklogFor(at)
	displaces := earlier != nil && !earlier.GivenUp && !earlier.At.SameAddress(to)
	return len(orders.Open) > 0 && !model.AllMasked(m.Node, orders.Masked) && m.Standing == model.Present &&
		m.Place.BorrowedAt.IsZero() && !displaces && !l.roster.wordOn(at, now).halted
}

// waitForBacklog returns how much longer a late holder is waited for. If this leader has never heard it, the other readouts
// speak for it, since all release the same events. If none has, any open fill may have a backlog.
func (l *leader) waitForBacklog(lg *ledger.Ledger, holder health.Pulse) time.Duration {
	backlog, known := l.roster.backlogOf(holder)
	if !known && len(lg.Orders().Open) > 0 {
		return longestWaitForBacklog
	}
	return min(backlog-l.site.ReadoutBuffer, longestWaitForBacklog)
}

func (r *roster) backlogOf(readout health.Pulse) (backlog time.Duration, known bool) {
	if readout.Heartbeat != nil {
		return readout.Backlog, true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.firstBacklog, r.firstBacklogKnown
}

// anotherAwaitsFormerHolder reports whether some other readout says that events wait for the machine that last had its place.
func (r *roster) anotherAwaitsFormerHolder(readout site.Node, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.nodes {
		if name != readout.Name() && !r.Late(p, now) && p.Metrics.Gauges["backlog_elsewhere"] > 0 {
			return true
		}
	}
	return false
}

// claimants lists the wanted processes that are calling, and that control has turned down.
func (r *roster) claimants(want func(site.Node) bool, now time.Time) (found []misfit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.misfits {
		if want(m.node) && now.Sub(m.at) < r.LateAfter {
			found = append(found, m)
		}
	}
	return found
}
