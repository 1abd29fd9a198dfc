package feeder

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sort"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/rawio"
)

// These are the pauses before a feeder dials again, after a break and after a refusal.
const redialPause, refusedPause = 10 * time.Millisecond, 250 * time.Millisecond

// connection is one lane's way to the readout.
type connection struct {
	*feeder
	conn    wire
	out     io.Writer
	lane    int
	opened  time.Time // just before the hello
	held    []*Run    // the feeder's runs at that time
	streams []*stream // guarded by feeder.mu
}

// wire is what a connection needs of its socket.
type wire interface {
	io.ReadWriteCloser
	SetReadDeadline(time.Time) error
}

// stream is how far one connection has sent a run. Only the sending goroutine changes it.
type stream struct {
	*Run
	nextBlock int64
	sentNs    int64
	sentID    uint64
	done      bool
	// joinDue means that the readout has yet to hear when this process joined. One that gives no beam time would refuse that.
	joinDue bool
}

// connect keeps a lane connected until ctx ends.
func (f *feeder) connect(ctx context.Context, lane int) error {
	var said string
	// The readout's absence is counted in attempts, so that a pause of this process is no part of it.
	for away := time.Duration(0); ctx.Err() == nil; away += redialPause {
		f.mu.Lock()
		held := slices.Clone(f.runs)
		f.mu.Unlock()
		inRun := len(held) > 0
		if f.GiveUp != nil && f.GiveUp(away, inRun) {
			return errReadoutGone
		}
		conn, err := f.Dial(ctx)
		if _, local := conn.(*net.UnixConn); err == nil && !local && f.Lanes == 0 {
			return errors.Join(errors.New("feeder: a ring can be shared only over a Unix socket: set Lanes for TCP"), conn.Close())
		}
		if err == nil {
			slog.Info("connected", "lane", lane, "to", conn.RemoteAddr())
			if _, isSpare := conn.(spare); isSpare && inRun {
				_ = conn.SetReadDeadline(time.Now().Add(welcomePatience)) // fails only if the connection is closed
			}
			err = (&connection{feeder: f, conn: conn, lane: lane, opened: time.Now(), held: held}).serve(ctx)
			away = 0
		}
		if r, refused := errors.AsType[*board.Refusal](err); refused && r.Code == board.CodeReplaced && f.Lanes == 0 {
			return err
		} else if refused {
			pace.Sleep(ctx, refusedPause)
		}
		if ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			slog.Info("no connection to the readout", "lane", lane, "error", err)
		}
		pace.Sleep(ctx, redialPause)
	}
	return nil
}

func (c *connection) serve(ctx context.Context) error {
	if err := c.greet(ctx); err != nil {
		return err
	}
	c.out = rawio.Writer(c.conn)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = c.conn.Close() })
	group.Go(c.listen)
	group.Go(func() error {
		err := c.nameHeldRuns()
		for err == nil {
			err = c.sendNext(ctx)
		}
		return err
	})
	return group.Wait()
}

// greet sends the hello, with the ring if the socket can carry it. It closes the connection if it fails.
func (c *connection) greet(ctx context.Context) (err error) {
	conn := c.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	h := board.Hello{FirstBoard: uint16(c.FirstBoard), Boards: uint16(c.Boards), Lane: uint16(c.lane), Lanes: uint16(max(c.Lanes, 1)), Flags: board.Notices}
	if c.Synthetic {
		h.Flags |= board.Synthetic
	}
	hello := board.Encode(board.KindHello, []byte(board.Magic), uint32(board.Version), h)
	if local, ok := conn.(*net.UnixConn); !ok {
		_, err = conn.Write(hello)
	} else if _, _, err = local.WriteMsgUnix(hello, unix.UnixRights(int(c.file.Fd())), nil); err == nil {
		c.conn, err = rawio.Quieten(local) // or each mark that the readout reads would wake this process again
	}
	if err != nil {
		_ = conn.Close() // the first error says more
	}
	return err
}

// nameHeldRuns asks the readout about the runs that this feeder still holds. The site may have finished one while there
// was no connection. No welcome names such a run, and the readout answers with its last status instead.
func (c *connection) nameHeldRuns() error {
	if c.Synthetic { // it never waits for the site
		return nil
	}
	for _, r := range c.held {
		if _, err := c.out.Write(board.Encode(board.KindJoined, board.Mark{BeamNs: max(r.joinedNs, 0), Fill: uint64(r.Number)})); err != nil {
			return err
		}
	}
	return nil
}

// socket returns the connection's kernel socket, or nil if it has none, as with a pipe in a test.
func (c *connection) socket() syscall.Conn {
	socket, _ := c.conn.(syscall.Conn)
	return socket
}

// maxReplyBytes is far more than any run's settings.
const maxReplyBytes = 16 << 20

func (c *connection) listen() error {
	in := rawio.Reader(c.conn)
	for header := make([]byte, board.HeaderBytes); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		kind, size := board.Header(header)
		var body bytes.Buffer
		if _, err := io.CopyN(&body, in, int64(min(size, maxReplyBytes))); err != nil {
			return err
		}
		if err := c.take(kind, &body); err != nil {
			return err
		}
	}
}

func (c *connection) take(kind uint32, body *bytes.Buffer) error {
	read := func(field any) error { return binary.Read(body, binary.LittleEndian, field) }
	var status board.Status
	switch kind {
	case board.KindWelcome:
		var welcome board.Welcome
		if err := errors.Join(read(&welcome), read(&status)); err != nil {
			return err
		} else if welcome.BlockNs <= 0 {
			return errors.New("a welcome has no block length")
		}
		var advice board.Advice
		_ = json.Unmarshal(body.Bytes(), &advice) // a readout need give none
		c.update(func() {
			var named []*Run
			for _, st := range c.streams {
				named = append(named, st.Run)
			}
			r := c.admit(welcome, status, body.Bytes(), named, c.opened)
			if r == nil {
				return
			}
			c.hear(r, status)
			c.streams = append(c.streams, &stream{
				Run: r, nextBlock: int64(status.NextBlock), sentNs: status.TakenNs, sentID: status.TakenID,
				joinDue: advice.BeamTime > 0 && r.joinedNs > status.TakenNs,
			})
		})
		return c.conn.SetReadDeadline(time.Time{})
	case board.KindStatus:
		var number uint64
		if err := errors.Join(read(&status), read(&number)); err != nil {
			return err
		}
		c.update(func() {
			if at := slices.IndexFunc(c.streams, func(st *stream) bool { return uint64(st.Number) == number }); at >= 0 {
				if c.hear(c.streams[at].Run, status); status.Ended == board.Over {
					c.streams = slices.Delete(c.streams, at, at+1)
				}
			} else if at := slices.IndexFunc(c.held, func(r *Run) bool { return uint64(r.Number) == number }); at >= 0 && status.Ended == board.Over {
				c.hearFinished(c.held[at], status.TakenID)
			}
		})
		return nil
	case board.KindNotice:
		slog.Warn("the readout passed something over", "why", string(body.Bytes()[min(4, body.Len()):]))
		return nil
	case board.KindError:
		var code board.Code
		if err := read(&code); err != nil {
			return err
		}
		return board.Refuse(code, "%s", body)
	}
	return fmt.Errorf("a readout sent message kind %d", kind)
}

// sendNext sends the next mark, after this lane's packets before it, or waits for one.
func (c *connection) sendNext(ctx context.Context) error {
	c.mu.Lock()
	kind, mark, packets := c.next()
	changed := c.changed
	c.mu.Unlock()
	if kind == 0 {
		select {
		case <-ctx.Done():
		case <-changed:
		}
		return ctx.Err()
	}
	for _, p := range packets {
		if p.serial%uint64(c.Lanes) == uint64(c.lane) {
			if err := c.sendPacket(p); err != nil {
				return err
			}
		}
	}
	_, err := c.out.Write(board.Encode(kind, mark))
	return err
}

// next chooses the next mark to send: the oldest run's next block boundary, or else its newest mark. It also returns
// the packets that must go before that mark. kind is 0 if there is nothing to send.
func (c *connection) next() (kind uint32, next board.Mark, packets []packet) {
	at := slices.IndexFunc(c.streams, func(st *stream) bool { return !st.done && st.status.Ended == 0 })
	if at < 0 {
		return 0, next, nil
	}
	st := c.streams[at]
	if st.joinDue {
		st.joinDue = false
		return board.KindJoined, board.Mark{BeamNs: st.joinedNs, Fill: uint64(st.Number)}, nil
	}
	m := st.newest
	from := c.firstAfter(st.Run, max(st.sentID, st.status.ReleasedBelow))
	if from < len(c.kept) && c.kept[from].run == st.Run && c.kept[from].mark.ns > st.sentNs { // a backlog is marked as it is sent
		m = c.kept[from].mark
	}
	boundaryNs := st.nextBlock * int64(st.Block)
	if boundaryNs <= m.ns {
		m = mark{boundaryNs, st.boundaries[st.nextBlock]}
	}
	kind = board.KindMark
	switch {
	case st.written && m == st.newest && m.ns >= st.sentNs:
		kind, st.done, st.endSent = board.KindEnd, true, true
	case m.ns <= st.sentNs && m.ns != boundaryNs:
		return 0, next, nil
	}
	if m.ns == boundaryNs {
		st.nextBlock++
	}
	next = board.Mark{BeamNs: m.ns, NextID: m.id, Fill: uint64(st.Number)}
	to := c.firstAfter(st.Run, m.id)
	if to < len(c.kept) && c.kept[to].run == st.Run && c.kept[to].First < m.id {
		to++
	}
	if st.sentNs, packets = m.ns, c.kept[min(from, to):to]; len(packets) > 0 {
		st.sentID = packets[len(packets)-1].End
	}
	return kind, next, packets
}

// firstAfter is the index in kept of the first packet that has an event from id on, or belongs to a later run.
func (f *feeder) firstAfter(r *Run, id uint64) int {
	return sort.Search(len(f.kept), func(i int) bool {
		p := &f.kept[i]
		return p.run.order > r.order || p.run == r && p.End > id
	})
}

// sendPacket hands the socket the ring's own pages.
func (c *connection) sendPacket(p packet) error {
	if c.socket() == nil {
		_, err := c.out.Write(p.message)
		return err
	}
	raw, err := c.socket().SyscallConn()
	if err != nil {
		return err
	}
	offset, left := c.ring.FileOffset(p.next-uint64(len(p.message))), len(p.message)
	var failure error
	err = raw.Write(func(socket uintptr) bool {
		for left > 0 && (failure == nil || errors.Is(failure, unix.EINTR) || errors.Is(failure, unix.EAGAIN)) {
			var n int
			if n, failure = unix.Sendfile(int(socket), int(c.file.Fd()), &offset, left); errors.Is(failure, unix.EAGAIN) {
				return false
			}
			left -= max(n, 0)
		}
		return true
	})
	return errors.Join(err, os.NewSyscallError("sendfile", failure))
}
