package sealing

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestWhatAWorkerHasStartedEndsWithAKilledNode(t *testing.T) {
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
	all, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range all {
		lives := func() bool {
			var command, state string
			stat, _ := os.ReadFile(file)
			_, err := fmt.Sscan(string(stat), new(int), &command, &state)
			return err == nil && command == "("+name+")" && state != "Z"
		}
		for began := time.Now(); lives(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second { // it ends by itself after a minute
				t.Fatal("a process that a worker has started outlives its node")
			}
		}
	}
}
