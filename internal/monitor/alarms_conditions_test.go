package monitor

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func TestPayloadAlarmsComeOnlyWhenTheCrewMustAct(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	waited := func(fallbackAt time.Time) model.ConditionsStatus {
		return model.ConditionsStatus{Awaited: []model.PayloadRange{{Name: "gains", Run: 7, Blocks: ids.One(3), Since: now.Add(-time.Hour), FallbackAt: fallbackAt}}}
	}
	fellBack := func(ago time.Duration) model.ConditionsStatus {
		return model.ConditionsStatus{LastFallback: model.PayloadRange{Name: "gains", Run: 7, Blocks: ids.One(3), Added: now.Add(-ago)}}
	}
	for name, c := range map[string]struct {
		status      model.ConditionsStatus
		fill        float64
		alarm, says string
	}{
		"a wait with most of its time left": {status: waited(now.Add(2 * time.Hour))},
		"a wait without a deadline":         {status: waited(time.Time{})},
		"a wait past half of its time":      {waited(now.Add(time.Minute)), 0, "payload_late", "the gains of run 7, block 3, and falls back in"},
		"a wait that fills the buffer":      {waited(time.Time{}), 0.8, "payload_late", "the buffer is filling"},
		"a full buffer without a wait":      {fill: 0.8},
		"a recent fallback":                 {fellBack(time.Minute), 0, "payload_fallback", "a stale gains (default)"},
		"an old fallback":                   {status: fellBack(time.Hour)},
		"a refusal in stage one":            {model.ConditionsStatus{NotTaken: "they cannot be used on farm-1"}, 0, "payload_not_taken", "farm-1"},
		"a lost payload":                    {model.ConditionsStatus{Lost: []string{"9f86d081884c"}}, 0, "payload_lost", "9f86d081884c"},
	} {
		o := &observation{Status: &model.Status{Time: now, Conditions: c.status}}
		o.Buffer.Fill, o.Backlog.Segments, o.Backlog.Waiting = c.fill, 10, 9
		conditionsAlarms(o)
		if len(o.raised) != min(len(c.alarm), 1) || c.alarm != "" && (o.raised[0].Name != c.alarm || !strings.Contains(o.raised[0].Message, c.says)) {
			t.Errorf("%s raises %+v", name, o.raised)
		}
	}
}
