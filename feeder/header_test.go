package feeder

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestTheCHeaderKeepsItsRingInARunAndShowsAnOversizedEvent(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.Command("cc", "-Wall", "-Wextra", "-Werror", "-o", filepath.Join(dir, "header"), "testdata/header.c").CombinedOutput(); err != nil {
		t.Fatalf("cc: %v\n%s", err, out)
	}
	for _, check := range []string{"patience", "oversize", "jump", "mark", "time", "little", "early", "behind", "outage", "clock", "restart", "finish", "leave", "posted"} {
		cmd := exec.Command(filepath.Join(dir, "header"), check)
		cmd.Dir, cmd.Env = dir, []string{"KESTREL_FIRST_BOARD=0", "KESTREL_BOARDS=1", "KESTREL_RING_BYTES=20000000"}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", check, err, out)
		}
	}
}
