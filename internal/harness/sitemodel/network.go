package sitemodel

import "time"

// latency is how long a packet takes to cross the network.
const latency = 100 * time.Microsecond

// meanStall is how long a message is held up, if it is.
const meanStall = 40 * time.Millisecond

// stream is one direction of a TCP connection. Its messages arrive in order, so a lost packet holds up all behind it.
type stream struct {
	to   *process
	last time.Duration // when the last message arrives
}

// send carries a message, or the last packet of a long one. TCP repairs the loss of earlier packets within a round trip, but
// only a timeout reveals that of the last. Each further loss doubles the timeout.
func (s *stream) send(deliver func()) {
	w := s.to.world
	at := w.now + latency + s.to.cores.wakeUp()
	for timeout := w.LeastTimeout + 2*latency; w.loss > 0 && w.random.Float64() < w.loss; timeout *= 2 {
		at += timeout
	}
	if w.Stalls > 0 && w.random.Float64() < w.Stalls {
		at += scaled(meanStall, w.random.ExpFloat64())
	}
	s.last = max(s.last, at)
	s.to.after(s.last-w.now, deliver)
}
