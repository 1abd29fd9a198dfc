package fill

import (
	"time"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// Demonstration is a fill of under a minute, sized to this machine, in which a
// farm node is killed and another hangs. It needs no privilege.
func Demonstration() scenario.Scenario {
	sc := launch.Modest("demonstration", launch.Cores(), launch.AvailableMemory())
	full := 1.0
	sc.Beam = []profile.Phase{{For: 2 * time.Second, Rate: 0.1, To: &full}, {For: 14 * time.Second, Rate: 1}}
	sc.Steps = []scenario.Step{
		{At: 4 * time.Second, Do: scenario.Kill, Role: "farm", For: 3 * time.Second},
		{At: 8 * time.Second, Do: scenario.SwitchMenu},
		{At: 11 * time.Second, Do: scenario.Pause, Role: "farm", For: 3 * time.Second},
	}
	return sc
}
