package system

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/test/system/rig"
)

const ownBoards = "boards: 24\nevent_bytes: 8000\nrate: 1000\nreadout_buffer: 2m\nblock: 500ms\n"

func buildDriver(s rig.Scratch, example string) {
	s.Helper()
	if out, err := exec.Command("cc", "-O2", "-Wall", "-Wextra", "-Werror", "-o", s.Path("feeder"), "../../examples/"+example+"/feeder.c").CombinedOutput(); err != nil {
		s.Fatalf("cc: %v\n%s", err, out)
	}
	s.Write("m.yaml", "name: m\nstreams: {physics: {priority: protected}}\nlines: [{name: l, stream: physics, sample: 100}]\n")
}

func TestABoardProgramWithOldCablingIsReplacedBeforeARun(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	buildDriver(s, "c-feeder")
	h := s.StartByHand("board_program: [./feeder]\n" + ownBoards)
	take := func(run int) {
		h.Run("run start --menu m.yaml --wait 2m --site site.yaml", 0)
		h.AwaitMore()
		h.Run("run stop --site site.yaml", 0)
		h.Eventually("the run drained", func() bool { return h.Runs()[run].Drained })
		if totals := h.Runs()[run].Totals; totals.Incomplete+totals.DeadTime > 0 || totals.Saved == 0 {
			t.Errorf("%+v", totals)
		}
	}
	take(0)
	text, err := os.ReadFile(s.Path("site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	s.Write("site.yaml", strings.Replace(string(text), "boards: 24", "boards: 27", 1))
	for _, n := range h.Nodes {
		h.Signal(h.Programs[n.Name()], syscall.SIGTERM)
		_ = h.Programs[n.Name()].Wait()
	}
	for _, n := range h.Nodes {
		h.StartNode(n)
	}
	take(1)
	h.KillAll()
}

func TestARunIsRefusedWithItsBoardProgramsCause(t *testing.T) {
	t.Parallel()
	for cause, script := range map[string]string{
		"exit status 3: no card in slot 4": "echo 'no card in slot 4' >&2; exit 3",
		"feeds 11 of its 12 boards":        "KESTREL_BOARDS=11 exec %s",
		"this readout has 12 from":         "KESTREL_BOARDS=13 exec %s",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			s := rig.New(t)
			buildDriver(s, "c-feeder")
			s.Write("start.sh", strings.ReplaceAll(script, "%s", s.Path("feeder")))
			h := s.StartByHand(fmt.Sprintf("board_program: [sh, %q]\n%s", s.Path("start.sh"), ownBoards))
			// The wait is longer than any program of these tests may run.
			if out := h.Run("run start --menu m.yaml --wait 1h --site site.yaml", 1); !strings.Contains(out, cause) || !strings.Contains(out, string(site.Readout)) {
				t.Error(out)
			}
			h.KillAll()
		})
	}
}

func TestAFillThatTheSyntheticDetectorRefusesEndsWithTheCause(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("s.yaml", strings.Replace(rig.Small, "{boards: 24, event_bytes: 8000}", "{boards: 11, event_bytes: 616, hot_boards: {fraction: 0}}", 1))
	if out := s.Run("fill s.yaml", 1); !strings.Contains(out, "cannot take a run") || !strings.Contains(out, "detector.") {
		t.Error(out)
	}
}
