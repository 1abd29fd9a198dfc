package rig

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// buildOnce is a script whose arguments are a commit, patch or package, an empty folder and the program to write. The %s
// is the commands that build it. Of several tests that want the same program, the first builds it while the others wait.
const buildOnce = `
exec 9>"$2.lock"
flock 9
[ ! -e "$2" ] || exit 0
cd "$(dirname "$(go env GOMOD)")"
%s`

// buildCopy builds Kestrel from the source that has been put into the empty folder.
const buildCopy = `
go -C "$1" build -trimpath -o "$2" ./cmd/kestrel`

// BuildVersion builds an earlier version of Kestrel from this repository's history, and returns the program's path.
// Call it before [New]. CI then builds the program once, ahead of all the sites.
func BuildVersion(t *testing.T, commit string) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil && os.Getenv("CI") == "" {
		t.Skipf("this checkout lacks the history back to %s", commit)
	}
	return build(t, commit, `git archive "$0" | tar -x -C "$1"`+buildCopy)
}

// BuildPatched is like [BuildVersion], for a copy of this checkout to which a patch has been applied. It needs no history.
func BuildPatched(t *testing.T, patch string) string {
	t.Helper()
	if _, err := exec.LookPath("git"); err != nil && os.Getenv("CI") == "" {
		t.Skip("git is needed to apply the patch")
	}
	patch, err := filepath.Abs(patch)
	if err != nil {
		t.Fatal(err)
	}
	return build(t, patch, `
go list -deps -f '{{if .Module}}{{if .Module.Main}}{{.ImportPath}}{{end}}{{end}}' ./cmd/kestrel | cut -d/ -f3 | sort -u | xargs cp -R -t "$1" go.mod go.sum
GIT_CEILING_DIRECTORIES="$(dirname "$1")" git -C "$1" apply --unidiff-zero "$0"`+buildCopy)
}

// BuildHelper is like [BuildVersion], for another program of this checkout, whose folder is relative to the repository's root.
func BuildHelper(t *testing.T, folder string) string {
	t.Helper()
	return build(t, folder, `go build -o "$2" "./$0"`)
}

func build(t *testing.T, from, commands string) string {
	t.Helper()
	program := filepath.Join(cmp.Or(os.Getenv("KESTREL_TEST_PROGRAMS"), t.TempDir()), "kestrel-"+filepath.Base(from))
	script := fmt.Sprintf(buildOnce, commands)
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, from, t.TempDir(), program).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", from, err, output)
	}
	return program
}
