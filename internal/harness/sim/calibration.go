package sim

// Some seeds are played a second time with menus that wait for a condition. A calibration job then gives payloads for
// runs and ranges of blocks, replaces some, and is often too late. The shifter holds runs and puts others first.

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// calibrationEvery is how many seeds there are to one that is also played with a calibration job.
	calibrationEvery = 11
	// withCalibration names that second playing where a family is expected.
	withCalibration family = "calibration"

	conditionName = "alignment"
)

// calibration is what the checker knows of the job. Its zero value stands for a schedule without conditions.
type calibration struct {
	rules []conditions.Rule
	// requests has all that the job has asked for. Their hashes rise, so they also give the order of the requests.
	requests []userapi.GivePayload
	// confirmed has those of which control has said that they reach all their blocks.
	confirmed []userapi.GivePayload
	sets      map[string]conditions.Set // that tasks have named, by ID
}

func playWithCalibration(seed uint64, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) {
		w.logf("the schedule is played with a calibration job")
		w.bufferBytes = pick(w, w.bufferBytes, 1_000_000, 1_000_000)
		rule := conditions.Rule{Name: conditionName, ReadIn: [2]bool{w.oneIn(2), true}, Wait: true, FallbackAfter: w.between(time.Second, 6*time.Second)}
		w.calibration = calibration{rules: []conditions.Rule{rule}, sets: map[string]conditions.Set{}}
		w.draw(variant{})
		w.plan(fault{"calibration job", calibrate}, time.Second, w.between(w.beam/2, w.beam+4*time.Second))
		for _, command := range []fault{shifterCommands[0], {"command: hold a run", holdRun}, {"command: put a run first", putRunFirst}} {
			if w.oneIn(2) {
				w.plan(command, w.between(time.Second, w.beam+time.Second), w.between(time.Second, 5*time.Second))
			}
		}
	})
}

// calibrate runs the job for a while. It has one request under way at a time.
func calibrate(w *world, lasts time.Duration) {
	p, stores, end := w.operator.process, w.operator.storeClient(), w.now+lasts
	p.spawn(func() {
		for p.Wait(p.ctx, p.between(0, 600*time.Millisecond), nil) && w.now < end {
			request := userapi.GivePayload{Name: conditionName, Run: ids.Run(pick(w, 1, 1, 2, 3)), Hash: fmt.Sprintf("%064x", len(w.calibration.requests))}
			first := uint64(w.random.IntN(1 + int(w.now/w.block)))
			request.Blocks = pick(w, ids.Range{End: model.ToRunsEnd}, ids.Range{First: first, End: first + 3}, ids.Range{End: first + 1})
			w.calibration.requests = append(w.calibration.requests, request)
			if id, _, err := stores.Put(p.ctx, segment.Release, p.Uint64(), writeCode); err == nil {
				w.givePayload(p, request, id)
			}
		}
	})
}

// jobCalls makes a call for the job's thread. Control drops a copy of the call that arrives after the job has its answer.
func jobCalls[Reply any](p *process, do func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, err error) {
	over := false
	call := func(l *ledger.Ledger, now time.Time) (none Reply, _ error) {
		if over {
			return none, rpc.ErrConflict
		}
		return do(l, now)
	}
	if !p.await(func(done func()) {
		askDurably(p, call, func(r Reply, e error) { reply, err, over = r, e, true; done() })
	}) {
		err = net.ErrClosed
	}
	return reply, err
}

// givePayload gives up at the first refusal, as a job that dies would.
func (w *world) givePayload(p *process, request userapi.GivePayload, id segment.ID) {
	p.Wait(p.ctx, 300*time.Millisecond, nil) // the stores report the segment meanwhile
	receipt, err := jobCalls(p, func(l *ledger.Ledger, now time.Time) (userapi.ReleaseReceipt, error) {
		return l.StorePayload(request.Hash, []segment.ID{id}, now)
	})
	if err != nil || receipt.Stored == nil {
		return
	}
	given, err := jobCalls(p, func(l *ledger.Ledger, now time.Time) (userapi.PayloadGiven, error) {
		w.logf("the job gives %+v", request)
		return l.GivePayload("job", request, now)
	})
	if errors.Is(err, rpc.ErrConflict) || given.TooLate > 0 {
		w.seen["payload too late"]++
	} else if err == nil {
		w.seen["payload given"]++
		w.calibration.confirmed = append(w.calibration.confirmed, request)
	}
	if err == nil && w.family != twoRacks {
		w.checker.releases = append(w.checker.releases, id)
	}
	_, _ = jobCalls(p, w.supplyStageOne) // the next payload makes up for a refusal
}

// supplyStageOne does what control's leader does once the farm has set up stage one's newest payloads.
func (w *world) supplyStageOne(l *ledger.Ledger, now time.Time) (_ rpc.None, err error) {
	if due, before := l.PayloadsDue(now), l.HistoryLen(); due != "" {
		if err = l.TakePayloads(due, now); l.HistoryLen() > before {
			w.seen["payload taken by stage one"]++
			w.checker.menuOrdered(l.Orders())
		}
	}
	return rpc.None{}, err
}

func holdRun(w *world, lasts time.Duration) {
	run := ids.Run(pick(w, 1, 2))
	order := func(held bool) command {
		return func(l *ledger.Ledger, now time.Time) error { return l.HoldRun(shifterName, run, held, now) }
	}
	w.shift(fmt.Sprint("a hold on run ", run), order(true))
	// The shifter watches for the alarm until the end, since a recovery can bring back a hold whose end was not confirmed.
	var watch func()
	watch = func() {
		ask(w.operator.process, func(l *ledger.Ledger, now time.Time) (_ rpc.None, err error) {
			held := l.Status(now).Backlog.HeldRuns
			for _, heir := range held { // a tail that passes over the run's number hands the hold on, and the history says so
				handedOn := fmt.Sprintf("what was ordered for run %d now holds for run %d, since control has opened", run, heir)
				if slices.ContainsFunc(l.History(0), func(c model.Change) bool { return strings.HasPrefix(c.Detail, handedOn) }) {
					run = heir
				}
			}
			drained := slices.ContainsFunc(l.Runs(), func(r model.RunInfo) bool { return r.Number == run && r.Drained })
			if slices.Contains(held, run) || drained && len(held) > 0 { // the alarm then names only the run's tail
				err = order(false)(l, now)
			}
			return rpc.None{}, err
		}, func(rpc.None, error) { w.operator.after(time.Second, watch) })
	}
	w.operator.after(lasts, watch)
}

func putRunFirst(w *world, _ time.Duration) {
	w.shift("run 2 first", func(l *ledger.Ledger, now time.Time) error { return l.FirstRun(shifterName, 2, now) })
}

// noteTerms learns the payloads that a task's terms name, as a farm node would by asking control.
func (w *world) noteTerms(l *ledger.Ledger, task *nodeapi.Task) {
	// Every menu here waits, so the ledger may not put a fallback down to one that does not.
	unawaited := func(c model.Change) bool { return strings.Contains(c.Detail, "a menu that does not wait") }
	if w.calibration.rules != nil && w.family != twoRacks && slices.ContainsFunc(l.History(0), unawaited) {
		w.failf("stale payload: a block was judged without waiting for its payload")
	}
	for _, terms := range task.Terms {
		if terms.Leave {
			w.seen["split task"]++
		}
		for stored, set := range terms.Payloads {
			sets, err := l.PayloadsOf(conditions.WithStageTwo(stored, set))
			if w.calibration.sets[set] = sets[1]; err != nil {
				w.failf("a task names payloads that are not on record: %v", err)
			}
		}
	}
}

// menuOf returns as much of a menu as stage two needs besides the algorithms.
func (ca *calibration) menuOf(version string) *menu.Menu {
	return &menu.Menu{Version: version, Conditions: ca.rules, Payloads: conditions.Sets{1: ca.sets[conditions.ParseVersion(version).Sets[1]]}}
}

// calibrated checks the payloads with which stage two has decided a drained fill's events.
func (c *checker) calibrated(fill model.RunInfo) {
	used := map[uint64]conditions.Payload{} // by the fill's block
	for _, run := range c.told {
		for id := run.IDs.First; id < run.IDs.End && run.Fill == fill.Fill && c.w.calibration.rules != nil; id++ {
			e := c.event(fill.Fill, id)
			if !e.decided || e.outcome.Reason != parcel.Saved && e.outcome.Reason != parcel.Stage2 {
				continue
			}
			payload, has := c.w.calibration.menuOf(e.setting.Menu).Payloads[1].Find(conditionName)
			if !has {
				c.w.failf("no payload: event %d of run %d is decided under %s", id, run.Number, e.setting.Menu)
			} else if payload.FellBack {
				c.w.seen["block fell back"]++
			}
			// A loss in two racks can take the ledger's record with it. A late run takes over another run's payload.
			if c.w.family == twoRacks || run.Late {
				continue
			}
			block := c.blockOf(fill.Fill, id)
			if first, begun := used[block]; begun && first != payload {
				c.w.failf("two payloads: block %d of fill %d has decisions with %v and with %v", block, fill.Fill, first, payload)
			}
			used[block] = payload
			c.payloadAskedFor(run.Number, block-uint64(run.OffsetNs/int64(run.Block)), payload)
		}
	}
}

// blockOf returns the fill's block in which readers have been shown an ID.
func (c *checker) blockOf(fill ids.Fill, id uint64) (block uint64) {
	for b, shown := c.blocks[blockRef{fill, block}]; shown && b.End <= id; b, shown = c.blocks[blockRef{fill, block}] {
		block++
	}
	return block
}

// payloadAskedFor checks that a block has a payload that was given for it, or says that it fell back. It must not have
// fallen back, or have an earlier payload, once control has confirmed that a payload reaches it.
func (c *checker) payloadAskedFor(run ids.Run, block uint64, used conditions.Payload) {
	covers := func(r userapi.GivePayload) bool { return c.renumbered(r.Run) == run && r.Blocks.Has(block) }
	gave := func(r userapi.GivePayload) bool {
		return c.renumbered(r.Run) == run && r.Blocks.Has(block) && r.Hash == used.Hash
	}
	if !used.FellBack && !slices.ContainsFunc(c.w.calibration.requests, gave) {
		c.w.failf("stale payload: block %d of run %d has used %v, which nobody gave for it", block, run, used)
	}
	for _, confirmed := range c.w.calibration.confirmed {
		if covers(confirmed) && (used.FellBack || used.Hash < confirmed.Hash) {
			c.w.failf("payload ignored: block %d of run %d has used %v, though control confirmed %s", block, run, used, confirmed.Hash)
		}
	}
}

// renumbered returns the run for which a command holds. If a tail or late run has passed over the number that the command
// named, that is the run as far after it as the number was after the run before it.
func (c *checker) renumbered(named ids.Run) ids.Run {
	var before, after model.RunInfo
	for _, run := range c.told {
		if run.Number <= named && run.Number > before.Number {
			before = run
		} else if run.Number > named && (after.Number == 0 || run.Number < after.Number) {
			after = run
		}
	}
	if before.Number == named || !after.Late {
		return named
	}
	return c.renumbered(after.Number + named - before.Number)
}
