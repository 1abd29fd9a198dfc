package scenario

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Limits of the formats and of the synthetic detector.
const (
	maxBoards        = 4096
	minFragmentBytes = 48       // 32 of framing, and a few hits
	maxFragmentBytes = 16 << 10 // on average, so that a busy event's still fit in the 64 KiB that the simulation gives a board
	maxEventBytes    = 2 << 20  // likewise, for 8 MiB
	maxNodes         = 10000
	maxSteps         = 1 << 16
	maxLength        = profile.MaxLength
	minEvery         = 100 * time.Millisecond
)

// Check reports the first value that is out of its limits. Parse has done so
// already; call Check again after changing a scenario.
func (s Scenario) Check() error { return s.check(nil) }

func (s Scenario) check(l yamlfile.Lines) error {
	c := &yamlfile.Checker{Lines: l}
	c.Require(len(s.Beam) > 0, "beam", "needs at least one phase, such as {for: 30s, rate: 1.0}")
	profile.Check(c, s.Rate, s.Block, s.Beam)
	yamlfile.Within(c, "readout_buffer", s.ReadoutBuffer, 100*time.Millisecond, time.Hour)
	yamlfile.Within(c, "buffer_bytes", s.BufferBytes, Bytes(max(1<<20, 8*s.Detector.EventBytes)), 1<<50)
	yamlfile.Within(c, "page_segments", s.PageSegments, 0, site.MaxPageSegments)
	yamlfile.Within(c, "spill_bytes", s.SpillBytes, 0, 1<<50)
	c.Require(len(s.SignalSums) == 0 || len(s.SignalSums) == len(s.Signal), "signal_sha256", "needs one checksum for each file under `signal`")
	if s.Plays() {
		s.checkPlay(c)
	} else {
		s.checkDetector(c)
	}
	s.Detector.Parts.Check(c, "detector.parts", s.Detector.Boards)
	s.checkEvents(c)
	s.checkCluster(c)
	s.checkTransfer(c)
	s.CheckFor(c, min(s.Cluster.Racks, s.Cluster.Store))
	if !s.Plays() { // an export brings its own boards, and the site checks against those
		s.AutoMask.Check(c, s.Detector.Boards)
	}
	s.CheckUpkeep(c, s.Cluster.Farm, s.Cluster.Store*max(s.Cluster.Disks, 1), min(s.Cluster.Racks, s.Cluster.Store))
	for i, step := range s.Steps {
		s.checkStep(c, fmt.Sprintf("steps[%d]", i), step)
	}
	yamlfile.Within(c, "expect.max_residence", s.Expect.MaxResidence, time.Millisecond, maxLength)
	yamlfile.Within(c, "expect.max_drain", s.Expect.MaxDrain, 0, maxLength)
	yamlfile.OneOf(c, "expect.shed", s.Expect.Shed, None, Allowed, Required)
	yamlfile.OneOf(c, "expect.spill", s.Expect.Spill, None, Allowed)
	return c.Err
}

func (s Scenario) checkDetector(c *yamlfile.Checker) {
	d := s.Detector
	yamlfile.Within(c, "detector.boards", d.Boards, 1, maxBoards)
	yamlfile.Within(c, "detector.event_bytes", d.EventBytes, minFragmentBytes, maxEventBytes)
	yamlfile.Within(c, "detector.hot_boards.fraction", d.HotBoards.Fraction, 0, 1)
	yamlfile.Within(c, "detector.hot_boards.factor", d.HotBoards.Factor, 1, 100)
	cold, hot := d.fragmentBytes()
	c.Require(cold >= minFragmentBytes, "detector.event_bytes",
		"%d bytes leave some of the %d boards %.0f bytes each, and a fragment needs %d", d.EventBytes, d.Boards, cold, minFragmentBytes)
	c.Require(hot <= maxFragmentBytes, "detector.event_bytes",
		"%d bytes give some of the %d boards %.0f bytes each, and the limit is %d", d.EventBytes, d.Boards, hot, maxFragmentBytes)
}

func (s Scenario) checkEvents(c *yamlfile.Checker) {
	yamlfile.Within(c, "busy.fraction", s.Busy.Fraction, 0, 0.5)
	yamlfile.Within(c, "busy.factor", s.Busy.Factor, 1, 1000)
	yamlfile.Within(c, "busy.burst", s.Busy.Burst, 1, 1<<20)
	yamlfile.Within(c, "menu.stage1_pass", s.Menu.Stage1Pass, 0, 1)
	yamlfile.Within(c, "menu.saved", s.Menu.Saved, 0, 1)
	yamlfile.Within(c, "menu.low_priority", s.Menu.LowPriority, 0, 1)
	yamlfile.Within(c, "menu.histograms", s.Menu.Histograms, 0, histogram.MaxHistograms)
	c.Require(s.Menu.Saved <= s.Menu.Stage1Pass, "menu.saved",
		"%v is more than the %v that pass stage one", s.Menu.Saved, s.Menu.Stage1Pass)
	yamlfile.Within(c, "cost.stage1", s.Cost.Stage1, 0, time.Second)
	yamlfile.Within(c, "cost.stage2", s.Cost.Stage2, 0, 10*time.Second)
	b := s.Bad
	yamlfile.Within(c, "bad.corrupt", b.Corrupt, 0, 1)
	yamlfile.Within(c, "bad.missing", b.Missing, 0, 1)
	yamlfile.Within(c, "bad.duplicate", b.Duplicate, 0, 1)
	yamlfile.Within(c, "bad.poison", b.Poison, 0, 1)
	yamlfile.Within(c, "bad.fatal", b.Fatal, 0, 1)
	c.Require(b.Corrupt+b.Missing+b.Duplicate+b.Poison+b.Fatal <= 1, "bad", "the shares add up to more than 1")
}

func (s Scenario) checkCluster(c *yamlfile.Checker) {
	n := s.Cluster
	yamlfile.Within(c, "cluster.readout", n.Readout, 1, maxBoards)
	c.Require(n.Readout <= s.Detector.Boards, firstGiven(c, "cluster.readout", "detector.boards"),
		"%d readouts need a board each, and there are %d", n.Readout, s.Detector.Boards)
	yamlfile.Within(c, "cluster.farm", n.Farm, 1, maxNodes)
	c.Require(n.Store >= 2, "cluster.store", "two copies need at least 2 stores")
	yamlfile.Within(c, "cluster.store", n.Store, 2, maxNodes)
	yamlfile.Within(c, "cluster.disks", n.Disks, 0, MaxDisks)
	c.Require(n.Control == 1 || n.Control == 3 || n.Control == 5, "cluster.control", "a quorum has 1, 3 or 5 nodes, not %d", n.Control)
	c.Require(n.Racks >= 2, "cluster.racks", "two copies need at least 2 racks")
	yamlfile.Within(c, "cluster.racks", n.Racks, 2, maxNodes)
}

func firstGiven(c *yamlfile.Checker, key, other string) string {
	if c.Lines[key] == 0 && c.Lines[other] != 0 {
		return other
	}
	return key
}

// checkStep leaves counts and racks to be checked against the site, which may
// be larger than the scenario's own cluster.
func (s Scenario) checkStep(c *yamlfile.Checker, key string, step Step) {
	yamlfile.OneOf(c, key+".do", step.Do, actions...)
	yamlfile.Within(c, key+".at", step.At, 0, maxLength)
	yamlfile.Within(c, key+".for", step.For, 0, maxLength)
	c.Require(step.For != 0 || c.Lines[key+".for"] == 0, key+".for", "must be above 0; leave it out for a step that is never undone")
	c.Require(step.Every == 0 || step.Every >= minEvery, key+".every", "must be at least %v", minEvery)
	c.Require(step.Do == Slow || step.Do == ScaleBoard || step.Factor == 0, key+".factor", "only goes with `do: slow` and `do: scale_board`")
	c.Require(step.Do != ScaleBoard || step.Factor > 0 && step.Factor != 1 && step.Factor <= 1000, key+".factor", "scale_board needs a factor above 0 and up to 1000, other than 1")
	c.Require(step.Do.HitsBoard() || step.Board == nil, key+".board", "only goes with silence_board, garble_board, slip_board and scale_board")
	c.Require(!step.Do.HitsBoard() || step.Board != nil, key, "%s needs a board, such as `board: 0`", step.Do)
	if step.Board != nil {
		yamlfile.Within(c, key+".board", *step.Board, 0, s.Detector.Boards-1)
	}
	c.Require(step.Do != SlipBoard || s.Detector.Boards > 1, key+".do", "a lone board has no other to be out of step with")
	if !step.Do.HitsNodes() {
		c.Require(step.Role == "" && step.Count == 0 && step.Rack == nil && !step.Leader, key, "%s takes no role, count, rack or leader", step.Do)
		return
	}
	if step.Do == Reboot {
		c.Require(step.For > 0, key, "reboot needs `for`, which is the time until the nodes start again")
		c.Require(step.Role != "readout", key+".role", "a readout cannot be drained under beam; `kill` restarts its process")
	}
	if wholeRack := step.Do == Reboot && step.Rack != nil && step.Count == 0; step.Role != "" || !wholeRack {
		yamlfile.OneOf(c, key+".role", step.Role, "readout", "farm", "store", "control", "mover")
	}
	c.Require(step.Count > 0 || c.Lines[key+".count"] == 0, key+".count", "must be at least 1")
	c.Require(!step.Leader || step.Role == "control" || step.Role == "farm", key+".leader", "only control and the farm have a leader")
	c.Require(!step.Leader || step.Count <= 1 && step.Rack == nil, key+".leader", "names one node, so it takes no count or rack")
	c.Require(step.Do != Slow || step.Factor > 1 && step.Factor <= 1000, key+".factor", "slow needs a factor above 1, up to 1000")
	c.Require(step.Do != KillDisk || step.Role == "store", key+".role", "kill_disk is only for stores")
	c.Require(step.Do != CorruptDisk || step.Role != "farm" && step.Role != "mover", key+".role", "a %s node has no data files to corrupt", step.Role)
}
