package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site/scenario"
)

func TestNoticesCoverEveryModuleInTheProgram(t *testing.T) {
	notices, err := exec.Command("./notices").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %.500s", err, notices[max(0, len(notices)-500):])
	}
	modules, err := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}}@{{end}}{{end}}", "../cmd/kestrel").Output()
	if err != nil || len(modules) == 0 {
		t.Fatal("no modules:", err)
	}
	for module := range strings.FieldsSeq(string(modules) + " Go") {
		if !strings.Contains(string(notices), "==== "+module) {
			t.Errorf("no notice of %s", module)
		}
	}
}

// settings reads a unit's keys.
func settings(t *testing.T, unit string) map[string]string {
	text, err := os.ReadFile(unit)
	if err != nil {
		t.Fatal(err)
	}
	keys := map[string]string{}
	for _, setting := range regexp.MustCompile(`(?m)^(\w+)=(.*)$`).FindAllStringSubmatch(string(text), -1) {
		keys[setting[1]] = setting[2]
	}
	return keys
}

// time-sync.target by itself is reached as soon as the time service has started, and with
// systemd-time-wait-sync.service it is never reached while the time server is down.
func TestUnitsWaitUntilTheClockIsSetButNotForEver(t *testing.T) {
	for _, unit := range []string{"kestrel.service", "kestrel-farm@.service", "kestrel-readout@.service"} {
		for _, key := range []string{"Wants", "After"} {
			if units := settings(t, unit)[key]; !strings.Contains(units, "kestrel-clock.service") || strings.Contains(units, "time-") {
				t.Errorf("%s has %s=%s", unit, key, units)
			}
		}
	}
	clock := settings(t, "kestrel-clock.service")
	bounded := regexp.MustCompile(`^-\S*timeout \d+ \S*systemd-time-wait-sync$`).MatchString(clock["ExecStart"])
	if !bounded || clock["Type"] != "oneshot" || clock["RemainAfterExit"] != "yes" {
		t.Errorf("the wait for the clock is %v", clock)
	}
}

// Any other KillMode ends the unit's whole control group, which setsid does not leave.
func TestUnitsThatRunAReadoutLeaveItsBoardProgramAloneAndRestartItInTime(t *testing.T) {
	for _, unit := range []string{"kestrel.service", "kestrel-readout@.service"} {
		keys := settings(t, unit)
		pause, err := time.ParseDuration(keys["RestartSec"])
		if keys["KillMode"] != "process" || keys["PrivateTmp"] != "" || err != nil || pause > scenario.Default().ReadoutBuffer/10 {
			t.Errorf("%s has %v", unit, keys)
		}
	}
}

func TestTheServiceCanKeepNotesOutsideTheSitesFolder(t *testing.T) {
	for _, name := range []string{"kestrel.service", "kestrel-farm@.service"} {
		if unit := settings(t, name); !strings.HasSuffix(unit["Environment"], "KESTREL_NOTES=%S/kestrel-notes") || !strings.Contains(unit["StateDirectory"], " kestrel-notes") {
			t.Errorf("%s has %v", name, unit)
		}
	}
}
