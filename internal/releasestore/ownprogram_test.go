package releasestore

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/selection/release"
)

func TestOnlyThisVeryProgramCountsAsTheRunningOne(t *testing.T) {
	executable, _ := os.Executable() // if this fails, so does the sealing
	own, err := release.SealProgram(t.Context(), executable, "program")
	if err == nil {
		err = own.Complete([]byte("manifest"), []byte("sample"))
	}
	if err != nil {
		t.Fatal(err)
	}
	plain, preloading := &release.Manifest{Program: "program"}, &release.Manifest{Program: "program", Environment: []string{"LD_PRELOAD=./.sample"}}
	if !isRunningProgram(t.Context(), &release.Copy{Contents: own.Contents, Manifest: plain}) {
		t.Error("the program does not recognise itself")
	}
	for name, other := range map[string]*release.Copy{
		"a further library":       {Contents: append(release.Contents{{Path: ".libraries/libother.so"}}, own.Contents...), Manifest: plain},
		"an environment variable": {Contents: own.Contents, Manifest: preloading},
	} {
		if isRunningProgram(t.Context(), other) {
			t.Errorf("a release with %s counts as this program", name)
		}
	}
}
