package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// UnchangedHeader is set on the reply to a command whose effect already held.
const UnchangedHeader = "Kestrel-Unchanged"

// ByAnyTry is the value of UnchangedHeader if control knows that no earlier try of the command has acted either.
const ByAnyTry = "by-any-try"

// ErrOutcomeUnknown is added by Effect.Explain to the error of a command that may have taken effect, or may yet.
var ErrOutcomeUnknown = errors.New("the outcome is unknown: the command may have taken effect, or may yet. " +
	"`kestrel history` will list it if so")

// Effect records what the operators' calls under one context have done, over all their tries. It is safe for concurrent
// use.
type Effect struct {
	mu      sync.Mutex
	changed bool
	// inDoubt is true for the path of each call whose last try may have acted without being confirmed.
	inDoubt map[string]bool
}

type effectKey struct{}

// WatchEffect returns a context whose calls are recorded in the returned Effect. EffectOf finds that Effect again.
func WatchEffect(ctx context.Context) (context.Context, *Effect) {
	e := &Effect{inDoubt: map[string]bool{}}
	return context.WithValue(ctx, effectKey{}, e), e
}

// EffectOf is the Effect that follows a context, or nil.
func EffectOf(ctx context.Context) *Effect {
	e, _ := ctx.Value(effectKey{}).(*Effect)
	return e
}

// outcome is what one try of a call is known to have done.
type outcome uint8

const (
	refused outcome = iota // or never delivered
	unknown
	unchanged
	unchangedByAnyTry
	changed
)

func (e *Effect) note(path string, o outcome) {
	if e == nil || o == refused {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	// A repeat finds nothing to do if the try before it acted, so a try in doubt counts as a change unless control knows better.
	e.changed, e.inDoubt[path] = e.changed || o == changed || o == unchanged && e.inDoubt[path], o == unknown
}

// NothingToDo reports whether there were calls, and every one found that its effect already held.
func (e *Effect) NothingToDo() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.inDoubt) > 0 && !e.changed && !slices.Contains(slices.Collect(maps.Values(e.inDoubt)), true)
}

// Explain adds ErrOutcomeUnknown to a command's error, if one of its calls may have acted.
func (e *Effect) Explain(err error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	for inDoubt := range maps.Values(e.inDoubt) {
		if inDoubt && err != nil {
			return fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
		}
	}
	return err
}
