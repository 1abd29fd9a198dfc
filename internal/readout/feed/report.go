package feed

import (
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/rawio"
)

// leastStatusPeriod is the time between two statuses to a feeder on TCP, which frees its memory by them.
const leastStatusPeriod = 100 * time.Millisecond

// statusPeriod is the time between two statuses. A ring's feeder sees in the ring itself what is freed, and hears at
// once of a fill's start and end. So it is not woken for a status more often than for every tenth mark.
func (f *session) statusPeriod() time.Duration {
	if f.ring == nil {
		return leastStatusPeriod
	}
	return max(leastStatusPeriod, 10*f.MarkEvery)
}

// report sends the feeder its welcomes, its statuses when they change, and a last status. A feeder that does not read
// blocks only this goroutine.
func (f *session) report(out []byte) {
	conn := rawio.Writer(f.conn)
	for last := false; ; {
		changed := f.nextNews()
		more, err := f.news()
		if out = append(out, more...); len(out) > 0 {
			if _, failed := conn.Write(out); failed != nil && err == nil {
				return // what the feeder sent before it closed is still to be read
			}
			out = out[:0]
			acknowledgePromptly(f.conn)
		}
		if err != nil || last {
			f.cancel(err)
			return
		}
		last = !pace.Unhurried.Wait(f.ctx, f.statusPeriod(), changed)
	}
}

// acknowledgePromptly turns off the delayed TCP acknowledgements that sending a reply turns on. A feeder's small writes
// would wait for those, and would be discarded if it closed with statuses unread.
func acknowledgePromptly(conn net.Conn) {
	if tcp, is := conn.(*net.TCPConn); is {
		raw, _ := tcp.SyscallConn()                                                                                   // fails only for a zero TCPConn
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) }) // a closed one needs none
	}
}

// news returns the messages that are due to the feeder: each status that has changed, and a welcome to each fill that is
// new to it.
func (f *session) news() (out []byte, err error) {
	fills := f.feed.Fills()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams = slices.DeleteFunc(f.streams, func(st *stream) bool {
		now := st.Status()
		if f.ring == nil {
			st.Fill.Buffer.SaveSoon() // so that the next status can tell of all that has been released so far
		}
		out = append(out, f.protocol.status(st, now)...)
		if now.Ended != 0 {
			st.shelf.clear()
		}
		if now.Ended == board.Over {
			f.feeder.Forget(st.Stream)
		}
		return now.Ended == board.Over
	})
	// A fill is over a moment before it leaves the list. To join it again would make the feeder replace itself.
	fills, err = f.protocol.offer(slices.DeleteFunc(slices.Clone(fills), func(r *merge.Fill) bool {
		return r.Order.External == (f.hello.Flags&board.Synthetic != 0) || r.Status().Ended == board.Over
	}))
	for _, r := range fills {
		if f.ctx.Err() != nil || slices.ContainsFunc(f.streams, func(st *stream) bool { return st.Fill == r }) {
			continue
		}
		st := f.newStream(r)
		f.streams, out = append(f.streams, st), append(out, f.protocol.welcome(st)...)
	}
	return append(f.appendFinished(out), f.notice()...), err
}

// mostUnwelcomed is more runs than any feeder holds.
const mostUnwelcomed = 16

// noteHeld takes the feeder's word that it holds a run. The session's lock must be held.
func (f *session) noteHeld(run uint64) {
	if fill := ids.Fill(run); uint64(fill) == run && f.Finished != nil && !f.welcomed(fill) {
		f.unwelcomed = append(f.unwelcomed[max(len(f.unwelcomed)+1-mostUnwelcomed, 0):], fill)
	}
}

func (f *session) welcomed(fill ids.Fill) bool {
	return slices.ContainsFunc(f.streams, func(st *stream) bool { return st.Fill.Order.Number == fill })
}

// appendFinished adds the last status of each run that the site finished while the feeder was away. No welcome names such a
// run, so the feeder would wait for its events' results for ever.
func (f *session) appendFinished(out []byte) []byte {
	f.unwelcomed = slices.DeleteFunc(f.unwelcomed, f.welcomed)
	f.unwelcomed = slices.DeleteFunc(f.unwelcomed, func(fill ids.Fill) bool {
		end, finished := f.Finished(fill)
		if finished {
			out = append(out, board.Encode(board.KindStatus, board.Status{TakenID: end, ReleasedBelow: end, Ended: board.Over}, uint64(fill))...)
		}
		return finished
	})
	return out
}
