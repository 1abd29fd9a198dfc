package fetch

// A readout answers every grant, even if its job has been cancelled. A slow one can owe seconds of such answers, and their bytes
// may be in its kernel already. So grants are taken back by ending their link, which drops all that is queued on it. The new
// link is made first, so the readout never counts as out of reach (journal/taking-grants-back.md).

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// clogged reports whether a link has long been busy with an answer that no job needs, and most of what it owes is like that.
func (s *source) clogged(now time.Duration) bool {
	if len(s.granted) == 0 || !s.granted[0].job.step.over || s.granted[0].waited(now) < timing.CloggedAfter {
		return false
	}
	var unneeded, needed float64
	for i := range s.granted {
		r := &s.granted[i]
		if bytes := float64(r.Events.Len()) * s.bytesOf(r); r.job.step.over {
			unneeded += bytes
		} else {
			needed += bytes
		}
	}
	return unneeded > needed
}

// renewer returns a function that dials a successor for a link, and ends the link if it is still clogged by then.
func (f *Fetcher) renewer(ctx context.Context, s *source, old *link.Socket, address site.Node) func() {
	return func() {
		conn, err := f.dial(ctx, address)
		f.mu.Lock()
		defer f.mu.Unlock()
		if err == nil && s.conn == old && s.clogged(f.ran()) {
			s.successor = conn
			_ = old.Close()
			return
		}
		if err == nil {
			_ = conn.Close()
		}
		if s.conn == old {
			s.renew = f.renewer(ctx, s, old, address)
		}
	}
}
