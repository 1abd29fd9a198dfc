package release

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/sandbox"
)

func TestMain(m *testing.M) {
	sandbox.Main()
	if os.Getenv(holderVariable) != "" {
		mostMappedFiles = 2
	}
	Main()
	m.Run()
}

func compile(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "cc", arguments...).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip("this needs a C compiler")
	}
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func compileLibrary(t *testing.T, folder string, scale int) {
	write(t, folder, "scale.c", fmt.Sprintf("int scale(void) { return %d; }", scale))
	compile(t, "-shared", "-fPIC", "-o", folder+"/libscale.so", folder+"/scale.c")
}

// compileProbe makes a folder with a program, which needs a library from a second folder.
func compileProbe(t *testing.T) (folder, elsewhere string) {
	folder, elsewhere = exampleFolder(t), t.TempDir()
	compileLibrary(t, elsewhere, 7)
	compile(t, "-pthread", "-o", folder+"/probe", "testdata/probe.c", "-L"+elsewhere, "-lscale", "-Wl,--disable-new-dtags,-rpath,"+elsewhere)
	return folder, elsewhere
}

func runProbe(t *testing.T, s *Sealed, folder string, arguments ...string) string {
	t.Helper()
	cmd, err := (&Copy{Contents: s.Contents, Folder: folder, Manifest: &Manifest{Program: "probe"}}).Command(t.Context(), sandbox.Signals{Scoped: sandbox.CanScope()}, nil, arguments...)
	if errors.Is(err, sandbox.ErrUnsupported) {
		t.Skip(err)
	}
	must(t, err)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return string(output)
}

func TestAReleaseKeepsTheLibrariesThatItWasSealedWith(t *testing.T) {
	folder, elsewhere := compileProbe(t)
	s := seal(t, folder)
	copied := unpack(t, s)
	compileLibrary(t, elsewhere, 8)
	if got := runProbe(t, s, copied, "thread", ""); got != "7 done" {
		t.Errorf("after the machine's library had changed, the release printed %q", got)
	}
	if seal(t, folder).Hash() == s.Hash() {
		t.Error("another library gives the same hash")
	}
	must(t, os.Remove(elsewhere+"/libscale.so"))
	if _, err := Seal(t.Context(), folder); err == nil || !strings.Contains(err.Error(), "probe needs libscale.so") {
		t.Errorf("a missing library gave %v", err)
	}
}

func TestAReleaseReachesOnlyItsOwnFiles(t *testing.T) {
	folder, elsewhere := compileProbe(t)
	write(t, elsewhere, "credentials", "secret")
	t.Setenv("SECRET", "secret")
	s := seal(t, folder)
	copied := unpack(t, s)
	for _, action := range []string{"read", "lock"} {
		if got := runProbe(t, s, copied, action, "models/tagger 2.onnx"); got != "done" {
			t.Errorf("to %s its own model is %s", action, got)
		}
	}
	for _, attempt := range [][]string{
		{"read", elsewhere + "/credentials"}, {"read", fmt.Sprintf("/proc/%d/environ", os.Getpid())}, {"chmod", elsewhere + "/credentials"},
		{"write", elsewhere + "/new"}, {"write", copied + "/new"}, {"socket", ""}, {"signal", fmt.Sprint(os.Getpid())}, {"variable", "SECRET"},
	} {
		confined := runProbe(t, s, copied, attempt...)
		free, err := exec.CommandContext(t.Context(), folder+"/probe", attempt...).Output()
		if confined != "refused" || string(free) != "done" {
			t.Errorf("%v is %s in a release, and %s outside one (%v)", attempt, confined, free, err)
		}
	}
}
