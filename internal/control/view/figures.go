package view

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// Figure is one number with its context.
type Figure struct {
	Key    string  `json:"key"` // its name in the trends
	Label  string  `json:"label"`
	Text   string  `json:"text"`
	Detail string  `json:"detail"`
	Tone   Tone    `json:"tone"`
	Limit  float64 `json:"limit,omitempty"` // the most that it may reach, if there is such a thing

	value   float64
	unknown bool
}

// Trends is the figures that are known, by key.
func Trends(s api.Status) map[string]float64 {
	values := map[string]float64{}
	for _, f := range slices.Concat(health(s), flow(s)) {
		if !f.unknown {
			values[f.Key] = f.value
		}
	}
	return values
}

// onlyIf leaves out a number that is not current.
func (f Figure) onlyIf(known bool) Figure {
	if !known {
		f.Text, f.unknown = noFigure, true
	}
	return f
}

const noFigure = "–"

func flow(s api.Status) []Figure {
	r := s.Rates
	stage := func(key, label string, perS float64, detail string) Figure {
		if !r.Known {
			detail = ""
		}
		return Figure{Key: key, Label: label, Text: Rate(perS), Detail: detail, Tone: Good, value: perS}.onlyIf(r.Known)
	}
	cost := func(histogram string) string {
		return "median " + Span(time.Duration(s.Metrics.Histograms[histogram].Quantile(0.5)).Seconds()) + " an event"
	}
	return []Figure{
		stage("input", "Readout", r.Input, scaled(r.InputBytes, "B/s")),
		stage("built", "Built, stage one", r.Built, cost("stage1_ns")),
		stage("prescaled", "Prescale drops", Total(r.Prescaled), fmt.Sprintf("level %d of %d", s.Level, s.MaxLevel)),
		stage("parked", "Parked", r.Parked, oneIn(r.Parked, r.Built)),
		stage("stage2", "Stage two", r.StageTwo, cost("stage2_ns")),
		stage("saved", "Saved", r.Saved, oneIn(r.Saved, r.Input)),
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
	res, taking := s.Residence, s.Rates.Known && s.Rates.Input+s.Rates.Built+s.Rates.DeadTime > 0
	return []Figure{
		Figure{
			Key: "live", Label: "Live time", Text: Percent(s.LiveTime.Now), value: s.LiveTime.Now, Limit: 1, Tone: toneOf("dead_time", "incomplete"),
			Detail: fmt.Sprintf("%s in this run: %s dead, %s incomplete", Percent(s.LiveTime.Run), Count(s.DeadTimeEvents), Count(s.IncompleteEvents)),
		}.onlyIf(taking),
		Figure{
			Key: "residence", Label: "Residence, p99", Text: Span(res.P99 / 1000), value: res.P99, Limit: res.Limit, Tone: toneOf("spilling", "spill_full"),
			Detail: fmt.Sprintf("oldest %s, worst %s, limit %s", Span(res.Oldest/1000), Span(res.Max/1000), Span(res.Limit/1000)),
		}.onlyIf(s.Rates.Known && res.P99 > 0),
		Figure{
			Key: "buffer", Label: "Buffer", Text: fmt.Sprintf("%.1f%%", 100*s.Buffer.Fill), value: s.Buffer.Fill, Limit: 1, Tone: toneOf("buffer_full", "buffer_high"),
			Detail: fmt.Sprintf("of %s, %s", scaled(float64(s.Buffer.Bytes), "B"), bufferOutlook(s.Buffer)),
		}.onlyIf(s.Buffer.Bytes > 0),
		{
			Key: "backlog", Label: "Oldest open block", Text: Span(s.Backlog.OldestOpenS), value: s.Backlog.OldestOpenS,
			Tone:   toneOf("block_stalled", "stage2_held", "stage2_stalled", "task_failing"),
			Detail: fmt.Sprintf("%s open, %s segments to judge", Count(s.Backlog.OpenBlocks), Count(s.Backlog.Segments)),
		},
		Figure{
			Key: "free", Label: "Free on the stores", Text: scaled(float64(s.Space.FreeBytes), "B"), value: float64(s.Space.FreeBytes),
			Limit: float64(s.Space.Bytes), Tone: toneOf("store_full", "store_filling"),
			Detail: fmt.Sprintf("of %s, %s", scaled(float64(s.Space.Bytes), "B"), spaceOutlook(s.Space)),
		}.onlyIf(s.Space.Bytes > 0),
		{
			Key: "short", Label: "Short of two copies", Text: Count(s.Storage.UnderReplicated), value: float64(s.Storage.UnderReplicated),
			Tone: toneOf("data_destroyed", "data_unreachable", "under_replicated"), Detail: "of " + Count(s.Storage.Segments) + " segments",
		},
	}
}

func bufferOutlook(b api.Buffer) string {
	switch {
	case b.FullInS > 0:
		return "full in " + Span(b.FullInS)
	case b.EmptyInS > 0:
		return "empty in " + Span(b.EmptyInS)
	}
	return "steady"
}

func spaceOutlook(s api.Space) string {
	if s.FullInS > 0 {
		return s.FirstFull + " full in " + Span(s.FullInS)
	}
	return "not filling"
}
