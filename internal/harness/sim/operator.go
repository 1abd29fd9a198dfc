package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// operator starts and stops the runs, and reads their blocks for the checker.
// It has one call in flight, so its commands keep their order.
type operator struct {
	*process
	commands  []command
	wishes    []wish        // the last command on each store
	repeating bool          // those are to be given again
	listed    []model.Block // of a survey that is not over
	givenUp   bool          // a recovery waits only for stores that are destroyed
	awayUntil time.Duration // nobody reads the blocks until then
	dithers   time.Duration // for this much longer before it ends the hold of a recovery
	left      string        // to do, by the last survey that waited for no manifest
	started   int
	numbers   map[int]ids.Run // of the runs that it has started, since a recovery may pass some over
	given     uint64          // commands so far
	done      uint64          // the last that a leader has run
	resume    uint64          // the last that resumes stage two
}

type command func(l *ledger.Ledger, now time.Time) error

type wish struct {
	subject string
	number  uint64
	command command
}

// survey is all that a reader can learn from control at one moment.
type survey struct {
	runs     []model.RunInfo
	blocks   []model.Block
	storage  model.Storage
	whole    bool // no block was held back
	fetching bool // the next is in a manifest that is on its way
	// history is the ledger's history, if a recovery has gone on without some commits.
	history []model.Change
}

func startOperator(p *process) {
	o := &operator{process: p, numbers: map[int]ids.Run{}}
	p.operator = o
	for _, menu := range p.menus {
		menu.Conditions = p.calibration.rules
		moved := menu
		moved.Version = movedMenu(menu.Version)
		o.command("menu put", func(l *ledger.Ledger, now time.Time) error {
			l.PutMenu("sim", menu, now)
			l.PutMenu("sim", moved, now)
			return nil
		})
	}
	o.startRun(p.beam, false)
	o.next()
}

func (o *operator) command(what string, c command) {
	o.given++
	number := o.given
	subject, _, _ := strings.Cut(what, ": ")
	if strings.HasPrefix(subject, "store-") {
		o.wishes = append(slices.DeleteFunc(o.wishes, func(w wish) bool { return w.subject == subject }), wish{subject, number, c})
	}
	o.commands = append(o.commands, func(l *ledger.Ledger, now time.Time) error {
		if number < o.done {
			return nil // a repeat that was long on its way
		}
		if number == o.done && slices.ContainsFunc(o.wishes, func(w wish) bool { return w.subject == subject && w.number > number }) {
			return nil // it was not confirmed, and the operator has thought again
		}
		o.done = number
		o.logf("orders %s", what)
		defer func() { o.checker.ordered(l.Orders()) }()
		return c(l, now)
	})
}

// repeatWishes gives the commands about stores again, since a write-off is not confirmed. No other command may ever
// need repeating.
func (o *operator) repeatWishes() {
	o.repeating = false
	for _, w := range slices.Clone(o.wishes) {
		o.command(w.subject+": again", w.command)
	}
}

func (o *operator) startRun(length time.Duration, next bool) {
	o.started++
	number := o.started
	request := userapi.StartRun{Token: strconv.Itoa(number), Menu: pick(o.world, o.menus...).Version, Rate: o.rate, Block: o.block, External: o.fed}
	o.command("run start", func(l *ledger.Ledger, now time.Time) (err error) {
		var run model.Run
		if next {
			run, err = nextRun(l, request, now)
		} else {
			run, err = l.StartRun("sim", request, nil, now)
		}
		o.numbers[number] = cmp.Or(run.Number, o.numbers[number])
		return err
	})
	o.after(model.StartLead+length, func() {
		if o.started < o.runs && o.dark == 0 && o.started == number && o.oneIn(2) {
			o.startRun(2*time.Second, true)
		} else {
			o.stopRun(number)
		}
	})
}

// nextRun has a run follow on from the one before, or start afresh if that has been stopped meanwhile.
func nextRun(l *ledger.Ledger, request userapi.StartRun, now time.Time) (model.Run, error) {
	run, err := l.StartRun("sim", userapi.StartRun{Token: request.Token, Next: true}, nil, now)
	if errors.Is(err, rpc.ErrConflict) {
		run, err = l.StartRun("sim", request, nil, now)
	}
	if errors.Is(err, rpc.ErrConflict) {
		err = rpc.ErrNotReady.With("%v", err)
	}
	return run, err
}

func (o *operator) stopRun(number int) {
	o.command(fmt.Sprintf("run %d: stop", number), func(l *ledger.Ledger, now time.Time) error {
		run := o.numbers[number]
		if open := l.Orders().Open; len(open) > 0 && open[0].Number.FirstRun() <= run {
			run = 0 // the shifter may have begun another run of that fill
		}
		_, err := l.StopRun("sim", run, now)
		return err
	})
}

// maskBoard masks a readout's one board, often when that readout is down, and unmasks it later.
func maskBoard(w *world, lasts time.Duration) {
	m := pick(w, w.readouts...)
	if w.oneIn(2) {
		m.crash(w.between(lasts/2, lasts), true)
	}
	m.orderMask(true)
	w.after(lasts, func() { m.orderMask(false) })
}

func (m *machine) orderMask(masked bool) { m.orderMaskOf(m.node.Index, masked) }

func (w *world) orderMaskOf(board int, masked bool) {
	w.operator.command(fmt.Sprintf("board %d: masked %v", board, masked), func(l *ledger.Ledger, now time.Time) error {
		if err := w.maskCommand("sim", board, masked)(l, now); !errors.Is(err, rpc.ErrConflict) { // it may be the last board
			return err
		}
		return nil
	})
}

func (o *operator) setStanding(m *machine, standing model.Standing) {
	o.command(m.node.Name()+": "+string(standing), standingCommand(m, standing))
}

func standingCommand(m *machine, standing model.Standing) command {
	return func(l *ledger.Ledger, now time.Time) error {
		// The ledger may refuse, as it does for the last readout.
		unchecked := l.AwaitsStores()
		if err := l.SetStanding("sim", userapi.SetStanding{Node: m.node.Name(), Standing: standing}, now); err == nil && unchecked {
			m.givenUpUnheard = m.givenUpUnheard || standing == model.Absent
		}
		return nil
	}
}

// next looks at the status, acts on its alarms, and then gives a command or reads the blocks.
func (o *operator) next() {
	ask(o.process, takeGlance, func(g glance, _ error) {
		switch gone := o.destroyedAmong(g.Backlog.Awaited); {
		case g.stale:
			o.recover()
		case len(g.Backlog.HeldByRecovery) > 0:
			o.endRecoveryHold()
		case gone != nil:
			o.seen["store written off"]++
			o.give(standingCommand(gone, model.Absent), func() {})
		case o.now > o.calmAt+healWithin && len(o.commands) > 0:
			o.failf("no progress: %v after the last fault, a command is still refused", healWithin)
		case o.repeating:
			o.repeatWishes()
			o.next()
		case len(o.commands) > 0:
			o.give(o.commands[0], func() { o.commands = o.commands[1:] })
		case o.now < o.awayUntil:
			o.after(100*time.Millisecond, o.next)
		default:
			listed := o.listed
			askDurably(o.process, func(l *ledger.Ledger, now time.Time) (survey, error) { return takeSurvey(l, now, listed) }, o.review)
		}
	})
}

// glance is what the status says.
type glance struct {
	model.Status
	stale bool
}

func takeGlance(l *ledger.Ledger, now time.Time) (glance, error) {
	return glance{l.Status(now), l.Stale() != ""}, nil
}

func (o *operator) give(c command, given func()) {
	askDurably(o.process, func(l *ledger.Ledger, now time.Time) (rpc.None, error) { return rpc.None{}, c(l, now) }, func(_ rpc.None, err error) {
		if err == nil {
			given()
			o.next()
		} else if o.mayRefuse(err) {
			o.after(100*time.Millisecond, o.clearTheWay)
		} else {
			o.failf("a command is refused: %v", err)
		}
	})
}

// clearTheWay gives the last word on each store ahead of its turn, since a refused command may need them.
// It does the same with a resume of stage two, since a fill cannot end while a hold keeps the buffer full.
func (o *operator) clearTheWay() {
	wishes := slices.Clone(o.wishes)
	ask(o.process, func(l *ledger.Ledger, now time.Time) (_ rpc.None, err error) {
		if o.resume > o.done {
			l.HoldStageTwo("sim", false, now)
		}
		for _, w := range wishes {
			err = errors.Join(err, w.command(l, now))
		}
		return rpc.None{}, err
	}, func(rpc.None, error) { o.next() })
}

// recover answers the alarm about a stale ledger, after a while.
func (o *operator) recover() {
	if o.seen["stale ledger"]++; !o.quorum.tampered {
		o.failf("the ledger takes itself for stale, and control has lost nothing")
	}
	request := userapi.Recover{LoseData: o.givenUp}
	o.after(o.between(0, pick(o.world, 300*time.Millisecond, 3*time.Second)), func() {
		ask(o.process, func(l *ledger.Ledger, now time.Time) (userapi.Recovery, error) {
			if request.LoseData && l.Stale() != "" && (o.mayBeCommitted != nil || !o.scripted) {
				o.noteResults()
			}
			return l.Recover("sim", request, now)
		}, func(state userapi.Recovery, err error) {
			if o.logf("recovers: %+v", state); err != nil || o.now > o.calmAt+healWithin {
				o.failf("no recovery: %+v, %v", state, err)
			}
			o.repeating, o.givenUp = true, len(state.Awaited) > 0 && !slices.ContainsFunc(o.stores, func(m *machine) bool { return !m.destroyed && slices.Contains(state.Awaited, m.node.Name()) })
			o.next()
		})
	})
}

// noteResults fills mayBeCommitted. A stale ledger grants no leases, so none of these files is from after the recovery.
func (w *world) noteResults() {
	if w.mayBeCommitted == nil {
		w.mayBeCommitted = map[segment.ID]bool{}
	}
	for _, m := range w.stores {
		for id := range m.storeDisk.sealed {
			w.mayBeCommitted[id] = id.Kind == segment.Result || id.Kind == segment.Archive
		}
	}
}

// keptOnPurpose reports whether a file may have been counted by a lost commit. The ledger must also know that it has lost
// commits, and must have told the operator that it keeps this very file.
func (w *world) keptOnPurpose(id segment.ID, s survey) bool {
	return w.mayBeCommitted[id] && slices.ContainsFunc(s.history, func(c model.Change) bool {
		return c.Action == "segment kept" && strings.HasPrefix(c.Detail, id.String()+" ")
	})
}

// endRecoveryHold answers the alarm about blocks that a recovery holds, after a while.
func (o *operator) endRecoveryHold() {
	lost := o.harmed
	for _, m := range o.stores {
		if m.destroyed || m.givenUpUnheard {
			lost |= 1 << m.node.Rack
		}
	}
	if o.seen["recovery hold"]++; !lost.two() {
		o.failf("a recovery holds stage two, although the stores of at most one rack have lost anything")
	} else if o.now > o.calmAt+healWithin {
		o.failf("no progress: %v after the last fault, a recovery still holds stage two", healWithin)
	}
	o.after(o.dithers+o.between(0, time.Second), func() {
		o.give(func(l *ledger.Ledger, now time.Time) error { return l.EndRecoveryHold("sim", now) }, func() {})
	})
}

// takeSurvey goes on from the blocks that were listed before a manifest had to be fetched.
func takeSurvey(l *ledger.Ledger, now time.Time, listed []model.Block) (survey, error) {
	s := survey{runs: l.Runs(), blocks: slices.Clip(listed), whole: true, storage: l.Status(now).Storage}
	for l.HasBreak() && uint64(len(s.history)) < l.HistoryLen() {
		s.history = append(s.history, l.History(uint64(len(s.history)))...)
	}
	for _, run := range s.runs {
		query := userapi.BlockQuery{Run: run.Number, Sources: true}
		if len(listed) > 0 && listed[len(listed)-1].Run > run.Number {
			continue
		} else if len(listed) > 0 && listed[len(listed)-1].Run == run.Number {
			query.From = listed[len(listed)-1].Block + 1
		}
		for query.From < run.Blocks {
			page, err := l.Blocks(query)
			if s.fetching = errors.Is(err, ledger.ErrAgain); s.fetching || errors.Is(err, rpc.ErrNotReady) {
				s.whole = false
				return s, nil
			} else if err != nil {
				return s, err
			}
			s.blocks, query.From = append(s.blocks, page.Blocks...), query.From+uint64(len(page.Blocks))
		}
	}
	return s, nil
}

func (o *operator) review(s survey, err error) {
	if err != nil && (!o.mayRefuse(err) || o.now > o.calmAt+healWithin) {
		o.failf("the blocks cannot be listed: %v", err)
	} else if err != nil {
		o.after(100*time.Millisecond, o.next)
	}
	if err != nil {
		return
	}
	if o.listed = nil; s.fetching {
		o.listed = s.blocks
	}
	o.checker.labelled(s.runs)
	if o.checker.surveyed(s.byFill()); s.storage.Unchecked > 0 {
		o.seen["check of filed archives"]++
	}
	fills := s.byFill()
	s.runs = slices.DeleteFunc(slices.Clone(s.runs), func(r model.RunInfo) bool { return r.StartedBy != "sim" })
	goesOn := func(r model.RunInfo) bool { return !r.Late && !r.Ended && (!r.AwaitsFeeders || !o.isDark(r.Fill)) }
	if len(s.runs) == o.started && len(s.runs) < o.runs && !slices.ContainsFunc(o.checker.told, goesOn) {
		o.startRun(time.Second, false)
	}
	unfinished := o.unfinished(s)
	if !s.fetching {
		o.left = unfinished
	}
	if o.now > o.calmAt && (o.checker.stillDefers() || o.checker.unrestored(fills.blocks) != "") {
		closeBlocks := func(l *ledger.Ledger, now time.Time) (rpc.None, error) { return o.checker.closeDeferred(s, l, now) }
		ask(o.process, closeBlocks, func(rpc.None, error) {}) // it is given again until the verdicts count
	}
	switch {
	case unfinished == "" && o.now > o.calmAt:
		o.checker.finish(fills)
		if o.finished = o.noAftermath || o.seen["faults after the drain"] > 0; !o.finished {
			o.drawAftermath()
		}
	case o.now > o.calmAt+healWithin:
		o.failf("no progress: %v after the last fault, %s", healWithin, cmp.Or(o.left, unfinished))
	}
	o.after(o.between(100*time.Millisecond, 400*time.Millisecond), o.next)
}

// destroyedAmong returns an awaited store that is really gone, if there is one.
func (o *operator) destroyedAmong(awaited []string) *machine {
	for _, m := range o.stores {
		if slices.Contains(awaited, m.node.Name()) {
			if o.seen["store awaited"]++; m.destroyed {
				return m
			}
		}
	}
	return nil
}

// unfinished says what is left to do, if anything.
func (o *operator) unfinished(s survey) string {
	if i := slices.IndexFunc(s.blocks, func(b model.Block) bool { return b.State == model.Open }); i >= 0 {
		return fmt.Sprintf("block %d of run %d is open", s.blocks[i].Block, s.blocks[i].Run)
	}
	if !s.whole {
		return "some blocks cannot be listed"
	}
	if len(s.runs) < o.runs || slices.ContainsFunc(o.checker.told, func(r model.RunInfo) bool { return !r.Drained }) {
		return "a run has not ended"
	}
	if o.checker.stillDefers() {
		return "a released verdict is still deferred"
	}
	if o.skipsAReadout() {
		return "a readout is still skipped"
	}
	if slices.ContainsFunc(o.readouts, (*machine).holdsAFill) {
		return "a readout still holds a fill"
	}
	if o.leftToMovers != nil && o.leftToMovers(s) != "" {
		return o.leftToMovers(s)
	}
	return cmp.Or(o.checker.stranded(), o.checker.unrestored(s.byFill().blocks), o.checker.untidy(s))
}
