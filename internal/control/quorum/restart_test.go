package quorum

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on the size of files stands for a disk that fills between two looks at it.
func TestAMemberOutlivesAWriteThatItsDiskRefuses(t *testing.T) {
	c := startCluster(t, 1)
	limitFiles := func(bytes uint64) {
		must(t, unix.Prlimit(c.procs[0].cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	for outage := range 3 {
		limitFiles(0)
		c.await("the member to wait for room", func() bool { return strings.Count(c.logs[0], "takes no part until its disk has more room") > outage })
		limitFiles(unix.RLIM_INFINITY)
		c.progress()
	}
}
