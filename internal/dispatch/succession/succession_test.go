package succession

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	ms       = time.Millisecond
	readouts = 60
)

var (
	firstHost  = wire.Claim{Candidate: wire.Candidate{Farm: true}, Standing: wire.Sound}
	secondHost = wire.Claim{Candidate: wire.Candidate{Farm: true, Index: 1}, Place: 1, Standing: wire.Sound}
	equipped   = Means{Readouts: true, Builders: true}
)

// node is a Turn with a clock. It counts how often it takes office.
type node struct {
	*Turn
	now    time.Time
	asked  int
	tenure int
}

func newNode(self wire.Claim) *node {
	n := &node{now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	n.Turn = New(n.now, self.Candidate, readouts, timing.CallsFor(readouts, 2*time.Second), 160*ms)
	n.SetPlace(n.now, self.Place)
	return n
}

func (n *node) count(change func()) {
	was := n.Dispatching()
	if change(); !was && n.Dispatching() {
		n.tenure++
	}
}

// hear passes on the next readout's answer.
func (n *node) hear(status wire.Status) (ask bool) {
	n.asked++
	n.count(func() { ask = n.Hear(n.now, n.asked%readouts, &status, ms) })
	return ask
}

// run takes a step and an answer every 10 ms.
func (n *node) run(d time.Duration, status wire.Status) {
	for range d / (10 * ms) {
		n.now = n.now.Add(10 * ms)
		n.count(func() { n.Step(n.now, 10*ms) })
		n.hear(status)
	}
}

func (n *node) behind() bool { return n.Claim(n.now).Standing == wire.Behind }

func watcher() *node {
	n := newNode(secondHost)
	n.run(time.Second, wire.Status{Following: firstHost})
	return n
}

func dispatcher() *node {
	n := newNode(firstHost)
	n.run(10*ms, wire.Status{})
	n.SummonsDue(n.now)
	n.SetMeans(equipped)
	n.run(time.Second, wire.Status{Following: firstHost})
	return n
}

// A dying process closes its connections one after another.
func TestAnswersThatStillNameADeadDispatcherDoNotUnseatItsSuccessor(t *testing.T) {
	n := watcher()
	for i := range 20 {
		n.now = n.now.Add(2 * ms)
		n.hear(wire.Status{Following: firstHost, Quiet: time.Duration(2*i+2) * ms, Left: i%2 == 0})
	}
	if !n.Dispatching() || n.tenure != 1 {
		t.Errorf("it took office %d times, and holds it: %v", n.tenure, n.Dispatching())
	}
}

// The witnesses were called more lately than most readouts.
func TestAHungDispatchersLastCallDoesNotUnseatItsSuccessor(t *testing.T) {
	n := watcher()
	n.run(250*ms, wire.Status{Following: firstHost, Quiet: time.Second})
	if n.hear(wire.Status{Following: firstHost, Quiet: 200 * ms}); !n.Dispatching() {
		t.Fatal("it yielded to a call from before the silence")
	}
	if n.hear(wire.Status{Following: firstHost}); n.Dispatching() {
		t.Error("it did not yield to a dispatcher that calls again")
	}
}

func TestAHangUpOnOneReadoutIsOnlyAReasonToAskTheOthers(t *testing.T) {
	n := watcher()
	if !n.hear(wire.Status{Following: firstHost, Left: true}) {
		t.Error("it did not ask")
	}
	if n.run(time.Second, wire.Status{Following: firstHost}); n.tenure > 0 {
		t.Error("it took office")
	}
}

func TestASuccessorWithBuildersOutlastsTheOldClaimOfAHostThatReturns(t *testing.T) {
	n := watcher()
	n.run(300*ms, wire.Status{Following: firstHost, Quiet: time.Second})
	n.SetMeans(equipped)
	n.run(time.Second, wire.Status{Following: secondHost})
	if n.run(200*ms, wire.Status{Following: firstHost}); !n.Dispatching() {
		t.Fatal("it yielded at once")
	}
	if n.run(200*ms, wire.Status{Following: firstHost}); n.Dispatching() {
		t.Error("it did not yield to a better claim that lasts")
	}
}

func TestAHostThatWakesTakesNothingBackBeforeItCanHaveHeardOfASuccessor(t *testing.T) {
	n := dispatcher()
	n.SummonsDue(n.now)
	n.now = n.now.Add(2 * time.Second)
	for range 2 {
		if n.Claim(n.now).Outranks(secondHost) {
			t.Error("it claims to be better than a sound successor")
		}
		n.run(10*ms, wire.Status{Following: firstHost})
	}
	if n.SetMeans(Means{Readouts: true}); n.SummonsDue(n.now) {
		t.Error("it summoned the builders")
	}
	if n.run(10*ms, wire.Status{Following: secondHost}); n.Dispatching() {
		t.Error("it did not yield")
	}
}

func TestSlownessCountsOnlyOnceItHasLastedOrEventsGrowOld(t *testing.T) {
	for pressed, counts := range map[bool]time.Duration{false: 2 * time.Second, true: 500 * ms} {
		n := dispatcher()
		n.SetMeans(Means{Readouts: true, Builders: true, Pressed: pressed})
		began := n.now
		for !n.behind() && n.now.Sub(began) < time.Minute {
			n.now = n.now.Add(90 * ms)
			n.run(10*ms, wire.Status{Following: firstHost})
		}
		if took := n.now.Sub(began); took < counts || took > counts+300*ms {
			t.Errorf("with old events: %v, it counted as behind after %v", pressed, took)
		}
	}
}

func TestOnePauseIsNoSlowness(t *testing.T) {
	for _, pause := range []time.Duration{240 * ms, 10 * time.Second} {
		n := dispatcher()
		n.now = n.now.Add(pause)
		n.run(100*ms, wire.Status{Following: firstHost})
		for range 300 {
			if n.run(10*ms, wire.Status{Following: firstHost}); n.behind() {
				t.Fatalf("it counts as behind after a pause of %v", pause)
			}
		}
	}
}

func TestASlowHostIsReplacedByAHostAndNotByAReadout(t *testing.T) {
	slow := firstHost
	slow.Standing = wire.Behind
	for self, want := range map[wire.Claim]bool{secondHost: true, {Place: 2}: false} {
		n := newNode(self)
		if n.run(2*time.Second, wire.Status{Following: slow}); (n.tenure > 0) != want {
			t.Errorf("%+v took office %d times", self.Candidate, n.tenure)
		}
	}
}

// watchSentinels passes on their answers for a time, while the rival's last call stays where it is.
func (n *node) watchSentinels(d time.Duration, sentinels ...int) {
	for end := n.now.Add(d); n.now.Before(end); {
		n.run(10*ms, wire.Status{Following: firstHost, Quiet: time.Second})
		for _, i := range sentinels {
			n.HearSentinel(n.now, i, n.now)
		}
	}
}

func TestTheSentinelsShowAHangSoonerOnlyIfBothAgreeAndTheWatcherWasOnTime(t *testing.T) {
	for name, c := range map[string]struct {
		watch func(*node)
		takes bool
	}{
		"both":           {func(n *node) { n.watchSentinels(150*ms, 0, 1) }, true},
		"a shorter time": {func(n *node) { n.watchSentinels(140*ms, 0, 1) }, false},
		"one":            {func(n *node) { n.watchSentinels(240*ms, 0) }, false},
		"a shared stall": {func(n *node) { n.now = n.now.Add(140 * ms); n.watchSentinels(100*ms, 0, 1) }, false},
		"twice in a row": {func(n *node) {
			n.watchSentinels(150*ms, 0, 1)
			n.run(time.Second, wire.Status{Following: firstHost})
			n.watchSentinels(240*ms, 0, 1)
		}, false},
	} {
		n := watcher()
		if c.watch(n); n.Dispatching() != c.takes {
			t.Errorf("%s: it took office: %v", name, !c.takes)
		}
	}
}

// The dispatcher hangs just before its next call to a readout is due. A host that is short of a core is then heard late.
func TestOnALargeSiteAReadoutLeavesAHostTimeToTakeOver(t *testing.T) {
	const many = 480
	calls := timing.CallsFor(many, 2*time.Second)
	n := newNode(firstHost)
	n.Turn = New(n.now, wire.Candidate{Index: 1}, many, calls, 284*ms)
	n.SetPlace(n.now, timing.Watchers)
	n.run(time.Second, wire.Status{Following: firstHost})
	silentFor := func(quiet, until time.Duration) {
		for ; quiet < until; quiet += 10 * ms {
			n.run(10*ms, wire.Status{Following: firstHost, Quiet: quiet + 10*ms})
		}
	}
	hostHeard := calls.Every + calls.Silence + 100*ms
	if silentFor(0, hostHeard); n.tenure > 0 {
		t.Error("it took over before the host could be heard")
	}
	if silentFor(hostHeard, 700*ms); n.tenure != 1 {
		t.Error("it did not take over")
	}
}

// The successor asks every readout at once, so it finds the one at which the network held up the last call.
func TestAHungDispatchersDelayedCallDoesNotUnseatItsSuccessor(t *testing.T) {
	n := watcher()
	n.watchSentinels(150*ms, 0, 1)
	if n.hear(wire.Status{Following: firstHost, Quiet: 40 * ms}); !n.Dispatching() {
		t.Fatal("it yielded to a call from before it took over")
	}
	if n.run(20*ms, wire.Status{Following: firstHost}); n.Dispatching() {
		t.Error("it did not yield to a dispatcher that calls again")
	}
}

func TestAReadoutLeavesTheBuildersToAHostThatHasJustTakenOverToo(t *testing.T) {
	n := newNode(wire.Claim{Place: 2})
	n.run(time.Second, wire.Status{Following: firstHost})
	n.run(400*ms, wire.Status{Following: firstHost, Quiet: time.Second})
	starting := secondHost
	starting.Standing = wire.Unstaffed
	n.SetMeans(Means{Readouts: true})
	if n.run(100*ms, wire.Status{Following: starting}); !n.Dispatching() || n.SummonsDue(n.now) {
		t.Fatalf("it dispatches: %v, and if so it summoned the builders", n.Dispatching())
	}
	if n.run(200*ms, wire.Status{Following: starting}); !n.SummonsDue(n.now) {
		t.Error("it did not summon them when the host got none")
	}
}
