package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file mirrors farm/builder/attempt.go and farm/fetch.

type stage uint8

const (
	fetching stage = iota
	judging
	writing
	ended
)

// attempt is a builder's try at one slice.
type attempt struct {
	*shift
	wire.Assign
	setup *wire.Setup
	job   fetch.Job
	owed  int // pieces
	stage stage
	since time.Duration
}

func (s *shift) begin(assign wire.Assign) {
	a := &attempt{shift: s, Assign: assign, setup: s.terms}
	if len(s.attempts) == 0 {
		s.spoke = s.now
	}
	s.attempts = append(s.attempts, a)
	a.job = fetch.Job{Run: a.setup.Run, Range: a.Range, Offsets: slices.Repeat([]uint32{event.Absent}, int(a.Range.Len())*len(s.readouts))}
	for readout := range s.readouts {
		if slices.Contains(a.Skip, readout) {
			a.job.Absent = append(a.job.Absent, readout)
			continue
		}
		a.owed++
		// A grant can wait long for its turn in the window.
		s.after(pick(s.world, 0, 0, 0, s.between(0, 20*time.Millisecond)), func() { a.grant(readout) })
	}
}

func (a *attempt) stopped() bool { return a.stage == ended || a.socket.closed }

func (a *attempt) grant(readout int) {
	if a.stopped() {
		return
	}
	if a.lost[readout] {
		a.end(wire.Dropped)
		return
	}
	g := wire.Grant{Term: a.setup.Session, Run: a.job.Run, Range: a.Range, Release: a.Release}
	serve := func(p *process, reply func(wire.Piece)) { reply(p.readout.answer(g)) }
	call(a.process, a.readouts[readout], time.Second, serve, func(piece wire.Piece, ok bool) {
		if !ok && !a.lost[readout] {
			a.lost[readout] = true
			a.reconnect(readout)
		}
		switch {
		case a.stopped():
		case !ok || piece.Answer == wire.Released:
			a.job.Released = piece.Released
			a.end(wire.Dropped)
		case piece.Answer == wire.Deposed:
			a.socket.close()
		case piece.Answer == wire.NotYet:
			a.after(70*time.Millisecond, func() { a.grant(readout) })
		default:
			a.land(readout, piece.Index)
		}
	})
}

func (a *attempt) land(readout int, index []uint32) {
	j := &a.job
	for i, entry := range index {
		if id := j.Range.First + uint64(i); entry == fragmentBytes {
			j.Offsets[i*len(a.readouts)+readout] = uint32(len(j.Data))
			j.Data = appendFragment(j.Data, readout, j.Run, id)
		} else {
			j.Flaws = append(j.Flaws, fetch.Flaw{ID: id, Readout: readout, Entry: entry})
		}
	}
	if a.owed--; a.owed == 0 {
		a.stage = judging
		a.after(a.between(time.Millisecond, pick[time.Duration](a.world, 20, 20, 20, 300)*time.Millisecond), a.write)
	}
}

func (a *attempt) write() {
	if a.stopped() {
		return
	}
	setting, outcomes := a.Setting, make([]parcel.Outcome, a.Range.Len())
	reached := len(outcomes)
	if a.Age < a.timing.Live && a.writer.machine.Fill() < 0.5 && a.oneIn(10) {
		reached = a.random.IntN(reached)
	}
	for i := range reached {
		outcomes[i] = stageOne(a.job.Run, a.Range.First+uint64(i), setting.Menu, setting.Level)
	}
	heading := parcel.Sheet{Run: a.job.Run, Block: a.Block, Setting: setting}
	p := builder.Pack(&a.job, nodesOf(a.readouts), heading, outcomes)
	a.logf("built %v of run %d block %d (%s, %d), weak %v, flaws %d, absent %v", a.Range, heading.Run, a.Block, heading.Menu, heading.Level, p.Sheet.Weak, len(a.job.Flaws), a.job.Absent)
	a.checker.built(p, a.setup.Session)
	a.stage, a.since = writing, a.now
	a.writer.write(p, func() { a.end(wire.Durable) })
	if len(a.attempts) >= a.offered {
		a.report()
	}
}

func (a *attempt) end(ending wire.Ending) {
	a.stage = ended
	a.attempts = slices.DeleteFunc(a.attempts, func(other *attempt) bool { return other == a })
	a.report(wire.Result{Attempt: a.Attempt, Ending: ending, Bytes: len(a.job.Data), Released: a.job.Released})
}
