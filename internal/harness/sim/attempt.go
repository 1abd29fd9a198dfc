package sim

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// work carries out the stages of the product's builder.Attempt.
type work struct {
	*connection
	*builder.Attempt
	stage wire.Stage
	turn  int                   // counts stages, so that what is left of an earlier one does nothing
	asked map[int]time.Duration // when each readout that has yet to send was first asked
	// inVain counts the builder's ticks for which it has waited for a readout that the dispatcher skips.
	inVain int
}

func (c *connection) begin(assign wire.Assign) {
	c.pervert(&assign)
	assign.Setting.FetchedLast = c.fetchedLast(assign)
	w := &work{connection: c, asked: map[int]time.Duration{}, Attempt: c.limits.NewAttempt(c.now, assign, c.setup, nodesOf(c.readouts))}
	w.Cancel, w.Abandon = w.cancel, w.abandon
	c.works = append(c.works, w)
	c.session.Open(c.now, w.Attempt)
	data := make([]byte, int(assign.Range.Len())*len(c.readouts)*256)
	room := builder.Room{Data: data, To: len(data), Table: func(entries int) []uint32 { return make([]uint32, entries) }, Scratch: new(builder.Scratch)}
	w.enter(w.Begin(c.now, room, startBoards))
}

func (w *work) next(err error) { w.enter(w.Next(w.now, err)) }

func (w *work) enter(stage wire.Stage) {
	w.stage, w.turn = stage, w.turn+1
	w.session.Enter(w.now, w.Attempt, stage)
	switch stage {
	case wire.Fetching:
		w.fetch()
	case wire.Judging:
		w.judge()
	case wire.Writing:
		w.write()
	default:
		w.forget(w)
	}
}

// later does something after a wait, if the attempt is still in the same stage.
func (w *work) later(wait time.Duration, do func()) {
	turn := w.turn
	w.after(wait, func() {
		if w.turn == turn {
			do()
		}
	})
}

func (w *work) cancel() {
	if w.stage != wire.Writing {
		w.next(context.Canceled)
	}
}

func (w *work) abandon() {
	w.turn++
	w.forget(w)
}

// fetch grants the job's requests, or ends the stage if its step is over.
func (w *work) fetch() {
	if over, err := w.Job.Over(); over {
		if w.next(err); errors.Is(err, fetch.ErrDeposed) {
			w.socket.close()
		}
		return
	}
	if fault := w.atGrant; fault != nil {
		w.atGrant = nil
		fault(w.farmNode)
	}
	for _, request := range w.Job.Take() {
		// A grant can wait long for its turn in the window.
		w.later(pick(w.world, 0, 0, 0, w.between(0, 20*time.Millisecond)), func() { w.grant(request) })
	}
}

func (w *work) grant(r fetch.Request) {
	if w.lost[r.Readout] {
		w.next(fetch.ErrSourceLost)
		return
	}
	if _, again := w.asked[r.Readout]; !again {
		w.asked[r.Readout] = w.now
	}
	g, turn := r.Grant(), w.turn
	serve := func(p *process, reply func(piece)) { p.readout.answer(g, reply) }
	call(w.process, w.readouts[r.Readout], time.Second, serve, func(answer piece, ok bool) {
		if !ok && !w.lost[r.Readout] {
			w.lost[r.Readout] = true
			w.reconnect(r.Readout)
		}
		switch {
		case w.turn != turn:
		case !ok:
			w.next(fetch.ErrSourceLost)
		case answer.Answer == wire.NotYet:
			w.later(70*time.Millisecond, func() { w.grant(r) })
		default:
			delete(w.asked, r.Readout)
			w.land(r, &answer.Piece, answer.data)
			w.fetch()
		}
	})
}

func (w *work) land(r fetch.Request, piece *wire.Piece, data []byte) {
	if at := w.Job.Place(&r, piece); at >= 0 {
		copy(w.Job.Data[at:], data)
		flaws, doubtful := w.Job.Verify(&r, piece, at)
		w.Job.Land(r, flaws, doubtful)
	}
}

// judge is stage one, on the node's one worker.
func (w *work) judge() {
	if w.JudgeFor > 0 {
		w.later(w.JudgeFor, func() { w.next(nil) })
	}
	w.judgeFrom(0)
}

func (w *work) judgeFrom(i int) {
	for i < len(w.Skip) && w.Skip[i] {
		i++
	}
	if i == len(w.Skip) {
		w.next(nil)
		return
	}
	id := w.Range.First + uint64(i)
	begins := max(w.workerFreeAt, w.hungUntil, w.now)
	w.workerFreeAt = begins + w.stageOneCost(begins, w.Job.Fill, id, w.Setting)
	w.later(w.workerFreeAt-w.now, func() {
		w.Outcomes[i] = w.judgeFetched(i)
		w.Judged.Add(1)
		w.judgeFrom(i + 1)
	})
}

func (w *work) write() {
	p := w.Parcel
	w.logf("built %v of run %d block %d (%s), provisional %v, flaws %d, absent %v, unjudged %d, given up %v",
		w.Range, p.Sheet.Fill, w.Block, w.Setting.Describe(), p.Sheet.Provisional, len(w.Job.Flaws), w.Job.Absent, w.Result.Unjudged, w.Dead)
	for what, taken := range map[string]bool{"given up": w.Dead, "parked unjudged": w.Result.Unjudged > 0, "built in two steps": w.Setting.Early && p.Sheet.Counts().PartlyBuilt > 0} {
		if taken {
			w.seen[what]++
		}
	}
	w.checker.built(p, w.Job.Term)
	w.checker.written(p)
	durable := w.writer.Write(p)
	w.when(func() bool { return len(durable) > 0 }, func() { w.next(<-durable) })
}

// startBoards is what the lines start from.
var startBoards = parcel.SetOf(0)
