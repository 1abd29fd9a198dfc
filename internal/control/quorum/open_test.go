package quorum

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/harness/openbug"
)

// A limit on the size of files stands for a disk that fills between two looks at it.
func TestAMemberOutlivesAWriteThatItsDiskRefuses(t *testing.T) {
	c := startCluster(t, 1)
	must(t, unix.Prlimit(c.procs[0].cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	exited, p := make(chan struct{}), c.procs[0]
	go func() { p.readers.Wait(); close(exited) }()
	var exits bool
	select {
	case <-exited:
		exits, c.logs[0] = true, "" // it may have ended in a panic
	case <-time.After(90 * time.Second):
	}
	openbug.Expect(t, exits, "etcd ends the process")
}
