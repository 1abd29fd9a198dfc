package destination

import (
	"errors"
	"os"
	"testing"
)

func TestABareMountPointGetsNoFolderAndNoNote(t *testing.T) {
	dir := t.TempDir() + "/tape"
	url := Folder(dir).URL()
	mark, err := Mark(t.Context(), url, Turn{})
	if err := errors.Join(err, os.Rename(dir, dir+"-disk"), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	_, locking := LockBeside(t.Context(), mark, Folder(dir+"/run-1"), Turn{})
	for _, err := range []error{locking, LeaveNote(t.Context(), url, mark, "lost", ""), RemoveNotes(t.Context(), url, mark, Turn{}, "lost")} {
		if names, _ := os.ReadDir(dir); !errors.Is(err, ErrStrange) || len(names) > 0 {
			t.Errorf("%v, and it has %v", err, names)
		}
	}
}
