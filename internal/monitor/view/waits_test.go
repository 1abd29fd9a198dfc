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
