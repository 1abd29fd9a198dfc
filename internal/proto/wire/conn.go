package wire

import (
	"context"
	"errors"
	"net"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// dialTimeout is short, so that a link comes back soon after a silent cut.
const dialTimeout = 1500 * time.Millisecond

// Dial opens a connection to a readout and says hello. It is closed when ctx ends.
func Dial(ctx context.Context, from, to site.Node, key []byte, hello Hello) (*link.Socket, error) {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := link.Dial(dialling, from, to.DataAddr(), key)
	if err != nil {
		return nil, err
	}
	hello.Version, hello.From = Version, from.Name()
	if err := Send(conn, JSON(KindHello, hello), dialTimeout); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return link.NewSocket(conn), nil
}

// Send writes frames, or fails if the peer does not take them in time.
func Send(conn net.Conn, frames []byte, timeout time.Duration) error {
	if err := conn.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := conn.Write(frames); err != nil {
		return err
	}
	return conn.SetWriteDeadline(time.Time{})
}

// Outbox sends frames in order without ever blocking those who post them.
type Outbox struct {
	conn   net.Conn
	frames chan []byte
}

// NewOutbox sends on conn until ctx ends. It closes conn if the peer stops reading.
func NewOutbox(ctx context.Context, conn net.Conn) *Outbox {
	o := &Outbox{conn: conn, frames: make(chan []byte, 1024)}
	go o.send(ctx)
	return o
}

// Post queues a frame, and takes its memory.
func (o *Outbox) Post(frame []byte) {
	select {
	case o.frames <- frame:
	default:
		o.Close()
	}
}

func (o *Outbox) send(ctx context.Context) {
	defer o.Close()
	var batch []byte
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-o.frames:
			batch = append(batch[:0], frame...)
		}
		for range len(o.frames) {
			batch = append(batch, <-o.frames...)
		}
		if _, err := o.conn.Write(batch); err != nil {
			return
		}
	}
}

// Close closes the connection, and drops what is still queued.
func (o *Outbox) Close() { _ = o.conn.Close() }
