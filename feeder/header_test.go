package feeder

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// headerSettings is the environment of a program that uses the C header.
var headerSettings = []string{"KESTREL_FIRST_BOARD=0", "KESTREL_BOARDS=1", "KESTREL_RING_BYTES=20000000"}

// compile builds a C program of testdata, in a folder of its own.
func compile(t *testing.T, name string) (program string) {
	program = filepath.Join(t.TempDir(), name)
	if out, err := exec.Command("cc", "-Wall", "-Wextra", "-Werror", "-o", program, "testdata/"+name+".c").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, out)
	}
	return program
}

func TestTheCHeaderKeepsItsRingInARunAndShowsAnOversizedEvent(t *testing.T) {
	program := compile(t, "header")
	for _, check := range []string{"patience", "oversize", "jump", "mark", "time", "little", "early", "behind", "outage", "clock", "restart", "finish", "finished-with", "finished-without",
		"followed-with", "followed-without", "leave", "posted"} {
		cmd := exec.Command(program, check)
		cmd.Dir, cmd.Env = filepath.Dir(program), headerSettings
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", check, err, out)
		}
	}
}
