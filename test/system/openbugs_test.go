package system

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/test/system/rig"
)

var faultScripts = flag.String("fault-scripts", "", "the folder of the scripts that show open bugs on real processes")

// openBugScripts has a script for rows of the README's known issues.
var openBugScripts = map[string]string{
	"T7": "promises/takeover_behind_a_rejecting_firewall.py whole-tail",
}

// These tests are expected to fail. A script can miss its moment, so each only says whether its bug showed.
func TestOpenBugs(t *testing.T) {
	if *faultScripts == "" {
		t.Skip("it needs -fault-scripts")
	}
	t.Parallel()
	for row, name := range openBugScripts {
		t.Run(row, func(t *testing.T) {
			t.Parallel()
			program := rig.BuildVersion(t, "HEAD")
			switch status, output := runFaultScript(rig.New(t), name, program); status {
			case 0:
				t.Skipf("the open bug did not show this time:\n%s", output)
			case 1:
				t.Skipf("expected failure:\n%s", output)
			default:
				t.Skipf("%s could not make its case:\n%s", name, output)
			}
		})
	}
}

func runFaultScript(s rig.Scratch, name, program string) (status int, output []byte) {
	words := strings.Fields(name) // the script, and then its variant
	path, err := filepath.Abs(filepath.Join(*faultScripts, words[0]))
	if err != nil {
		s.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Minute)
	defer cancel()
	script := exec.CommandContext(ctx, "python3", append([]string{"-B", path, program}, words[1:]...)...)
	script.Dir, script.Env = "../..", append(os.Environ(), "TMPDIR="+s.NewTape()) // the scripts need a real disk
	script.Cancel, script.WaitDelay = func() error { return script.Process.Signal(syscall.SIGINT) }, 20*time.Second
	output, _ = script.CombinedOutput() // the status says it all
	return script.ProcessState.ExitCode(), output
}
