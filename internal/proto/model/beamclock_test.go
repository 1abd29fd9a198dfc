package model

import (
	"testing"
	"time"
)

func TestAClockFollowsTheDatingThatGoesBackToTheFillsStart(t *testing.T) {
	const s, slack = time.Second, 3 * time.Second
	type clock struct{ off, datedAt time.Duration } // by how much it is ahead, and the true beam time of its dating
	for name, c := range map[string]struct {
		own, other clock
		marksLag   time.Duration
		wantOff    time.Duration
	}{
		"a small step forward":                   {own: clock{1500 * time.Millisecond, 59 * s}},
		"a small step back":                      {own: clock{-500 * time.Millisecond, 59 * s}},
		"a step back while the feeders lag":      {own: clock{-8 * s, 59 * s}, marksLag: 10 * s},
		"the other's step back while they lag":   {other: clock{-8 * s, 59 * s}, marksLag: 10 * s},
		"a difference within the tolerance":      {own: clock{ClockTolerance / 2, 59 * s}, wantOff: ClockTolerance / 2},
		"all restarted, and own was an hour out": {own: clock{-time.Hour, 50 * s}, other: clock{0, 59 * s}},
		"all restarted, and the other's was":     {own: clock{0, 59 * s}, other: clock{time.Hour, 50 * s}},
	} {
		start := time.Unix(1e9, 0)
		own, h := start.Add(-c.own.off), HeardClock{Dated: start.Add(c.own.datedAt)}
		for at := 60 * s; at < 63*s; at += s / 4 {
			own = h.Start(start.Add(at), own, ClockReading{Beam: at + c.other.off, Age: at - c.other.datedAt}, at-c.marksLag, slack)
		}
		if off := start.Sub(own); off != c.wantOff || !h.Checked {
			t.Errorf("%s: the beam time is off by %v; checked: %v", name, off, h.Checked)
		}
	}
}

func TestAReadingThatWasHeldUpDoesNotBearOutAClockThatWasSetBack(t *testing.T) {
	const s = time.Second
	for _, setBack := range []time.Duration{2 * s, time.Hour} {
		start := time.Unix(1e9, 0)
		own, h := start.Add(setBack), HeardClock{Dated: start.Add(60 * s)}
		hear := func(sent, arrived time.Duration) {
			own = h.Start(start.Add(arrived), own, ClockReading{Beam: sent, Age: sent}, sent, 3*s)
			if h.Checked && !own.Equal(start) {
				t.Errorf("a clock that was set back by %v counts as checked, and is still %v behind", setBack, own.Sub(start))
			}
		}
		hear(58*s, 60*s)
		hear(60*s+s/4, 60*s+s/4)
		if hear(60*s+s/2, 60*s+s/2); !h.Checked {
			t.Error("two prompt readings do not bear the clock out")
		}
	}
}
