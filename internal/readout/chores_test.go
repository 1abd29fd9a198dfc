package readout

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// timerAlarm is an alarmClock that works in a synctest bubble.
type timerAlarm struct {
	*time.Timer
	closed chan struct{}
}

func (a timerAlarm) Set(d time.Duration) error { a.Reset(d); return nil }
func (a timerAlarm) Close() error              { close(a.closed); return nil }

func (a timerAlarm) Wait() error {
	select {
	case <-a.C:
		return nil
	case <-a.closed:
		return os.ErrClosed
	}
}

func TestChoresRideOnMarksAndGoOnWithoutThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const markEvery = 100 * time.Millisecond
		var rounds []time.Duration
		alarm := timerAlarm{time.NewTimer(time.Hour), make(chan struct{})}
		c := &chores{alarm: alarm, do: func(elapsed time.Duration) time.Duration {
			rounds = append(rounds, elapsed)
			return markEvery
		}}
		want := func(when string, count int, each time.Duration) {
			t.Helper()
			synctest.Wait()
			c.mu.Lock()
			defer c.mu.Unlock()
			if !slices.Equal(rounds, slices.Repeat([]time.Duration{each}, count)) {
				t.Errorf("%s, the rounds took %v", when, rounds)
			}
			rounds = nil
		}
		go c.run(t.Context())
		want("at the start", 1, 0)
		for range 10 {
			time.Sleep(markEvery)
			c.offer()
			c.offer()
		}
		want("with marks", 10, markEvery)
		time.Sleep(5 * (markEvery + markSlack))
		want("without marks", 5, markEvery+markSlack)
		alarm.Stop()
		time.Sleep(time.Minute)
		c.offer()
		want("after a pause of the process", 1, markEvery+markSlack)
	})
}
