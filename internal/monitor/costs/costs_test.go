package costs

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/util/telemetry"
)

func TestCostsAreThoseOfTheLastSeconds(t *testing.T) {
	var m Meter
	now := time.Unix(1000, 0)
	m.Look(now)
	after := func(seconds int, tallies map[string]telemetry.Tally) (last string) {
		for range seconds {
			m.Hear(tallies)
			m.Hear(tallies) // another node
			now = now.Add(time.Second)
			last = fmt.Sprintf("%.3v", m.Look(now))
		}
		return last
	}
	cheap := map[string]telemetry.Tally{"judging_ns": {0, 5e8}, "algorithm_ns/a": {0, 25e7}, "line_ns/l": {0, 25e7}, "line_passed/v": {0, 9}}
	if got := after(60, cheap); got != "{1 [{a 0.5}] [{l 0.5}] []}" {
		t.Error(got)
	}
	dear := map[string]telemetry.Tally{"judging_ns": {0, 4e9}, "algorithm_ns/a": {0, 25e7}, "algorithm_ns/b": {0, 3e9}, "owner_ns/A/B": {0, 3e9}}
	if got := after(6, dear); got != "{8 [{b 6} {a 0.5}] [] [{A/B 6}]}" {
		t.Error(got)
	}
}
