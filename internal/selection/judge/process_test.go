package judge

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func (r *rig) idleChildren() []*worker {
	r.queue.mu.Lock()
	defer r.queue.mu.Unlock()
	return slices.Clone(r.queue.idle)
}

func send(t *testing.T, w *worker, signal syscall.Signal) {
	t.Helper()
	if err := w.process.Signal(signal); err != nil {
		t.Fatal(err)
	}
}

// A child that is stopped from outside is replaced, and its event is not to blame.
func TestFrozenChildrenAreReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	events := []toy{{Pt: []float64{30}, Work: uint32(300 * time.Millisecond)}, {}}
	b, result := r.load(events...), make(chan []parcel.Outcome)
	go func() { result <- r.judge(t.Context(), b) }()
	for _, w := range append(r.idleChildren(), r.claimedBy(t, 0)) {
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGSTOP} {
			send(t, w, signal)
		}
	}
	checkOutcomes(t, <-result, expected(r.menu, events))
}

func TestStallCountsOnlyTheCurrentAlgorithm(t *testing.T) {
	const round = stateLooks * watchPeriod
	var s stall
	for i, c := range []struct {
		progress      uint64
		cpu           time.Duration
		state         processState
		used, stopped time.Duration
	}{
		{1, 9 * time.Second, runnable, 0, 0},
		{1, 10 * time.Second, runnable, time.Second, 0},
		{1, 10 * time.Second, runnable, time.Second, 0}, // starved
		{1, 10 * time.Second, stopped, time.Second, round},
		{1, 10 * time.Second, asleep, time.Second + round, round},
		{2, 11 * time.Second, runnable, 0, 0},
	} {
		for range stateLooks {
			s.look(c.progress, c.cpu, func() processState { return c.state })
		}
		if s.used != c.used || s.stopped != c.stopped {
			t.Errorf("round %d charges %v and %v stopped, want %v and %v", i, s.used, s.stopped, c.used, c.stopped)
		}
	}
}

func TestDeathOfIdleChildrenBlamesNothing(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 2})
	eventually(t, "the children are idle", func() bool { return len(r.idleChildren()) == 3 })
	events := nearThreshold(20)
	b := r.load(events...)
	for _, w := range r.idleChildren() {
		send(t, w, syscall.SIGKILL)
	}
	checkOutcomes(t, r.judge(t.Context(), b), expected(r.menu, events))
}

func TestIdleChildrenYieldButStayInTheGroup(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1, Idle: true})
	eventually(t, "a child is idle", func() bool { return len(r.idleChildren()) > 0 })
	pid := r.idleChildren()[0].process.Pid
	if group, err := unix.Getpgid(pid); err != nil || group != unix.Getpgrp() {
		t.Errorf("the child is in group %d: %v", group, err)
	}
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, pid); err != nil || 20-priority < idleNice {
		t.Errorf("the child is at nice %d: %v", 20-priority, err)
	}
}

func TestHungChildDiesWithItsParent(t *testing.T) {
	const asParent = "JUDGE_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		r := newRig(t, PoolConfig{Workers: 1})
		go r.judge(t.Context(), r.load(toy{Fault: menutest.Sleep}))
		fmt.Println(r.claimedBy(t, 0).process.Pid)
		time.Sleep(time.Minute)
		return
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), asParent+"=1")
	out, err := parent.StdoutPipe()
	if err == nil {
		err = parent.Start()
	}
	var pid int
	if err == nil {
		_, err = fmt.Fscan(bufio.NewReader(out), &pid)
	}
	if err == nil {
		err = parent.Process.Kill()
	}
	if err != nil {
		t.Fatal(err)
	}
	_ = parent.Wait() // reports the kill
	eventually(t, "the child is dead", func() bool {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		return err != nil || strings.Contains(string(stat), ") Z")
	})
}
