package feeder

import (
	"context"
	"errors"
	"io"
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

type finish func(run *Run, cancel func()) error

func withPlayer(t *testing.T, finish finish, test func(p *player)) {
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
				return finish(run, cancel)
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

func cancelSoonAfter(_ *Run, cancel func()) error {
	time.AfterFunc(time.Nanosecond, cancel)
	return nil
}

func (p *player) wantGot(end uint64, ends int) {
	p.Helper()
	got := p.Got()
	if marks := append(got.Marks, got.Ends...); len(got.Packets) == 0 || got.Packets[len(got.Packets)-1].End != end || marks[len(marks)-1].NextID != end || len(got.Ends) != ends {
		p.Fatalf("the readout has got %+v", got)
	}
}

func (p *player) wantServedAtOnce(want error) {
	p.Helper()
	told := time.Now()
	if err := <-p.served; !errors.Is(err, want) || errors.Is(err, ErrUndelivered) || time.Since(told) > 0 {
		p.Errorf("Serve returns %v after %v", err, time.Since(told))
	}
}

func TestServeStaysUntilTheLastEventsAreReleased(t *testing.T) {
	for name, finish := range map[string]finish{
		"the context ends after the run":   cancelSoonAfter,
		"it was the last run":              func(*Run, func()) error { return ErrLastRun },
		"so it was, and the context ended": func(_ *Run, cancel func()) error { cancel(); return ErrLastRun },
	} {
		t.Run(name, func(t *testing.T) {
			withPlayer(t, finish, func(p *player) {
				p.wantGot(108, 1)
				for released := uint64(100); released <= 108; released += 2 {
					time.Sleep(deliveryPatience / 2)
					p.wantServing()
					p.Tell(3, board.Status{NextBlock: 1, TakenNs: 7*ms + 1, TakenID: 108, ReleasedBelow: released, Ended: 1})
				}
				p.wantServedAtOnce(nil)
			})
		})
	}
}

// The beam is lost until another process starts, which then goes on from the last mark.
func TestAProgramThatLeavesARunStaysUntilItsSoundEventsAreTaken(t *testing.T) {
	for name, last := range map[string]struct {
		write func(run *Run) error
		end   uint64
	}{
		"an event":            {func(*Run) error { return nil }, 108},
		"an ID that jumps":    {func(run *Run) error { return run.Event(1<<30, 8*ms, []byte{1}) }, 108},
		"a mark that is late": {func(run *Run) error { return run.Mark(int64(time.Hour)+1, 108) }, 108},
		"room that is empty": {func(run *Run) error {
			err := errors.Join(run.Event(108, 8*ms, []byte{1}), run.Mark(8*ms+1, 109))
			run.Reserve(Events{First: 109, Count: 1, FirstNs: 9 * ms, LastNs: 9 * ms}, 64)
			return err
		}, 109},
	} {
		for cause, failure := range map[string]error{"its context ends": nil, "take fails": io.EOF} {
			t.Run(cause+" after "+name, func(t *testing.T) {
				withPlayer(t, func(run *Run, cancel func()) error {
					if failure == nil {
						cancel()
					}
					return errors.Join(last.write(run), failure)
				}, func(p *player) {
					p.wantGot(last.end, 0)
					if marks := p.Got().Marks; marks[len(marks)-1].BeamNs > 9*ms {
						p.Errorf("the last mark is %+v", marks[len(marks)-1])
					}
					for taken := last.end - 4; taken <= last.end; taken++ {
						time.Sleep(deliveryPatience / 2)
						p.wantServing()
						p.Tell(3, board.Status{NextBlock: 1, TakenNs: int64(taken-100) * ms, TakenID: taken})
					}
					p.wantServedAtOnce(failure)
				})
			})
		}
	}
}

func TestServeSaysThatEventsAreUndelivered(t *testing.T) {
	for _, finish := range []finish{cancelSoonAfter, func(_ *Run, cancel func()) error { cancel(); return nil }} {
		withPlayer(t, finish, func(p *player) {
			if err := <-p.served; !errors.Is(err, ErrUndelivered) {
				t.Errorf("Serve returns %v", err)
			}
		})
	}
}

func TestALastRunIsSentAgainToAReadoutThatWasLongAway(t *testing.T) {
	withPlayer(t, func(*Run, func()) error { return ErrLastRun }, func(p *player) {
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

func TestServeReturnsIfItsLastRunWasFinishedWhileTheReadoutWasAway(t *testing.T) {
	for taken, want := range map[uint64]error{108: nil, 104: ErrUndelivered, 0: ErrUndelivered} {
		withPlayer(t, func(*Run, func()) error { return ErrLastRun }, func(p *player) {
			p.HangUp()
			time.Sleep(time.Minute)
			p.Tell(2, board.Status{Ended: board.Over})
			p.wantServing()
			if named := p.Got().Joins; len(named) != 1 || named[0].Fill != 3 {
				t.Errorf("the feeder has named %+v", named)
			}
			p.Tell(3, board.Status{TakenID: taken, ReleasedBelow: taken, Ended: board.Over})
			if told, err := time.Now(), <-p.served; !errors.Is(err, want) || time.Since(told) > 0 {
				t.Errorf("with the events below %d taken, Serve returns %v after %v", taken, err, time.Since(told))
			}
		})
	}
}

// The welcome for the next run comes before the answer about the last one. An older readout gives no answer.
func TestServeSaysWhatItsLastRunLacksThoughTheNextHasStarted(t *testing.T) {
	const noAnswer = 1
	stillWriting := func(run *Run, _ func()) error { <-run.live.Done(); return ErrLastRun }
	for _, finish := range []finish{func(*Run, func()) error { return ErrLastRun }, stillWriting} {
		for taken, want := range map[uint64]error{108: nil, 104: ErrUndelivered, noAnswer: ErrUndelivered} {
			withPlayer(t, finish, func(p *player) {
				p.HangUp()
				time.Sleep(time.Minute)
				p.Welcome(model.Fill{Number: 4, Period: model.Period{Start: time.Now(), Block: time.Second}}, board.Status{})
				if p.wantServing(); taken != noAnswer {
					p.Tell(3, board.Status{TakenID: taken, ReleasedBelow: taken, Ended: board.Over})
				}
				if err := <-p.served; !errors.Is(err, want) {
					t.Errorf("with the events below %d taken, Serve returns %v", taken, err)
				}
			})
		}
	}
}
