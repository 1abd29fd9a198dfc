package sim

import "time"

// A message is a function that runs in the receiving process. The network is
// TCP's: a cut delays what is sent, and only the end of a connection loses it.

// arrival is when a message that is sent now gets there.
func (m *machine) arrival(to *machine) time.Duration {
	if until := m.cutUntil[to.number]; until > m.now {
		return until + m.between(0, 400*time.Millisecond)
	}
	if m.now < max(m.slowLinkUntil, to.slowLinkUntil) {
		return m.now + m.between(0, 400*time.Millisecond)
	}
	return m.now + m.between(100*time.Microsecond, time.Millisecond)
}

// call makes a request on a connection of its own, and calls done once. A request
// that has timed out may still be served.
func call[Reply any](from *process, to *machine, timeout time.Duration, serve func(server *process, reply func(Reply)), done func(reply Reply, ok bool)) {
	over := false
	end := func(reply Reply, ok bool) {
		if !over {
			over = true
			done(reply, ok)
		}
	}
	fail := func() { end(*new(Reply), false) }
	from.after(timeout, fail)
	if server := to.running; server != nil {
		from.schedule(from.arrival(to), server, func() {
			serve(server, func(reply Reply) { from.schedule(to.arrival(from.machine), from, func() { end(reply, true) }) })
		})
	} else if from.now >= to.darkUntil {
		from.schedule(max(from.arrival(to), to.arrival(from.machine)), from, fail)
	}
}

// socket is one end of a lasting connection, whose messages keep their order.
type socket struct {
	owner    *process // nil if nothing listened
	at       *machine
	peer     *socket
	inbox    []func()
	lastAt   time.Duration // the arrival of the last message in the inbox
	closed   bool
	onClosed func() // called once, whichever side closes
}

// connect opens a connection, whose first message is accept.
func (p *process) connect(to *machine, accept func(far *socket)) *socket {
	near, far := &socket{owner: p, at: p.machine}, &socket{owner: to.running, at: to}
	near.peer, far.peer = far, near
	p.sockets = append(p.sockets, near)
	near.send(func() {
		far.owner.sockets = append(far.owner.sockets, far)
		accept(far)
	})
	return near
}

func (s *socket) send(message func()) {
	far := s.peer
	switch {
	case s.closed:
	case far.owner == nil || far.owner.dead:
		// The reset comes once the other machine has power, and after what it had sent.
		s.deliver(max(s.at.arrival(far.at), far.at.arrival(s.at), far.at.darkUntil), s.close)
	default:
		far.deliver(s.at.arrival(far.at), message)
	}
}

func (s *socket) deliver(at time.Duration, message func()) {
	s.inbox, s.lastAt = append(s.inbox, message), max(s.lastAt, at)
	s.at.schedule(s.lastAt, s.owner, s.receive)
}

func (s *socket) receive() {
	message := s.inbox[0]
	if s.inbox = s.inbox[1:]; !s.closed {
		message()
	}
}

// hangUp tells the other side that this one is gone.
func (s *socket) hangUp() {
	s.send(s.peer.close)
	s.closed = true
}

func (s *socket) close() {
	if !s.closed {
		if s.hangUp(); s.onClosed != nil {
			s.onClosed()
		}
	}
}
