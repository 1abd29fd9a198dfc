// Package faults runs the scripts that show Kestrel's open bugs on real processes.
package faults

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var show = flag.Bool("show", false, "run the scripts of the open bugs, which need root")

const (
	coresPerScript = 8
	timeLimit      = 5 * time.Minute
)

// openBugs returns the calls in open.txt: a script's path and its arguments.
func openBugs(t *testing.T) [][]string {
	list, err := os.ReadFile("open.txt")
	if err != nil {
		t.Fatal(err)
	}
	var calls [][]string
	for line := range strings.Lines(string(list)) {
		if call := strings.Fields(line); len(call) > 0 && !strings.HasPrefix(line, "#") {
			calls = append(calls, call)
		}
	}
	return calls
}

func TestEachOpenBugsScriptIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, call := range openBugs(t) {
		if _, err := os.Stat(call[0]); err != nil {
			t.Error(err)
		}
		if !bytes.Contains(readme, []byte("(faults/"+call[0]+")")) {
			t.Errorf("README.md does not link to %s", call[0])
		}
	}
}

// TestOpenBugs is expected to fail. A script depends on real time, so its outcome is reported and fails nothing.
func TestOpenBugs(t *testing.T) {
	if !*show {
		t.Skip("needs -show")
	}
	program := filepath.Join(t.TempDir(), "kestrel")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	free := coreSets(t)
	for _, call := range openBugs(t) {
		t.Run(strings.Join(call, " "), func(t *testing.T) {
			t.Parallel()
			cores := <-free
			defer func() { free <- cores }()
			out, err := run(t, cores, program, call)
			lines := strings.Split(strings.TrimSpace(string(out)), "\n")
			verdict := lines[len(lines)-1]
			switch exit, exited := errors.AsType[*exec.ExitError](err); {
			case err == nil:
				t.Skipf("the bug did NOT show: %s", verdict)
			case exited && exit.ExitCode() == 1:
				t.Skipf("expected failure: %s", verdict)
			default:
				t.Skipf("the case could NOT be made (%v): %s", err, verdict)
			}
		})
	}
}

// coreSets divides the processors into lists for taskset.
func coreSets(t *testing.T) chan string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	sets := make(chan string, allowed.Count())
	var set []string
	for core, left := 0, allowed.Count(); left > 0; core++ {
		if !allowed.IsSet(core) {
			continue
		}
		set, left = append(set, fmt.Sprint(core)), left-1
		if left == 0 || len(set) >= coresPerScript && left >= coresPerScript {
			sets <- strings.Join(set, ",")
			set = nil
		}
	}
	return sets
}

// run calls a script from the project's root. Past the time limit it interrupts the script, which then ends its nodes.
func run(t *testing.T, cores, program string, call []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeLimit)
	defer cancel()
	path := filepath.Join("faults", call[0])
	words := []string{"python3", "-B", path, program}
	switch filepath.Ext(path) {
	case ".sh":
		words = []string{"bash", path, program}
	case ".yaml":
		words = []string{program, "fill", path}
	}
	script := exec.CommandContext(ctx, "taskset", append(append([]string{"-c", cores}, words...), call[1:]...)...)
	script.Dir = ".."
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGINT) }
	script.WaitDelay = 30 * time.Second
	return script.CombinedOutput()
}
