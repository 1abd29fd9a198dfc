package eventindex

import (
	"testing"
	"time"
)

func TestAFeederThatWasCatchingUpBeforeAPauseStillIs(t *testing.T) {
	const pause, wakesNs = 5 * time.Second, int64(15 * time.Second)
	for until, want := range map[time.Duration]bool{9 * time.Second: false, 11 * time.Second: true} {
		ix := &Index{Depth: 2 * time.Second, catchUp: catchUp{until: int64(until)}}
		if ix.NotePause(pause, wakesNs); (wakesNs < ix.catchUp.until) != want {
			t.Errorf("a feeder that was catching up until %v now is until %v", until, time.Duration(ix.catchUp.until))
		}
	}
}
