package strain

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	var (
		r       readings
		allowed unix.CPUSet
	)
	allowed.Set(1)
	r.counted(sumTimes([]byte("cpu  0 0 0 20000 0 0 0 0 0 0\ncpu0 0 0 0 10000 0 0 0 0 0 0\ncpu1 0 0 0 10000 0 0 0 0 0 0\nintr 1 2 3\n"), &allowed, false))
	r.counted(sumTimes([]byte("cpu  200 50 0 20450 0 0 100 0 70 0\ncpu0 0 0 0 10400 0 0 0 0 0 0\ncpu1 200 50 0 10030 20 0 100 0 70 0\nintr 4 5 6\n"), &allowed, false))
	if got := r.busyShare; got != 0.75 {
		t.Errorf("the share is %v, want 0.75", got)
	}
}

func TestNicedTimeIsSpareUnlessItsWorkCannotWait(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	for nicedBusy, want := range map[bool]float64{false: 55, true: 10} {
		if spare, all := sumTimes([]byte("cpu0 30 45 15 10 0 0 0 0 0 0\n"), &allowed, nicedBusy); spare != want || all != 100 {
			t.Errorf("with nicedBusy %v, %v of %v ticks are spare", nicedBusy, spare, all)
		}
	}
}

func TestAProcessIsHeldUpOnlyWhileEveryWakingIsLate(t *testing.T) {
	var r readings
	for i := range wakings {
		if r.heldUp() {
			t.Errorf("it is held up after only %d late wakings", i)
		}
		r.woke(50 * time.Millisecond)
	}
	if !r.heldUp() {
		t.Error("it is not held up")
	}
	if r.woke(time.Millisecond); r.heldUp() {
		t.Error("it is held up after a waking on time")
	}
}

func TestHundredsOfMetersDoNotPollABusyMachine(t *testing.T) {
	const rest = 2 * time.Second
	r := readings{busyShare: 0.9}
	r.woke(50 * time.Millisecond)
	if pause, _ := r.pause(rest, true); pause < 500*time.Millisecond {
		t.Errorf("it wakes again after %v", pause)
	}
	if pause, _ := r.pause(0, true); pause != againAfter {
		t.Errorf("the meter of a small site wakes again after %v", pause)
	}
	r.busyShare = 0.1
	if pause, _ := r.pause(rest, false); pause != againAfter {
		t.Errorf("held up on an idle machine, it wakes again after %v", pause)
	}
}
