package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"
)

const (
	// MaxBatch bounds the calls in one batch.
	MaxBatch = 256
	// gatherFor is how long a batch waits for more calls after its first.
	gatherFor = 3 * time.Millisecond
	// batchBytes bounds the requests of a batch together. A larger request goes in a batch of its own.
	batchBytes = 4 << 20
)

// Outcome is the answer to one call of a batch.
type Outcome[Reply any] struct {
	Reply   Reply  `json:"reply"`
	Refusal *Error `json:"refusal,omitempty"`
}

// BatchOf returns the call that carries several calls of one kind. It is answered with their outcomes, in order.
func BatchOf[Request, Reply any](call Call[Request, Reply]) Call[[]Request, []Outcome[Reply]] {
	return Call[[]Request, []Outcome[Reply]]{Path: call.Path + "/batch", Access: call.Access}
}

// Batcher sends calls of one kind that are made at about the same time in one request. It never waits long for a call,
// so a caller that hangs delays no other. A nil *Batcher sends each call by itself.
type Batcher[Request, Reply any] struct {
	ctx     context.Context
	callers int

	mu   sync.Mutex
	open *batch[Reply] // the one that still takes calls, if any
}

type batch[Reply any] struct {
	requests []json.RawMessage
	bytes    int
	full     chan struct{} // closed if no more calls fit
	answered chan struct{} // closed once outcomes or err is set
	outcomes []Outcome[Reply]
	err      error
}

// NewBatcher returns a Batcher for so many goroutines. All calls through it end when ctx does.
func NewBatcher[Request, Reply any](ctx context.Context, callers int) *Batcher[Request, Reply] {
	return &Batcher[Request, Reply]{ctx: ctx, callers: min(callers, MaxBatch)}
}

// Do makes a call. A call that has joined a batch cannot be taken out again, so Do then waits for the outcome even if
// ctx ends. Otherwise the call could reach the leader after its caller's next one.
func (b *Batcher[Request, Reply]) Do(ctx context.Context, c *Client, to Call[Request, Reply], request Request) (none Reply, _ error) {
	if b == nil {
		return Do(ctx, c, to, request, 0)
	}
	text, err := json.Marshal(request)
	if err != nil {
		return none, err
	}
	own, at := b.join(text)
	if at == 0 {
		b.send(own, c, Call[[]json.RawMessage, []Outcome[Reply]](BatchOf(to)))
	}
	<-own.answered
	switch {
	case own.err != nil:
		return none, own.err
	case own.outcomes[at].Refusal != nil:
		return none, own.outcomes[at].Refusal
	}
	return own.outcomes[at].Reply, nil
}

// join adds a request to a batch, and returns its place there.
func (b *Batcher[Request, Reply]) join(request []byte) (own *batch[Reply], at int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open != nil && b.open.bytes+len(request) > batchBytes {
		close(b.open.full)
		b.open = nil
	}
	if b.open == nil {
		b.open = &batch[Reply]{full: make(chan struct{}), answered: make(chan struct{})}
	}
	own = b.open
	own.requests, own.bytes = append(own.requests, request), own.bytes+len(request)
	if len(own.requests) >= b.callers {
		close(own.full)
		b.open = nil
	}
	return own, len(own.requests) - 1
}

// send is run by a batch's first caller.
func (b *Batcher[Request, Reply]) send(own *batch[Reply], c *Client, to Call[[]json.RawMessage, []Outcome[Reply]]) {
	defer close(own.answered)
	select {
	case <-own.full:
	case <-time.After(gatherFor):
	}
	b.mu.Lock()
	if b.open == own {
		b.open = nil
	}
	b.mu.Unlock()
	own.outcomes, own.err = Do(b.ctx, c, to, own.requests, 0)
	if own.err == nil && len(own.outcomes) != len(own.requests) {
		own.err = fmt.Errorf("the reply to %s has %d outcomes for %d calls", to.Path, len(own.outcomes), len(own.requests))
	}
}
