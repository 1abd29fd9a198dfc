package feeder

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
)

const ms = int64(time.Millisecond)

// rig is boards 4 and 5 in a run whose blocks last 10 ms. The test itself writes the run.
type rig struct {
	*boardtest.Readout
	*Run
	settings model.Fill
	live     context.Context
	finish   chan error // what take is to return
	served   chan error
}

// untilEnd is the test's context for Serve, which gets the time to give up on the readout afterwards.
func untilEnd(t *testing.T) context.Context {
	t.Cleanup(func() { time.Sleep(2 * deliveryPatience) })
	return t.Context()
}

func withRig(t *testing.T, test func(r *rig)) { withRingOf(t, 1, test) }

func withRingOf(t *testing.T, ringBytes int64, test func(r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Readout: &boardtest.Readout{TB: t}, finish: make(chan error), served: make(chan error, 1)}
		taken := make(chan struct{})
		ctx := untilEnd(t)
		go func() {
			r.served <- Serve(ctx, Config{FirstBoard: 4, Boards: 2, RingBytes: ringBytes, Lanes: 1, Dial: r.Dial}, func(ctx context.Context, run *Run) error {
				r.live, r.Run = ctx, run
				close(taken)
				select {
				case err := <-r.finish:
					return err
				case <-t.Context().Done():
					return nil
				}
			})
		}()
		r.settings = model.Fill{Number: 3, Period: model.Period{Start: time.Now().Add(time.Second), Block: 10 * time.Millisecond}}
		r.Welcome(r.settings, board.Status{})
		if <-taken; r.Now() != 0 {
			t.Errorf("the run was handed over at %d ns", r.Now())
		}
		test(r)
	})
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func payloadOf(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, int(id%3)*100_000) }

// write gives event 100 + n the time of 3n + 1 ms.
func (r *rig) write(first, end uint64) {
	for id := first; id < end; id++ {
		r.must(r.Event(id, (3*int64(id-100)+1)*ms, payloadOf(id), []byte{}))
	}
}

// want checks the events that have come, and the IDs at the boundaries from a block on.
func (r *rig) want(events ids.Range, fromBlock int64, boundaries ...uint64) {
	r.Helper()
	got := r.Got()
	var came ids.Set
	for _, p := range got.Packets {
		for i := range p.Len() {
			if e, whole := event.Parse(p.Data[p.Offsets[i]:p.Offsets[i+1]], 3, p.First+i, 6); whole || len(e.Missing()) != 4 || !bytes.Equal(e.Payload(4), payloadOf(e.ID)) {
				r.Fatalf("event %d lacks boards %v, or has the wrong bytes", e.ID, e.Missing())
			}
		}
		came.Add(p.Range)
	}
	var marked []uint64
	for _, m := range got.Marks {
		if m.BeamNs == (fromBlock+int64(len(marked)))*10*ms {
			marked = append(marked, m.NextID)
		}
	}
	if !slices.Equal(came, ids.Of(events)) || !slices.Equal(marked, boundaries) {
		r.Errorf("events %v and boundaries %v; want %v and %v", came, marked, events, boundaries)
	}
}

func TestEventsBringTheirMarksAndAreSentAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 108)
		r.must(r.Mark(45*ms, 108))
		r.want(ids.Range{First: 100, End: 108}, 0, 100, 103, 107, 108, 108)

		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(r.settings, board.Status{NextBlock: 2, TakenNs: 10 * ms, TakenID: 103})
		r.want(ids.Range{First: 103, End: 108}, 2, 107, 108, 108)

		r.must(r.Event(108, 46*ms, payloadOf(108), []byte{}))
		r.finish <- nil
		if ends := r.Got().Ends; !slices.Equal(ends, []board.Mark{{BeamNs: 46*ms + 1, NextID: 109, Fill: 3}}) {
			t.Errorf("the run ends at %+v", ends)
		}
		r.want(ids.Range{First: 103, End: 109}, 2, 107, 108, 108)
	})
}

func TestAWelcomeToAnOlderRunDoesNotEndThePresentOne(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 104)
		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(model.Fill{Number: 2, Period: model.Period{Start: r.settings.Start.Add(-time.Hour), Block: r.Block}}, board.Status{})
		r.Welcome(r.settings, board.Status{})
		r.write(104, 108)
		if r.must(r.Mark(25*ms, 108)); r.live.Err() != nil {
			t.Error("the run has been ended")
		}
		r.want(ids.Range{First: 100, End: 108}, 0, 100, 103, 107)
	})
}

func TestOneEventWhoseIDOrTimeJumpsAheadCostsOnlyItself(t *testing.T) {
	for _, flip := range []mark{{id: 1 << 16}, {ns: 1 << 35}, {ns: 1 << 62}} {
		withRig(t, func(r *rig) {
			r.write(100, 104)
			r.must(r.Event(104^flip.id, 13*ms^flip.ns, payloadOf(104), []byte{}))
			r.write(105, 108)
			r.must(r.Mark(25*ms, 108))
			var came ids.Set
			for _, p := range r.Got().Packets {
				came.Add(p.Range)
			}
			if !slices.Equal(came, ids.Set{{First: 100, End: 104}, {First: 105, End: 108}}) {
				t.Errorf("with %+v flipped, %v came", flip, came)
			}
		})
	}
}

func TestWhatIsTakenAndNotReleasedIsKeptWhileTheRingHasRoom(t *testing.T) {
	withRingOf(t, 4<<20, func(r *rig) {
		end := 100 + r.feeder.ring.Size()/100_000*6/7
		endNs := 3 * int64(end-100) * ms
		r.write(100, end)
		r.must(r.Mark(endNs, end))
		r.Tell(3, board.Status{TakenNs: endNs, TakenID: end})
		r.must(r.Mark(endNs+1, end))
		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(r.settings, board.Status{})
		if packets := r.Got().Packets; len(packets) == 0 || packets[0].First != 100 {
			t.Error("the first events are not sent again")
		}
		r.Tell(3, board.Status{TakenNs: endNs, TakenID: end})
		if r.write(end, end+20); r.Dropped() != 0 {
			t.Errorf("%d new events were dropped for the sake of taken ones", r.Dropped())
		}
	})
}

func TestAFullRingDropsEventsUntilOthersAreReleased(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 140)
		r.must(r.Mark(120*ms, 140))
		dropped := r.Dropped()
		r.Tell(3, board.Status{ReleasedBelow: 140})
		r.must(r.Mark(121*ms, 140))
		r.write(140, 150)
		if r.must(r.Mark(150*ms, 150)); dropped == 0 || r.Dropped() != dropped {
			t.Errorf("%d events were dropped, and then %d", dropped, r.Dropped())
		}
	})
}

func TestAStopEndsTheContextAndAFailureEndsNoRun(t *testing.T) {
	withRig(t, func(r *rig) {
		if r.Tell(3, board.Status{Ended: board.Ended}); r.live.Err() == nil {
			t.Error("the run goes on")
		}
	})
	withRig(t, func(r *rig) {
		broken := errors.New("no card")
		r.finish <- broken
		if err := <-r.served; !errors.Is(err, broken) || len(r.Got().Ends) > 0 {
			t.Errorf("%v, with the ends %v", err, r.Got().Ends)
		}
	})
}

func TestAnEventThatIsTooLargeIsShownToTheReadout(t *testing.T) {
	for _, payloadBytes := range []int{event.MaxEventBytes, 30 << 20} { // the second is larger than the ring
		withRingOf(t, 20<<20, func(r *rig) {
			r.write(100, 102)
			r.must(r.Event(102, 7*ms, make([]byte, payloadBytes), []byte("the hits")))
			r.write(103, 105)
			r.must(r.Mark(15*ms, 105))
			var came, tooLarge ids.Set
			for _, p := range r.Got().Packets {
				if came.Add(p.Range); len(p.Data) > event.MaxEventBytes {
					tooLarge.Add(p.Range)
					if at := event.MinFragmentBytes + 8; string(p.Data[event.HeadBytes:][:8]) != "the hits" || p.Data[at] != event.Magic || p.Data[at+2] != p.Data[2]-1 {
						t.Errorf("the record begins with %x, and not with the small fragment and the other's stub", p.Data[:at+8])
					}
				}
			}
			if !slices.Equal(came, ids.Of(ids.Range{First: 100, End: 105})) || !slices.Equal(tooLarge, ids.Of(ids.One(102))) {
				t.Errorf("%v came, and %v were too large", came, tooLarge)
			}
		})
	}
}

func TestMistakesAreNamedAndCostOnlyThemselves(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 102)
		for text, err := range map[string]error{
			"for 2 boards":              r.Event(102, 7*ms, nil),
			"event 101 at":              r.Event(101, 7*ms, nil, nil),
			"at 5 ns goes back":         r.Event(102, 5, nil, nil),
			"ID 101) goes back":         r.Mark(7*ms, 101),
			"(4000000 ns, ID 102) goes": r.Mark(4*ms, 102),
		} {
			if err == nil || !strings.Contains(err.Error(), text) {
				t.Errorf("%v lacks %q", err, text)
			}
		}
		r.write(102, 103)
		r.must(r.Mark(9*ms, 103))
		r.want(ids.Range{First: 100, End: 103}, 0, 100)
	})
	if _, err := FromEnvironment(); err == nil || !strings.Contains(err.Error(), "board_program") {
		t.Error(err)
	}
}

func TestOneWrongMarkCostsNoEvent(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 103)
		r.must(r.Mark(10*ms, 103|1<<20))
		r.write(103, 108)
		r.must(r.Mark(25*ms, 108|1<<20))
		r.must(r.Mark(45*ms, 108))
		r.Got()
		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(r.settings, board.Status{})
		r.want(ids.Range{First: 100, End: 108}, 0, 100, 103, 107, 108, 108)
	})
}

func TestOneMarkWhoseTimeJumpsAheadCostsOnlyItself(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 102)
		r.must(r.Mark(5*ms|1<<32, 102))
		r.want(ids.Range{First: 100, End: 102}, 0, 100)
		r.write(102, 108)
		r.must(r.Mark(25*ms, 108))
		r.want(ids.Range{First: 100, End: 108}, 1, 103, 107)

		r.must(r.Mark(95*ms, 108)) // a replay that runs ahead of the clock
		r.must(r.Event(108, 95*ms, payloadOf(108), []byte{}))
		if err := r.Event(109, 94*ms, nil, nil); err == nil {
			t.Error("a mark that was followed has not been taken")
		}
	})
}

func TestATimeThatIsALittleTooLateCostsOnlyItself(t *testing.T) {
	for name, c := range map[string]struct {
		wrong func(r *rig)
		came  ids.Set
	}{
		"an event's": {func(r *rig) { r.must(r.Event(104, 47*ms, nil, nil)) }, ids.Set{{First: 100, End: 104}, {First: 105, End: 108}}},
		"an event's, before a mark": {func(r *rig) {
			r.must(r.Event(104, 47*ms, nil, nil))
			r.must(r.Mark(14*ms, 105))
		}, ids.Set{{First: 100, End: 104}, {First: 105, End: 108}}},
		"a mark's": {func(r *rig) {
			r.must(r.Mark(19*ms, 104))
			r.write(104, 105)
		}, ids.Set{{First: 100, End: 108}}},
	} {
		withRig(t, func(r *rig) {
			r.write(100, 104)
			c.wrong(r)
			r.write(105, 108)
			r.must(r.Mark(25*ms, 108))
			var came ids.Set
			for _, p := range r.Got().Packets {
				came.Add(p.Range)
			}
			if !slices.Equal(came, c.came) || !slices.Equal(r.boundaries, []uint64{100, 103, 107}) {
				t.Errorf("%s: %v came, and the blocks begin at %v", name, came, r.boundaries)
			}
		})
	}
}
