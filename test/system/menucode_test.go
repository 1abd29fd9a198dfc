package system

import (
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAFileThatNamesNoReleaseNeverUndoesAMend(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.Write("build/notes", "mended")
	s.Do("release put build --name mended")
	text, err := os.ReadFile(s.Path("week1.yaml"))
	s.must(err)
	s.Write("unnamed.yaml", strings.Replace(string(text), "release: week1\n", "", 1))
	s.Write("mended.yaml", "stage2_release: mended\n"+string(text))
	s.Do("menu switch week1.yaml")
	if out := s.Do("menu switch unnamed.yaml"); !strings.Contains(out, "runs release week1") {
		t.Errorf("the switch does not say what it chose: %s", out)
	}
	for _, mend := range []string{"stage2 move --force mended.yaml", "menu switch mended.yaml"} {
		s.Do(mend)
		for _, command := range []string{"menu check", "menu switch", "stage2 move --force"} {
			if out := s.Run(command+" unnamed.yaml --site site.yaml", 1); !strings.Contains(out, "judging with week1 and mended") {
				t.Errorf("after %s, %s gives %s", mend, command, out)
			}
		}
	}
	s.Do("run stop --drain")
}

func TestAStartThatWaitsSaysNothingTwiceAndItsRefusalEditsNoHistogram(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.Do("menu switch week1.yaml")
	s.Do("run stop --drain")
	s.Kill("readout-0")
	s.Write("plotted.yaml", s.Do("menu show")+"\nhistograms: {refused: {of: tagger, x: score, bins: [10, 0, 10]}}\n")
	if out := s.Run("run start --wait 3s --menu plotted.yaml --site site.yaml", 1); strings.Count(out, "runs release week1") != 1 || !strings.Contains(out, "readout-0") {
		t.Errorf("the start says:\n%s", out)
	}
	if shown := s.Do("menu show"); strings.Contains(shown, "refused") {
		t.Errorf("the start was refused, and the menu is now:\n%s", shown)
	}
}
