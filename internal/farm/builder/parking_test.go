package builder

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/store/storeclient"
)

func TestOnlyStageOnesOwnSlownessParksEventsUnjudged(t *testing.T) {
	const events, ms = 10, time.Millisecond
	for name, c := range map[string]struct {
		fetch, each, stopped time.Duration
		unjudged             int
	}{
		"costly events":                   {each: 40 * ms, unjudged: 7},
		"a builder that was stopped":      {each: ms, stopped: 4 * time.Second},
		"stopped, and costly events too":  {each: 40 * ms, stopped: 4 * time.Second, unjudged: 6},
		"judging is quicker than parking": {fetch: 220 * ms, each: 40 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			stores := storeclient.New(storeclient.Config{})
			defer stores.Close()
			s := &shift{Builder: &Builder{writer: stores.NewWriter(time.Hour), timing: dispatch.TimingFor(480, 2*time.Second)}}
			defer s.writer.Close()
			late := &attempt{collided: time.Now().Add(-s.timing.Park)}
			late.trace.took[fetching] = c.fetch
			skip, outcomes := make([]bool, events), slices.Repeat([]parcel.Outcome{{Reason: parcel.Unjudged}}, events)
			unjudged := events
			err := s.untilParking(t.Context(), late, skip, outcomes, func(ctx context.Context) error {
				for i := range outcomes {
					if skip[i] {
						continue
					}
					select {
					case <-time.After(c.each):
					case <-ctx.Done():
						return nil
					}
					outcomes[i].Reason = parcel.NoMenu
					if unjudged--; i == 0 {
						time.Sleep(c.stopped)
					}
				}
				return nil
			})
			if err != nil || unjudged != c.unjudged {
				t.Errorf("%s: %d events left unjudged, want %d; error %v", name, unjudged, c.unjudged, err)
			}
		})
	}
}
