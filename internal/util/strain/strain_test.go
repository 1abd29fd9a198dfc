package strain

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	var (
		r       readings
		allowed unix.CPUSet
	)
	allowed.Set(1)
	r.counted(map[int64]procfs.CPUStat{0: {Idle: 100}, 1: {Idle: 100}}, &allowed)
	r.counted(map[int64]procfs.CPUStat{0: {Idle: 104}, 1: {Idle: 100.5, Nice: 0.5, User: 2, SoftIRQ: 1}}, &allowed)
	if got := r.busyShare; got != 0.75 {
		t.Errorf("the share is %v, want 0.75", got)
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
