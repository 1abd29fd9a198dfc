// Package view turns the cluster's status into what a shifter reads. The control
// room and the terminal both show it, so that they cannot disagree.
package view

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Tone says how a thing should look. Alarms decide it; the view has no limits of its own.
type Tone string

// The tones.
const (
	Idle     Tone = "idle"
	Good     Tone = "good"
	Warning       = Tone(api.Warning)
	Critical      = Tone(api.Critical)
)

// View is one status, in words.
type View struct {
	// Headline answers the shifter's first question: is data being lost?
	Headline string      `json:"headline"`
	Tone     Tone        `json:"tone"`
	Run      string      `json:"run"`
	Menu     string      `json:"menu"`
	Leader   string      `json:"leader"`
	Alarms   []api.Alarm `json:"alarms,omitempty"`
	Flow     []Figure    `json:"flow"`   // the rate through each stage
	Health   []Figure    `json:"health"` // the margins
	Streams  []Stream    `json:"streams,omitempty"`
	Roles    []Role      `json:"roles,omitempty"`
	// Masses is the dimuon mass spectrum of saved events, in MeV.
	Masses []telemetry.Bin `json:"masses,omitempty"`
}

// Figure is one number with its context.
type Figure struct {
	Label  string  `json:"label"`
	Text   string  `json:"text"`
	Detail string  `json:"detail"`
	Tone   Tone    `json:"tone"`
	Value  float64 `json:"value"`           // for plotting
	Limit  float64 `json:"limit,omitempty"` // the most that Value may reach, if there is such a thing
}

// Stream is one output stream's row. Totals are over the run's closed blocks.
type Stream struct {
	Name     string `json:"name"`
	Rate     string `json:"rate"`
	Saved    string `json:"saved"`
	DropRate string `json:"drop_rate"`
	Dropped  string `json:"dropped"`
}

// Of describes a status.
func Of(s api.Status) View {
	v := View{
		Run: "No run yet", Menu: "No menu in force", Leader: s.Leader, Alarms: s.Alarms,
		Flow: flow(s), Health: health(s), Streams: streams(s), Roles: roles(s.Nodes),
		Masses: s.Metrics.Histograms["dimuon_mass_mev"].Bins(),
	}
	v.Headline, v.Tone = headline(s)
	if r := s.Run; r != nil {
		v.Run = fmt.Sprintf("Run %d: %s events, %s of %s blocks complete",
			r.Number, count(r.IDs.Len()), count(r.Complete), count(r.Blocks))
	}
	if s.Menu != "" {
		v.Menu = fmt.Sprintf("Menu %s (%.12s), prescale level %d of %d", s.MenuName, s.Menu, s.Level, s.MaxLevel)
	}
	return v
}

func headline(s api.Status) (string, Tone) {
	tone := Good
	if len(s.Alarms) > 0 {
		tone = Tone(s.Alarms[0].Severity)
	}
	switch {
	case s.Rates.DeadTime > 0:
		return "Data is being lost", Critical
	case s.DeadTimeEvents > 0 || s.Storage.Gone > 0:
		return "Data has been lost", Critical
	case tone == Critical:
		return "Data is at risk", Critical
	case s.Run == nil || s.Run.Drained:
		if tone == Good {
			tone = Idle
		}
		return "No run in progress", tone
	case s.Run.Ended:
		return "Draining, no dead time", tone
	case s.Rates.Input == 0:
		return "Run in progress, no collisions arriving", Warning
	}
	return "Taking data, no dead time", tone
}

func flow(s api.Status) []Figure {
	r := s.Rates
	stage := func(label string, perS float64, detail string) Figure {
		return Figure{Label: label, Text: rate(perS), Detail: detail, Tone: Good, Value: perS}
	}
	cost := func(histogram string) string {
		return "median " + span(time.Duration(s.Metrics.Histograms[histogram].Quantile(0.5)).Seconds()) + " an event"
	}
	return []Figure{
		stage("Readout", r.Input, scaled(r.InputBytes, "B/s")),
		stage("Built, stage one", r.Built, cost("stage1_ns")),
		stage("Parked", r.Parked, oneIn(r.Parked, r.Built)),
		stage("Stage two", r.StageTwo, cost("stage2_ns")),
		stage("Saved", r.Saved, oneIn(r.Saved, r.Input)),
	}
}

func health(s api.Status) []Figure {
	toneOf := func(alarms ...string) Tone {
		for _, a := range s.Alarms { // most severe first
			if slices.Contains(alarms, a.Name) {
				return Tone(a.Severity)
			}
		}
		return Good
	}
	res := s.Residence
	return []Figure{{
		Label: "Dead time", Text: count(s.DeadTimeEvents) + " events", Value: s.Rates.DeadTime, Tone: toneOf("dead_time"),
		Detail: fmt.Sprintf("losing %s, spilling %s", rate(s.Rates.DeadTime), rate(s.Rates.Spilled)),
	}, {
		Label: "Residence, p99", Text: span(res.P99 / 1000), Value: res.P99, Limit: res.Limit, Tone: toneOf("spilling", "spill_full"),
		Detail: fmt.Sprintf("oldest %s, worst %s, limit %s", span(res.Oldest/1000), span(res.Max/1000), span(res.Limit/1000)),
	}, {
		Label: "Buffer", Text: fmt.Sprintf("%.1f%%", 100*s.Buffer.Fill), Value: s.Buffer.Fill, Limit: 1, Tone: toneOf("buffer_full", "buffer_high"),
		Detail: fmt.Sprintf("of %s, %s", scaled(float64(s.Buffer.Bytes), "B"), outlook(s.Buffer)),
	}, {
		Label: "Oldest open block", Text: span(s.Backlog.OldestOpenS), Value: s.Backlog.OldestOpenS, Tone: toneOf("block_stalled", "stage2_held", "task_failing"),
		Detail: fmt.Sprintf("%s open, %s segments to judge", count(s.Backlog.OpenBlocks), count(s.Backlog.Segments)),
	}, {
		Label: "Short of two copies", Text: count(s.Storage.UnderReplicated), Value: float64(s.Storage.UnderReplicated),
		Tone:   toneOf("data_destroyed", "data_unreachable", "under_replicated"),
		Detail: "of " + count(s.Storage.Segments) + " segments",
	}}
}

func outlook(b api.Buffer) string {
	switch {
	case b.FullInS > 0:
		return "full in " + span(b.FullInS)
	case b.EmptyInS > 0:
		return "empty in " + span(b.EmptyInS)
	}
	return "steady"
}

func streams(s api.Status) []Stream {
	var totals api.Totals
	if s.Run != nil {
		totals = s.Run.Totals
	}
	names := slices.Collect(maps.Keys(s.Rates.Streams))
	names = slices.AppendSeq(slices.AppendSeq(names, maps.Keys(totals.Streams)), maps.Keys(totals.Prescaled))
	slices.Sort(names)
	var rows []Stream
	for _, name := range slices.Compact(names) {
		rows = append(rows, Stream{
			Name: name, Rate: rate(s.Rates.Streams[name]), Saved: count(totals.Streams[name]),
			DropRate: rate(s.Rates.Prescaled[name]), Dropped: count(totals.Prescaled[name]),
		})
	}
	return rows
}
