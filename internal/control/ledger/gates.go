package ledger

// Stage two may judge a block only if the block's *gate* is open. A gate is shut while an operator holds the block's run,
// and while the block waits for a payload.
//
// A block's payloads are *settled* when the first lease on it is granted: from then on each condition that stage two reads
// has a range with that block. A block that may fall back is settled no earlier than that, so a payload that comes late
// still gets every block that stage two has not reached.
//
// A segment usually has events of several blocks. If only some of their gates are open, its task may be *split*. It then
// decides the events of the open blocks, and copies the others into its result, where they wait as suspects do.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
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

	order  model.RunOrder
	toFree int64 // see pressure.go
	// epoch rises whenever anything but the passing of time may have opened or shut a gate.
	epoch uint64
}

// inUse reports whether any gate could be shut, or any run could have priority.
func (gs *gates) inUse() bool {
	return len(gs.menus.rules)+len(gs.order.HeldRuns)+len(gs.order.ResumedRuns) > 0 || gs.order.FirstRun != 0
}

func (gs *gates) changed() { gs.epoch++ }

func (gs *gates) saveOrder(order model.RunOrder) {
	gs.order, gs.dirty[runOrderKey] = order, order
	gs.changed()
}

// standingOrder is the order without the runs that have drained, to which it no longer matters.
func (gs *gates) standingOrder() model.RunOrder {
	drained := func(number ids.Run) bool { return gs.fills.run(number) != nil && gs.fills.run(number).drained() }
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

// held reports whether a run's gates are shut by a hold.
func (gs *gates) held(run ids.Run) bool {
	return slices.Contains(gs.order.HeldRuns, run) || gs.head.Held && !gs.allHeld() && !slices.Contains(gs.order.ResumedRuns, run)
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
	if expected := f.decidingMenu(number); gs.menus.rules[expected] != nil && !slices.Contains(unforeseen, expected) {
		return append([]string{expected}, unforeseen...)
	}
	return unforeseen
}

// rangeFor returns the range that gives a block its payload of one condition. If the block is not settled, that is the
// range that would settle it now, or else one that says what the block waits for.
func (gs *gates) rangeFor(f *fill, number uint64, rule conditions.Rule) (_ model.PayloadRange, settled bool) {
	r, table := f.runOfBlock(number), gs.payloads.table
	if found, ok := table.At(rule.Name, r.Number, number-r.First); ok {
		return found, true
	}
	own := model.PayloadRange{Name: rule.Name, Run: r.Number, Blocks: ids.One(number - r.First), State: model.CarriedOver}
	waiting := f.waitingRange(number, rule)
	switch inherited, inherits := gs.payloads.inherited(r, rule.Name); {
	case inherits:
		own.Hash = inherited
		return own, false
	case !rule.Wait:
	case rule.FallbackAfter > 0 && !gs.now.Before(waiting.FallbackAt):
		own.State, own.Cause = model.FellBack, fmt.Sprint("no payload came within ", rule.FallbackAfter)
	case gs.pressed():
		own.State, own.Cause = model.FellBack, causeFullBuffer
	default:
		return waiting, false
	}
	if !rule.FallbackToDefault {
		own.Hash = table.LastGiven(rule.Name, r.Number, own.Blocks.First)
	}
	return own, false
}

// waitClock is what the gates last saw of a fill's times.
type waitClock struct {
	seenStart time.Time
	// seenEnded is when this leader first knew that the fill had ended. No block can have ended later, even if the wall
	// clock has been set back since the fill began.
	seenEnded time.Time
}

// followClocks has the gates looked at afresh if the time from which some blocks wait has moved.
func (gs *gates) followClocks() {
	for _, f := range gs.fills.list {
		if len(gs.menus.rules) == 0 || f.start.Sub(f.seenStart).Abs() < time.Second && f.Ended != f.seenEnded.IsZero() {
			continue
		}
		if f.waitClock = (waitClock{seenStart: f.start}); f.Ended {
			f.seenEnded = gs.now
		}
		gs.changed()
	}
}

// waitingRange describes a block's wait for a payload.
func (f *fill) waitingRange(number uint64, rule conditions.Rule) model.PayloadRange {
	run, block := f.place(number)
	waiting := model.PayloadRange{Name: rule.Name, Run: run, Blocks: ids.One(block), State: model.Waiting}
	waiting.Since = f.start.Add(time.Duration(f.marked(number)+1) * f.Block)
	if !f.seenEnded.IsZero() && f.seenEnded.Before(waiting.Since) {
		waiting.Since = f.seenEnded
	}
	if rule.FallbackAfter > 0 {
		waiting.FallbackAt = waiting.Since.Add(rule.FallbackAfter)
	}
	return waiting
}

// gate sums up the gates of some blocks.
type gate struct {
	open, held, waiting bool // whether any of the blocks is so
	first               bool // an open block is in the run that goes first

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
	run := f.runOfBlock(number).Number
	lookAgainAt := func(at time.Time) {
		if !at.IsZero() && (g.opensAt.IsZero() || at.Before(g.opensAt)) {
			g.opensAt = at
		}
	}
	if number >= f.count() { // the block may yet turn out to have another menu, or to be in a tail
		lookAgainAt(gs.now.Add(time.Second))
	}
	if gs.held(run) {
		g.held = true
		return
	}
	open := true
	for _, menu := range gs.menusIn(f, number, unforeseen) {
		for rule := range gs.menus.stageTwoRules(menu) {
			if r, _ := gs.rangeFor(f, number, rule); r.State == model.Waiting {
				open, g.waiting = false, true
				lookAgainAt(r.FallbackAt)
			}
		}
	}
	g.open, g.first = g.open || open, g.first || open && run == gs.order.FirstRun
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

// settle settles the payloads of a task's open blocks, and returns the terms for each of its undecided blocks. The caller
// grants a lease in the same commit.
func (gs *gates) settle(t *task) (terms []nodeapi.BlockTerms) {
	if t.seg == nil || !gs.inUse() {
		return nil
	}
	for _, k := range t.seg.undecidedBlocks() {
		terms = append(terms, gs.settleBlock(k, t.unforeseen))
	}
	if t.job() == judgeJob {
		gs.press(gs.toFree - t.seg.id.Bytes)
	}
	return terms
}

func (gs *gates) settleBlock(k blockKey, unforeseen []string) nodeapi.BlockTerms {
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
	for _, menu := range gs.menusIn(f, number, unforeseen) {
		var set conditions.Set
		for rule := range gs.menus.stageTwoRules(menu) {
			r, settled := gs.rangeFor(f, number, rule)
			if !settled {
				gs.record(r)
			}
			set = append(set, r.Payload())
		}
		terms.Payloads[menu] = gs.menus.putSet(set)
	}
	return terms
}

// record stores a range that the ledger has settled by itself.
func (gs *gates) record(r model.PayloadRange) {
	last := gs.payloads.lastFallback
	if r.State == model.FellBack && (r.Run > last.Run || gs.now.Sub(last.Added) > fallbackNewsGap) {
		gs.history.record("ledger", "conditions fallback", fmt.Sprintf("%s from %s on, with payload %s: %s", r.Name, r.Place(), cmp.Or(r.Hash, conditions.Default), r.Cause))
	}
	gs.payloads.set(r)
}

// outdated reports whether a lease would decide events that are now held, or whose payloads have changed since its grant.
func (gs *gates) outdated(held *lease) bool {
	if held.seg == nil {
		return false
	}
	for i, k := range held.seg.undecidedBlocks() {
		var terms nodeapi.BlockTerms
		if i < len(held.terms) {
			terms = held.terms[i]
		}
		run, block := gs.fills.get(k.fill()).place(k.block())
		if !terms.Leave && gs.held(run) {
			return true
		}
		for _, set := range terms.Payloads {
			for _, p := range gs.menus.sets[set] {
				if r, found := gs.payloads.table.At(p.Name, run, block); !found || r.Payload() != p {
					return true
				}
			}
		}
	}
	return false
}

// splitResult is in the record of a result whose task was split.
type splitResult struct {
	// Left lists the blocks of which the task decided no event.
	Left []blockKey `json:"left"`
	// Undecided lists the blocks that still have undecided events in the result.
	Undecided []blockKey `json:"undecided"`
}

// splitOf returns what a result's record must say of the lease that made it. That is nil unless its task was split.
func splitOf(held *lease, commit nodeapi.Commit) *splitResult {
	var left []blockKey
	for i, terms := range held.terms {
		if terms.Leave {
			left = append(left, held.seg.undecidedBlocks()[i])
		}
	}
	if len(left) == 0 {
		return nil
	}
	return &splitResult{left, groupByBlock(commit.Suspects).keys()}
}

// undecidedBlocks lists the blocks in which the segment may have undecided events.
func (s *seg) undecidedBlocks() []blockKey {
	if s.Split != nil {
		return s.Split.Undecided
	}
	return s.Blocks
}

// begunInStageTwo reports whether stage two may have decided any of a block's events.
func (f *fill) begunInStageTwo(number uint64) bool {
	if number < f.count() && !f.takes(number) {
		return true
	}
	w := f.open[number]
	return w != nil && slices.ContainsFunc(w.segments, func(s *seg) bool {
		return s.id.Kind != segment.Buffer && (s.Split == nil || !slices.Contains(s.Split.Left, keyOf(f.Number, number)))
	})
}
