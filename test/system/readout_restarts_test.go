package system

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/test/system/rig"
)

// Every readout is killed, the dispatcher's included, while the farm is behind.
func TestKilledReadoutsLoseNothing(t *testing.T) {
	rig.AlsoOnDisk(t)
	for way, lanes := range map[string]string{"ring": "0", "tcp": "3"} {
		t.Run(way, func(t *testing.T) {
			t.Setenv("KESTREL_DETECTOR_TCP", lanes)
			s := rig.New(t)
			s.Write("s.yaml", rig.Small+`beam: [{for: 4s}]
steps:
  - {at: 500ms, do: pause, role: farm, count: 2, for: 1500ms}
  - {at: 1300ms, do: kill, role: readout, count: 2, for: 300ms}
  - {at: 2500ms, do: wipe, role: readout, count: 1, for: 300ms}
`)
			s.Run("fill s.yaml --report r.json", 0)
			if r := s.Report("r.json"); r.Events != 800 || r.Incomplete+r.DeadTimeEvents > 0 || r.Saved == 0 || r.CPUS["generator"] == 0 {
				t.Errorf("%+v", r)
			}
		})
	}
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
	s := rig.New(t)
	buildDriver(s, example)
	h := s.StartByHand("board_program: [./feeder]\nboards: 24\nevent_bytes: 8000\nrate: 1000\nreadout_buffer: 2m\nblock: 500ms\n")
	h.Run("run start --boards --menu reference --wait 2m --site site.yaml", 0)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		for _, n := range h.Of(site.Readout) {
			h.AwaitMore()
			h.Signal(h.Programs[n.Name()], signal)
			_ = h.Programs[n.Name()].Wait()
			h.StartNode(n)
		}
	}
	h.AwaitCaughtUp()
	h.Run("run next --site site.yaml", 0)
	h.Eventually("a block of the next run", func() bool { runs := h.Runs(); return len(runs) == 2 && min(runs[0].Complete, runs[1].Complete) > 0 })
	h.Run("run stop --site site.yaml", 0)
	h.Eventually("both runs drained", func() bool { runs := h.Runs(); return runs[0].Drained && runs[1].Drained })
	var end uint64
	for _, run := range h.Runs() {
		first := end
		end = run.IDs.End
		if n := run.IDs.Len(); run.IDs.First != first || n != 500*uint64(run.Complete) || run.Totals.Incomplete+run.Totals.DeadTime > 0 {
			t.Errorf("%+v", run)
		}
	}
	h.KillAll()
}

// The spare has neither the memory nor the disk of the readout, which dies while the farm is behind.
func TestASpareIsSentAgainWhatWasNotReleased(t *testing.T) {
	t.Parallel()
	h := rig.New(t).StartByHand("board_program: none\nscenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms, readout_buffer: 2m}\n")
	lost := h.Of(site.Readout)[0]
	spare := lost.Host[:strings.LastIndex(lost.Host, ".")] + ".250"
	for _, n := range h.Of(site.Readout) {
		feeder := fmt.Sprintf("detector --site site.yaml --index %d --tcp 2", n.Index)
		if n == lost {
			feeder += " --spare " + spare
		}
		h.Programs[feeder] = h.Start(feeder)
		h.Await(h.Programs[feeder], "connected")
	}
	h.Run("run start --boards --wait 2m --site site.yaml", 0)
	h.AwaitMore()
	for _, n := range h.Of(site.Farm) {
		h.Signal(h.Programs[n.Name()], syscall.SIGSTOP)
	}
	before := h.Runs()[0].Blocks
	h.Eventually("two blocks that no farm node has fetched", func() bool { return h.Runs()[0].Blocks > before+2 })
	h.Signal(h.Programs[lost.Name()], syscall.SIGKILL)
	h.Programs["spare"] = h.Start("readout --index 0 --site site.yaml --dir spare --host " + spare)
	for _, n := range h.Of(site.Farm) {
		h.Signal(h.Programs[n.Name()], syscall.SIGCONT)
	}
	h.AwaitCaughtUp()
	h.Run("run stop --site site.yaml", 0)
	h.Eventually("the run drained", func() bool { return h.Runs()[0].Drained })
	if run := h.Runs()[0]; run.IDs.Len() < 300 || run.IDs.Len() != 100*uint64(run.Complete) || run.Totals.Incomplete+run.Totals.DeadTime > 0 {
		t.Errorf("%+v\n%s", run, h.Run("decisions --site site.yaml", 0))
	}
	h.KillAll()
}

// With its folder still there, nothing tells the detector that the site is gone but time.
func TestTheSyntheticDetectorEndsWhenItsWholeSiteIsKilled(t *testing.T) {
	t.Parallel()
	h := rig.New(t).StartByHand("scenario: {rate: 200, detector: {boards: 24, event_bytes: 8000}, block: 500ms}\n")
	h.Run("run start --wait 2m --site site.yaml", 0)
	h.AwaitMore()
	h.KillAll()
	if len(h.States()) == 0 {
		t.Error("the detector ended with its readout")
	}
	h.AwaitNoProcess()
}
