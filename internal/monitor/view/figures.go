package view

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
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
	write   func(float64) string
	unknown bool
}

// Trends returns the figures that are known, by key.
func Trends(s model.Status) map[string]float64 {
	values := map[string]float64{}
	for _, f := range slices.Concat(health(s), flow(s)) {
		if !f.unknown {
			values[f.Key] = f.value
		}
	}
	return values
}

// showing fills in the number, or says that there is none that is current.
func (f Figure) showing(value float64, write func(float64) string, known bool) Figure {
	f.value, f.write, f.unknown, f.Text = value, write, !known, noFigure
	if known {
		f.Text = write(value)
	}
	return f
}

const noFigure = "–"

func flow(s model.Status) []Figure {
	r := s.Rates
	stage := func(key, label string, perS float64, detail string) Figure {
		if !r.Known {
			detail = ""
		}
		return Figure{Key: key, Label: label, Detail: detail, Tone: Good}.showing(perS, Rate, r.Known)
	}
	cost := func(stage int) string {
		if s.StageSeconds[stage] == 0 {
			return ""
		}
		return "median " + Span(s.StageSeconds[stage]) + " an event"
	}
	parked := oneIn(r.Parked, r.Built)
	if r.Unjudged > 0 {
		parked += ", " + Rate(r.Unjudged) + " unjudged"
	}
	return []Figure{
		stage("input", "Readout", r.Input, scaled(r.InputBytes, "B/s")),
		stage("built", "Built, stage one", r.Built, cost(0)),
		stage("prescaled", "Prescale drops", Total(r.Prescaled), fmt.Sprintf("level %d of %d", s.Level, s.MaxLevel)),
		stage("parked", "Parked", r.Parked, parked),
		stage("stage2", "Stage two", r.StageTwo, cost(1)),
		stage("saved", "Saved", r.Saved, oneIn(r.Saved, r.Input)),
	}
}

// toneOf returns the tone of the most severe raised alarm among those named.
func toneOf(s model.Status, alarms ...string) Tone {
	for _, a := range s.Alarms {
		if slices.Contains(alarms, a.Name) {
			return Tone(a.Severity)
		}
	}
	return Good
}

// runsLiveTime gives the newest run's live time with its losses, if that run has had any event.
func runsLiveTime(s model.Status) string {
	switch {
	case s.Run == nil:
		return "no run yet"
	case s.Run.IDs.Empty() && s.LiveTime.Run == 1:
		return "no events in this run's blocks so far"
	}
	text := fmt.Sprintf("%s%s in this run: %s", aboutUnless(s.Run.Drained && s.UnheardEvents == 0), Percent(s.LiveTime.Run), unrecorded(s.Losses()))
	if s.OverflowEvents > 0 {
		text += ", and about " + Count(s.OverflowEvents) + " not yet counted"
	}
	if s.UnheardEvents > 0 {
		text += ", and about " + Count(s.UnheardEvents) + " never sent"
	}
	return text
}

func health(s model.Status) []Figure {
	res, taking := s.Residence, s.Rates.Known && s.Rates.Input+s.Rates.Built+s.Rates.DeadTime > 0
	return []Figure{
		Figure{
			Key: "live", Label: "Live time", Limit: 1, Tone: toneOf(s, "dead_time", "incomplete", "readout_overflowing"),
			Detail: runsLiveTime(s),
		}.showing(s.LiveTime.Now, Percent, taking || s.LiveTime.Now < 1 && s.Run != nil),
		headroom(s),
		Figure{
			Key: "residence", Label: "Residence, p99", Limit: res.Limit / 1000, Tone: toneOf(s, "spilling", "spill_full"),
			Detail: fmt.Sprintf("oldest %s, worst %s, limit %s", Span(res.Oldest/1000), Span(res.Max/1000), Span(res.Limit/1000)),
		}.showing(res.P99/1000, Span, s.Rates.Known && res.P99 > 0),
		Figure{
			Key: "buffer", Label: "Buffer", Limit: 1, Tone: toneOf(s, "buffer_full", "buffer_high"),
			Detail: fmt.Sprintf("of %s, %s", bytes(float64(s.Buffer.Bytes)), BufferOutlook(s.Buffer)),
		}.showing(s.Buffer.Fill, func(fill float64) string { return fmt.Sprintf("%.1f%%", 100*fill) }, s.Buffer.Bytes > 0),
		Figure{
			Key: "backlog", Label: "Oldest open block", Tone: toneOf(s, "block_stalled", "recovery_hold", "stage2_held", "stage2_stalled", "task_failing"),
			Detail: fmt.Sprintf("%s open, %s to judge", Count(s.Backlog.OpenBlocks), Counted(s.Backlog.Segments, "segment", "segments")),
		}.showing(s.Backlog.OldestOpenS, Span, true),
		Figure{
			Key: "free", Label: "Free on the stores", Limit: float64(s.Space.Bytes), Tone: toneOf(s, "store_full", "store_filling"),
			Detail: fmt.Sprintf("of %s, %s", bytes(float64(s.Space.Bytes)), spaceOutlook(s.Space)),
		}.showing(float64(s.Space.FreeBytes), bytes, s.Space.Bytes > 0),
		Figure{
			Key: "short", Label: "Short of two copies", Tone: toneOf(s, "data_destroyed", "data_unreachable", "under_replicated"),
			Detail: "of " + Counted(s.Storage.Segments, "segment", "segments"),
		}.showing(float64(s.Storage.KnownShort()), func(n float64) string { return Count(int(n)) }, s.Storage.KnownShort() > 0 || s.Storage.Unproved == 0),
	}
}

// BufferOutlook says what the buffer is heading for.
func BufferOutlook(b model.Buffer) string {
	switch {
	case b.Stopped:
		return "parking has stopped"
	case b.PrescalesInS > 0:
		return "prescales begin in " + Span(b.PrescalesInS) + ", parking stops in " + Span(b.FullInS)
	case b.FullInS > 0:
		return "parking stops in " + Span(b.FullInS)
	case b.EmptyInS > 0:
		return "empty in " + Span(b.EmptyInS)
	}
	return "steady"
}

func spaceOutlook(s model.Space) string {
	if s.FullInS > 0 {
		return s.FirstFull + " full in " + Span(s.FullInS)
	}
	return "not filling"
}
