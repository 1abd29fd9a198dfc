package deploy

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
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

// time-sync.target by itself is reached as soon as the time service has started.
func TestUnitsWaitUntilTheClockIsSet(t *testing.T) {
	for _, unit := range []string{"kestrel.service", "kestrel-farm@.service"} {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range []string{"Wants", "After"} {
			if !regexp.MustCompile(`(?m)^` + key + `=.*systemd-time-wait-sync.service`).Match(text) {
				t.Errorf("%s has no %s on the service that waits for the clock", unit, key)
			}
		}
	}
}
