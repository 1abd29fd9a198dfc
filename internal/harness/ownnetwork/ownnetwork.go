// Package ownnetwork gives a test a network of its own, in which it may set addresses and firewall rules.
package ownnetwork

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Enter runs the test again in a network namespace of its own, and reports whether this is that second run.
func Enter(t *testing.T) bool {
	const mark = "KESTREL_TEST_NAMESPACE"
	if os.Getenv(mark) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), mark+"=1")
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		switch output, err := cmd.CombinedOutput(); {
		case cmd.ProcessState == nil:
			t.Skipf("needs a network namespace: %v", err)
		case err != nil:
			t.Fatalf("%v\n%s", err, output)
		case strings.Contains(string(output), "--- SKIP"):
			t.Skipf("%s", output)
		}
		return false
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	loopback, _ := unix.NewIfreq("lo") // the name is short enough
	loopback.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, loopback); err != nil {
		t.Skip(err)
	}
	return true
}
