package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChoreRestsOnlyWhileItHasNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 10 * time.Millisecond
		c := NewChore()
		expect := func(when string, busy bool, want time.Duration) {
			t.Helper()
			began := time.Now()
			if alive := c.Wait(t.Context(), System, pause, busy); !alive || time.Since(began) != want {
				t.Errorf("%s, it waited %v, want %v", when, time.Since(began), want)
			}
		}
		expect("with no work", false, UntilBeat(RestPeriod))
		expect("with none again", false, RestPeriod)
		time.AfterFunc(3*time.Millisecond, c.Rouse)
		expect("roused in its rest", false, 3*time.Millisecond+pause)
		expect("busy", true, pause)
		c.Rouse()
		c.Rouse()
		expect("roused before it would rest", false, pause)
		expect("after the work", false, UntilBeat(RestPeriod))
	})
}
