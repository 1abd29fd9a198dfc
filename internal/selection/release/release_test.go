package release

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, folder, name, text string) {
	t.Helper()
	place := filepath.Join(folder, name)
	must(t, os.MkdirAll(filepath.Dir(place), 0o755))
	must(t, os.RemoveAll(place))
	must(t, os.WriteFile(place, []byte(text), 0o644))
}

func exampleFolder(t *testing.T) string {
	folder := t.TempDir()
	write(t, folder, "models/tagger 2.onnx", "foo")
	write(t, folder, "empty", "")
	return folder
}

func seal(t *testing.T, folder string) *Sealed {
	t.Helper()
	s, err := Seal(t.Context(), folder)
	must(t, err)
	return s
}

func unpack(t *testing.T, s *Sealed) string {
	t.Helper()
	folder := filepath.Join(t.TempDir(), "copy")
	must(t, s.Unpack(t.Context(), folder, s.Open))
	return folder
}

var changes = map[string]func(t *testing.T, folder string){
	"a changed byte": func(t *testing.T, folder string) { write(t, folder, "models/tagger 2.onnx", "fox") },
	"an added byte":  func(t *testing.T, folder string) { write(t, folder, "models/tagger 2.onnx", "food") },
	"an added file":  func(t *testing.T, folder string) { write(t, folder, "models/more", "") },
	"a removed file": func(t *testing.T, folder string) { must(t, os.Remove(folder+"/empty")) },
	"a renamed file": func(t *testing.T, folder string) { must(t, os.Rename(folder+"/empty", folder+"/void")) },
	"another mode":   func(t *testing.T, folder string) { must(t, os.Chmod(folder+"/empty", 0o755)) },
}

func TestTheStoredFormIsFixed(t *testing.T) {
	const want = "kestrel release 1\n" +
		"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855 0 - empty\n" +
		"2c26b46b68ffc68ff99b453c1d30413413422d706483bfa0f98a5e886266e7ae 3 - models/tagger 2.onnx\n"
	s := seal(t, exampleFolder(t))
	if got, err := Decode([]byte(want), s.Hash()); err != nil || !slices.Equal(got, s.Contents) {
		t.Errorf("decoded %v, %v, where the stored form is\n%s", got, err, s.Encode())
	}
	if _, err := Decode([]byte(strings.Replace(want, " 3 ", " 4 ", 1)), s.Hash()); !errors.Is(err, ErrDamaged) {
		t.Errorf("a changed list gave %v", err)
	}
}

func TestEveryChangeGivesAnotherHashAndSpoilsACopy(t *testing.T) {
	original := seal(t, exampleFolder(t))
	for name, change := range changes {
		folder := unpack(t, original)
		if must(t, original.Verify(t.Context(), folder)); seal(t, folder).Hash() != original.Hash() {
			t.Fatal("a copy has another hash")
		}
		change(t, folder)
		if seal(t, folder).Hash() == original.Hash() {
			t.Errorf("%s leaves the hash as it was", name)
		}
		if err := original.Verify(t.Context(), folder); !errors.Is(err, ErrDamaged) {
			t.Errorf("a copy with %s gave %v", name, err)
		}
	}
}

func TestAFileThatChangesAfterSealingLeavesNoCopy(t *testing.T) {
	folder, parent := exampleFolder(t), t.TempDir()
	s := seal(t, folder)
	changes["a changed byte"](t, folder)
	err := s.Unpack(t.Context(), parent+"/copy", s.Open)
	if left, _ := os.ReadDir(parent); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "tagger 2.onnx") || len(left) > 0 {
		t.Errorf("got %v, and %v is left", err, left)
	}
}

func TestALinkInsideTheFolderIsACopy(t *testing.T) {
	linked, copied := exampleFolder(t), exampleFolder(t)
	must(t, os.Symlink("models", linked+"/current"))
	write(t, copied, "current/tagger 2.onnx", "foo")
	if a, b := seal(t, linked), seal(t, copied); a.Hash() != b.Hash() {
		t.Errorf("with a link:\n%swith a copy:\n%s", a.Encode(), b.Encode())
	}
}

func TestWhatCannotBeSealedIsNamed(t *testing.T) {
	for want, add := range map[string]func(folder string) error{
		"outside the release":  func(folder string) error { return os.Symlink(exampleFolder(t), folder+"/x") },
		"that contains it":     func(folder string) error { return os.Symlink("..", folder+"/models/x") },
		"x: lstat":             func(folder string) error { return os.Symlink("nothing", folder+"/x") },
		"not an ordinary file": func(folder string) error { return syscall.Mkfifo(folder+"/x", 0o600) },
		"control characters":   func(folder string) error { return os.WriteFile(folder+"/a\nb", nil, 0o600) },
		"another name":         func(folder string) error { return os.Mkdir(folder+"/"+libraryFolder, 0o700) },
		"over 16 GiB":          func(folder string) error { return os.Truncate(folder+"/empty", MaxBytes) },
	} {
		folder := exampleFolder(t)
		must(t, add(folder))
		if _, err := Seal(t.Context(), folder); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAStoredPathThatLeavesTheReleaseIsRefused(t *testing.T) {
	for _, path := range []string{"../x", "/x", "a/../../x", "."} {
		c := Contents{{Path: path, Hash: "0"}}
		if _, err := Decode(c.Encode(), c.Hash()); err == nil || !strings.Contains(err.Error(), "inside the release") {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
