package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/program"
)

// work carries out the stages of an Attempt, with the node's fetcher, pool and writer.
type work struct {
	*Builder
	*Attempt
	menuText []byte     // if the setup carries it
	menu     *menu.Menu // nil for dead time under a menu that is not held
	slot     *slot      // while it has one
	tableAt  int        // the place in the arena of the job's offsets
	prober   *prober
	probe    *probe // that is made beside this slice, or nil
}

// run takes the attempt to its end, and tells of each stage. Cancelling building stops it
// until its parcel is handed to the writer; after that only cancelling wanted does.
func (w *work) run(wanted, building context.Context, entered func(wire.Stage)) (err error) {
	defer w.freeSlot()
	defer w.probe.learnTimes(&w.Job, false)
	var room Room
	if w.Dead {
		w.menu = w.parsed.get(w.Setting.Menu)
	} else {
		// The attempt may be cancelled for the delay, but the next will need the menu too.
		if w.menu, err = w.loadMenu(wanted, w.Setting.Menu, w.menuText); err == nil {
			w.slot, err = w.slots.take(building)
		}
		if err != nil {
			entered(w.Next(w.now(), err))
			return err
		}
		room, w.tableAt = w.slots.room(w.slot), w.slot.from
	}
	for stage := w.Begin(w.now(), room, w.startBoards()); ; stage = w.Next(w.now(), err) {
		switch entered(stage); stage {
		case wire.Fetching:
			err = w.fetcher.Fetch(building, &w.Job)
			w.probe.learnTimes(&w.Job, err == nil)
		case wire.Judging:
			err = w.judge(building)
		case wire.Writing:
			w.prober.addTo(&w.Result.Findings)
			err = w.write(wanted)
		default:
			return err
		}
	}
}

func (w *work) startBoards() parcel.Set {
	if !w.Setting.Early || w.menu == nil {
		return ""
	}
	return w.menu.StartBoards(w.Setting, w.Boards())
}

func (w *work) freeSlot() {
	if w.slot != nil {
		w.slots.give(w.slot)
		w.slot = nil
	}
}

// lendSlot leaves the slice's events as they are, for a worker that is still reading one. A further step only adds
// fragments, but it changes the offsets, so it gets a copy of those.
func (w *work) lendSlot() (giveBack func()) {
	giveBack = w.slots.lend(w.slot)
	if j := &w.Job; w.Partly && giveBack != nil {
		if at := (j.To - 4*len(j.Offsets)) &^ 63; at < j.From {
			j.To = j.From // the further step finds the slice too large
		} else {
			copied := w.slots.arena.Offsets(at, len(j.Offsets))
			copy(copied, j.Offsets)
			j.Offsets, j.To, w.tableAt = copied, at, at
		}
	}
	return giveBack
}

func (w *work) judge(ctx context.Context) error {
	inTime, cancel := ctx, func() {}
	if w.JudgeFor > 0 {
		inTime, cancel = context.WithTimeout(ctx, w.JudgeFor)
	}
	defer cancel()
	batch := judge.Batch{
		Menu: w.menu, Setting: w.Setting, Fill: w.Job.Fill, Block: w.Block, Boards: w.Boards(), Partly: w.Partly, Asked: w.Asked,
		OffsetsAt: w.tableAt, Skip: w.Skip, Progress: &w.Judged, Borrow: w.lendSlot,
	}
	batch.IDs = make([]uint64, len(w.Outcomes))
	for i := range batch.IDs {
		batch.IDs[i] = w.Range.First + uint64(i)
	}
	began := w.now()
	cpu, err := w.pool.Judge(inTime, batch, w.Outcomes)
	w.Metrics.Counter(model.StageOneWaitedUs).Add((w.now() - began).Microseconds())
	w.Result.JudgingCPU += cpu
	return cmp.Or(err, ctx.Err())
}

func (w *work) write(ctx context.Context) error {
	if w.built != nil {
		w.contents.Sample(w.Metrics, time.Now(), &w.Parcel.Sheet, w.fetchedEvents())
		w.sampleBoards(time.Now())
	}
	w.Parcel.Sheet.JudgedBy(program.ID())
	if len(w.Parcel.Events) > 0 {
		w.Parcel.Sheet.Builder = w.Node.Name()
	}
	w.offerSpotChecks()
	w.offerRecheck()
	durable, stored := w.writer.WriteSized(w.Parcel)
	w.Result.ProtectedBytes = protectedBytes(w.menu, w.Parcel.Events, w.Range.First, w.Outcomes, stored)
	w.Copied(w.now())
	w.freeSlot()
	select {
	case err := <-durable:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// offerSpotChecks offers the spot checker the events that are parked unjudged.
func (w *work) offerSpotChecks() {
	if w.Result.Unjudged == 0 {
		return
	}
	for _, e := range w.Parcel.Events {
		if v, _ := w.Parcel.Sheet.Find(e.ID); v.Reason == parcel.Unjudged {
			w.spotChecker.Offer(judge.Case{Stored: e, Fill: w.Job.Fill, Menu: w.menu, Setting: w.Parcel.Sheet.Setting, Boards: w.Boards()})
		}
	}
}

// record counts and logs an attempt that has ended.
func (w *work) record(err error) {
	switch {
	case w.Result.Ending == wire.Durable:
		w.count()
	case !errors.Is(err, context.Canceled) && !errors.Is(err, fetch.ErrReleased) && !errors.Is(err, fetch.ErrSourceLost) &&
		!errors.Is(err, fetch.ErrDeposed) && w.Result.Ending != wire.TooLarge:
		w.Log.Error("dropped a slice", "ids", w.Range, "error", err)
	}
	if w.Log.Enabled(context.Background(), slog.LevelDebug) {
		w.Log.Debug("slice", append([]any{"first", w.Range.First, "events", w.Range.Len(), "durable", w.Result.Ending == wire.Durable, "age_ms", w.Age.Milliseconds(),
			"fetch_ms", w.took[wire.Fetching].Milliseconds(), "judge_ms", w.took[wire.Judging].Milliseconds(), "write_ms", w.took[wire.Writing].Milliseconds(),
			"slowest", w.Result.Slowest, "waited_ms", w.Result.Waited.Milliseconds(), "level", w.Setting.Level, "early", w.Setting.Early,
			"bytes", w.Job.Bytes, "unjudged", w.Result.Unjudged, "given_up", w.Dead}, w.Job.Trace()...)...)
	}
}

func (w *work) count() {
	tally.StageOne(w.Metrics, w.menu, &w.Parcel.Sheet)
	if w.built == nil {
		if !w.Dead {
			w.noteTooLarge(fmt.Errorf("event %d has at least %d bytes and is dead time: an event may have %d MiB, and half of buffer_bytes", w.Range.First, w.Job.Bytes, event.MaxEventBytes>>20))
		}
		return
	}
	for _, err := range w.built.tooLarge {
		w.noteTooLarge(err)
	}
	w.built.faults.report(w.Metrics)
	w.events.Add(int64(w.Range.Len()))
	w.bytes.Add(int64(w.Job.Bytes))
	w.parked.Add(int64(len(w.Parcel.Events)))
	w.unjudged.Add(int64(w.Result.Unjudged))
	for stage, took := range w.took {
		w.stageUs[stage].Record(took.Microseconds(), 1)
	}
}

func (w *work) noteTooLarge(err error) {
	w.Metrics.Counter("oversize_events").Add(1)
	w.Log.Error("an event is too large to build", "error", err)
}
