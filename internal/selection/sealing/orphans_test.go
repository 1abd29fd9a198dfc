package sealing

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugWhatAWorkerHasStartedOutlivesAKilledNode(t *testing.T) {
	const variable = "KESTREL_TEST_ORPHAN"
	if name := os.Getenv(variable); name != "" {
		r := newRig(t)
		m := r.onRare(fmt.Sprintf(`prctl(PR_SET_NAME, "%s"); if (!fork()) sleep(60), _exit(0); prctl(PR_SET_NAME, "worker")`, name))
		eventually(t, "a worker started a process, and lived", func() bool { return r.decide(m, rare) == parcel.Saved })
		must(t, unix.Kill(os.Getpid(), unix.SIGKILL))
	}
	name, folder := fmt.Sprint("left", os.Getpid()), t.TempDir()
	node := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	node.Env = append(os.Environ(), variable+"="+name, "TMPDIR="+folder)
	if err := node.Run(); !strings.Contains(fmt.Sprint(err), "killed") {
		t.Fatal("the node ended with", err)
	}
	must(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o700) // so that the node's copies can be removed
	}))
	left := false
	all, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range all {
		var pid int
		var command, state string
		stat, _ := os.ReadFile(file)
		if _, err := fmt.Sscan(string(stat), &pid, &command, &state); err == nil && command == "("+name+")" && state != "Z" {
			left = unix.Kill(pid, unix.SIGKILL) == nil || left
		}
	}
	openbug.Expect(t, left, "H4: a process that a worker has started outlives a node that is killed")
}
