package buffer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheBacklogIsKnownAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20)
		old.beam(2 * time.Second)
		old.Release(set(0, 1500))
		old.beam(6 * time.Second)
		if got := old.Backlog(); (got - 6500*time.Millisecond).Abs() > 100*time.Millisecond {
			t.Errorf("the backlog is %v", got)
		}
		r := old.crash(func(string) {})
		if got := r.Backlog(); (got - 6500*time.Millisecond).Abs() > time.Second {
			t.Errorf("after a restart the backlog is %v", got)
		}
		if r.Release(set(0, 8000)); r.Backlog() != 0 {
			t.Errorf("with all released the backlog is %v", r.Backlog())
		}
	})
}
