package judge

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func (r *rig) idleWorkers() (idle []*engine.Worker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.crews {
		idle = append(idle, c.idle...)
	}
	return idle
}

func send(t *testing.T, w *engine.Worker, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(w.Pid(), signal); err != nil {
		t.Fatal(err)
	}
}

// A child that is stopped from outside is replaced, and its event is not to blame.
func TestFrozenChildrenAreReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	r.prepare(t)
	events := []toy{{Pt: []float64{30}, Work: uint32(300 * time.Millisecond)}, {}}
	b, result := r.load(events...), make(chan []parcel.Outcome)
	go func() { result <- r.judge(t.Context(), b) }()
	for _, w := range append(r.idleWorkers(), r.claimedBy(t, 0)) {
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGSTOP} {
			send(t, w, signal)
		}
	}
	checkOutcomes(t, <-result, expected(r.menu, events))
}

func TestDeathOfIdleChildrenBlamesNothing(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 2})
	r.prepare(t)
	events := nearThreshold(20)
	b := r.load(events...)
	for _, w := range r.idleWorkers() {
		send(t, w, syscall.SIGKILL)
	}
	checkOutcomes(t, r.judge(t.Context(), b), expected(r.menu, events))
}

func TestIdleChildrenYieldButStayInTheGroup(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1, Priority: engine.IdleOnceSetUp})
	r.prepare(t)
	pid := r.idleWorkers()[0].Pid()
	if group, err := unix.Getpgid(pid); err != nil || group != unix.Getpgrp() {
		t.Errorf("the child is in group %d: %v", group, err)
	}
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, pid); err != nil || 20-priority < 15 {
		t.Errorf("the child is at nice %d: %v", 20-priority, err)
	}
}

func TestHungChildDiesWithItsParent(t *testing.T) {
	const asParent = "JUDGE_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		r := newRig(t, PoolConfig{Workers: 1})
		go r.judge(t.Context(), r.load(toy{Fault: menutest.Sleep}))
		fmt.Println(r.claimedBy(t, 0).Pid())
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
