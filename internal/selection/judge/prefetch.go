package judge

import "valmont.example/kestrel/event"

// prefetchAfter prefetches the events that follow entry i into the cache, since this child is likely to claim them.
func (c *child) prefetchAfter(ev *evaluator, s *slot, i uint32) {
	offsets := func(i uint32) []uint32 {
		if i >= s.count {
			return nil
		}
		return c.arena.Offsets(s.offsetsAt+4*s.boards*int(i), s.boards)
	}
	ev.Prefetch(&event.Event{Data: c.arena.Bytes, Offsets: offsets(i + 1)}, offsets(i+2))
}
