package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Limits of the formats and of the synthetic detector.
const (
	maxBoards        = 4096
	minFragmentBytes = 48       // 32 of framing, and a few hits
	maxFragmentBytes = 16 << 10 // on average, so that a busy event's still fit in 64 KiB
	maxEventBytes    = 2 << 20  // likewise, for 8 MiB
	maxNodes         = 10000
	maxLength        = 7 * 24 * time.Hour
	minEvery         = 100 * time.Millisecond
)

// Check reports the first value that is out of its limits. Parse has done so
// already; call Check again after changing a scenario.
func (s Scenario) Check() error { return s.check(lines{}) }

// checker keeps the first failure, so that checks read as a list of rules.
type checker struct {
	lines lines
	err   error
}

func (c *checker) require(ok bool, key, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = c.lines.errorf(key, format, args...)
	}
}

// within is written so that it refuses NaN.
func within[T cmp.Ordered](c *checker, key string, value, low, high T) {
	c.require(value >= low && value <= high, key, "%v is not between %v and %v", value, low, high)
}

func oneOf[T ~string](c *checker, key string, value T, choices ...T) {
	c.require(slices.Contains(choices, value), key, "%q is not one of %v", value, choices)
}

func (s Scenario) check(l lines) error {
	c := &checker{lines: l}
	within(c, "rate", s.Rate, 0.001, 1e9)
	within(c, "readout_buffer", s.ReadoutBuffer, 100*time.Millisecond, time.Hour)
	within(c, "block", s.Block, 10*time.Millisecond, time.Hour)
	within(c, "buffer_bytes", s.BufferBytes, Bytes(max(1<<20, 8*s.Detector.EventBytes)), 1<<50)
	within(c, "spill_bytes", s.SpillBytes, 0, 1<<50)
	s.checkDetector(c)
	s.checkEvents(c)
	s.checkCluster(c)
	s.checkBeam(c)
	for i, step := range s.Steps {
		s.checkStep(c, fmt.Sprintf("steps[%d]", i), step)
	}
	within(c, "expect.max_residence", s.Expect.MaxResidence, time.Millisecond, maxLength)
	within(c, "expect.max_drain", s.Expect.MaxDrain, 0, maxLength)
	oneOf(c, "expect.shed", s.Expect.Shed, None, Allowed, Required)
	oneOf(c, "expect.spill", s.Expect.Spill, None, Allowed)
	return c.err
}

func (s Scenario) checkDetector(c *checker) {
	d := s.Detector
	within(c, "detector.boards", d.Boards, 1, maxBoards)
	within(c, "detector.event_bytes", d.EventBytes, minFragmentBytes, maxEventBytes)
	within(c, "detector.hot_boards.fraction", d.HotBoards.Fraction, 0, 1)
	within(c, "detector.hot_boards.factor", d.HotBoards.Factor, 1, 100)
	cold, hot := d.fragmentBytes()
	c.require(cold >= minFragmentBytes, "detector.event_bytes",
		"%d bytes leave some of the %d boards %.0f bytes each, and a fragment needs %d", d.EventBytes, d.Boards, cold, minFragmentBytes)
	c.require(hot <= maxFragmentBytes, "detector.event_bytes",
		"%d bytes give some of the %d boards %.0f bytes each, and the limit is %d", d.EventBytes, d.Boards, hot, maxFragmentBytes)
}

func (s Scenario) checkEvents(c *checker) {
	within(c, "busy.fraction", s.Busy.Fraction, 0, 0.5)
	within(c, "busy.factor", s.Busy.Factor, 1, 1000)
	within(c, "busy.burst", s.Busy.Burst, 1, 1<<20)
	within(c, "menu.stage1_pass", s.Menu.Stage1Pass, 0, 1)
	within(c, "menu.saved", s.Menu.Saved, 0, 1)
	within(c, "menu.low_priority", s.Menu.LowPriority, 0, 1)
	c.require(s.Menu.Saved <= s.Menu.Stage1Pass, "menu.saved",
		"%v is more than the %v that pass stage one", s.Menu.Saved, s.Menu.Stage1Pass)
	within(c, "cost.stage1", s.Cost.Stage1, 0, time.Second)
	within(c, "cost.stage2", s.Cost.Stage2, 0, 10*time.Second)
	b := s.Bad
	within(c, "bad.corrupt", b.Corrupt, 0, 1)
	within(c, "bad.missing", b.Missing, 0, 1)
	within(c, "bad.duplicate", b.Duplicate, 0, 1)
	within(c, "bad.poison", b.Poison, 0, 1)
	within(c, "bad.fatal", b.Fatal, 0, 1)
	c.require(b.Corrupt+b.Missing+b.Duplicate+b.Poison+b.Fatal <= 1, "bad", "the shares add up to more than 1")
}

func (s Scenario) checkCluster(c *checker) {
	n := s.Cluster
	within(c, "cluster.readout", n.Readout, 1, maxBoards)
	c.require(n.Readout <= s.Detector.Boards, c.firstGiven("cluster.readout", "detector.boards"),
		"%d readouts need a board each, and there are %d", n.Readout, s.Detector.Boards)
	within(c, "cluster.farm", n.Farm, 1, maxNodes)
	c.require(n.Store >= 2, "cluster.store", "two copies need at least 2 stores")
	within(c, "cluster.store", n.Store, 2, maxNodes)
	c.require(n.Control == 1 || n.Control == 3 || n.Control == 5, "cluster.control", "a quorum has 1, 3 or 5 nodes, not %d", n.Control)
	c.require(n.Racks >= 2, "cluster.racks", "two copies need at least 2 racks")
	within(c, "cluster.racks", n.Racks, 2, maxNodes)
}

func (c *checker) firstGiven(key, other string) string {
	if c.lines[key] == 0 && c.lines[other] != 0 {
		return other
	}
	return key
}

func (s Scenario) checkBeam(c *checker) {
	c.require(len(s.Beam) > 0, "beam", "needs at least one phase, such as {for: 30s, rate: 1.0}")
	for i, p := range s.Beam {
		key := fmt.Sprintf("beam[%d]", i)
		c.require(p.For != 0, key+".for", "a phase needs a length, such as 30s")
		within(c, key+".for", p.For, time.Millisecond, maxLength)
		c.require(p.Rate >= 0 && p.Rate <= 100, key+".rate", "%v is not between 0 and 100; it is a multiple of the scenario's rate", p.Rate)
		within(c, key+".to", p.End(), 0, 100)
	}
	c.require(s.Length() <= maxLength, "beam", "lasts longer than %v", maxLength)
	c.require(s.PeakRate() <= 1e9, "beam", "peaks above one event a nanosecond")
}

// checkStep leaves counts and racks to be checked against the site, which may
// be larger than the scenario's own cluster.
func (s Scenario) checkStep(c *checker, key string, step Step) {
	oneOf(c, key+".do", step.Do, actions...)
	within(c, key+".at", step.At, 0, maxLength)
	within(c, key+".for", step.For, 0, maxLength)
	c.require(step.For != 0 || c.lines[key+".for"] == 0, key+".for", "must be above 0; leave it out for a step that is never undone")
	c.require(step.Every == 0 || step.Every >= minEvery, key+".every", "must be at least %v", minEvery)
	c.require(step.Do == Slow || step.Factor == 0, key+".factor", "only goes with `do: slow`")
	if !step.Do.HitsNodes() {
		c.require(step.Role == "" && step.Count == 0 && step.Rack == nil && !step.Leader, key, "%s takes no role, count, rack or leader", step.Do)
		return
	}
	oneOf(c, key+".role", step.Role, "readout", "farm", "store", "control")
	c.require(step.Count > 0 || c.lines[key+".count"] == 0, key+".count", "must be at least 1")
	c.require(!step.Leader || step.Role == "control", key+".leader", "only control has a leader")
	c.require(!step.Leader || step.Count <= 1 && step.Rack == nil, key+".leader", "names one node, so it takes no count or rack")
	c.require(step.Do != Slow || step.Factor > 1 && step.Factor <= 1000, key+".factor", "slow needs a factor above 1, up to 1000")
	c.require(step.Do != CorruptDisk || step.Role != "farm", key+".role", "a farm node has no data files to corrupt")
}
