package rig

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// buildVersion is a script whose arguments are the commit, an empty folder and the program to write. Of several tests
// that want the same program, the first builds it while the others wait.
const buildVersion = `
exec 9>"$2.lock"
flock 9
[ ! -e "$2" ] || exit 0
git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1"
go -C "$1" build -trimpath -o "$2" ./cmd/kestrel`

// BuildVersion builds an earlier version of Kestrel from this repository's history, and returns the program's path.
// Call it before [New]. CI then builds the program once, ahead of all the sites.
func BuildVersion(t *testing.T, commit string) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil && os.Getenv("CI") == "" {
		t.Skipf("this checkout lacks the history back to %s", commit)
	}
	program := filepath.Join(cmp.Or(os.Getenv("KESTREL_TEST_PROGRAMS"), t.TempDir()), "kestrel-"+commit)
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", buildVersion, commit, t.TempDir(), program).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	return program
}
