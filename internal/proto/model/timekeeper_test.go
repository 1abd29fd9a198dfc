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

func TestAFillsTimeOutlastsAProcessButNotItsMachinesBoot(t *testing.T) {
	start := time.Unix(1e9, 0)
	ordered := &Orders{Fill: &Fill{Number: 1, Period: Period{Start: start}}}
	for _, c := range []struct {
		before, after string
		keeps         bool
	}{{"first", "first", true}, {"first", "second", false}, {"", "", false}} {
		var k, next Timekeeper
		k.Note(&Orders{}, start.Add(-time.Hour))
		if !k.Note(ordered, start.Add(-time.Second)) || k.Note(ordered, start) {
			t.Fatal("it does not report the new fill just once")
		}
		const step = time.Minute // by which the next process reads every time later
		next.Recall(k.Save(Boot{c.before, start.Add(-2 * time.Hour)}), Boot{c.after, start.Add(step - 2*time.Hour)})
		next.Note(ordered, start.Add(step+time.Minute))
		var want KeptTime
		if c.keeps {
			want = KeptTime{start.UnixNano(), time.Hour}
		}
		if got := next.Tell(start.Add(step + time.Hour)); got != want {
			t.Errorf("from the boot %q to %q, it tells %+v", c.before, c.after, got)
		}
	}
}
