package system

import (
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAFillIsRefusedOnASiteWithARealRun(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("site.yaml", rig.Small)
	up := s.Start("up site.yaml --dir data")
	s.Await(up, "ready: ")
	s.Run("run start --dir data", 0)
	s.Run("run stop --drain --dir data", 0)
	s.Run("stage2 hold --dir data", 0)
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
	if history := s.Run("history --dir data", 0); strings.Contains(history, "stage2 resume") || strings.Contains(history, "scratch") {
		t.Errorf("the refused fill has acted on the site:\n%s", history)
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}
