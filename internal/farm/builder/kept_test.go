package builder

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// keeper is a session whose messages and stopped attempts are noted.
type keeper struct {
	*Session
	handovers            []wire.Handover
	results              []wire.Result
	cancelled, abandoned int
}

var keeping = wire.Setup{Fill: 7, StartNs: 1, Keeps: true}

func newKeeper() *keeper {
	k := &keeper{}
	k.Session = NewSession(0, timing.For(1, 2*time.Second), Link{
		Last: new(LastSlice), Able: func() bool { return true }, BufferFill: func() float64 { return 0 },
		Obstacles: func() (none wire.Obstacles) { return none }, Hinder: func(wire.Obstacles) {}, Ping: func() {},
		Send:     func(r wire.Report) { k.results = append(k.results, r.Results...) },
		HandOver: func(h wire.Handover) { k.handovers = append(k.handovers, h) },
	})
	return k
}

func (k *keeper) begin(now time.Duration, number uint64, setup wire.Setup) *Attempt {
	assign := wire.Assign{Attempt: number, Range: ids.One(number), Age: 10 * ms, Release: wire.NewRelease(1, nil, nil)}
	a := new(Limits).NewAttempt(now, assign, &setup, []site.Node{{Boards: 1}})
	a.Cancel, a.Abandon = func() { k.cancelled++ }, func() { k.abandoned++ }
	k.fill, k.keeps = setup.FillID(), setup.Keeps
	k.Open(now, a)
	return a
}

func (k *keeper) finish(now time.Duration, a *Attempt) {
	a.Result.Ending = wire.Durable
	k.Enter(now, a, Ended)
}

func (k *keeper) reconnect(now time.Duration, setups ...wire.Setup) {
	k.Disconnect(now)
	k.Connect(now, k.link)
	for i := range setups {
		k.Follow(now, &setups[i])
	}
}

func TestASuccessorIsToldOfOpenAttemptsAndOfResultsThatItsPredecessorMissed(t *testing.T) {
	k := newKeeper()
	done, open := k.begin(0, 1, keeping), k.begin(20*ms, 2, keeping)
	k.reconnect(50*ms, wire.Setup{Keeps: true}) // the successor has yet to learn of the fill
	k.finish(100*ms, done)
	k.Follow(120*ms, &keeping)
	k.Follow(130*ms, &keeping)
	if len(k.handovers) != 1 || len(k.handovers[0].Open) != 1 || len(k.handovers[0].Durable) != 1 || len(k.results) > 0 {
		t.Fatalf("it sent the handovers %+v and the results %+v", k.handovers, k.results)
	}
	kept, durable := k.handovers[0].Open[0], k.handovers[0].Durable[0]
	if kept.Range != open.Range || kept.Age != 110*ms || kept.Release.Serial != 0 || durable.Range != done.Range || durable.Took != 100*ms {
		t.Errorf("it told of %+v and %+v", kept, durable)
	}
	k.begin(140*ms, 2, keeping) // the successor counts from 1 too
	k.Cancel(kept.Attempt)
	if k.finish(150*ms, open); k.cancelled != 1 || k.abandoned > 0 || k.results[0].Attempt != kept.Attempt || kept.Attempt < wire.FirstKept {
		t.Errorf("%d were cancelled and %d abandoned, and attempt %d has the result %+v", k.cancelled, k.abandoned, kept.Attempt, k.results[0])
	}
}

func TestWorkIsHandedOverOnlyWithinItsFillAndBetweenDispatchersThatKeepIt(t *testing.T) {
	for name, c := range map[string]struct{ before, after wire.Setup }{
		"the next fill":              {keeping, wire.Setup{Fill: 8, StartNs: 2, Keeps: true}},
		"another ledger's fill":      {keeping, wire.Setup{Fill: 7, StartNs: 2, Keeps: true}},
		"a successor of version 2":   {keeping, wire.Setup{Fill: 7}},
		"a predecessor of version 2": {wire.Setup{Fill: 7}, keeping},
	} {
		k := newKeeper()
		k.finish(10*ms, k.begin(0, 1, c.before))
		open := k.begin(20*ms, 2, c.before)
		k.reconnect(30*ms, c.after)
		if k.finish(40*ms, open); k.abandoned != 1 || len(k.results) != 1 || (len(k.handovers) > 0) != c.after.Keeps {
			t.Errorf("%s: %d were abandoned, and it sent the results %+v and the handovers %+v", name, k.abandoned, k.results, k.handovers)
		}
		for _, h := range k.handovers {
			if len(h.Open)+len(h.Durable) > 0 {
				t.Errorf("%s: it handed over %+v", name, h)
			}
		}
	}
}

func TestAnAttemptThatFindsNoDispatcherIsAbandonedInTime(t *testing.T) {
	k := newKeeper()
	k.begin(0, 1, keeping)
	k.reconnect(0)
	k.Disconnect(900 * ms) // it was only redirected
	if k.Tick(990 * ms); k.abandoned > 0 {
		t.Error("it was abandoned early")
	}
	if k.Tick(time.Second); k.abandoned != 1 {
		t.Error("it goes on")
	}
}

func TestResultsAreRememberedOnlyWhileTheyMayBeUnreleased(t *testing.T) {
	k := newKeeper()
	for i := range uint64(1000) {
		now := time.Duration(i) * 100 * ms
		k.finish(now, k.begin(now, i, keeping))
	}
	if k.reconnect(101*time.Second, keeping); len(k.handovers[0].Durable) != 3 {
		t.Errorf("it told of %d results", len(k.handovers[0].Durable))
	}
}
