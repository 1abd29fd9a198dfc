package feed

import (
	"encoding/json"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/util/pace"
)

const statusPeriod = 100 * time.Millisecond

// report sends welcomes, statuses when they change, and last ones. A feeder that
// does not read holds up nothing but this.
func (f *session) report(out []byte) {
	for last := false; ; {
		_, changed := f.current()
		more, err := f.news()
		if out = append(out, more...); len(out) > 0 {
			if _, failed := f.conn.Write(out); failed != nil && err == nil {
				return // what the feeder sent before it closed is still to be read
			}
			out = out[:0]
			acknowledgePromptly(f.conn)
		}
		if err != nil || last {
			f.cancel(err)
			return
		}
		select {
		case <-f.ctx.Done():
			last = true
		case <-changed:
		case <-time.After(pace.UntilBeat(statusPeriod)):
		}
	}
}

// acknowledgePromptly undoes the delaying of acknowledgements that a reply brings about. A
// feeder's small writes would wait for them, and be discarded if it closed with statuses unread.
func acknowledgePromptly(conn net.Conn) {
	if tcp, is := conn.(*net.TCPConn); is {
		raw, _ := tcp.SyscallConn()                                                                                   // fails only for a zero TCPConn
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) }) // a closed one needs none
	}
}

// news is the statuses that have changed, and a welcome to each run that is new to
// the feeder. Version 1 has one run for each connection.
func (f *session) news() (out []byte, err error) {
	runs, _ := f.current()
	old := f.in.version == 1
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams = slices.DeleteFunc(f.streams, func(st *stream) bool {
		now := st.run.status()
		over := now.Ended == board.Over
		if old {
			now.Ended = min(now.Ended, board.Ended)
		}
		if now != st.told && old {
			out = append(out, board.Encode(board.KindStatus, now)...)
		} else if now != st.told {
			out = append(out, board.Encode(board.KindStatus, now, uint64(st.run.Number))...)
		}
		if st.told = now; over && old {
			err = board.Refuse(board.CodeNoRun, "this readout has finished with the run")
		}
		return over
	})
	runs = slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.External == (f.hello.Flags&board.Synthetic != 0) })
	for i, r := range runs {
		known := slices.ContainsFunc(f.streams, func(st *stream) bool { return st.run == r })
		if known || err != nil || f.ctx.Err() != nil || old && (len(f.streams) > 0 || r.isClosed() && i+1 < len(runs)) {
			continue
		}
		st := f.newStream(r)
		f.streams, out = append(f.streams, st), append(out, f.welcome(st)...)
		err = f.readRing(st, 0, 0) // what is left of earlier runs makes room
	}
	if old && err == nil && len(f.streams) == 0 {
		err = board.Refuse(board.CodeNoRun, "no run is taking fragments from outside")
	}
	return out, err
}

func (f *session) welcome(st *stream) []byte {
	var settings []byte
	if f.in.version > 1 {
		settings, _ = json.Marshal(st.run.Run) // it came as JSON
	}
	return board.Encode(board.KindWelcome, board.Welcome{
		Magic: [4]byte([]byte(board.Magic)), Version: f.in.version, Run: st.run.Number,
		FirstBoard: f.hello.FirstBoard, Boards: f.hello.Boards,
		StartUnixNs: st.run.Start.UnixNano(), BlockNs: int64(st.run.Block),
	}, st.told, settings)
}
