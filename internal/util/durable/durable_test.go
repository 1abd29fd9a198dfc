package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsReplacedWholeInFoldersMadeForIt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(dir, "file")
	if err := errors.Join(MakeDir(dir+"/", 0o700), MakeDir(dir, 0o700), WriteFile(path, []byte("the old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Link(path, path+".old"), WriteFile(path, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{path: "new", path + ".old": "the old"} {
		if got, err := os.ReadFile(name); string(got) != want {
			t.Errorf("%s has %q, %v", name, got, err)
		}
	}
	if MakeDir(filepath.Join(path, "below"), 0o700) == nil {
		t.Error("made a folder inside a file")
	}
}
