package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/rawio"
)

const (
	helloTimeout = 10 * time.Second
	// farewellTimeout is how long a feeder has to read the last messages.
	farewellTimeout = 2 * time.Second
)

// session is one feeder's connection.
type session struct {
	*Server
	conn     net.Conn
	serial   uint64 // in the order of connecting
	ctx      context.Context
	cancel   context.CancelCauseFunc
	in       *decoder
	protocol protocol
	hello    board.Hello
	ring     *sharedRing // nil on TCP
	// untold is a mistake that has not been reported to the feeder yet. It is sent noticePeriod after the last notice.
	untold       atomic.Pointer[board.Refusal]
	noticed      time.Time
	hearsNotices bool // a feeder that has not asked for them may take one for a status

	// mu is held while a message is taken, and while the ring is read.
	mu      waitingLock
	feeder  *merge.Feeder // nil until the hello has been accepted
	streams []*stream     // of the runs that the feeder has been welcomed to
	// unwelcomed lists the newest runs that the feeder has said it holds, and that it has not been welcomed to.
	unwelcomed []ids.Fill
	// stopSilence stops the timer that fires if no further mark comes. It is nil before a ring's first mark.
	stopSilence func()
}

// waitingLock is a lock whose holder may sleep, as one does that waits for room in the inbox. Under synctest, time
// stands still while any goroutine waits for a sync.Mutex, so that holder would never wake.
type waitingLock chan struct{}

func (l waitingLock) Lock()   { l <- struct{}{} }
func (l waitingLock) Unlock() { <-l }

func (s *Server) serve(serving context.Context, conn net.Conn, serial uint64) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(serving, func() { _ = conn.Close() })()
	f := &session{Server: s, conn: conn, serial: serial, mu: make(waitingLock, 1)}
	f.ctx, f.cancel = context.WithCancelCause(serving)
	greeted := f.limit(helloTimeout, conn.SetReadDeadline)
	err := f.greet()
	greeted()
	interrupted := make(chan struct{})
	context.AfterFunc(f.ctx, func() {
		_ = conn.SetReadDeadline(time.Now()) // as in limit
		f.limit(farewellTimeout, conn.SetWriteDeadline)
		close(interrupted)
	})

	var helpers sync.WaitGroup
	if err == nil {
		if s.Metrics.Counter("feeder_connections").Add(1); f.ring == nil {
			defer s.noteRemote(conn)()
		}
		f.connect()
		// A feeder need not wait for its welcome.
		var first []byte
		if first, err = f.news(); err == nil {
			helpers.Go(func() { f.report(first) })
			helpers.Go(f.protocol.attend)
			err = f.takeAll()
			f.takePosted()
		}
	}
	f.cancel(err)
	<-interrupted
	helpers.Wait()
	f.leave()
	f.farewell(context.Cause(f.ctx))
}

// connect introduces the feeder to the state machine.
func (f *session) connect() {
	var window *merge.Window
	if f.ring != nil {
		window = f.ring.Window
	}
	f.feeder = f.feed.Connect(f, f.serial, f.hello, window)
}

// Peer is part of merge.Link.
func (f *session) Peer() string { return fmt.Sprint(f.conn.RemoteAddr()) }

// Disconnect is part of merge.Link.
func (f *session) Disconnect(why error) { f.cancel(why) }

// Err is part of merge.Link.
func (f *session) Err() error { return f.ctx.Err() }

// limit makes a read or write deadline of the connection expire after d, by the server's clock.
func (f *session) limit(d time.Duration, setDeadline func(time.Time) error) (stop func()) {
	// A deadline that cannot be set means a closed connection, which the next use reports.
	return f.clock.after(d, func() { _ = setDeadline(time.Now()) })
}

// greet reads the hello, and maps the ring that comes with it.
func (f *session) greet() error {
	start, file, err := readStart(f.conn)
	if file != nil {
		defer func() { _ = file.Close() }() // the mapping stays
	}
	if err != nil {
		return err
	}
	h := &f.hello
	if err := f.readHello(start, rawio.Reader(f.conn), file != nil); err != nil {
		return err
	}
	f.hearsNotices, h.Flags = h.Flags&board.Notices != 0, h.Flags&^board.Notices
	if h.Boards == 0 {
		h.FirstBoard, h.Boards = uint16(f.FirstBoard), uint16(f.Boards)
	}
	switch {
	case int(h.FirstBoard) < f.FirstBoard || int(h.FirstBoard)+int(h.Boards) > f.FirstBoard+f.Boards:
		return f.unfit(board.Refuse(board.CodeLimit, "%d boards from %d: this readout has %d from %d", h.Boards, h.FirstBoard, f.Boards, f.FirstBoard))
	case h.Lane >= h.Lanes || h.Lanes > board.MaxLanes:
		return board.Refuse(board.CodeLimit, "lane %d of %d: lanes count from 0, and there may be from 1 to %d", h.Lane, h.Lanes, board.MaxLanes)
	case h.Flags&^board.Synthetic != 0:
		return board.Refuse(board.CodeMalformed, "a hello has the unknown flags %#x", h.Flags)
	case file != nil:
		if f.ring, err = f.attach(file); err != nil {
			return f.unfit(err)
		}
		return f.ring.takeOver(f)
	}
	return err
}

// countAttached lists the feeder as attached, from when its memory is ready until its connection ends.
func (f *session) countAttached() {
	if f.ring == nil {
		if _, err := f.inbox(); err != nil {
			f.cancel(board.Refuse(board.CodeLimit, "%v", err))
			return
		}
		select {
		case <-f.populated:
		case <-f.ctx.Done():
		}
	}
	s := f.Server
	s.mu.Lock()
	s.attached = append(s.attached, f)
	s.mu.Unlock()
	<-f.ctx.Done()
	s.mu.Lock()
	s.attached = slices.DeleteFunc(s.attached, func(other *session) bool { return other == f })
	s.mu.Unlock()
}

func (f *session) takeAll() error {
	for {
		kind, bodyBytes, err := f.in.next(f.protocol.begins)
		if err == nil {
			err = f.protocol.take(kind, bodyBytes)
		}
		if !f.feeder.Excuses(err) {
			return err
		}
	}
}

// leave ends the feeder's part in its runs. Fragments that no mark has covered are dropped.
func (f *session) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.feeder != nil {
		f.feeder.Leave()
	}
	for _, st := range f.streams {
		st.shelf.clear()
	}
	if f.streams = nil; f.ring != nil {
		f.detach(f.ring)
	}
}

// farewell tells the feeder why it is refused, if it is.
func (f *session) farewell(why error) {
	r, refused := errors.AsType[*board.Refusal](why)
	if !refused {
		slog.Debug("a feeder's connection ended", "peer", f.conn.RemoteAddr(), "error", why)
		return
	}
	if r.Code != board.CodeNoRun {
		f.Metrics.Counter("feeder_errors").Add(1)
		slog.Warn("refused a feeder", "peer", f.conn.RemoteAddr(), "error", why)
	}
	if _, err := f.conn.Write(board.Encode(board.KindError, r.Code, []byte(r.Text))); err != nil {
		return
	}
	// Closing with input unread would reset the connection, and the feeder might
	// never see the error. Failures from here on change nothing.
	if half, ok := f.conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_ = f.conn.SetReadDeadline(time.Time{})
	defer f.limit(farewellTimeout, f.conn.SetReadDeadline)()
	_, _ = io.Copy(io.Discard, f.conn)
}
