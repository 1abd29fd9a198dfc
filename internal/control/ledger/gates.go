package ledger

// Stage two may judge a block only if the block's *gate* is open. A gate is shut while an operator holds the block's run,
// while a recovery holds the block, and while the block waits for a payload.
//
// A lease's *terms* name the payloads of its open blocks (blockpayloads.go). A grant records nothing about the blocks. A
// commit is accepted only if the same terms would still be granted, and it then records the ranges that it has used.
//
// A segment usually has events of several blocks. If only some of their gates are open, its task may be *split*. It then
// decides the events of the open blocks, and copies the others into its result, where they wait as suspects do.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	runOrderKey = "run_order"
	// longestSplitWait bounds the time for which a task's open blocks wait for its other blocks' payloads.
	longestSplitWait = 30 * time.Second
	// fallbackNewsGap is the time without a fallback after which the history gets an entry for the next.
	fallbackNewsGap = time.Minute

	causeFullBuffer = "the buffer was nearly full"
)

// gates decides which blocks stage two may judge, and with which payloads.
type gates struct {
	*txn
	fills    *fills
	history  *history
	menus    *menus
	payloads *payloads

	order model.RunOrder
	// recoveryHolds means that some fill has a hold from a recovery (recoveryhold.go).
	recoveryHolds bool
	// toFree and pressedTo belong to pressure.go.
	toFree    int64
	pressedTo blockKey
	// These belong to unusable.go.
	unusable   map[menuPayload]time.Time
	passedOver map[menuPayload]bool // like unusable, but it lasts until the next payload is given
	declined   map[menuPayload]bool // by an algorithm on some node; true once no node is left that might accept it
	// epoch rises whenever anything but the passing of time may have opened or shut a gate.
	epoch uint64
}

// inUse reports whether any gate could be shut, or any run could have priority.
func (gs *gates) inUse() bool {
	return len(gs.menus.rules)+len(gs.order.HeldRuns)+len(gs.order.ResumedRuns) > 0 || gs.order.FirstRun != 0 || gs.recoveryHolds
}

func (gs *gates) changed() { gs.epoch++ }

func (gs *gates) saveOrder(order model.RunOrder) {
	gs.order, gs.dirty[runOrderKey] = order, order
	gs.changed()
}

// standingOrder is the order without the runs that have drained and the numbers that were passed over.
func (gs *gates) standingOrder() model.RunOrder {
	drained := func(number ids.Run) bool {
		r := gs.fills.run(number)
		return r != nil && r.drained() || r == nil && number < gs.fills.nextNumber()
	}
	order := gs.order
	order.HeldRuns, order.ResumedRuns = slices.DeleteFunc(slices.Clone(order.HeldRuns), drained), slices.DeleteFunc(slices.Clone(order.ResumedRuns), drained)
	if drained(order.FirstRun) {
		order.FirstRun = 0
	}
	return order
}

// allHeld reports whether an operator holds all of stage two, with no run excepted. The queue then stands still as it is,
// and no gate need be shut.
func (gs *gates) allHeld() bool { return gs.head.Held && len(gs.order.ResumedRuns) == 0 }

// held reports whether a hold forbids stage two to decide a run's events.
func (gs *gates) held(run ids.Run) bool {
	return slices.Contains(gs.order.HeldRuns, run) || gs.head.Held && !slices.Contains(gs.order.ResumedRuns, run)
}

// parkedUnder returns the version that a block's events should have been parked under. It is only a forecast, since the
// result that wins an event has the last word.
func (f *fill) parkedUnder(number uint64) string {
	if b := f.block(number); b != nil && b.Menu != "" {
		return b.Menu
	}
	schedule := f.schedule()
	return schedule.Menus[schedule.MenuAt(f.marked(number))].Menu
}

// decidingMenu returns the stored menu that should decide a block's parked events.
func (f *fill) decidingMenu(number uint64) string {
	parked, moves := conditions.Base(f.parkedUnder(number)), f.runOfBlock(number).ownMoves()
	if end, ended := moves.MoveEnds[parked]; ended && f.marked(number) >= end {
		return parked
	}
	return cmp.Or(moves.Moves[parked], parked)
}

// menusIn lists the menus with conditions for which a block needs payloads. unforeseen has those that a farm node has
// found in a task's segment.
func (gs *gates) menusIn(f *fill, number uint64, unforeseen []string) []string {
	unforeseen = f.withUnforeseen(number, unforeseen)
	if expected := f.decidingMenu(number); gs.menus.rules[expected] != nil && !slices.Contains(unforeseen, expected) {
		return append([]string{expected}, unforeseen...)
	}
	return unforeseen
}

// waitingRange describes a block's wait for a payload.
func (gs *gates) waitingRange(f *fill, number uint64, rule conditions.Rule) model.PayloadRange {
	run, block := f.place(number)
	waiting := model.PayloadRange{Name: rule.Name, Run: run, Blocks: ids.One(block), State: model.Waiting, Since: f.waitingSince(number, gs.now)}
	if rule.FallbackAfter > 0 {
		waiting.FallbackAt = waiting.Since.Add(rule.FallbackAfter)
	}
	return waiting
}

// gate sums up the gates of some blocks.
type gate struct {
	open, held, waiting bool // whether any of the blocks is so
	first               bool // a block is in the run that goes first, and is open whatever the buffer's fill
	// oldest and newest are among the blocks that wait.
	oldest, newest blockKey

	// The sum holds until the epoch changes, or until the time opensAt if that is not zero.
	epoch   uint64
	opensAt time.Time
}

// look returns the gate of some blocks. It keeps that in memory, since a long backlog has too many blocks to look at often.
func (gs *gates) look(memory *gate, blocks []blockKey, unforeseen []string) gate {
	if !gs.inUse() {
		return gate{open: true}
	}
	if memory.epoch == gs.epoch && (memory.opensAt.IsZero() || gs.now.Before(memory.opensAt)) {
		return *memory
	}
	*memory = gate{epoch: gs.epoch}
	for _, k := range blocks {
		gs.include(memory, gs.fills.get(k.fill()), k.block(), unforeseen)
	}
	return *memory
}

// include adds one block to a gate.
func (gs *gates) include(g *gate, f *fill, number uint64, unforeseen []string) {
	at, k := f.spot(number), keyOf(f.Number, number)
	lookAgainAt := func(at time.Time) {
		if !at.IsZero() && (g.opensAt.IsZero() || at.Before(g.opensAt)) {
			g.opensAt = at
		}
	}
	if number >= f.count() { // the block may yet turn out to have another menu, or to be in a tail
		lookAgainAt(gs.now.Add(time.Second))
	}
	if f.heldByRecovery(number) || gs.held(at.number) && (!gs.allHeld() || slices.Contains(gs.order.HeldRuns, at.number)) {
		g.held = true
		return
	}
	ready := true
	for _, menu := range gs.menusIn(f, number, unforeseen) {
		for rule := range gs.menus.stageTwoRules(menu) {
			if _, waits := gs.rangeFor(at, rule); waits {
				ready = false
				lookAgainAt(gs.waitingRange(f, number, rule).FallbackAt)
			}
		}
	}
	if ready || gs.presses(k) {
		g.open, g.first = true, g.first || ready && at.number == gs.order.FirstRun
		return
	}
	if !g.waiting || k.compare(g.oldest) < 0 {
		g.oldest = k
	}
	if g.waiting = true; k.compare(g.newest) > 0 {
		g.newest = k
	}
}

func (gs *gates) ofTask(t *task) gate { return gs.look(&t.gate, t.seg.undecidedBlocks(), t.unforeseen) }

// admits reports whether a task may be leased now.
//
// Splitting a task copies events, and a job that gives a payload for each block would have every segment split again and
// again. So a task whose other blocks wait for payloads is given the time in which such a job would supply them.
func (gs *gates) admits(t *task) bool {
	if t.seg == nil {
		return true
	}
	g := gs.ofTask(t)
	if !g.open || !g.waiting {
		t.partlyOpenAt = time.Time{}
		return g.open
	}
	blocks := t.seg.undecidedBlocks()
	t.partlyOpenAt = cmp.Or(t.partlyOpenAt, gs.now)
	return gs.now.Sub(t.partlyOpenAt) >= min(2*time.Duration(len(blocks)-1)*gs.fills.get(blocks[0].fill()).Block, longestSplitWait)
}

// terms returns the terms for each of a task's undecided blocks. The caller grants a lease on them.
func (gs *gates) terms(t *task) (terms []nodeapi.BlockTerms) {
	if t.seg == nil || !gs.inUse() {
		return nil
	}
	for _, k := range t.seg.undecidedBlocks() {
		terms = append(terms, gs.termsOf(k, t.unforeseen))
	}
	if t.job() == judgeJob {
		gs.press(gs.toFree - t.seg.id.Bytes)
	}
	return terms
}

func (gs *gates) termsOf(k blockKey, unforeseen []string) nodeapi.BlockTerms {
	f, number := gs.fills.get(k.fill()), k.block()
	var g gate
	gs.include(&g, f, number, unforeseen)
	terms := nodeapi.BlockTerms{Fill: f.Number, Block: f.marked(number), Leave: !g.open, Payloads: map[string]string{}}
	if b := f.block(number); b != nil {
		terms.IDs = b.Range()
	}
	if terms.Leave {
		return terms
	}
	menus := gs.menusIn(f, number, unforeseen)
	ranges := gs.rangesFor(f.spot(number), menus)
	for _, menu := range menus {
		terms.Payloads[menu] = gs.menus.putSet(gs.setOf(menu, ranges))
	}
	return terms
}

// splitOf settles a lease whose commit has been accepted.
func splitOf(held *lease, commit nodeapi.Commit) *splitResult { return held.gates.settle(held, commit) }

// settle records the ranges that a lease has used, and returns what its result's record must say of the blocks in which it
// decided nothing. The caller has accepted the commit, and has yet to add the result.
func (gs *gates) settle(held *lease, commit nodeapi.Commit) *splitResult {
	if len(held.terms) == 0 {
		return nil
	}
	var left []blockKey
	decided := groupByBlock(commit.Parts)
	if commit.Decided != nil {
		decided = groupByBlock(gs.fills.locate(commit.Decided))
	}
	for i, k := range held.seg.undecidedBlocks() {
		if held.termsAt(i).Leave || len(decided[k]) == 0 {
			left = append(left, k)
		}
		// A block with no decision gets its ranges too, so that they join up. They do not bind it.
		at, menus := gs.fills.get(k.fill()).spot(k.block()), slices.Collect(maps.Keys(held.termsAt(i).Payloads))
		for _, r := range gs.rangesFor(at, menus) {
			if !slices.Contains(left, k) {
				gs.tellMissedWait(at, r, menus)
			}
			recorded, found := gs.payloads.table.At(r.Name, at.number, at.block)
			if found && recorded.State == model.Given && slices.Contains(left, k) { // it gives way only to a decision
				continue
			}
			if !found || r.Payload() != recorded.Payload() || r.Cause != recorded.Cause {
				gs.record(r)
			}
			if r.Cause == causeFullBuffer && !fixed(r) { // the block's other segments need wait no longer
				gs.changed()
			}
		}
	}
	if len(left) == 0 {
		return nil
	}
	return &splitResult{left, groupByBlock(commit.Suspects).keys()}
}

// record stores a range that nobody has given.
func (gs *gates) record(r model.PayloadRange) {
	gs.tellFallback(r)
	gs.payloads.set(r)
}

func (gs *gates) tellFallback(r model.PayloadRange) {
	last := gs.payloads.lastFallback
	if r.State == model.FellBack && (r.Run > last.Run || gs.now.Sub(last.Added) > fallbackNewsGap) {
		gs.history.record("ledger", "conditions fallback", fmt.Sprintf("%s from %s on, with payload %s: %s", r.Name, r.Place(), cmp.Or(r.Hash, conditions.Default), r.Cause))
	}
}

// termsAt returns the terms of one of the segment's undecided blocks.
func (held *lease) termsAt(i int) (terms nodeapi.BlockTerms) {
	if i < len(held.terms) {
		terms = held.terms[i]
	}
	return terms
}

// outdated reports whether a lease would decide events that are now held, or with other payloads than a grant would name
// now. A lease that was granted to make room stays good, since it is what ends the pressure.
func (gs *gates) outdated(held *lease) bool {
	if held.seg == nil {
		return false
	}
	for i, k := range held.seg.undecidedBlocks() {
		terms, at := held.termsAt(i), gs.fills.get(k.fill()).spot(k.block())
		if !terms.Leave && (gs.held(at.number) || gs.fills.get(k.fill()).heldByRecovery(k.block())) {
			return true
		}
		ranges := gs.rangesFor(at, slices.Collect(maps.Keys(terms.Payloads)))
		for menu, set := range terms.Payloads {
			if gs.setOf(menu, ranges).ID() != set {
				return true
			}
		}
	}
	return false
}

// splitResult is in the record of a result whose task decided no event in some of its blocks, because it was split or
// because nothing was parked there.
type splitResult struct {
	// Left lists the blocks of which the task decided no event.
	Left []blockKey `json:"left"`
	// Undecided lists the blocks that still have undecided events in the result.
	Undecided []blockKey `json:"undecided"`
}

// undecidedBlocks lists the blocks in which the segment may have undecided events.
func (s *seg) undecidedBlocks() []blockKey {
	if s.Split != nil {
		return s.Split.Undecided
	}
	return s.Blocks
}
