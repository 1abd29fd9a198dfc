package feeder

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
)

// player writes events 100 to 107 of run 3, and leaves as finish says. It makes no mark after them.
type player struct {
	*boardtest.Readout
	served chan error
}

func withPlayer(t *testing.T, finish func(cancel func()) error, test func(p *player)) {
	synctest.Test(t, func(t *testing.T) {
		p := &player{&boardtest.Readout{TB: t}, make(chan error, 1)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			p.served <- Serve(ctx, Config{Boards: 1, RingBytes: 1, Lanes: 1, Dial: p.Dial}, func(_ context.Context, run *Run) (err error) {
				for id := range uint64(8) {
					err = errors.Join(err, run.Event(100+id, int64(id)*ms, []byte{1}))
				}
				if err != nil {
					t.Error(err)
				}
				return finish(cancel)
			})
		}()
		p.Welcome(model.Fill{Number: 3, Period: model.Period{Start: time.Now(), Block: time.Second}}, board.Status{})
		time.Sleep(time.Second)
		test(p)
	})
}

func (p *player) wantServing() {
	p.Helper()
	if synctest.Wait(); len(p.served) > 0 {
		p.Fatalf("Serve has returned %v", <-p.served)
	}
}

func cancelSoonAfter(cancel func()) error {
	time.AfterFunc(time.Nanosecond, cancel)
	return nil
}

func TestServeStaysUntilTheLastEventsAreReleased(t *testing.T) {
	for name, c := range map[string]struct {
		finish func(cancel func()) error
		ends   int
	}{
		"the context ends after the run":   {cancelSoonAfter, 1},
		"the context ends in the run":      {func(cancel func()) error { cancel(); return nil }, 0},
		"it was the last run":              {func(func()) error { return ErrLastRun }, 1},
		"so it was, and the context ended": {func(cancel func()) error { cancel(); return ErrLastRun }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withPlayer(t, c.finish, func(p *player) {
				if got := p.Got(); len(got.Packets) == 0 || got.Packets[len(got.Packets)-1].End != 108 || len(got.Ends) != c.ends {
					t.Fatalf("the readout has got %+v", got)
				}
				for released := uint64(100); released <= 108; released += 2 {
					time.Sleep(deliveryPatience / 2)
					p.wantServing()
					p.Tell(3, board.Status{NextBlock: 1, TakenNs: 7*ms + 1, TakenID: 108, ReleasedBelow: released, Ended: uint64(c.ends)})
				}
				if told := time.Now(); <-p.served != nil || time.Since(told) > 0 {
					t.Error("Serve did not return nil at once")
				}
			})
		})
	}
}

func TestServeSaysThatEventsAreUndelivered(t *testing.T) {
	withPlayer(t, cancelSoonAfter, func(p *player) {
		if err := <-p.served; !errors.Is(err, ErrUndelivered) {
			t.Errorf("Serve returns %v", err)
		}
	})
}

func TestALastRunIsSentAgainToAReadoutThatWasLongAway(t *testing.T) {
	withPlayer(t, func(func()) error { return ErrLastRun }, func(p *player) {
		start := time.Now().Add(-time.Second)
		p.HangUp()
		time.Sleep(time.Minute)
		p.wantServing()
		p.Welcome(model.Fill{Number: 3, Period: model.Period{Start: start, Block: time.Second}}, board.Status{})
		if got := p.Got(); len(got.Packets) == 0 || got.Packets[0].First != 100 || len(got.Ends) != 1 {
			t.Errorf("the readout has got %+v", got)
		}
		p.Tell(3, board.Status{Ended: board.Over})
		if err := <-p.served; err != nil {
			t.Error(err)
		}
	})
}
