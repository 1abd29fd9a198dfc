package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
)

// This file mirrors farm/builder/shift.go.

// farmNode is a farm node's process.
type farmNode struct {
	*process
	writer     *writer
	sliceBytes int
	lost       []bool // by readout: it has no connection to it
	current    *shift
}

// shift is a builder's work for one dispatcher, over one connection.
type shift struct {
	*farmNode
	readout, next int // the one that it works for, and the one to try afterwards
	socket        *socket
	link          *link // the other end, to which messages are addressed
	terms         *wire.Setup
	attempts      []*attempt
	offered       int

	spoke, heard, pinged time.Duration
}

func startFarm(p *process) {
	f := &farmNode{
		process: p, writer: newWriter(p), lost: make([]bool, len(p.readouts)),
		sliceBytes: pick(p.world, 2, 5, 20) * fragmentBytes * len(p.readouts),
	}
	f.workFor(0)
	f.every(30*time.Millisecond, func() bool {
		f.writer.tick()
		f.current.keepInTouch()
		return true
	})
	f.leaseTask()
}

func (f *farmNode) workFor(readout int) {
	s := &shift{farmNode: f, readout: readout, next: (readout + 1) % len(f.readouts), heard: f.now}
	f.current = s
	s.socket = f.connect(f.readouts[readout], func(far *socket) { far.owner.readout.accept(far, s) })
	s.socket.onClosed = func() { f.after(f.between(f.timing.Gather, 100*time.Millisecond), func() { f.workFor(s.next) }) }
}

func (s *shift) adopt(p *wire.Setup) {
	s.heard, s.next, s.terms = s.now, s.readout, p
	s.writer.setStores(p.Stores)
	s.report()
}

func (s *shift) obey(assign wire.Assign, cancel bool) {
	s.heard = s.now
	if !cancel {
		s.begin(assign)
	} else if i := slices.IndexFunc(s.attempts, func(a *attempt) bool { return a.Attempt == assign.Attempt }); i >= 0 && s.attempts[i].stage != writing {
		s.attempts[i].end(wire.Dropped)
	}
}

func (s *shift) credit() int {
	if s.terms == nil {
		return 0
	}
	for readout, lost := range s.lost {
		if lost && !slices.Contains(s.terms.Skipped, readout) {
			return 0
		}
	}
	waiting := 0
	for _, a := range s.attempts {
		if a.stage == writing {
			if waiting++; s.now-a.since > 2*s.timing.Patience {
				return 0
			}
		}
	}
	return dispatch.Depth + waiting
}

func (s *shift) report(results ...wire.Result) {
	r := wire.Report{Credit: s.credit(), Results: results}
	for _, a := range s.attempts {
		r.Progress = append(r.Progress, wire.Progress{Attempt: a.Attempt, Stage: wire.Stage(a.stage)})
	}
	s.offered, s.spoke = r.Credit, s.now
	s.socket.send(func() { s.link.report(r) })
}

func (s *shift) keepInTouch() {
	if len(s.attempts) > 0 && s.now-s.spoke > s.timing.NoteEvery() || (s.credit() == 0) != (s.offered == 0) {
		s.report()
	}
	switch unanswered := s.pinged > s.heard; {
	case unanswered && s.now-s.pinged > 500*time.Millisecond:
		s.socket.close()
	case !unanswered && s.now-s.heard > 250*time.Millisecond:
		s.pinged = s.now
		s.socket.send(func() { s.socket.peer.send(func() { s.heard = s.now }) })
	}
}

// reconnect dials a readout until it answers.
func (f *farmNode) reconnect(readout int) {
	f.after(f.between(20*time.Millisecond, 300*time.Millisecond), func() {
		greet := func(_ *process, reply func(struct{})) { reply(struct{}{}) }
		call(f.process, f.readouts[readout], 1500*time.Millisecond, greet, func(_ struct{}, ok bool) {
			if f.lost[readout] = !ok; !ok {
				f.reconnect(readout)
			}
		})
	})
}
