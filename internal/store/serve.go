package store

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/disk"
	"valmont.example/kestrel/internal/store/segfiles"
)

const (
	// idleTimeout ends a connection on which no request comes.
	idleTimeout = time.Minute
	// sendTimeout ends one whose client takes no reply.
	sendTimeout = 10 * time.Second
)

// session is one client's connection.
type session struct {
	*Store
	storewire.Conn
	socket net.Conn
	isNode bool
}

func (s *Store) accept(ctx context.Context, listener net.Listener, isNode bool) {
	sessions := s.Clock.Group()
	defer sessions.Wait()
	s.Clock.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		sessions.Go(func() {
			hangUp := func() { _ = socket.Close() }
			defer hangUp()
			defer s.Clock.AfterFunc(ctx, hangUp)()
			direct := link.Direct(socket)
			c := session{Store: s, Conn: storewire.Conn{Stream: direct}, socket: direct, isNode: isNode}
			if err := c.serve(ctx); errors.Is(err, storewire.ErrMalformed) || errors.Is(err, segment.ErrDamaged) {
				s.Log.Warn("dropped a client", "client", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

// serve answers reads until the client leaves. A write takes the rest of the connection.
func (c *session) serve(ctx context.Context) error {
	for {
		c.readUntil(c.Clock.Now().Add(idleTimeout))
		request, err := c.Request()
		switch {
		case err != nil:
		case request.Op == storewire.Read:
			err = c.read(ctx, request)
		case request.Op == storewire.Check:
			c.suspect(request.Segment)
		case !c.isNode:
			return c.reply(storewire.Refused, 0)
		case request.Op == storewire.Append:
			return c.append(request)
		default:
			return c.put(request)
		}
		if err != nil {
			return err
		}
	}
}

// readUntil sets the deadline of reads. If that fails, so does the next read.
func (c *session) readUntil(t time.Time) { _ = c.socket.SetReadDeadline(t) }

func (c *session) reply(status storewire.Status, bytes int64) error {
	if err := c.socket.SetWriteDeadline(c.Clock.Now().Add(sendTimeout)); err != nil {
		return err
	}
	fill, room := c.files.Offer()
	return c.SendReply(storewire.Reply{Status: status, Fill: float32(fill), Bytes: bytes, Room: room})
}

// refuse tells the client why its request ends, if it is still there, and returns cause.
func (c *session) refuse(cause error) error {
	status := storewire.DiskFailed
	switch {
	case errors.As(cause, &status):
	case errors.Is(cause, segfiles.ErrFull):
		status = storewire.Full
	case errors.Is(cause, segment.ErrDamaged):
		status = storewire.BadData
	}
	return errors.Join(cause, c.reply(status, 0))
}

func (c *session) read(ctx context.Context, request storewire.Request) error {
	if !c.isNode {
		c.userReads <- struct{}{}
		defer func() { <-c.userReads }()
		if err := c.throttle.userRead(ctx, request.Length); err != nil {
			return err
		}
	}
	if err := c.throttle.clientRead(ctx, request.Length); err != nil {
		return err
	}
	buffer := disk.NewBuffer()
	defer buffer.Free()
	span, err := c.readSpan(request, buffer)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return c.reply(storewire.NotHere, 0)
	case err != nil:
		c.suspect(request.Segment)
		return c.refuse(err)
	}
	if err = c.reply(storewire.OK, int64(len(span))); err == nil {
		_, err = c.socket.Write(span)
	}
	return err
}

func (s *Store) readSpan(request storewire.Request, buffer *disk.Buffer) ([]byte, error) {
	s.diskReads <- struct{}{}
	defer func() { <-s.diskReads }()
	f, err := s.files.Read(request.Segment, disk.Cache)
	if err != nil {
		return nil, err
	}
	rescue := &disk.Rescue{File: f}
	span, err := disk.ReadSpan(rescue, buffer[:], request.Offset, request.Length)
	if rescue.BadBlocks > 0 {
		s.suspect(request.Segment)
	}
	return span, errors.Join(err, f.Close())
}
