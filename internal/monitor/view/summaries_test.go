package view

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAStreamThatKeepsSummariesDoesNotLookIdle(t *testing.T) {
	s := model.Status{Run: &model.RunInfo{}}
	s.Run.Totals.StreamSummaries = map[string]uint64{"turbo": 1200}
	s.Rates.Known, s.Rates.Summaries = true, map[string]float64{"turbo": 40}
	if rows := streams(s); len(rows) != 1 || rows[0].Rate != Rate(40) || rows[0].Saved != "1,200 summaries, 0 whole" {
		t.Errorf("got %+v", rows)
	}
}
