package view

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestBanner(t *testing.T) {
	running, beam, whole := &model.RunInfo{Run: model.Run{Number: 3}}, model.Rates{Known: true, Input: 1000}, model.LiveTime{Now: 1}
	taking := func(change func(*model.Status), alarms ...model.Alarm) model.Status {
		s := model.Status{Run: running, Rates: beam, LiveTime: whole, Alarms: alarms}
		change(&s)
		return s
	}
	same := func(*model.Status) {}
	board := model.Alarm{Severity: model.Critical, Losing: true, Parties: model.Parties(model.PartyBoard, 7)}
	line := model.Alarm{Severity: model.Warning, Losing: true, Parties: model.Parties(model.PartyLine, "a", "b", "c", "d", "a")}
	for _, c := range []struct {
		status model.Status
		text   string
		tone   Tone
	}{
		{model.Status{}, "No run in progress", Idle},
		{taking(same), "Taking data, live time 100%", Good},
		{model.Status{Run: running}, "Run in progress, rates not known yet", Idle},
		{taking(func(s *model.Status) { s.Rates.Input = 0 }, model.Alarm{Name: "no_collisions"}), "Run in progress, no collisions arriving", Warning},
		{taking(same, model.Alarm{Severity: model.Warning}), "Taking data, live time 100%", Warning},
		{taking(same, model.Alarm{Severity: model.Warning, AcknowledgedBy: "ada"}), "Taking data, live time 100%", Good},
		{taking(same, model.Alarm{Severity: model.Critical, AcknowledgedBy: "ada", Parties: model.Parties(model.PartyNode, "store-1")}), "Data is at risk at store-1", Critical},
		{taking(func(s *model.Status) { s.Rates.Incomplete, s.LiveTime.Now = 1000, 0 }, board, line), "Data is being lost at board 7: live time 0%", Critical},
		{taking(func(s *model.Status) { s.Rates.Incomplete, s.LiveTime.Now = 1, 0.999996 }, board), "Data is being lost at board 7: live time 99.9996%", Critical},
		{taking(same, line), "Data is being lost at line a, line b, line c and 1 more", Warning},
		{taking(func(s *model.Status) { s.DeadTimeEvents, s.IncompleteEvents = 258, 10000 }, model.Alarm{}), "Taking data, live time 100%; run 3 has lost 10,258 events", Warning},
		{taking(func(s *model.Status) { s.Storage.Gone = 1 }), "Data has been lost", Critical},
		{model.Status{Run: &model.RunInfo{Run: model.Run{Period: model.Period{Ended: true}}}}, "Draining", Good},
	} {
		if v := Of(c.status); v.Headline != c.text || v.Tone != c.tone {
			t.Errorf("got %q (%s), want %q (%s)", v.Headline, v.Tone, c.text, c.tone)
		}
	}
}

func TestRatesThatAreNotKnownAreNotShown(t *testing.T) {
	s := model.Status{Rates: model.Rates{Input: 1234, Streams: map[string]float64{"muons": 5}}}
	if text := Of(s).Text(); strings.Contains(text, "Hz") {
		t.Errorf("a rate is shown in:\n%s", text)
	}
	if _, ok := Trends(s)["input"]; ok {
		t.Error("a rate is in the trends")
	}
}

func TestAFullStoreIsNotUpAndTheFarmOnlyWaits(t *testing.T) {
	store := NodeOf(model.NodeStatus{Role: site.Store, Alive: true, Metrics: map[string]float64{"disk_full": 1}})
	if farm := NodeOf(model.NodeStatus{Role: site.Farm, Alive: true}); store.State != "full" || farm.State != "waiting" {
		t.Errorf("the store is %s, and the farm node %s", store.State, farm.State)
	}
}

func TestText(t *testing.T) {
	s := model.Status{
		Menu: "abc", MenuName: "x\x1b[2J\ny",
		Rates:  model.Rates{Known: true, Input: 30e6, InputBytes: 3.6e12, Saved: 3000, Streams: map[string]float64{"muons": 0.25}},
		Buffer: model.Buffer{Bytes: 4e9, Fill: 0.5, FullInS: 9000},
	}
	for i := range 2000 {
		s.Nodes = append(s.Nodes, model.NodeStatus{Name: fmt.Sprint("farm-", i), Role: site.Farm, Alive: i >= 10, Ready: true})
	}
	text := Of(s).Text()
	for _, want := range []string{"Menu x?[2J?y", "30 MHz", "3.6 TB/s", "1 in 10,000", "0.25 Hz", "parking stops in 2.5 h", "1,990 of 2,000 up; silent: farm-0, ", "farm-5 and 4 more"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestAnErrorOfRoundingIsNotShownAsALoss(t *testing.T) {
	if whole, nearly := Percent(1-1e-16), Percent(1-1e-9); whole != "100%" || !strings.HasPrefix(nearly, "99.99") {
		t.Errorf("the shares are %s and %s", whole, nearly)
	}
}
