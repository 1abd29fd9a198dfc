package readout

import (
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAnEarlierSyntheticDetectorIsOutdatedIfItPlaysSignalFiles(t *testing.T) {
	earlier := []string{"KESTREL_BOARD_PROGRAM=kestrel detector"}
	for text, outdated := range map[string]bool{"rate: 100\n": false, "signal: [z.lhe]\n": true} {
		p := &boardProgram{}
		p.Site = sitefile.Local(scenario.Default(), t.TempDir()).Site
		p.Site.ScenarioText = text
		if stale := staleSetting(earlier, p.settings()); (stale != "") != outdated {
			t.Errorf("with %q, the stale setting is %q", text, stale)
		}
	}
}
