package builder

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
)

const (
	// A dispatcher that has been quiet for pingAfter is asked for a sign of life, and left after leaveAfter.
	pingAfter  = 250 * time.Millisecond
	leaveAfter = 750 * time.Millisecond
	// maxWriting bounds the parcels that wait for their stores.
	maxWriting = 256
)

// terms is a Setup, made ready for use.
type terms struct {
	wire.Setup
	menus map[string]*menu.Menu
}

// shift is a builder's work for one dispatcher, over one connection.
type shift struct {
	*Builder
	out *wire.Outbox

	mu       sync.Mutex
	terms    *terms // nil until there is a plan that this binary can follow
	attempts map[uint64]*attempt
	offered  int // the last credit sent
	spoke    time.Time
	heard    time.Time
	pinged   time.Time
}

// workFor serves the dispatcher at the given readout, and returns the readout to try next.
func (b *Builder) workFor(ctx context.Context, readout site.Node, attempts *sync.WaitGroup) site.Node {
	next := b.readouts[(readout.Index+1)%len(b.readouts)]
	hello := wire.Hello{Purpose: wire.ForSlices, SliceBytes: b.sliceBytes}
	conn, err := wire.Dial(ctx, b.Node, readout, b.Credentials.DataKey, hello)
	if err != nil {
		return next
	}
	s := &shift{Builder: b, out: wire.NewOutbox(ctx, conn), attempts: map[uint64]*attempt{}, heard: time.Now()}
	attempts.Go(func() { s.keepInTouch(ctx, conn) })
	for in := wire.NewReader(conn); ; next = readout {
		kind, body, err := in.Next()
		if err != nil {
			return next
		}
		if kind == wire.KindRedirect {
			if err := json.Unmarshal(body, &readout); err != nil || readout.Index < 0 {
				return next
			}
			return readout
		}
		if err := s.receive(ctx, kind, body, attempts); err != nil {
			b.Log.Error("left the dispatcher", "error", err)
			return next
		}
	}
}

func (s *shift) receive(ctx context.Context, kind wire.Kind, body []byte, attempts *sync.WaitGroup) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard = time.Now()
	switch kind {
	case wire.KindPing:
		return nil
	case wire.KindSetup:
		return s.adopt(body)
	case wire.KindCancel:
		var number uint64
		err := json.Unmarshal(body, &number)
		if a := s.attempts[number]; a != nil {
			a.cancel()
		}
		return err
	case wire.KindAssign:
		assign, err := wire.DecodeAssign(body)
		if err != nil {
			return err
		}
		s.begin(ctx, assign, attempts)
		return nil
	}
	return fmt.Errorf("%w: kind %d from the dispatcher", wire.ErrMalformed, kind)
}

// adopt takes a new Setup. If this binary cannot run one of its menus, the builder offers no credit.
func (s *shift) adopt(body []byte) error {
	t := &terms{menus: map[string]*menu.Menu{}}
	if err := json.Unmarshal(body, &t.Setup); err != nil {
		return err
	}
	if len(t.Stores) > 0 {
		s.stores.SetStores(t.Stores)
	}
	old := s.terms
	s.terms = t
	for version, text := range t.Menus {
		if old != nil && old.menus[version] != nil {
			t.menus[version] = old.menus[version]
			continue
		}
		m, err := menu.ParseStored(version, text)
		if err != nil {
			s.Log.Error("refusing work: this program cannot run the menu", "menu", version, "error", err)
			s.terms = nil
			s.out.Post(wire.JSON(wire.KindRefuse, version))
			break
		}
		t.menus[version] = m
	}
	s.report()
	return nil
}

func (s *shift) begin(ctx context.Context, assign wire.Assign, attempts *sync.WaitGroup) {
	if s.terms == nil {
		s.report(wire.Result{Attempt: assign.Attempt, Ending: wire.Dropped})
		return
	}
	building, cancel := context.WithCancel(ctx)
	a := &attempt{Assign: assign, terms: s.terms, collided: s.heard.Add(-assign.Age), cancel: cancel, since: s.heard}
	if len(s.attempts) == 0 {
		s.spoke = s.heard
	}
	s.attempts[a.Attempt] = a
	attempts.Go(func() {
		defer cancel()
		result := s.try(ctx, building, a)
		s.mu.Lock()
		a.enter(ended)
		delete(s.attempts, a.Attempt)
		s.report(result)
		s.mu.Unlock()
		s.account(a, result.Ending)
	})
}

// advance moves an attempt to its next stage. If that frees credit that the dispatcher is short of, it is told.
func (s *shift) advance(a *attempt, to stage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.enter(to)
	if to == writing && len(s.attempts) >= s.offered {
		s.report()
	}
}

// credit is how many attempts the builder will have open. It is none while a
// readout cannot be reached or the stores do not answer, so that work goes to those who can do it.
func (s *shift) credit() int {
	if s.terms == nil || s.retired.Load() || !s.fetcher.Connected(s.terms.Skipped) {
		return 0
	}
	waiting := 0
	for _, a := range s.attempts {
		if a.stage == writing {
			if waiting++; time.Since(a.since) > 2*s.timing.Patience {
				return 0
			}
		}
	}
	return dispatch.Depth + min(waiting, maxWriting)
}

func (s *shift) report(results ...wire.Result) {
	r := wire.Report{Credit: s.credit(), Results: results}
	for number, a := range s.attempts {
		r.Progress = append(r.Progress, wire.Progress{Attempt: number, Stage: wire.Stage(a.stage)})
	}
	s.offered, s.spoke = r.Credit, time.Now()
	s.ready.Store(r.Credit > 0)
	s.out.Post(r.Append(nil))
}

// keepInTouch speaks when silence would be taken for a hang, or when the
// builder becomes able or unable to work, and leaves a dispatcher that is gone.
func (s *shift) keepInTouch(ctx context.Context, conn net.Conn) {
	ticker := time.NewTicker(s.timing.NoteEvery() / 3)
	defer ticker.Stop()
	defer s.ready.Store(false)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		s.mu.Lock()
		if len(s.attempts) > 0 && time.Since(s.spoke) > s.timing.NoteEvery() || (s.credit() == 0) != (s.offered == 0) {
			s.report()
		}
		switch unanswered := s.pinged.After(s.heard); {
		case unanswered && time.Since(s.pinged) > leaveAfter-pingAfter:
			_ = conn.Close()
		case !unanswered && time.Since(s.heard) > pingAfter:
			s.pinged = time.Now()
			s.out.Post(wire.JSON(wire.KindPing, 0))
		}
		s.mu.Unlock()
	}
}
