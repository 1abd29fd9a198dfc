package fetch

import (
	"testing"
	"time"
)

func TestALinkIsDroppedOnlyIfItsPieceMakesNoHeadwayOrIsNotNeeded(t *testing.T) {
	const look, watched = stallTimeout / 8, time.Minute
	for name, c := range map[string]struct {
		bytesPerS int64
		cancelled []bool // by grant
		dropped   bool
	}{
		"slow":                         {20_000, []bool{false}, false},
		"slow, behind a dropped slice": {20_000, []bool{true, false}, false},
		"slow, and of no use":          {20_000, []bool{true, true}, true},
		"a trickle":                    {1000, []bool{false}, true},
		"silent":                       {0, []bool{false}, true},
		"idle":                         {0, nil, false},
	} {
		var s source
		for _, cancelled := range c.cancelled {
			s.granted = append(s.granted, Request{job: &Job{step: &step{over: cancelled}}})
		}
		began, waited := time.Now(), time.Duration(0)
		for s.oweFrom(began); waited < watched && !s.hasStalled(began.Add(waited)); waited += look {
			s.lag.received.Add(c.bytesPerS * int64(look) / int64(time.Second))
		}
		if c.dropped && waited != stallTimeout+look || !c.dropped && waited < watched {
			t.Errorf("%s: the link was kept for %v", name, waited)
		}
	}
}
