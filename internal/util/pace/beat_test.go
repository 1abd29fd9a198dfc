package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 50 * time.Millisecond
		time.Sleep(UntilBeat(2 * period))
		if got := UntilBeat(period); got != period {
			t.Errorf("on a beat, the next is in %v, want %v", got, period)
		}
		time.Sleep(period + 7*time.Millisecond)
		if short, long := UntilBeat(period), UntilBeat(2*period); short != 43*time.Millisecond || long != short {
			t.Errorf("the next beats are in %v and %v, want 43ms for both", short, long)
		}
	})
}
