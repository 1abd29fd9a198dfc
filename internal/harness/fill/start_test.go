package fill

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site/profile"
)

func TestAFillLeavesAloneARunThatNoFillBegan(t *testing.T) {
	finite := []profile.Phase{{For: time.Second, Rate: 1}}
	for name, c := range map[string]struct {
		run           api.Run
		held, drained bool
		want          error
	}{
		"real boards":          {api.Run{Period: api.Period{External: true, Beam: finite}}, false, false, api.ErrConflict},
		"an endless run":       {api.Run{}, false, false, api.ErrConflict},
		"its held backlog":     {api.Run{Period: api.Period{External: true, Ended: true}}, true, false, api.ErrConflict},
		"one that is draining": {api.Run{Period: api.Period{External: true, Ended: true}}, false, false, nil},
		"one that is done":     {api.Run{Period: api.Period{External: true, Ended: true}}, true, true, nil},
		"an earlier fill's":    {api.Run{Period: api.Period{Beam: finite}}, true, false, nil},
	} {
		status := api.Status{Run: &api.RunInfo{Run: c.run, Drained: c.drained}}
		if status.Backlog.Held = c.held; !errors.Is(checkUnused(status), c.want) {
			t.Errorf("%s: %v", name, checkUnused(status))
		}
	}
}
