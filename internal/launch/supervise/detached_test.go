package supervise

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAProgramThatHasLockedItsFolderCountsAsDetached(t *testing.T) {
	dir := t.TempDir()
	start := func(locked bool) (pid int) {
		folder, err := os.Open(dir)
		if err == nil && locked {
			err = unix.Flock(int(folder.Fd()), unix.LOCK_EX)
		}
		cmd := exec.Command("sleep", "60")
		cmd.Dir, cmd.ExtraFiles, cmd.SysProcAttr = dir, []*os.File{folder}, &syscall.SysProcAttr{Setpgid: true}
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), folder.Close() })
		return cmd.Process.Pid
	}
	start(false) // a user's command
	program := start(true)
	var d Detached
	if d.Add(dir); len(d.running()) != 1 || d.running()[0].PID != program {
		t.Errorf("it finds %+v, and only %d is a board program", d.running(), program)
	}
}
