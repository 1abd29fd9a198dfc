package frontend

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

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/rawio"
)

// A feeder dials again soon, unless it was refused.
const redialPause, refusedPause = 10 * time.Millisecond, 250 * time.Millisecond

// Dialer returns a *net.UnixConn, or a *net.TCPConn that is past its handshake.
type Dialer func(ctx context.Context) (net.Conn, error)

// connection is one lane's way to the readout.
type connection struct {
	*frontend
	conn    net.Conn
	lane    int
	streams []*stream // guarded by frontend.mu
}

// stream is how far a connection has come in a run. Only the sender changes it.
type stream struct {
	*run
	nextBlock int64
	sentNs    int64
	sentID    uint64
	done      bool
}

// connect keeps a lane connected until ctx ends.
func (f *frontend) connect(ctx context.Context, lane int) error {
	var said string
	// The readout's absence is counted in attempts, so that a pause of this process is no part of it.
	for away := time.Duration(0); ctx.Err() == nil; away += redialPause {
		f.mu.Lock()
		inRun := len(f.runs) > 0
		f.mu.Unlock()
		if f.GiveUp != nil && f.GiveUp(away, inRun) {
			return errReadoutGone
		}
		conn, err := f.Dial(ctx)
		if err == nil {
			slog.Info("connected", "lane", lane, "to", conn.RemoteAddr())
			err = (&connection{frontend: f, conn: conn, lane: lane}).serve(ctx)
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
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = c.conn.Close() })
	group.Go(c.listen)
	group.Go(func() error {
		h := board.Hello{FirstBoard: uint16(c.FirstBoard), Boards: uint16(c.Boards), Lane: uint16(c.lane), Lanes: uint16(max(c.Lanes, 1))}
		if !c.External {
			h.Flags = board.Synthetic
		}
		hello := board.Encode(board.KindHello, []byte(board.Magic), uint32(board.Version), h)
		var err error
		if local, ok := c.conn.(*net.UnixConn); ok {
			_, _, err = local.WriteMsgUnix(hello, unix.UnixRights(int(c.file.Fd())), nil)
		} else {
			_, err = c.conn.Write(hello)
		}
		for err == nil {
			err = c.sendNext(ctx)
		}
		return err
	})
	return group.Wait()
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
		var settings api.Run
		if err := errors.Join(read(&welcome), read(&status), json.NewDecoder(body).Decode(&settings)); err != nil {
			return err
		}
		c.update(func() {
			var named []*run
			for _, st := range c.streams {
				named = append(named, st.run)
			}
			r := c.admit(settings, welcome, named)
			c.hear(r, status)
			c.streams = append(c.streams, &stream{run: r, nextBlock: int64(status.NextBlock), sentNs: status.TakenNs, sentID: status.TakenID})
		})
		return nil
	case board.KindStatus:
		var number uint64
		if err := errors.Join(read(&status), read(&number)); err != nil {
			return err
		}
		c.update(func() {
			if at := slices.IndexFunc(c.streams, func(st *stream) bool { return uint64(st.Number) == number }); at >= 0 {
				if c.hear(c.streams[at].run, status); status.Ended == board.Over {
					c.streams = slices.Delete(c.streams, at, at+1)
				}
			}
		})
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
	_, err := rawio.Of(c.conn.(syscall.Conn)).Write(board.Encode(kind, mark))
	return err
}

// next is the oldest run's next boundary, or else its newest mark. The kind is 0 if there is none.
func (c *connection) next() (kind uint32, mark board.Mark, packets []packet) {
	at := slices.IndexFunc(c.streams, func(st *stream) bool { return !st.done && st.status.Ended == 0 })
	if at < 0 {
		return 0, mark, nil
	}
	st := c.streams[at]
	boundaryNs := st.nextBlock * int64(st.Block)
	beamNs := min(st.markNs, boundaryNs)
	from := c.firstAfter(st.run, max(st.sentID, st.status.ReleasedBelow))
	if from < len(c.kept) && c.kept[from].run == st.run { // a backlog is marked as it is sent
		beamNs = min(beamNs, max(st.sentNs, st.schedule.TimeOf(c.kept[from].First))+2*int64(tick))
	}
	kind = board.KindMark
	switch {
	case st.written() && beamNs == st.markNs && beamNs >= st.sentNs:
		kind, st.done = board.KindEnd, true
	case beamNs <= st.sentNs && beamNs != boundaryNs:
		return 0, mark, nil
	}
	if beamNs == boundaryNs {
		st.nextBlock++
	}
	mark = board.Mark{BeamNs: beamNs, NextID: st.schedule.IDAt(beamNs), Run: uint64(st.Number)}
	to := c.firstAfter(st.run, mark.NextID)
	if to < len(c.kept) && c.kept[to].run == st.run && c.kept[to].First < mark.NextID {
		to++
	}
	if st.sentNs, packets = beamNs, c.kept[min(from, to):to]; len(packets) > 0 {
		st.sentID = packets[len(packets)-1].End
	}
	return kind, mark, packets
}

// firstAfter is the place in kept of the first packet with an event from id on, or of a later run.
func (f *frontend) firstAfter(r *run, id uint64) int {
	return sort.Search(len(f.kept), func(i int) bool {
		p := &f.kept[i]
		return p.run.startUnixNs > r.startUnixNs || p.run == r && p.End > id
	})
}

// sendPacket hands the socket the ring's own pages.
func (c *connection) sendPacket(p packet) error {
	raw, err := c.conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	offset, left := c.ring.FileOffset(p.next-uint64(len(p.room))), len(p.room)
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
