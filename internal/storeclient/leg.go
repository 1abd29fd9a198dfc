package storeclient

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient/placement"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

// leg is one store's copy of one segment that is being written. It has its own connection, so closing the connection
// seals the copy, and a connection that a partition has killed is never reused.
type leg struct {
	id     placement.Leg
	cancel context.CancelFunc
	wake   pace.WakeUp

	mu    sync.Mutex
	queue []*records
}

func (w *Writer) startLeg(open placement.Action) *leg {
	ctx, cancel := context.WithCancel(w.ctx)
	l := &leg{id: open.Leg, cancel: cancel, wake: pace.NewWakeUp()}
	store := w.stores[open.Store]
	request := storewire.Request{
		Op: storewire.Append, To: w.client.addressee(store), Segment: segment.ID{Kind: segment.Buffer, Name: open.Name},
		Length: int(min(open.Need, math.MaxInt32)), Life: w.machine.Life(),
	}
	w.running.Go(func() {
		end := w.machine.Broke
		if errors.Is(w.listen(ctx, l, store, request), storewire.Ended) {
			end = w.machine.Sealed
		}
		w.report(func(now time.Duration) { end(now, l.id) })
	})
	return l
}

// listen opens the leg, and passes on its replies until it ends. It returns the reason for the end.
func (w *Writer) listen(ctx context.Context, l *leg, node site.Node, request storewire.Request) error {
	store, err := w.client.dial(ctx, node)
	if err != nil {
		return err
	}
	store.clock.AfterFunc(ctx, store.close)
	if tcp, ok := store.socket.(*link.Socket); ok {
		w.client.restrain(tcp)
	}
	if err := store.SendRequest(request); err != nil {
		return err
	}
	w.running.Go(func() { l.send(ctx, store) })
	for {
		reply, err := store.Reply()
		if err != nil {
			return err
		}
		w.report(func(now time.Duration) {
			if reply.Bytes > 0 {
				w.wroteTo[node.Index] = now
			}
			w.machine.Acked(now, l.id, reply.Bytes, placement.Room{Fill: float64(reply.Fill), Bytes: reply.Room})
		})
	}
}

// restrain keeps a parcel from arriving at a store's switch port as one burst. A small piece size means that the
// builder has found slow ports, so the socket's buffer is cut to about two pieces.
func (c *Client) restrain(tcp *link.Socket) {
	const smallPieceBytes, leastSegments = 64 << 10, 8
	if c.config.PieceBytes != nil {
		if bytes := max(c.config.PieceBytes(), leastSegments*tcp.Path().SegmentBytes); bytes < smallPieceBytes {
			_ = tcp.SetWriteBuffer(bytes) // the kernel doubles it; if it refuses, TCP copes alone
		}
	}
}

func (l *leg) push(r *records) {
	r.holders.Add(1)
	l.mu.Lock()
	l.queue = append(l.queue, r)
	l.mu.Unlock()
	l.wake.Ask()
}

// send writes the queued records to the store. Records that it never reaches are left to the garbage collector.
func (l *leg) send(ctx context.Context, store *conn) {
	var batch []*records
	for store.clock.Wait(ctx, time.Hour, l.wake) {
		l.mu.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.mu.Unlock()
		for _, r := range batch {
			if _, err := store.socket.Write(r.bytes); err != nil {
				return // listen sees the same end, after any last acknowledgement
			}
			r.release()
		}
	}
}
