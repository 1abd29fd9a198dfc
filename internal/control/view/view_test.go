package view

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func TestHeadline(t *testing.T) {
	running, beam := &api.RunInfo{}, api.Rates{Input: 1000}
	alarm := func(s api.Severity) []api.Alarm { return []api.Alarm{{Severity: s}} }
	for _, c := range []struct {
		status api.Status
		text   string
		tone   Tone
	}{
		{api.Status{}, "No run in progress", Idle},
		{api.Status{Run: running, Rates: beam}, "Taking data, no dead time", Good},
		{api.Status{Run: running}, "Run in progress, no collisions arriving", Warning},
		{api.Status{Run: running, Rates: beam, Alarms: alarm(api.Warning)}, "Taking data, no dead time", Warning},
		{api.Status{Run: running, Rates: beam, Alarms: alarm(api.Critical)}, "Data is at risk", Critical},
		{api.Status{Run: running, Rates: api.Rates{DeadTime: 1}}, "Data is being lost", Critical},
		{api.Status{Run: &api.RunInfo{Drained: true}, DeadTimeEvents: 1}, "Data has been lost", Critical},
		{api.Status{Run: &api.RunInfo{Run: api.Run{Ended: true}}}, "Draining, no dead time", Good},
	} {
		if v := Of(c.status); v.Headline != c.text || v.Tone != c.tone {
			t.Errorf("got %q (%s), want %q (%s)", v.Headline, v.Tone, c.text, c.tone)
		}
	}
}

func TestText(t *testing.T) {
	s := api.Status{
		Menu: "abc", MenuName: "x\x1b[2J\ny",
		Rates:  api.Rates{Input: 30e6, InputBytes: 3.6e12, Saved: 3000, Streams: map[string]float64{"muons": 0.25}},
		Buffer: api.Buffer{Bytes: 4e9, Fill: 0.5, FullInS: 9000},
	}
	for i := range 2000 {
		s.Nodes = append(s.Nodes, api.NodeStatus{Name: fmt.Sprint("farm-", i), Role: site.Farm, Alive: i >= 10, Ready: true})
	}
	text := Of(s).Text()
	for _, want := range []string{"Menu x?[2J?y", "30 MHz", "3.6 TB/s", "1 in 10,000", "0.25 Hz", "full in 2.5 h", "1,990 of 2,000 up; silent: farm-0, ", "farm-5 and 4 more"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
