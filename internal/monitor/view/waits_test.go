package view

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestTheBannerTellsOfAWaitForAPayload(t *testing.T) {
	ended := model.Run{Number: 8, Period: model.Period{Ended: true}}
	for _, newest := range []model.RunInfo{{Run: model.Run{Number: 8}}, {Run: ended}, {Run: ended, Drained: true}} {
		s := model.Status{Run: &newest}
		s.Conditions.Awaited = []model.PayloadRange{{Name: "gains", Run: 7}, {Name: "pedestals", Run: 7}}
		if text := Of(s).Text(); !strings.Contains(text, "; run 7 waits for gains, pedestals") {
			t.Errorf("the status is:\n%s", text)
		}
	}
}

func TestEveryWaitingRunIsNamedEvenWhileDataIsBeingLost(t *testing.T) {
	s := model.Status{Run: &model.RunInfo{}, LiveTime: model.LiveTime{Now: 1}, Alarms: []model.Alarm{{Name: "board_stuck", Severity: model.Warning, Losing: true}}}
	s.Conditions.Awaited = []model.PayloadRange{{Name: "gains", Run: 7}, {Name: "gains", Run: 7}, {Name: "gains", Run: 8}, {Name: "pedestals", Run: 9}}
	if got := BannerOf(s).Headline; got != "Data is being lost; runs 7-8 wait for gains; run 9 waits for pedestals" {
		t.Errorf("the banner is %q", got)
	}
}
