package system

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/test/system/rig"
)

func TestAnExperimentsRunControlFollowsTheAccelerator(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	checkReplies := rig.BuildHelper(t, "test/system/checkreplies")
	s := rig.New(t)
	defer s.UpWith(rig.Small)()
	file, err := sitefile.Load(s.Path("data/site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	control := file.Of(site.Control)[0]
	example, _ := filepath.Abs("../../examples/run-control/follow_accelerator.py")
	down := control.Host + ":1" // stands for a control node that has died
	s.Finish(s.StartAs(python, fmt.Sprint(example, " ", file.Credentials, " 400000 ", down, " ", control.TLSAddr())), 0)

	s.Eventually("all runs drained", func() bool {
		return !slices.ContainsFunc(rig.JSONRows[model.RunInfo](s, "run list"), func(run model.RunInfo) bool { return !run.Drained })
	})
	var numbers []ids.Run
	for _, run := range rig.JSONRows[model.RunInfo](s, "run list") {
		if run.Late { // a starved readout can hear of a stop late, and so give the fill a tail
			continue
		}
		if numbers = append(numbers, run.Number); run.Complete == 0 || run.Complete != run.Blocks || run.Totals.Incomplete > 0 {
			t.Errorf("%+v", run)
		}
		s.Run(fmt.Sprint("audit --dir data --run ", run.Number), 0)
	}
	if !slices.Equal(numbers, []ids.Run{400000, 400001, 400011, 400012}) {
		t.Errorf("the runs are %v", numbers)
	}
	description, _ := filepath.Abs("../../docs/openapi.json")
	s.Finish(s.StartAs(checkReplies, fmt.Sprint(description, " ", file.Credentials, " ", control.TLSAddr())), 0)
}
