package feed

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/hold/book"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	helloTimeout = 10 * time.Second
	statusPeriod = 100 * time.Millisecond
	// farewellTimeout is how long a feeder has to read the last messages.
	farewellTimeout = 2 * time.Second
)

// session is one feeder's connection.
type session struct {
	conn   net.Conn
	cancel context.CancelCauseFunc
	done   chan struct{} // closed when it has stopped writing to the hold
}

func (f *session) over() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (s *Server) serve(serving context.Context, conn net.Conn) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(serving, func() { _ = conn.Close() })()
	ctx, cancel := context.WithCancelCause(serving)
	f := &session{conn: conn, cancel: cancel, done: make(chan struct{})}
	// A deadline that cannot be set means a closed connection, which the next use reports.
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout))
	in := newDecoder(conn)
	err := in.hello()
	_ = conn.SetReadDeadline(time.Time{})
	interrupted := make(chan struct{})
	context.AfterFunc(ctx, func() {
		_ = conn.SetReadDeadline(time.Now())
		_ = conn.SetWriteDeadline(time.Now().Add(farewellTimeout))
		close(interrupted)
	})

	var a *attached
	var reporter sync.WaitGroup
	if err == nil {
		a, err = s.admit(f)
	}
	if err == nil {
		s.metrics.Counter("feeder_connections").Add(1)
		first := a.status()
		reporter.Go(func() { s.report(ctx, conn, a, first) })
		err = a.take(ctx, in)
	}
	cancel(err)
	close(f.done)
	<-interrupted
	reporter.Wait()
	s.farewell(conn, context.Cause(ctx))
}

// take writes what the feeder sends to the hold, until the connection fails.
// What no mark has covered by then is dropped.
func (a *attached) take(ctx context.Context, in *decoder) error {
	head, _ := a.hold.Head()
	marks := book.Marks{Block: a.run.Block, Head: head, Boundaries: a.hold.Boundaries(0)}
	sorter := newSorter(marks, a.hold.ListeningNs() > 0)
	w := a.hold.NewWriter()
	defer w.Close()
	for ended := head.Ended; ; {
		m, err := in.next()
		switch {
		case err != nil || ended: // the feeder will read of the end in a status
		case m.kind == kindFragment:
			err = sorter.fragment(m.id, m.data)
		default:
			ended, err = a.mark(m, sorter, patientWriter{w, ctx, a.hold})
		}
		if err != nil {
			return err
		}
	}
}

// patientWriter waits for the spill to make room. A feeder that catches up after
// a break can send faster than any disk writes, and meanwhile keeps the rest itself.
type patientWriter struct {
	*hold.Writer
	ctx  context.Context
	hold *hold.Hold
}

func (w patientWriter) Space(n int) []byte {
	w.hold.AwaitRoom(w.ctx, n)
	return w.Writer.Space(n)
}

func (a *attached) mark(m message, sorter *sorter, w patientWriter) (ended bool, err error) {
	fresh, err := sorter.mark(m, w)
	if !fresh {
		return false, err
	}
	if err := a.hold.Mark(m.beamNs, m.id, w.Writer); errors.Is(err, book.ErrEnded) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	stop, blockNs := a.stopBlock(), int64(a.run.Block)
	if ended = m.kind == kindEnd || stop != 0 && m.beamNs%blockNs == 0 && uint64(m.beamNs/blockNs) >= stop; ended {
		a.hold.End()
	}
	return ended, nil
}

// report sends the welcome, then the status when it changes, and a last one. A
// feeder that does not read holds up nothing but this.
func (s *Server) report(ctx context.Context, conn net.Conn, a *attached, sent status) {
	_, err := conn.Write(encode(kindWelcome, welcome{
		Magic: [4]byte([]byte(protocolMagic)), Version: protocolVersion, Run: a.run.Number,
		FirstBoard: uint16(s.firstBoard), Boards: uint16(s.boards),
		StartUnixNs: a.run.Start.UnixNano(), BlockNs: int64(a.run.Block),
	}, sent))
	for last := false; err == nil && !last; {
		last = !pace.Sleep(ctx, statusPeriod)
		if now := a.status(); now != sent {
			sent = now
			_, err = conn.Write(encode(kindStatus, now))
		}
	}
}

// farewell tells the feeder why it is refused, if it is.
func (s *Server) farewell(conn net.Conn, why error) {
	var r *refusal
	if !errors.As(why, &r) {
		slog.Debug("a feeder's connection ended", "peer", conn.RemoteAddr(), "error", why)
		return
	}
	if r.code != codeNoRun {
		s.metrics.Counter("feeder_errors").Add(1)
		slog.Warn("refused a feeder", "peer", conn.RemoteAddr(), "error", why)
	}
	if _, err := conn.Write(encode(kindError, r.code, []byte(r.text))); err != nil {
		return
	}
	// Closing with input unread would reset the connection, and the feeder might
	// never see the error. Failures from here on change nothing.
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.CloseWrite()
	}
	_ = conn.SetReadDeadline(time.Now().Add(farewellTimeout))
	_, _ = io.Copy(io.Discard, conn)
}
