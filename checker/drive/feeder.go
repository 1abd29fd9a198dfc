package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

const (
	markEvery = 5 * time.Millisecond
	// silence is how long a readout may say nothing before its connection is given up. A machine that loses
	// power closes no connection.
	silence = 15 * time.Second
)

// A feeder plays the boards of one readout.
type feeder struct {
	*session
	node   record.Node
	draw   *rand.Rand
	unplug chan struct{}
}

// run feeds until ctx ends, connecting again whenever it must.
func (f *feeder) run(ctx context.Context) {
	for again := false; sleep(ctx, 50*time.Millisecond); {
		conn, err := dialFeed(ctx, f.node, f.boardKey)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if welcome, err := readReply(conn, kindWelcome, welcomeBytes); err == nil && le.Uint32(welcome[8:]) == f.beam.Run {
			f.serve(ctx, conn, welcome, again)
			again = true
		}
		stop()
		_ = conn.Close()
	}
}

// serve feeds one connection and records it.
func (f *feeder) serve(ctx context.Context, conn net.Conn, welcome []byte, again bool) {
	s := record.Session{
		Readout: f.node.Name(),
		Boards:  beam.Boards{First: int(le.Uint16(welcome[12:])), Count: int(le.Uint16(welcome[14:]))},
		Welcome: parseStatus(f.node.Name(), welcome[32:]),
	}
	s.ResumeID = f.resumeID(s.Welcome, again)
	var index int
	f.note(func(r *record.Record) {
		index, r.Sessions = len(r.Sessions), append(r.Sessions, s)
		r.Statuses = append(r.Statuses, s.Welcome)
	})

	_ = conn.SetDeadline(time.Time{}) // fails only on a closed connection, as the next read will
	ctx, cancel := context.WithCancel(ctx)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		f.send(ctx, conn, s)
	}()
	err := f.listen(conn)
	cancel()
	_ = conn.Close()
	<-sent

	refused, _ := errors.AsType[refusal](err)
	f.note(func(r *record.Record) { r.Sessions[index].Refusal, r.Sessions[index].Cause = refused.code, err.Error() })
}

// resumeID draws one of the ways in which the protocol lets a feeder go on.
func (f *feeder) resumeID(welcome record.Status, again bool) uint64 {
	taken := max(welcome.TakenID, f.beam.FirstID)
	if !again {
		return taken
	}
	switch f.draw.IntN(4) {
	case 0: // it has kept nothing
		return max(taken, f.beam.Next(f.beamNow()))
	case 1: // it repeats what was taken
		return max(f.beam.FirstID, taken-min(taken, uint64(f.beam.Rate)))
	}
	return taken
}

func (f *feeder) listen(conn net.Conn) error {
	for {
		if err := conn.SetReadDeadline(time.Now().Add(silence)); err != nil {
			return err
		}
		body, err := readReply(conn, kindStatus, statusBytes)
		if err != nil {
			return fmt.Errorf("reading a status: %w", err)
		}
		status := parseStatus(f.node.Name(), body)
		f.note(func(r *record.Record) { r.Statuses = append(r.Statuses, status) })
	}
}

// send writes the boundaries that the readout lacks and then the beam, by the clock.
func (f *feeder) send(ctx context.Context, conn io.WriteCloser, s record.Session) {
	t := min(f.beam.Time(s.ResumeID), time.Duration(s.Welcome.NextBlock)*f.beam.Block).Truncate(markEvery)
	if f.end > 0 {
		t = min(t, f.end)
	}
	var out []byte
	for id := s.ResumeID; sleep(ctx, time.Until(f.start.Add(t))); t += markEvery {
		out = out[:0]
		next := f.beam.Next(t)
		for ; id < next; id++ {
			out = appendEvent(out, f.beam, id, s.Boards)
		}
		kind := uint32(kindMark)
		if f.end > 0 && t == f.end {
			kind = kindEnd
		}
		out = appendMark(out, kind, t, next)
		select {
		case <-f.unplug:
			_, _ = conn.Write(out[:len(out)/2]) // in the middle of a message
			_ = conn.Close()
			return
		default:
		}
		// A failed write is left for listen to find, behind any error that the readout sent.
		if _, err := conn.Write(out); err != nil || kind == kindEnd {
			return
		}
	}
}

// appendEvent appends an event's fragment message, if the readout has anything of it.
func appendEvent(dst []byte, b beam.Beam, id uint64, served beam.Boards) []byte {
	start := len(dst)
	dst = b.AppendSent(le.AppendUint64(appendHead(dst, kindFragment, 0), id), id, served)
	if len(dst) == start+16 {
		return dst[:start]
	}
	le.PutUint32(dst[start+4:], uint32(len(dst)-start-8))
	return dst
}
