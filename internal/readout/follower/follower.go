// Package follower is a readout's part in running the beam: it keeps control's orders, follows one
// dispatcher, and tells that dispatcher how far its boards have got.
//
// Invariant: a readout lets go of an ID that its boards have marked only when the ID has a result on two
// stores, or is named as dead time. So a fill never goes back to a stop that the readout heard of late,
// and a fill that has ended without this readout is held until what lies past its end has been built.
//
// The package has no I/O and no clock.
package follower

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/site"
)

// StepEvery is how often it is worth calling Step. A gap of more than awayAfter is taken for a pause of the process.
const StepEvery = 50 * time.Millisecond

// Buffers is a readout's own fragments, by fill.
type Buffers interface {
	// Progress reports how far the fill has got on this readout, and whether its buffer is open. It lists at most count
	// block boundaries, starting at fromBlock. With a count of 0 it gives only the newest mark.
	Progress(fill ids.Fill, fromBlock uint64, count int) (p wire.FillProgress, open bool)
	// RecalledBoundaries is the first ID of each block whose boundary an earlier process had saved.
	RecalledBoundaries(fill ids.Fill) []uint64
	// KeepTold has what dispatchers were told saved with the releases. RecalledTold is what an earlier process had saved,
	// or nil if its journal does not say.
	KeepTold(fill ids.Fill, told eventindex.Told)
	RecalledTold(fill ids.Fill) *eventindex.Told
	// Free takes the IDs that are released, and those that are given up as dead time.
	Free(fill ids.Fill, released, givenUp ids.Set)
	// HoldSpill pauses the fill's spill for a moment.
	HoldSpill(fill ids.Fill)
	// Reopen takes back the fill's end, so that its feeders can go on from the last mark.
	Reopen(fill ids.Fill)
	// Rewind is Reopen for a fill that an earlier program has ended without its feeders. They are asked for every event that the buffer lacks
	// and that is not released. The IDs in again no longer count as released.
	Rewind(fill ids.Fill, again ids.Set)
	// Rewinding reports whether a restart could still find the releases that Rewind has taken back.
	Rewinding(fill ids.Fill) bool
	// NotePause tells the buffer that the process has just been kept from running for so long.
	NotePause(fill ids.Fill, lasted time.Duration)
}

// Config describes a readout and its site.
type Config struct {
	Self  site.Node
	Calls timing.Calls
	// Buffer is how long the readout's memory lasts.
	Buffer  time.Duration
	Buffers Buffers
	Boot    model.Boot
}

// Follower is one readout's state. It is not safe for concurrent use.
type Follower struct {
	Config
	state   State
	edits   uint64    // of state
	synced  State     // as last written
	saving  time.Time // when the write began that is under way, or zero
	unsaved bool      // the last write failed or hangs
	refused bool      // control's last orders were for an older fill

	// following is the dispatcher that this readout obeys, and calledAt the time of its last call. left means that it
	// has hung up or stood down since then.
	following  wire.Claim
	calledAt   time.Time
	left       bool
	regard     wire.Regard
	informed   bool // a dispatcher that has heard from the readouts has called this process, and had no newer orders
	wrongHead  *WrongHead
	reopened   reopened
	absence    absence
	dropped    dropped
	masksHeard masksHeard
	told       map[wire.FillID]*toldOfFill // for each open fill
	// unrecalled has the saved orders of each fill, until recallTold has dealt with it.
	unrecalled map[wire.FillID]model.OpenFill
	clocks     map[wire.FillID]*beamClock
}

// WrongHead is where a readout's marks have stopped, after its event counter ran ahead.
type WrongHead struct {
	Fill   ids.Fill
	NextID uint64
}

// New resumes a readout from the state on its disk, which may be old or empty.
func New(now time.Time, c Config, state State) *Follower {
	unrecalled := map[wire.FillID]model.OpenFill{}
	for _, open := range state.Orders.Open {
		unrecalled[wire.FillIDOf(&open.Fill)] = open
	}
	return &Follower{
		Config: c, state: state, synced: state, calledAt: now, told: map[wire.FillID]*toldOfFill{},
		absence: absenceAtStart(now, c.Buffer, &state), unrecalled: unrecalled, clocks: map[wire.FillID]*beamClock{},
	}
}

// Obey takes orders from control.
func (f *Follower) Obey(orders model.Orders) {
	f.adopt(&orders)
	f.absence.told = true
	f.keepOusted()
	f.refused = orders.Epoch().Lacks(f.state.Orders.Epoch())
}

// Step does all that depends on the readout's own progress.
func (f *Follower) Step(now time.Time) {
	f.wake(now)
	f.noteHungWrite(now)
	f.noteEnds()
	f.settleLeftovers()
	f.noteCurrent()
}

// Ready reports whether a fill could start: control knows of every fill that this
// readout does, and there is a dispatcher.
func (f *Follower) Ready(now time.Time) bool {
	return f.state.Orders.Version != 0 && !f.refused && f.reached(now)
}

// reached reports whether a dispatcher has called lately. It stays true during a takeover.
func (f *Follower) reached(now time.Time) bool {
	return f.following.Standing != wire.Watching && now.Sub(f.calledAt) < f.Calls.Silence+2*f.Calls.Every
}

// Regard returns the dispatcher's last view of this readout. recent means that the view is fresh, and comes from a
// dispatcher that hears most readouts.
func (f *Follower) Regard(now time.Time) (regard wire.Regard, recent bool) {
	return f.regard, f.reached(now) && f.following.Standing > wire.Stranded
}

// Reopen returns a dispatcher's request to take a fill afresh, as a spare would, or nil. Each request is returned once.
// The caller obeys it only if the buffer's head is still the one named.
func (f *Follower) Reopen() *WrongHead {
	wrong := f.wrongHead
	f.wrongHead = nil
	return wrong
}

// HungUp records that a caller's connection has ended.
func (f *Follower) HungUp(caller wire.Candidate) {
	f.left = f.left || caller == f.following.Candidate
}

// follows records a caller's claim, and reports whether this readout now follows that caller.
func (f *Follower) follows(now time.Time, claim wire.Claim) bool {
	if claim.Standing == wire.Watching {
		f.HungUp(claim.Candidate)
		return false
	}
	if claim.Candidate != f.following.Candidate && !f.left && now.Sub(f.calledAt) < f.Calls.Silence && !claim.Outranks(f.following) {
		return false
	}
	f.following, f.calledAt, f.left = claim, now, false
	return true
}

// Answer answers a call. Any caller may bring orders, releases and a stop. Only the dispatcher that this readout
// follows may make it give up events.
func (f *Follower) Answer(now time.Time, call *wire.Call) wire.Status {
	f.wake(now)
	f.adopt(call.Orders)
	followed := f.follows(now, call.Claim)
	if followed {
		f.regard = call.Regard
	}
	if followed && call.Informed && !call.Epoch.After(f.state.Orders.Epoch()) {
		f.informed = true
		f.absence.calls = max(f.absence.calls-1, 0)
		f.absence.told = f.absence.told || call.Candidate != wire.CandidateOf(f.Self)
		f.keepOusted()
	}
	status := wire.Status{Epoch: f.state.Orders.Epoch(), Following: f.following, Quiet: now.Sub(f.calledAt), Left: f.left}
	if status.Epoch.After(call.Epoch) {
		status.Orders = new(f.state.Orders)
	}
	for i := range call.Fills {
		about := &call.Fills[i]
		if fill := f.state.fill(about.Number); fill == nil || wire.FillIDOf(&fill.Fill) != about.FillID {
			continue
		}
		f.recallTold(now, about.FillID)
		if followed && about.WrongHead != 0 {
			f.wrongHead = &WrongHead{Fill: about.Number, NextID: about.WrongHead}
		}
		if followed && call.HoldSpill {
			f.Buffers.HoldSpill(about.Number)
		}
		if !call.Brief {
			var givenUp ids.Set
			if followed {
				givenUp = about.GivenUp
			}
			released := about.Released
			if !call.Epoch.Over(about.Number) {
				released, givenUp = f.state.withoutUnfed(about.Number, released), f.state.withoutUnfed(about.Number, givenUp)
			}
			f.Buffers.Free(about.Number, released, givenUp)
		}
		if about.Abandoned {
			f.abandon(about.Number)
		}
		f.stopAt(about.Number, about.StopBlock)
		if followed && call.Informed {
			f.reconsider(about.Number)
		}
		own := f.statusOf(now, about, call)
		if followed {
			f.noteMasksHeard(about, f.state.fill(about.Number).Block, time.Duration(own.BeamNs))
		}
		status.Fills = append(status.Fills, own)
	}
	return status
}

func (f *Follower) statusOf(now time.Time, about *wire.FillCall, call *wire.Call) wire.FillStatus {
	fill, synced := f.state.fill(about.Number), f.synced.fill(about.Number)
	s := wire.FillStatus{FillID: about.FillID, StopBlock: fill.StopBlock, Outages: fill.Outages}
	if s.FillProgress, _ = f.Buffers.Progress(about.Number, about.FromBlock, about.Count); call.Brief {
		s.Released = nil
	} else if f.reopened.fill != about.Number && !fill.Refed {
		s.Released = f.state.withoutUnfed(about.Number, s.Released)
	}
	f.hideStrays(f.state.Orders.LateFill(about.Number), &s.FillProgress)
	if fill.outdated() && f.state.Orders.Epoch().Over(about.Number) {
		s.Ended, s.Released = false, nil
	}
	s.Clock = f.beamTime(now, fill, about.Clock, s.BeamNs)
	s.Missed = f.noteTold(about, call.Standing, &s.FillProgress)
	s.Places = f.state.fill(about.Number).Places
	s.PlacesSaved = synced != nil && covers(synced.Places, s.Places)
	s.Dropped, s.DropsAssumed = f.droppedWithout(about.Number)
	s.Synced = s.Ended && synced != nil && synced.End != nil && *synced.End == s.NextID
	if s.Unfed = s.Ended && fill.Unfed; s.Ended {
		s.Lacked = fill.Lacked
	}
	s.Unsaved = s.Ended && f.unsaved && fill.End != nil && *fill.End == s.NextID
	return s
}

// Health is what a readout has to tell control's alarms.
type Health struct {
	// Uncalled is how long no dispatcher has called.
	Uncalled time.Duration
	// Unsaved means that the state file cannot be written. OrdersRefused means that control's orders are for an older
	// fill than the readout knows.
	Unsaved, OrdersRefused bool
	// KnowsNoFill means that its orders, if it has any, are from before the site's first fill.
	KnowsNoFill bool
}

// Health tells how this readout is doing.
func (f *Follower) Health(now time.Time) Health {
	return Health{Uncalled: now.Sub(f.calledAt), Unsaved: f.unsaved, OrdersRefused: f.refused, KnowsNoFill: f.state.Orders.Fill == nil}
}

func (f *Follower) edit(number ids.Fill, change func(*Fill)) {
	f.state.Fills = slices.Clone(f.state.Fills)
	change(f.state.fill(number))
	f.edits++
}
