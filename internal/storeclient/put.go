package storeclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
)

const (
	putAttempts = 6
	// putPause, and the wait for a store to open a file, grow with each attempt.
	putPause, putOpenTimeout = 100 * time.Millisecond, 500 * time.Millisecond
	// putBatchBytes are gathered before they are sent, to save packets. So few are still in cache when they are sent.
	putBatchBytes = 512 << 10
	// sealTimeout covers the sync of a whole segment.
	sealTimeout = 10 * time.Second
)

// Put writes a whole segment, and returns once it is sealed on two stores in different racks. If a store fails, Put
// calls write again, which must then add the same parcels. add has copied its parcel by the time it returns. An error
// from write itself is returned at once.
func (c *Client) Put(ctx context.Context, kind segment.Kind, name uint64, write func(add func(*parcel.Parcel) error) error) (segment.ID, []string, error) {
	return c.PutChecked(ctx, kind, name, 0, write)
}

// PutChecked is Put for a segment that a store may spend that long checking before it seals it.
func (c *Client) PutChecked(ctx context.Context, kind segment.Kind, name uint64, check time.Duration, write func(add func(*parcel.Parcel) error) error) (segment.ID, []string, error) {
	for attempt := 1; ; attempt++ {
		p := put{client: c, check: check, id: segment.ID{Kind: kind, Name: name}, stepBytes: 2 * putBatchBytes}
		if attempt > 1 { // a slow store has been left once, so the next is waited for as long as it takes bytes
			p.stepBytes = storewire.StepBytes
		}
		err := p.run(ctx, time.Duration(attempt)*putOpenTimeout, write)
		switch {
		case err == nil:
			return p.id, []string{p.stores[0].store.Name(), p.stores[1].store.Name()}, nil
		case ctx.Err() != nil:
			return segment.ID{}, nil, ctx.Err()
		case p.failure == nil:
			return segment.ID{}, nil, err
		case attempt == putAttempts:
			return segment.ID{}, nil, fmt.Errorf("writing %s segment %x, %d times: %w", kind, name, attempt, p.failure)
		}
		c.config.Clock.Wait(ctx, time.Duration(attempt)*putPause, nil)
	}
}

var putBatches = sync.Pool{New: func() any { return new([]byte) }}

// put is one attempt of a Put.
type put struct {
	client  *Client
	id      segment.ID
	check   time.Duration
	stores  []*conn
	failure error // of the stores, as opposed to the caller's
	// stepBytes is how much a store must take within answerTimeout.
	stepBytes int
}

func (p *put) run(ctx context.Context, openTimeout time.Duration, write func(add func(*parcel.Parcel) error) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // closes the connections
	if p.failure = p.open(ctx, openTimeout); p.failure != nil {
		return p.failure
	}
	batch := putBatches.Get().(*[]byte)
	defer putBatches.Put(batch)
	*batch = (*batch)[:0]
	err := write(func(next *parcel.Parcel) error {
		*batch = segment.StreamParcel(*batch, next, func(gathered []byte) []byte {
			if len(gathered) < putBatchBytes {
				return gathered
			}
			return p.send(gathered)
		})
		return p.failure
	})
	if err != nil {
		return err
	}
	p.send(segment.AppendEnd(*batch))
	p.each(func(store *conn) error {
		store.allow(sealTimeout + p.check)
		reply, err := store.Reply()
		if err == nil && p.id.Bytes != 0 && p.id.Bytes != reply.Bytes {
			err = fmt.Errorf("sealed %d bytes, and the other store %d", reply.Bytes, p.id.Bytes)
		}
		p.id.Bytes = reply.Bytes
		return err
	})
	return p.failure
}

// open asks stores, the roomier more often first, until two in different racks have made a file. A store that is down to its
// disk's reserve is used only if there is no other pair, since freeing it needs that room.
func (p *put) open(ctx context.Context, timeout time.Duration) error {
	writable, _ := p.client.stores()
	byName := make(map[string]site.Node, len(writable))
	names := make([]string, 0, len(writable))
	for _, store := range p.client.drawByRoom(writable) {
		byName[store.Name()], names = store, append(names, store.Name())
	}
	failures := []error{errors.New("no two stores in different racks take writes")}
	names = p.client.doubtedLast(names)
	for i := 0; i < len(names); i++ {
		name := names[i]
		if slices.ContainsFunc(p.stores, func(c *conn) bool { return c.store.Rack == byName[name].Rack }) {
			continue
		}
		if err := p.openOne(ctx, byName[name], timeout, i >= len(writable)); errors.Is(err, errInReserve) {
			names = append(names, name)
		} else if err != nil {
			p.client.doubt(name)
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
		if len(p.stores) == 2 {
			return nil
		}
	}
	return errors.Join(failures[:min(len(failures), 4)]...)
}

var errInReserve = errors.New("the store has only its reserve left")

func (p *put) openOne(ctx context.Context, node site.Node, timeout time.Duration, useReserve bool) error {
	dialing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	store, err := p.client.dial(dialing, node)
	if err != nil {
		return err
	}
	store.clock.AfterFunc(ctx, store.close)
	store.allow(timeout)
	if err = store.SendRequest(storewire.Request{Op: storewire.Put, To: p.client.addressee(node), Segment: p.id}); err == nil {
		var reply storewire.Reply
		if reply, err = store.Reply(); err == nil {
			p.client.noteFree(node, reply.Bytes)
		}
		if err == nil && reply.Bytes == 0 && !useReserve {
			err = errInReserve
		}
	}
	if err != nil {
		store.close()
		return err
	}
	p.stores = append(p.stores, store)
	return nil
}

// send sends a batch to the two stores in alternating pieces, so that both work at once. It returns the batch emptied.
func (p *put) send(batch []byte) []byte {
	for piece := range slices.Chunk(batch, p.stepBytes) {
		p.each(func(store *conn) error {
			store.allow(answerTimeout)
			_, err := store.socket.Write(piece)
			return err
		})
	}
	return batch[:0]
}

// each does a step on both stores, unless one has failed.
func (p *put) each(step func(*conn) error) {
	for _, store := range p.stores {
		if p.failure != nil {
			return
		}
		if err := step(store); err != nil {
			p.client.doubt(store.store.Name())
			p.failure = fmt.Errorf("%s: %w", store.store.Name(), err)
		}
	}
}
