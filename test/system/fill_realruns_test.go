package system

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAFillIsRefusedOnASiteWithARealRun(t *testing.T) {
	t.Parallel()
	checkFillIsRefused(t, "run stop --drain --dir data")
}

func TestAFillGivesNoCommandToASiteThatIsTakingBeam(t *testing.T) {
	t.Parallel()
	checkFillIsRefused(t, "board mask 3 --dir data")
}

// commandsGiven lists what users have ordered of the site in the folder data.
func commandsGiven(s rig.Scratch) []string {
	return slices.DeleteFunc(strings.Split(s.Run("history --json --dir data", 0), "\n"), func(line string) bool { return !strings.Contains(line, `"who":"operator`) })
}

// checkFillIsRefused starts a real run, gives a further command, and then tries a fill on that site.
func checkFillIsRefused(t *testing.T, command string) {
	s := rig.New(t)
	s.Write("site.yaml", rig.Small)
	up := s.Start("up site.yaml --dir data")
	s.Await(up, "ready: ")
	s.Run("run start --dir data", 0)
	s.Run(command, 0)
	s.Run("stage2 hold --dir data", 0)
	given := commandsGiven(s)
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)

	before := s.Read("data/site.yaml")
	s.Write("frees.yaml", rig.Small+"beam: [{for: 1s}]\ntransfer: {to: [file://"+s.Path("scratch")+"], free: true}")
	if refusal := s.Run("fill frees.yaml --dir data", 1); !strings.Contains(refusal, "run 1, which no fill began") {
		t.Fatal(refusal)
	}
	if after := s.Read("data/site.yaml"); after != before {
		t.Errorf("the refused fill has left its scenario in the site file:\n%s", after)
	}
	up = s.Start("up --dir data")
	s.Await(up, "ready: ")
	if history := commandsGiven(s); len(given) == 0 || !slices.Equal(history, given) {
		t.Errorf("the refused fill has acted on the site:\n%s", history)
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}
