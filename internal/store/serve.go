package store

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"slices"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk"
)

const (
	// idleTimeout ends a connection on which no request comes.
	idleTimeout = time.Minute
	// sendTimeout ends a connection whose client does not read its reply.
	sendTimeout = 10 * time.Second
)

// session is one client's connection.
type session struct {
	*Store
	storewire.Conn
	socket net.Conn
	isNode bool
	// user returns who the client is, if it is no node.
	user func() credentials.Identity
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
			c.user = func() credentials.Identity { return credentials.CallerOn(socket) }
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
			err = c.read(ctx, request, ordered)
		case request.Op == storewire.Copy && c.isNode:
			err = c.read(ctx, request, repairing)
		case request.Op == storewire.Room && c.isNode:
			err = c.reply(storewire.OK, c.bufferOnOffer())
		case request.Op == storewire.Check:
			c.suspect(request.Segment)
		case !c.isNode && (request.Segment.Kind != segment.Release || request.Op == storewire.Append || !c.user().CanCalibrate()):
			return c.reply(storewire.Refused, 0)
		case !request.To.Is(c.Node, c.ledger()):
			return c.reply(storewire.Misdirected, 0)
		case c.health.writes.hung.Load() > 0:
			return c.reply(storewire.DiskFailed, 0)
		case request.Op == storewire.Append:
			return c.append(request)
		default:
			return c.put(ctx, request)
		}
		if err != nil {
			return err
		}
	}
}

// readUntil sets the read deadline. An error can be ignored, since the next read then fails too.
func (c *session) readUntil(t time.Time) { _ = c.socket.SetReadDeadline(t) }

func (c *session) reply(status storewire.Status, bytes int64) error {
	reply, err := c.beginReply(status, bytes)
	if err != nil {
		return err
	}
	return c.SendReply(reply)
}

// beginReply makes a reply, and sets the deadline for sending it.
func (c *session) beginReply(status storewire.Status, bytes int64) (storewire.Reply, error) {
	fill, room := c.files.Offer()
	return storewire.Reply{Status: status, Fill: float32(fill), Bytes: bytes, Room: room}, c.socket.SetWriteDeadline(c.Clock.Now().Add(sendTimeout))
}

// refuse tells the client why its request ends, if it is still there, and returns cause.
func (c *session) refuse(cause error) error {
	status := storewire.DiskFailed
	switch {
	case errors.As(cause, &status):
	case errors.Is(cause, segfiles.ErrFull):
		status = storewire.Full
	case errors.Is(cause, segment.ErrNewer):
		status = storewire.Refused
	case errors.Is(cause, segment.ErrDamaged):
		status = storewire.BadData
	}
	return errors.Join(cause, c.reply(status, 0))
}

// bufferOnOffer is the size of the store's buffer, or 0 if the store would refuse a parcel however empty it is.
func (s *Store) bufferOnOffer() int64 {
	if room := s.files.Room(); !room.Faulty && !s.beginsNoSegment() {
		return room.BufferBytes
	}
	return 0
}

func (c *session) read(ctx context.Context, request storewire.Request, u urgency) error {
	if c.health.reads.hung.Load() > 0 && len(c.readTokens(request)) == cap(c.readTokens(request)) {
		return c.refuse(storewire.DiskFailed)
	}
	giveBack := func() {}
	if !c.isNode {
		c.userReads <- struct{}{}
		giveBack = func() { <-c.userReads }
	}
	if err := c.throttle.admit(ctx, u, request.Length); err != nil {
		giveBack()
		return err
	}
	buffer := disk.NewBuffer()
	defer buffer.Free()
	copied, cached, err := c.readSpan(request, buffer)
	giveBack() // before the reply, which a user can be slow to take
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return c.reply(storewire.NotHere, 0)
	case err != nil:
		c.suspect(request.Segment)
		return c.refuse(err)
	case cached != nil:
		defer cached.Close()
		reply, err := c.beginReply(storewire.OK, int64(request.Length))
		if err != nil {
			return err
		}
		return c.socket.(*link.Socket).WriteSpan(reply.Append(buffer[:0]), cached, sendTimeout)
	}
	if err := c.reply(storewire.OK, int64(len(copied))); err != nil {
		return err
	}
	for step := range slices.Chunk(copied, storewire.StepBytes) {
		_ = c.socket.SetWriteDeadline(c.Clock.Now().Add(sendTimeout)) // if this fails, so does the write
		if _, err := c.socket.Write(step); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readTokens(request storewire.Request) chan struct{} {
	if request.Op == storewire.Copy {
		return s.repairReads
	}
	return s.diskReads
}

// readSpan reads what a request asks for. The bytes stay in the kernel's cache if the client is on
// plain TCP and all of them can be read, which saves two copies. Otherwise they are copied to buffer.
func (c *session) readSpan(request storewire.Request, buffer *disk.Buffer) (copied []byte, cached *link.Span, err error) {
	tokens := c.readTokens(request)
	tokens <- struct{}{}
	defer func() { <-tokens }()
	defer c.health.reads.begin()()
	defer c.throttle.worked(c.Clock.Now(), request.Length)
	f, err := c.files.Read(request.Segment, disk.Cache)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = f.Close() }() // it was only read
	_, plain := c.socket.(*link.Socket)
	if file, ok := f.(syscall.Conn); ok && plain {
		if cached = link.ReadSpan(file, request.Offset, request.Length); cached != nil {
			return nil, cached, nil
		}
	}
	rescue := &disk.Rescue{File: f}
	copied, err = disk.ReadSpan(rescue, buffer[:], request.Offset, request.Length)
	if rescue.BadBlocks > 0 {
		c.suspect(request.Segment)
	}
	return copied, nil, err
}
