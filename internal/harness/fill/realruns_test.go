package fill

import (
	"errors"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
)

func TestAFillLeavesAloneARunThatNoFillBegan(t *testing.T) {
	s, finite := &site.Site{Dir: t.TempDir()}, []profile.Phase{{For: time.Second, Rate: 1}}
	if err := os.WriteFile(KeptScenario(s, 7), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		period model.Period
		info   model.RunInfo
		want   error
	}{
		"real boards":               {model.Period{External: true, Beam: finite}, model.RunInfo{}, errRealRun},
		"an endless run":            {model.Period{}, model.RunInfo{}, errRealRun},
		"one that is draining":      {model.Period{External: true, Ended: true}, model.RunInfo{}, errRealRun},
		"one that is done":          {model.Period{External: true, Ended: true}, model.RunInfo{Drained: true}, errRealRun},
		"one of a set length":       {model.Period{Beam: finite}, model.RunInfo{Drained: true}, errRealRun},
		"an earlier fill's":         {model.Period{Beam: finite}, model.RunInfo{Rehearsal: true}, nil},
		"an earlier version's fill": {model.Period{Beam: finite}, model.RunInfo{Fill: 7}, nil},
	} {
		c.info.Period = c.period
		if err := checkAllRehearsed(s, []model.RunInfo{c.info, {Rehearsal: true}}); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
