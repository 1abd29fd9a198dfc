package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/siteversion"
)

// successor is the second host, just after it has replaced the first. A builder that has no credit has joined it, and the
// rig's builder has not answered the roll call.
type successor struct {
	*rig
	node   *Node
	keeper *dispatch.Builder
	slice  wire.Kept // the first ten IDs that were not built
}

func newSuccessor(t *testing.T) *successor {
	r := newHostedRig(t)
	s := &successor{rig: r, node: r.machines[secondHost].Node}
	s.node.SetSiteVersion(siteversion.Third)
	first := r.ids(1, all).Span().End
	s.slice.Assign = wire.Assign{Attempt: wire.FirstKept, Range: ids.Range{First: first, End: first + 10}, Setting: parcel.Setting{Menu: "a"}}
	s.slice.Block = (first - firstID) / 1000
	for r.kill(firstHost); r.builder.at != secondHost || r.builder.link == nil; {
		r.run(dispatch.TickEvery)
	}
	s.keeper = s.node.Join(r.now, "farm-50", 1<<20)
	s.node.Output()
	return s
}

// handOver reports whether the successor cancels the slice at once.
func (s *successor) handOver(h wire.Handover) (cancelled bool) {
	s.node.TakeOver(s.now, s.keeper, h)
	return slices.ContainsFunc(s.node.Output().Messages, func(m Message) bool { return m.To == s.keeper && m.Cancel && m.Attempt == s.slice.Attempt })
}

func TestASuccessorBuildsAgainOnlyTheKeptSlicesThatItCanBuildBetter(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Kept)
		again  bool
	}{
		"whole":             {func(*wire.Kept) {}, false},
		"without a readout": {func(k *wire.Kept) { k.Skip = []int{2} }, true},
		"dead time":         {func(k *wire.Kept) { k.Dead = true }, true},
	} {
		for _, open := range []bool{true, false} {
			s := newSuccessor(t)
			if c.change(&s.slice); !open {
				s.handOver(wire.Handover{Durable: []wire.Kept{s.slice}})
			} else if s.handOver(wire.Handover{Open: []wire.Kept{s.slice}}) != c.again {
				t.Errorf("%s: the attempt is cancelled: %v", name, !c.again)
			}
			s.node.Report(s.now, s.keeper, wire.Report{Results: []wire.Result{{Attempt: s.slice.Attempt, Ending: wire.Durable}}})
			s.run(500 * ms)
			if built := s.ids(1, all); built.Overlaps(s.slice.Range) != c.again || !s.machines[0].fills[1].Released.Covers(s.slice.Range) {
				t.Errorf("%s, open: %v: %v were built, and %v released", name, open, built, s.machines[0].fills[1].Released)
			}
		}
	}
}

func TestASuccessorWaitsBrieflyForHandoversUnlessItsSiteVersionHasNone(t *testing.T) {
	s := newSuccessor(t)
	built := len(s.built)
	if s.run(30 * ms); len(s.built) > built || !s.builder.setup.Keeps {
		t.Errorf("it gave out %d slices during the roll call, under the setup %+v", len(s.built)-built, s.builder.setup)
	}
	if s.run(50 * ms); len(s.built) == built {
		t.Error("it still waits")
	}
	s = newSuccessor(t)
	s.node.SetSiteVersion(siteversion.Third - 1)
	if s.run(30 * ms); len(s.built) == built || s.builder.setup.Keeps || s.builder.setup.StartNs != 0 {
		t.Errorf("at version 2 it gave out %d slices, under the setup %+v", len(s.built)-built, s.builder.setup)
	}
}

func TestTheRollCallEndsWithTheLastHandover(t *testing.T) {
	s := newSuccessor(t)
	built := len(s.built)
	s.handOver(wire.Handover{})
	s.node.TakeOver(s.now, s.builder.link, wire.Handover{})
	if s.run(2 * dispatch.TickEvery); len(s.built) == built {
		t.Error("it still waits")
	}
}

func TestALateHandoverIsCancelledIfItHasMissedARecallOrHasAnotherStamp(t *testing.T) {
	for name, c := range map[string]struct {
		change    func(*successor)
		cancelled bool
	}{
		"as it would be given now": {func(*successor) {}, false},
		"another menu":             {func(s *successor) { s.slice.Setting.Menu = "b" }, true},
		"another mask":             {func(s *successor) { s.slice.Setting.Masked = parcel.SetOf(3) }, true},
		"a readout is given up": {func(s *successor) {
			s.kill(4)
			s.machines[0].spillFill = 0.9
			s.run(4 * time.Second)
		}, true},
	} {
		s := newSuccessor(t)
		s.builder.held = true
		s.run(100 * ms)
		if c.change(s); s.handOver(wire.Handover{Open: []wire.Kept{s.slice}}) != c.cancelled {
			t.Errorf("%s: the attempt is cancelled: %v", name, !c.cancelled)
		}
	}
}

func TestFromSiteVersion3AHungHostIsReplacedSoonerAndAnIdleOneNever(t *testing.T) {
	r := newSite(t, 5, 2)
	for _, m := range r.machines {
		m.SetSiteVersion(siteversion.Third)
	}
	r.run(time.Second)
	for range 500 {
		r.run(dispatch.TickEvery)
		r.wantDispatchers(firstHost)
	}
	r.startRun()
	r.machines[firstHost].frozen = func() bool { return true }
	r.run(180 * ms)
	r.wantDispatchers(secondHost)
}
