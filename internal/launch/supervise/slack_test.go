package supervise

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimerSlackHoldsAfterARestart(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	p, err := Start(Config{Path: "/bin/cat", Args: []string{"cat", "/proc/self/timerslack_ns"}, Log: log, TimerSlack: 123456 * time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(100 * time.Millisecond)
	eventually(t, "the slack in two processes", logged(log, "123456\n", 2))
}

func TestNicenessHoldsAfterARestart(t *testing.T) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		t.Fatal(err)
	}
	log := filepath.Join(t.TempDir(), "log")
	p, err := Start(Config{Path: "/bin/sh", Args: []string{"sh", "-c", "echo nice $(nice)"}, Log: log, Nice: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(100 * time.Millisecond)
	eventually(t, "the niceness in two processes", logged(log, fmt.Sprintln("nice", min(20-priority+3, 19)), 2))
}

func TestANicedProcessDoesNotInterruptOthersWhenItWakes(t *testing.T) {
	const policyField = "41" // of /proc/PID/stat
	log := filepath.Join(t.TempDir(), "log")
	p, err := Start(Config{Path: "/bin/sh", Args: []string{"sh", "-c", "echo policy $(cut -d ' ' -f " + policyField + " /proc/self/stat)"}, Log: log, Nice: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(100 * time.Millisecond)
	eventually(t, "the policy in two processes", logged(log, fmt.Sprintln("policy", unix.SCHED_BATCH), 2))
}
