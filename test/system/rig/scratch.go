package rig

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/harness/fill"
)

// scratchVariable holds the folder of the test that started a process. The process's children inherit it.
const scratchVariable = "KESTREL_TEST_SCRATCH"

// Scratch is a test's working folder. The test fails if a process that was started in it outlives the test.
type Scratch struct {
	*testing.T
	Dir string
	Env []string // for the programs that it starts
}

// New makes a working folder. Call it, or [StartMachines], in each test or subtest that starts a site: CI gives each
// caller cores of its own.
func New(t *testing.T) Scratch {
	stopIfListing(t)
	s := Scratch{T: t, Dir: t.TempDir()}
	if err := os.Mkdir(s.Path("tmp"), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.keepIfFailed)
	t.Cleanup(s.AwaitNoProcess)
	return s
}

// Path returns the absolute path of a file in the folder.
func (s Scratch) Path(name string) string { return filepath.Join(s.Dir, name) }

// Write writes a file in the folder.
func (s Scratch) Write(name, text string) {
	s.Helper()
	if err := os.WriteFile(s.Path(name), []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
}

// Read returns the text of a file in the folder.
func (s Scratch) Read(name string) string {
	s.Helper()
	text, err := os.ReadFile(s.Path(name))
	if err != nil {
		s.Fatal(err)
	}
	return string(text)
}

// Report reads a file that `kestrel fill --report` wrote.
func (s Scratch) Report(name string) (report fill.Report) {
	s.Helper()
	text, err := os.ReadFile(s.Path(name))
	if err == nil {
		err = json.Unmarshal(text, &report)
	}
	if err != nil {
		s.Fatal(err)
	}
	return report
}

// NewTape makes a folder for transferred runs. The scratch folder may be in memory, and runs are freed only to a disk.
func (s Scratch) NewTape() string {
	s.Helper()
	tape, err := os.MkdirTemp("/var/tmp", "kestrel-tape-")
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = os.RemoveAll(tape) })
	return tape
}

// Owns reports whether a process was started in this folder, or descends from one that was.
func (s Scratch) Owns(proc procfs.Proc) bool {
	environment, _ := proc.Environ() // it may have ended
	return slices.Contains(environment, scratchVariable+"="+s.Dir)
}

// States returns the state of each living process that the folder owns, such as "T" for one that is stopped.
func (s Scratch) States() (states []string) {
	all, err := procfs.AllProcs()
	if err != nil {
		s.Fatal(err)
	}
	for _, proc := range all {
		if s.Owns(proc) {
			if stat, err := proc.Stat(); err == nil {
				states = append(states, stat.State)
			}
		}
	}
	return states
}

// AwaitNoProcess waits until every process that the folder owns has ended.
func (s Scratch) AwaitNoProcess() {
	s.Eventually("every process gone", func() bool { return len(s.States()) == 0 })
}

// Eventually waits until a condition holds, and fails the test if that takes more than two minutes.
func (s Scratch) Eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("never saw %s", what)
		}
	}
}
