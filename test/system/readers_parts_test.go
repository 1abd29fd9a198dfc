package system

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestPartsStandForBoardsOnTheSiteAndWithoutIt(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	stop := s.UpWith(strings.Replace(rig.Small, "boards: 24,", "boards: 24, parts: {tracker: 0-19, ecal: 20-21},", 1))
	reference := s.Run("menu show reference", 0)
	if strings.Count(reference, "energy_scale: 1\n") != 1 {
		t.Fatalf("the reference menu is\n%s", reference)
	}
	for file, boards := range map[string]string{"named.yaml": "ecal: 1.1", "numbered.yaml": "20: 1.1, 21: 1.1"} {
		s.Write(file, strings.Replace(reference, "energy_scale: 1\n", "energy_scale: {default: 1, boards: {"+boards+"}}\n", 1))
	}
	if named, numbered := s.Run("menu check named.yaml --dir data", 0), s.Run("menu check numbered.yaml", 0); named != numbered {
		t.Errorf("with a name: %s; with numbers: %s", named, numbered)
	}
	if said := s.Run("board mask ecal,23 --dir data", 0); !strings.Contains(said, "20-21") {
		t.Errorf("the mask says %s", said)
	}
	s.Run("run start --menu named.yaml --dir data", 0)
	s.AwaitRuns("some blocks", func(run model.RunInfo) bool { return run.Blocks > 2 })
	s.Run("run stop --drain --dir data", 0)
	tape := " --run 1 --from file://" + s.NewTape()
	s.Run("transfer --dir data"+strings.Replace(tape, "from", "to", 1), 0)
	s.Run("export --format raw --out raw --dir data", 0)
	onSite := rig.JSONRows[lumi.GoodList](s, "lumi --good --allow unchecked --needs tracker")[0]
	stop()

	good := func(needs string) string { return s.Run("lumi --good --allow unchecked --needs "+needs+tape, 0) }
	if len(onSite[1]) == 0 || !strings.Contains(good("tracker"), fmt.Sprintf("[[0,%d]", onSite[1][0][1])) || strings.Contains(good("tracker,ecal"), "[[") {
		t.Errorf("the tracker has the good blocks %v on the site and %s in the copy; with ecal they are %s", onSite, good("tracker"), good("tracker,ecal"))
	}
	if said := s.Run("lumi --good --needs hcal"+tape, 1); !strings.Contains(said, "it has: ecal, tracker, readout-0 to readout-1") {
		t.Errorf("an unknown part gives %s", said)
	}
	s.Run("export --format parquet --payloads tracker --out tables"+tape, 0)
	if said := s.Run("menu try named.yaml raw --out answers.root", 0); !strings.Contains(said, "rows to answers.root") || s.Read("answers.root") == "" {
		t.Errorf("a trial on the export says %s", said)
	}
}
