package wire

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/link"
)

// dialTimeout is short, so that a link comes back soon after a silent cut.
const dialTimeout = 1500 * time.Millisecond

// WrongPeerError means that the node at an address is not the one that the caller meant.
type WrongPeerError struct {
	Meant string
	Found site.Node
}

func (e WrongPeerError) Error() string { return e.Found.Name() + " answered in place of " + e.Meant }

// Dial opens a connection to the node that hello.To names, and fails with a [WrongPeerError] if another node has that
// address. The connection is closed when ctx ends.
func Dial(ctx context.Context, from site.Node, addr string, key []byte, hello Hello) (*link.Socket, error) {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	hello.Version, hello.Speaks, hello.From = Version, siteversion.Spoken(), from.Name()
	dial := link.Dial
	if hello.Purpose == ForGrants {
		dial = link.DialToThrottle
	}
	conn, err := dial(dialling, from, addr, key)
	if err != nil {
		return nil, err
	}
	var found site.Node
	if err := link.Introduce(dialling, conn, func() (err error) { found, err = greet(conn, hello); return err }); err != nil {
		return nil, err
	}
	if found.Name() != hello.To {
		return nil, errors.Join(WrongPeerError{hello.To, found}, conn.Close())
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return link.NewSocket(conn), nil
}

// greet says hello, and returns the node that answers. It reads no byte past the greeting, since the caller has its own Reader.
func greet(conn net.Conn, hello Hello) (found site.Node, _ error) {
	if _, err := conn.Write(JSON(KindHello, hello)); err != nil {
		return found, err
	}
	head := make([]byte, headBytes)
	if _, err := io.ReadFull(conn, head); err != nil {
		return found, err
	}
	rest := io.LimitReader(conn, int64(binary.LittleEndian.Uint32(head))+sumBytes)
	return ReadJSON[site.Node](NewReader(io.MultiReader(bytes.NewReader(head), rest)), KindGreeting)
}

// Send writes frames, or fails if the peer takes none of their bytes for as long as timeout.
func Send(conn net.Conn, frames []byte, timeout time.Duration) error {
	return link.WriteSteadily(conn, timeout, func() (int, error) {
		n, err := conn.Write(frames)
		frames = frames[n:]
		return n, err
	})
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
