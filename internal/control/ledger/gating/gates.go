package gating

// Stage two may judge a block only if the block's *gate* is open. A gate is shut while an operator holds the block's run,
// while a recovery holds the block, and while the block waits for a payload.
//
// A lease's *terms* name the payloads of its open blocks (blockpayloads.go). A grant records nothing about the blocks. A
// commit is accepted only if the same terms would still be granted, and it then records the ranges that it has used.
//
// A segment usually has events of several blocks. If only some of their gates are open, its task may be *split*. It then
// decides the events of the open blocks, and copies the others into its result, where they wait as suspects do.

// This file says from when a block has waited for its payloads. A fallback cannot be undone, so where the beam time is in
// doubt, the wait counts from the latest moment at which the block can have ended.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	RunOrderKey = "run_order"
	// longestSplitWait bounds the time for which a task's open blocks wait for its other blocks' payloads.
	longestSplitWait = 30 * time.Second
	// fallbackNewsGap is the time without a fallback after which the history gets an entry for the next.
	fallbackNewsGap = time.Minute

	causeFullBuffer = "the buffer was nearly full"
)

// Gates decides which blocks stage two may judge, and with which payloads.
type Gates struct {
	*persist.Txn
	Fills    *timeline.Fills
	History  *bulletin.History
	Menus    *bulletin.Menus
	Payloads *Payloads

	Order model.RunOrder
	// recoveryHolds means that some fill has a hold from a recovery (recoveryhold.go).
	recoveryHolds bool
	// ToFree and PressedTo belong to ledger/pressure.go.
	ToFree    int64
	PressedTo persist.BlockKey
	// These belong to unusable.go.
	unusable   map[menuPayload]time.Time
	PassedOver map[menuPayload]bool // like unusable, but it lasts until the next payload is given
	declined   map[menuPayload]bool // by an algorithm on some node; true once no node is left that might accept it
	// epoch rises whenever anything but the passing of time may have opened or shut a gate.
	epoch uint64
}

func NewGates(tx *persist.Txn, fills *timeline.Fills, history *bulletin.History, menus *bulletin.Menus, payloads *Payloads) *Gates {
	return &Gates{Txn: tx, Fills: fills, History: history, Menus: menus, Payloads: payloads, epoch: 1}
}

// InUse reports whether any gate could be shut, or any run could have priority.
func (gs *Gates) InUse() bool {
	return len(gs.Menus.Rules)+len(gs.Order.HeldRuns)+len(gs.Order.ResumedRuns) > 0 || gs.Order.FirstRun != 0 || gs.recoveryHolds
}

func (gs *Gates) Changed() { gs.epoch++ }

func (gs *Gates) SaveOrder(order model.RunOrder) {
	gs.Order, gs.Dirty[RunOrderKey] = order, order
	gs.Changed()
}

// StandingOrder is the order without the runs that have drained and the numbers that were passed over.
func (gs *Gates) StandingOrder() model.RunOrder {
	drained := func(number ids.Run) bool {
		r := gs.Fills.Run(number)
		return r != nil && r.Drained() || r == nil && number < gs.Fills.NextNumber()
	}
	order := gs.Order
	order.HeldRuns, order.ResumedRuns = slices.DeleteFunc(slices.Clone(order.HeldRuns), drained), slices.DeleteFunc(slices.Clone(order.ResumedRuns), drained)
	if drained(order.FirstRun) {
		order.FirstRun = 0
	}
	return order
}

// allHeld reports whether an operator holds all of stage two, with no run excepted. The queue then stands still as it is,
// and no gate need be shut.
func (gs *Gates) allHeld() bool { return gs.Head.Held && len(gs.Order.ResumedRuns) == 0 }

// Held reports whether a hold forbids stage two to decide a run's events.
func (gs *Gates) Held(run ids.Run) bool {
	return slices.Contains(gs.Order.HeldRuns, run) || gs.Head.Held && !slices.Contains(gs.Order.ResumedRuns, run)
}

// menusIn lists the menus with conditions for which a block needs payloads. unforeseen has those that a farm node has
// found in a task's segment.
func (gs *Gates) menusIn(f *timeline.Fill, number uint64, unforeseen []string) []string {
	unforeseen = f.WithUnforeseen(number, unforeseen)
	if expected := f.DecidingMenu(number); gs.Menus.Rules[expected] != nil && !slices.Contains(unforeseen, expected) {
		return append([]string{expected}, unforeseen...)
	}
	return unforeseen
}

// WaitingRange describes a block's wait for a payload.
func (gs *Gates) WaitingRange(f *timeline.Fill, number uint64, rule conditions.Rule) model.PayloadRange {
	run, block := f.Place(number)
	waiting := model.PayloadRange{Name: rule.Name, Run: run, Blocks: ids.One(block), State: model.Waiting, Since: f.WaitingSince(number, gs.Now)}
	if rule.FallbackAfter > 0 {
		waiting.FallbackAt = waiting.Since.Add(rule.FallbackAfter)
	}
	return waiting
}

// Look returns the gate of some blocks. It keeps that in memory, since a long backlog has too many blocks to look at often.
func (gs *Gates) Look(memory *timeline.Gate, blocks []persist.BlockKey, unforeseen []string) timeline.Gate {
	if !gs.InUse() {
		return timeline.Gate{Open: true}
	}
	if memory.Epoch == gs.epoch && (memory.OpensAt.IsZero() || gs.Now.Before(memory.OpensAt)) {
		return *memory
	}
	*memory = timeline.Gate{Epoch: gs.epoch}
	for _, k := range blocks {
		gs.include(memory, gs.Fills.Get(k.Fill()), k.Block(), unforeseen)
	}
	return *memory
}

// include adds one block to a gate.
func (gs *Gates) include(g *timeline.Gate, f *timeline.Fill, number uint64, unforeseen []string) {
	at, k := f.Spot(number), persist.KeyOf(f.Number, number)
	lookAgainAt := func(at time.Time) {
		if !at.IsZero() && (g.OpensAt.IsZero() || at.Before(g.OpensAt)) {
			g.OpensAt = at
		}
	}
	if number >= f.Count() { // the block may yet turn out to have another menu, or to be in a tail
		lookAgainAt(gs.Now.Add(time.Second))
	}
	if f.HeldByRecovery(number) || gs.Held(at.Number) && (!gs.allHeld() || slices.Contains(gs.Order.HeldRuns, at.Number)) {
		g.Held = true
		return
	}
	ready := true
	for _, menu := range gs.menusIn(f, number, unforeseen) {
		for rule := range gs.Menus.StageTwoRules(menu) {
			if _, waits := gs.RangeFor(at, rule); waits {
				ready = false
				lookAgainAt(gs.WaitingRange(f, number, rule).FallbackAt)
			}
		}
	}
	if ready || gs.Presses(k) {
		g.Open, g.First = true, g.First || ready && at.Number == gs.Order.FirstRun
		return
	}
	if !g.Waiting || k.Compare(g.Oldest) < 0 {
		g.Oldest = k
	}
	if g.Waiting = true; k.Compare(g.Newest) > 0 {
		g.Newest = k
	}
}

func (gs *Gates) OfTask(t *Task) timeline.Gate {
	return gs.Look(&t.gate, t.Seg.UndecidedBlocks(), t.Unforeseen)
}

// Admits reports whether a task may be leased now.
//
// Splitting a task copies events, and a job that gives a payload for each block would have every segment split again and
// again. So a task whose other blocks wait for payloads is given the time in which such a job would supply them.
func (gs *Gates) Admits(t *Task) bool {
	if t.Seg == nil {
		return true
	}
	g := gs.OfTask(t)
	if !g.Open || !g.Waiting {
		t.partlyOpenAt = time.Time{}
		return g.Open
	}
	blocks := t.Seg.UndecidedBlocks()
	t.partlyOpenAt = cmp.Or(t.partlyOpenAt, gs.Now)
	return gs.Now.Sub(t.partlyOpenAt) >= min(2*time.Duration(len(blocks)-1)*gs.Fills.Get(blocks[0].Fill()).Block, longestSplitWait)
}

// Terms returns the terms for each of a task's undecided blocks. The caller grants a lease on them.
func (gs *Gates) Terms(t *Task) (terms []nodeapi.BlockTerms) {
	if t.Seg == nil || !gs.InUse() {
		return nil
	}
	for _, k := range t.Seg.UndecidedBlocks() {
		terms = append(terms, gs.termsOf(k, t.Unforeseen))
	}
	if t.Job() == JudgeJob {
		gs.Press(gs.ToFree - t.Seg.ID.Bytes)
	}
	return terms
}

func (gs *Gates) termsOf(k persist.BlockKey, unforeseen []string) nodeapi.BlockTerms {
	f, number := gs.Fills.Get(k.Fill()), k.Block()
	var g timeline.Gate
	gs.include(&g, f, number, unforeseen)
	terms := nodeapi.BlockTerms{Fill: f.Number, Block: f.Marked(number), Leave: !g.Open, Payloads: map[string]string{}}
	if b := f.BlockAt(number); b != nil {
		terms.IDs = b.Range()
	}
	if terms.Leave {
		return terms
	}
	menus := gs.menusIn(f, number, unforeseen)
	ranges := gs.RangesFor(f.Spot(number), menus)
	for _, menu := range menus {
		terms.Payloads[menu] = gs.Menus.PutSet(gs.setOf(menu, ranges))
	}
	return terms
}

// SplitOf settles a lease whose commit has been accepted.
func SplitOf(held *Lease, commit nodeapi.Commit) *tracker.SplitResult {
	return held.Gates.settle(held, commit)
}

// settle records the ranges that a lease has used, and returns what its result's record must say of the blocks in which it
// decided nothing. The caller has accepted the commit, and has yet to add the result.
func (gs *Gates) settle(held *Lease, commit nodeapi.Commit) *tracker.SplitResult {
	if len(held.Terms) == 0 {
		return nil
	}
	var left []persist.BlockKey
	decided := persist.GroupByBlock(commit.Parts)
	if commit.Decided != nil {
		decided = persist.GroupByBlock(gs.Fills.Locate(commit.Decided))
	}
	for i, k := range held.Seg.UndecidedBlocks() {
		if held.termsAt(i).Leave || len(decided[k]) == 0 {
			left = append(left, k)
		}
		// A block with no decision gets its ranges too, so that they join up. They do not bind it. It gets no fallback,
		// which would tell the crew that its events were judged with a stale payload.
		at, menus := gs.Fills.Get(k.Fill()).Spot(k.Block()), slices.Collect(maps.Keys(held.termsAt(i).Payloads))
		for _, r := range gs.RangesFor(at, menus) {
			if !slices.Contains(left, k) {
				gs.tellMissedWait(at, r, menus)
			}
			recorded, found := gs.Payloads.Table.At(r.Name, at.Number, at.Block)
			if slices.Contains(left, k) && (r.State == model.FellBack || found && recorded.State == model.Given) { // which gives way only to a decision
				continue
			}
			if !found || r.Payload() != recorded.Payload() || r.Cause != recorded.Cause {
				gs.record(r)
			}
			if r.Cause == causeFullBuffer && !Fixed(r) { // the block's other segments need wait no longer
				gs.Changed()
			}
		}
	}
	if len(left) == 0 {
		return nil
	}
	return &tracker.SplitResult{Left: left, Undecided: persist.GroupByBlock(commit.Suspects).Keys()}
}

// record stores a range that nobody has given.
func (gs *Gates) record(r model.PayloadRange) {
	gs.tellFallback(r)
	gs.Payloads.Set(r)
}

func (gs *Gates) tellFallback(r model.PayloadRange) {
	last := gs.Payloads.LastFallback
	if r.State == model.FellBack && (r.Run > last.Run || gs.Now.Sub(last.Added) > fallbackNewsGap) {
		gs.History.Record("ledger", "conditions fallback", fmt.Sprintf("%s from %s on, with payload %s: %s", r.Name, r.Place(), cmp.Or(r.Hash, conditions.Default), r.Cause))
	}
}

// termsAt returns the terms of one of the segment's undecided blocks.
func (held *Lease) termsAt(i int) (terms nodeapi.BlockTerms) {
	if i < len(held.Terms) {
		terms = held.Terms[i]
	}
	return terms
}

// Outdated reports whether a lease would decide events that are now held, or with other payloads than a grant would name
// now. A lease that was granted to make room stays good, since it is what ends the pressure.
func (gs *Gates) Outdated(held *Lease) bool {
	if held.Seg == nil {
		return false
	}
	for i, k := range held.Seg.UndecidedBlocks() {
		terms, at := held.termsAt(i), gs.Fills.Get(k.Fill()).Spot(k.Block())
		if !terms.Leave && (gs.Held(at.Number) || gs.Fills.Get(k.Fill()).HeldByRecovery(k.Block())) {
			return true
		}
		ranges := gs.RangesFor(at, slices.Collect(maps.Keys(terms.Payloads)))
		for menu, set := range terms.Payloads {
			if gs.setOf(menu, ranges).ID() != set {
				return true
			}
		}
	}
	return false
}

// Pressed reports whether waiting blocks may fall back to make room.
func (gs *Gates) Pressed() bool { return gs.ToFree > 0 }

// Presses reports whether a block is among those.
func (gs *Gates) Presses(k persist.BlockKey) bool {
	return gs.Pressed() && k.Compare(gs.PressedTo) <= 0
}

// Press sets the bytes that are still to be freed.
func (gs *Gates) Press(bytes int64) {
	if gs.ToFree = max(bytes, 0); !gs.Pressed() && gs.PressedTo != (persist.BlockKey{}) {
		gs.PressedTo = persist.BlockKey{}
		gs.Changed()
	}
}

// FollowClocks has the gates looked at afresh if the time from which some blocks wait has moved.
func (gs *Gates) FollowClocks() {
	for _, f := range gs.Fills.List {
		if by := gs.Now.Add(-f.MarksReached()); by.Before(f.BegunBy) {
			f.BegunBy = by
		}
		if len(gs.Menus.Rules) == 0 || f.WaitStart().Sub(f.SeenStart).Abs() < time.Second && f.Ended != f.SeenEnded.IsZero() {
			continue
		}
		if f.SeenStart, f.SeenEnded = f.WaitStart(), (time.Time{}); f.Ended {
			f.SeenEnded = gs.Now
		}
		gs.Changed()
	}
}
