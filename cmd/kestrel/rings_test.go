package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// Every readout is killed, the dispatcher's included, while the farm is behind.
func TestKilledReadoutsLoseNothing(t *testing.T) {
	for way, lanes := range map[string]string{"ring": "0", "tcp": "3"} {
		t.Run(way, func(t *testing.T) {
			t.Setenv("KESTREL_DETECTOR_TCP", lanes)
			s := newScratch(t)
			s.write("s.yaml", small+`beam: [{for: 4s}]
steps:
  - {at: 500ms, do: pause, role: farm, count: 2, for: 1500ms}
  - {at: 1300ms, do: kill, role: readout, count: 2, for: 300ms}
  - {at: 2500ms, do: wipe, role: readout, count: 1, for: 300ms}
`)
			s.run("fill s.yaml --report r.json", 0)
			if r := s.report("r.json"); r.Events != 800 || r.Incomplete+r.DeadTimeEvents > 0 || r.Saved == 0 || r.CPUS["generator"] == 0 {
				t.Errorf("%+v", r)
			}
		})
	}
}

// handSite is a site whose nodes are started one by one, as on separate machines.
type handSite struct {
	scratch
	*site.Site
	nodes map[string]*program
}

func (s scratch) startByHand(keys string) handSite {
	local := sitefile.Local(smallScenario(s.T), s.dir)
	text := keys
	for _, role := range site.Roles {
		var hosts []string
		for _, n := range local.Of(role) {
			hosts = append(hosts, n.Host)
		}
		text += fmt.Sprintf("%s: [%s]\n", role, strings.Join(hosts, ", "))
	}
	s.write("site.yaml", text)
	s.run("site init site.yaml", 0)
	h := handSite{s, local.Site, map[string]*program{}}
	for _, n := range local.Nodes {
		h.startNode(n)
	}
	return h
}

func (h handSite) startNode(n site.Node) {
	h.nodes[n.Name()] = h.start(fmt.Sprintf("%s --index %d --site site.yaml", n.Role, n.Index))
}

func (h handSite) runs() (runs []model.RunInfo) {
	for line := range strings.Lines(h.run("run list --json --site site.yaml", 0)) {
		var run model.RunInfo
		if err := json.Unmarshal([]byte(line), &run); err != nil {
			h.Fatal(err)
		}
		runs = append(runs, run)
	}
	return runs
}

// awaitMore returns once another block is complete.
func (h handSite) awaitMore() {
	complete := func() (blocks uint64) {
		for _, run := range h.runs() {
			blocks += uint64(run.Complete)
		}
		return blocks
	}
	before := complete()
	h.eventually("another complete block", func() bool { return complete() > before })
}

// awaitCaughtUp returns once the block that run 1 is now taking is complete, or a later one. A readout that
// comes back only after a stop may be fed past it, and the others have no part of those events.
func (h handSite) awaitCaughtUp() {
	run := h.runs()[0]
	now := uint64(time.Since(run.Start) / run.Block)
	h.eventually("every readout caught up", func() bool { return h.runs()[0].Complete > now })
}

// The driver is written in C. It goes through a kill and an upgrade of each readout, and
// a change of run. The site is then killed, and the scratch folder sees that it ends too.
func TestADriverInCFeedsThroughRestartsAndAChangeOfRun(t *testing.T) {
	t.Parallel()
	for _, example := range []string{"ring-feeder", "c-feeder"} {
		t.Run(example, func(t *testing.T) { feedThroughRestarts(t, example) })
	}
}

func feedThroughRestarts(t *testing.T, example string) {
	t.Parallel()
	s := newScratch(t)
	s.buildDriver(example)
	h := s.startByHand("board_program: [./feeder]\nboards: 24\nevent_bytes: 8000\nrate: 1000\nreadout_buffer: 2m\nblock: 500ms\n")
	h.run("run start --boards --menu reference --wait 2m --site site.yaml", 0)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		for _, n := range h.Of(site.Readout) {
			h.awaitMore()
			h.signal(h.nodes[n.Name()], signal)
			_ = h.nodes[n.Name()].Wait()
			h.startNode(n)
		}
	}
	h.awaitCaughtUp()
	h.run("run next --site site.yaml", 0)
	h.eventually("a block of the next run", func() bool { runs := h.runs(); return len(runs) == 2 && min(runs[0].Complete, runs[1].Complete) > 0 })
	h.run("run stop --site site.yaml", 0)
	h.eventually("both runs drained", func() bool { runs := h.runs(); return runs[0].Drained && runs[1].Drained })
	var end uint64
	for _, run := range h.runs() {
		first := end
		end = run.IDs.End
		if n := run.IDs.Len(); run.IDs.First != first || n != 500*uint64(run.Complete) || run.Totals.Incomplete+run.Totals.DeadTime > 0 {
			t.Errorf("%+v", run)
		}
	}
	h.killAll()
}

// The spare has neither the memory nor the disk of the readout, which dies while the farm is behind.
func TestASpareIsSentAgainWhatWasNotReleased(t *testing.T) {
	t.Parallel()
	h := newScratch(t).startByHand("board_program: none\nscenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms, readout_buffer: 2m}\n")
	lost := h.Of(site.Readout)[0]
	spare := lost.Host[:strings.LastIndex(lost.Host, ".")] + ".250"
	for _, n := range h.Of(site.Readout) {
		feeder := fmt.Sprintf("detector --site site.yaml --index %d --tcp 2", n.Index)
		if n == lost {
			feeder += " --spare " + spare
		}
		h.nodes[feeder] = h.start(feeder)
		h.await(h.nodes[feeder], "connected")
	}
	h.run("run start --boards --wait 2m --site site.yaml", 0)
	h.awaitMore()
	for _, n := range h.Of(site.Farm) {
		h.signal(h.nodes[n.Name()], syscall.SIGSTOP)
	}
	before := h.runs()[0].Blocks
	h.eventually("two blocks that no farm node has fetched", func() bool { return h.runs()[0].Blocks > before+2 })
	h.signal(h.nodes[lost.Name()], syscall.SIGKILL)
	h.nodes["spare"] = h.start("readout --index 0 --site site.yaml --dir spare --host " + spare)
	for _, n := range h.Of(site.Farm) {
		h.signal(h.nodes[n.Name()], syscall.SIGCONT)
	}
	h.awaitCaughtUp()
	h.run("run stop --site site.yaml", 0)
	h.eventually("the run drained", func() bool { return h.runs()[0].Drained })
	if run := h.runs()[0]; run.IDs.Len() < 300 || run.IDs.Len() != 100*uint64(run.Complete) || run.Totals.Incomplete+run.Totals.DeadTime > 0 {
		t.Errorf("%+v\n%s", run, h.run("decisions --site site.yaml", 0))
	}
	h.killAll()
}

func (h handSite) killAll() {
	for _, p := range h.nodes {
		_ = p.Process.Kill() // it may have been killed before
		_ = p.Wait()
	}
}

func smallScenario(t *testing.T) scenario.Scenario {
	sc, err := scenario.Parse("small", []byte(small))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

// With its folder still there, nothing tells the detector that the site is gone but time.
func TestTheSyntheticDetectorEndsWhenItsWholeSiteIsKilled(t *testing.T) {
	t.Parallel()
	h := newScratch(t).startByHand("scenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms}\n")
	h.run("run start --wait 2m --site site.yaml", 0)
	h.awaitMore()
	h.killAll()
	if len(h.states()) == 0 {
		t.Error("the detector ended with its readout")
	}
	h.awaitNoProcess()
}
