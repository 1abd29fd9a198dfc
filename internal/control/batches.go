package control

import (
	"errors"
	"sync"

	"valmont.example/kestrel/internal/proto/rpc"
)

// inBatch makes a handler serve a batch of its calls. They run side by side, so that they wait for the same commit. A
// refusal concerns only its own call. Any other error leaves the outcome unknown, and the whole batch is sent again.
func inBatch[Request, Reply any](handle func(*leader, caller, Request) (Reply, error)) func(*leader, caller, []Request) ([]rpc.Outcome[Reply], error) {
	return func(l *leader, c caller, requests []Request) ([]rpc.Outcome[Reply], error) {
		if len(requests) > rpc.MaxBatch {
			return nil, rpc.ErrInvalid.With("a batch may have at most %d calls", rpc.MaxBatch)
		}
		outcomes, failures := make([]rpc.Outcome[Reply], len(requests)), make([]error, len(requests))
		var calls sync.WaitGroup
		for i, request := range requests {
			calls.Go(func() { outcomes[i].Reply, failures[i] = handle(l, c, request) })
		}
		calls.Wait()
		for i, err := range failures {
			if err != nil && (errors.Is(err, rpc.ErrNotLeader) || !errors.As(err, &outcomes[i].Refusal)) {
				return nil, err
			}
		}
		return outcomes, nil
	}
}
