package model

import (
	"testing"
	"time"
)

func TestOnlyAProcessThatSawAFillOrderedKeepsItsTime(t *testing.T) {
	start := time.Unix(1e9, 0)
	ordered := &Orders{Fill: &Fill{Number: 1, Period: Period{Start: start}}}
	for name, c := range map[string]struct {
		heardBefore bool
		lead        time.Duration
		keeps       bool
	}{
		"it saw the order":               {true, time.Second, true},
		"it began after the order":       {false, time.Second, false},
		"it was cut off":                 {true, -time.Minute, false},
		"its clock is behind the site's": {true, time.Minute, false},
	} {
		var k Timekeeper
		if c.heardBefore {
			k.Note(&Orders{}, start.Add(-time.Hour))
		}
		k.Note(ordered, start.Add(-c.lead))
		k.Note(ordered, start.Add(2*time.Minute))
		var want KeptTime
		if c.keeps {
			want = KeptTime{start.UnixNano(), time.Hour}
		}
		if got := k.Tell(start.Add(time.Hour)); got != want {
			t.Errorf("if %s, it tells %+v", name, got)
		}
	}
}
