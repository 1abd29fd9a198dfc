package readout

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/strain"
	"valmont.example/kestrel/internal/util/telemetry"
)

// saveAgainAfter is the pause after a failed write of the state file.
const saveAgainAfter = 500 * time.Millisecond

// strainRestEach, times the number of readouts, is the time between two readings of the processors' load while no event
// is late. All readouts together then take 250 readings a second.
const strainRestEach = 4 * time.Millisecond

// duty runs a follower.Follower on the clock, the disk and the network.
type duty struct {
	node.Env
	buffers          Buffers
	calls            timing.Calls
	strain           *strain.Meter
	lateAge          time.Duration                      // events that wait longer than this may be waiting for a busy readout
	state            atomic.Pointer[follower.State]     // a copy that grants can read without the lock
	reopen           atomic.Pointer[follower.WrongHead] // a request to take a fill afresh, until the intake has done so
	saveDue, takeDue pace.WakeUp

	uncalled, unsaved, refused, knowsNoFill, heldUp *telemetry.Gauge

	mu       sync.Mutex
	follower *follower.Follower
	edit     uint64 // of state
	// tried is the last edit whose write has returned, and awaited the last that awaitSave has waited for.
	tried, awaited uint64
	wrote          chan struct{} // is closed and replaced as a write returns
}

func newDuty(env node.Env, buffers Buffers) *duty {
	state, err := LoadState(env.Dir)
	if err != nil {
		env.Log.Error("taking the orders from control or the dispatcher", "error", err)
	}
	d := &duty{Env: env, buffers: buffers, saveDue: pace.NewWakeUp(), takeDue: pace.NewWakeUp(), wrote: make(chan struct{})}
	d.uncalled, d.unsaved = d.Metrics.Gauge("uncalled_s"), d.Metrics.Gauge("state_unsaved")
	d.refused, d.knowsNoFill = d.Metrics.Gauge("orders_refused"), d.Metrics.Gauge("knows_no_run")
	d.heldUp = d.Metrics.Gauge("held_up")
	readouts := len(env.Site.Of(site.Readout))
	d.calls = timing.CallsFor(readouts, env.Site.ReadoutBuffer)
	d.strain, d.lateAge = strain.NewMeter(time.Duration(readouts)*strainRestEach), env.Site.ReadoutBuffer/5
	d.strain.NicedBusy = env.Crowded()
	d.follower = follower.New(time.Now(), follower.Config{
		Self: env.Node, Calls: d.calls, Buffer: env.Site.ReadoutBuffer, Buffers: buffers,
		Boot: node.ThisBoot(),
	}, state)
	d.state.Store(&state)
	d.takeDue.Ask()
	return d
}

// act calls change on the follower, and then does all that has become due.
func (d *duty) act(change func(f *follower.Follower, now time.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d.follower, time.Now())
	if state, edit := d.follower.State(); edit != d.edit {
		d.edit = edit
		d.state.Store(new(state))
		d.saveDue.Ask()
		d.takeDue.Ask()
	}
	if wrong := d.follower.Reopen(); wrong != nil {
		d.reopen.Store(wrong)
		d.takeDue.Ask()
	}
}

func (d *duty) obey(orders model.Orders) {
	d.act(func(f *follower.Follower, _ time.Time) { f.Obey(orders) })
}

func (d *duty) ready() (ready bool) {
	d.act(func(f *follower.Follower, now time.Time) { ready = f.Ready(now) })
	return ready
}

// nameLeftovers lists, in a heartbeat, the fills that have ended and that this readout still holds. Control replies
// with where each of them ended. It also gives the version of the orders from which the readout knows that.
func (d *duty) nameLeftovers(beat *nodeapi.Heartbeat) {
	state := d.state.Load()
	beat.Leftovers, beat.FillsEnded = state.Leftovers(), state.Orders.Epoch().Ended
	beat.Awaited, beat.FedFill, beat.HeldVersion = state.Awaited(), state.FedFill(), state.Orders.Version
}

// holdUpStart marks a heartbeat as not ready while a new fill would cost events of the last one.
func (d *duty) holdUpStart(beat *nodeapi.Heartbeat) {
	var unbuilt ids.Fill
	if d.act(func(f *follower.Follower, _ time.Time) { unbuilt = f.Unbuilt() }); unbuilt != 0 && beat.Obstacle == nil {
		beat.Ready, beat.Obstacle = false, &model.Obstacle{Cause: fmt.Sprintf("its memory has unbuilt events of fill %d. "+
			"If they wait for feeders that will not return, mask those boards or give `kestrel run stop --force`", unbuilt)}
	}
}

// noteRefusal learns from a heartbeat that control has refused the one before.
func (d *duty) noteRefusal(beat *nodeapi.Heartbeat) {
	if beat.Refused {
		d.act(func(f *follower.Follower, now time.Time) { f.TurnedAway(now) })
	}
}

func (d *duty) ousted() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.follower.Ousted()
}

// step advances the follower's time and updates its gauges. It returns the dispatcher's view of this readout.
func (d *duty) step() (regard wire.Regard, recent bool) {
	var h follower.Health
	d.act(func(f *follower.Follower, now time.Time) {
		f.Step(now)
		regard, recent = f.Regard(now)
		h = f.Health(now)
	})
	d.uncalled.Set(h.Uncalled.Seconds())
	d.unsaved.SetFlag(h.Unsaved)
	d.refused.SetFlag(h.OrdersRefused)
	d.knowsNoFill.SetFlag(h.KnowsNoFill)
	return regard, recent
}

// save keeps the state file up to date until ctx ends. If the disk fails, the readout goes on under an alarm, and after
// a restart it behaves like one with an old disk.
func (d *duty) save(ctx context.Context) {
	var state follower.State
	for failing := false; d.saveDue.Await(ctx); {
		if !failing {
			pace.System.Wait(ctx, savePause(&state, d.state.Load(), len(d.Site.Of(site.Readout))), d.saveDue)
		}
		var edit uint64
		d.act(func(f *follower.Follower, now time.Time) { state, edit = f.Saving(now), d.edit })
		err := saveState(d.Dir, state)
		d.act(func(f *follower.Follower, _ time.Time) {
			f.Saved(state, err)
			close(d.wrote)
			d.tried, d.wrote = edit, make(chan struct{})
		})
		if err != nil && !failing {
			d.Log.Error("cannot write the state file: after a restart, this readout would learn of newer orders only from control or a dispatcher", "error", err)
		}
		if failing = err != nil; failing && pace.Sleep(ctx, saveAgainAfter) {
			d.saveDue.Ask()
		}
	}
}

// awaitSave returns once the present state has been written. Marks wait meanwhile, so it gives a slow disk only a quarter
// of the buffer's time, and a disk that is still behind from the last wait, or that fails, none.
func (d *duty) awaitSave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.tried < d.awaited || d.follower.Health(time.Now()).Unsaved {
		return
	}
	d.awaited = d.edit
	timeout := time.NewTimer(d.Site.ReadoutBuffer / 4)
	defer timeout.Stop()
	for edit, late := d.edit, false; d.tried < edit && !late; d.mu.Lock() {
		wrote := d.wrote
		d.mu.Unlock()
		select {
		case <-wrote:
		case <-timeout.C:
			late = true
		}
	}
}

func (d *duty) answer(call *wire.Call) (status wire.Status) {
	d.act(func(f *follower.Follower, now time.Time) { status = f.Answer(now, call) })
	for i := range status.Fills {
		if h := d.buffers(status.Fills[i].Number); h != nil {
			h.SetClock(status.Fills[i].Clock.Beam)
		}
		if load := &status.Fills[i].Load; *load != (wire.Load{}) {
			load.Processor, load.HeldUp = d.strain.Read()
			if load.Age > d.lateAge {
				d.strain.Alert()
			}
		}
	}
	return status
}

// answerCalls serves one connection from a dispatcher, or from a node that is next in line to dispatch.
func (r *readout) answerCalls(_ context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
	d := r.duty
	var caller wire.Claim
	var regard wire.Regard
	defer d.act(func(f *follower.Follower, _ time.Time) {
		if caller.Standing != wire.Watching {
			f.HungUp(caller.Candidate)
		}
	})
	for frame := []byte(nil); ; {
		body, err := in.Expect(wire.KindCall)
		if err != nil {
			return err
		}
		call, err := wire.DecodeCall(body)
		if err != nil {
			return err
		}
		status := r.answer(&call)
		caller, frame = call.Claim, status.Append(frame[:0])
		written, err := conn.Offer([][]byte{frame}) // a deadline is a timer, and is needed only if the socket is full
		if err == nil && written < len(frame) {
			err = wire.Send(conn, frame[written:], callTimeout)
		}
		if err != nil {
			return err
		}
		if call.Regard != regard { // a readout that is told to hurry must do so at once
			regard = call.Regard
			r.chores.demand()
		} else if len(call.Fills) == 0 { // during a fill, the marks come more often than the calls
			r.chores.offer()
		}
	}
}

// stopOf implements StopOf in feed.Config.
func (d *duty) stopOf(fill ids.Fill, _ int64) (stopBlock uint64, mayMark bool) {
	d.act(func(f *follower.Follower, now time.Time) { stopBlock, mayMark = f.StopOf(now, fill) })
	return stopBlock, mayMark
}

// mayDrop implements MayDrop in feed.Config.
func (d *duty) mayDrop(fill ids.Fill, knownMasks int, below uint64) (may bool) {
	d.act(func(f *follower.Follower, _ time.Time) { may = f.MayDrop(fill, knownMasks, below) })
	return may
}

// barred implements Barred in feed.Config.
func (d *duty) barred(fill ids.Fill) (is bool) {
	d.act(func(f *follower.Follower, _ time.Time) { is = f.Barred(fill) })
	return is
}

// beamTime implements BeamTime in feed.Config.
func (d *duty) beamTime(fill ids.Fill) (beam time.Duration) {
	d.act(func(f *follower.Follower, now time.Time) { beam = f.BeamTime(now, fill) })
	return beam
}

// resumable and resume implement Resumable and Resume in feed.Config.
func (d *duty) resumable(fill ids.Fill) (is bool) {
	d.act(func(f *follower.Follower, _ time.Time) { is = f.Resumable(fill) })
	return is
}

func (d *duty) resume(fill ids.Fill) (done bool) {
	if d.act(func(f *follower.Follower, _ time.Time) { done = f.Resume(fill) }); done {
		d.Log.Info("a new feeder goes on past the end that the last one gave", "run", fill)
	}
	return done
}

// noteOutage implements NoteOutage in feed.Config.
func (d *duty) noteOutage(fill ids.Fill, block uint64, lostIDs bool) {
	d.act(func(f *follower.Follower, _ time.Time) { f.NoteOutage(fill, block, lostIDs) })
}

// outagesSaved reports whether a fill's journal may go on. A restarted readout looks for outages only after the journal's
// last mark, so that must not pass one whose note is not on disk.
func (d *duty) outagesSaved(fill ids.Fill) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.follower.OutagesSaved(fill)
}
