package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// Past is the trends and the log of a span. Its times are in Unix seconds, by the leader's clock.
type Past struct {
	From   float64          `json:"from"` // later than was asked for, if nothing is older
	To     float64          `json:"to"`
	Step   float64          `json:"step"`
	Trends map[string]Trend `json:"trends"` // by Figure.Key
	Log    []Entry          `json:"log"`    // newest first
}

// Trend is one figure's course.
type Trend struct {
	Points [][3]float64 `json:"points"` // time, lowest, highest
	Range  string       `json:"range"`
}

// Entry is an alarm, a run or a change.
type Entry struct {
	Kind  string  `json:"kind"` // alarm, run or change
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Title string  `json:"title"`
	Text  string  `json:"text"`
	Tone  Tone    `json:"tone"`
	// Loss marks a run or an alarm that has cost events, and any critical alarm.
	Loss bool `json:"loss,omitempty"`
	// notBefore is the time of a change that came earlier. Control's clock may have been set back since.
	notBefore float64
}

func unix(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

// PastOf describes the past.
func PastOf(p model.Past) Past {
	const shortest = time.Minute
	past := Past{To: unix(p.Time), Step: p.Step.Seconds(), Trends: trendsOf(p.Points), Log: logOf(p)}
	past.From = past.To - shortest.Seconds()
	if len(p.Points) > 0 {
		past.From = min(past.From, unix(p.Points[0].Time))
	}
	for _, e := range past.Log {
		past.From = min(past.From, e.From)
	}
	past.From = max(past.From, past.To-p.Span.Seconds())
	return past
}

func trendsOf(points []model.TrendPoint) map[string]Trend {
	trends := map[string]Trend{}
	for _, f := range slices.Concat(health(model.Status{}), flow(model.Status{})) {
		var trend Trend
		var all []float64
		for _, p := range points {
			if extent, ok := p.Figures[f.Key]; ok {
				trend.Points = append(trend.Points, [3]float64{unix(p.Time), float64(extent[0]), float64(extent[1])})
				all = append(all, float64(extent[0]), float64(extent[1]))
			}
		}
		if len(all) > 0 {
			trend.Range = f.write(slices.Min(all)) + " to " + f.write(slices.Max(all))
			trends[f.Key] = trend
		}
	}
	return trends
}

func logOf(p model.Past) []Entry {
	log := []Entry{}
	for _, a := range p.Alarms {
		e := Entry{Kind: "alarm", From: unix(a.Since), To: unix(cmp.Or(a.Ended, p.Time)), Title: a.Name, Text: AtItsWorst(a), Tone: Tone(a.Severity)}
		e.Loss = a.Severity == model.Critical || a.Losing || a.Lost+a.Unexamined+a.Masked > 0
		if a.Ended.IsZero() {
			e.Text += ". Still raised"
		} else {
			e.Text += ". Lasted " + Span(max(a.Ended.Sub(a.Since), time.Second).Round(time.Second).Seconds())
		}
		if a.AcknowledgedBy != "" && len(a.Acknowledgements) == 0 { // an earlier release did not record when
			e.Text += ", acknowledged by " + a.AcknowledgedBy
		}
		for _, seen := range a.Acknowledgements {
			log = append(log, Entry{Kind: "change", From: unix(seen.Time), To: unix(seen.Time), Title: "acknowledged", Text: a.Name + " by " + seen.Who, Tone: Idle})
		}
		log = append(log, e)
	}
	for _, r := range p.Runs {
		log = append(log, runEntry(p, r))
	}
	var latest float64
	for _, c := range p.Changes {
		latest = max(latest, unix(c.Time))
		log = append(log, Entry{Kind: "change", From: unix(c.Time), To: unix(c.Time), Title: c.Action, Text: changeText(c), Tone: Idle, notBefore: latest})
	}
	slices.SortStableFunc(log, func(a, b Entry) int { return cmp.Compare(max(a.From, a.notBefore), max(b.From, b.notBefore)) })
	slices.Reverse(log)
	return log
}

func runEntry(p model.Past, r model.RunInfo) Entry {
	e := Entry{Kind: "run", From: unix(r.Start), To: max(unix(p.Time), unix(r.Start)), Title: runTitle(r), Tone: Good}
	if r.Ended {
		e.To = unix(r.Start.Add(time.Duration(r.Blocks) * r.Block))
	}
	lost, followed := p.Losses[r.Number]
	if !followed {
		lost = r.Totals.Losses()
	}
	e.Text = fmt.Sprintf("%s events, %s saved in closed blocks; %s", Count(r.IDs.Len()), Count(r.Totals.Saved), Losses(lost)) + CutShort(p.Runs, r) + NotKnown(r)
	if r.Damaged > 0 {
		e.Text += "; " + Counted(r.Damaged, "damaged block", "damaged blocks")
	}
	flagged := r.FlaggedBlocks()
	e.Text += flaggedBlocks(flagged)
	switch {
	case r.Lost:
		e.Text = "A recovery has gone on without its records, so its counts are not known"
	case r.Late:
		e.Text = fmt.Sprintf("Control opened this run by itself, for events of fill %d that turned up after the stop. It has %s", r.Fill, e.Text)
	}
	if e.Loss = lost.Any() || lost.Masked > 0 || len(lost.LinesOff) > 0 || r.CutShortNs > 0 || r.Damaged+flagged > 0 || r.Lost; e.Loss {
		e.Tone = Warning
	}
	return e
}

func runTitle(r model.RunInfo) string {
	if r.Late {
		return fmt.Sprintf("Run %d (late)", r.Number)
	}
	return fmt.Sprint("Run ", r.Number)
}

// changeText names who made a change, unless the site made it by itself.
func changeText(c model.Change) string {
	if slices.Contains([]string{"ledger", "control", "readout", "node"}, c.Who) {
		return c.Detail
	}
	if user, atNode := strings.CutPrefix(c.Who, "node ("); atNode { // as on the page that a control node serves
		c.Who = strings.TrimSuffix(user, ")") + ", through a node"
	}
	return strings.TrimPrefix(c.Detail+" · by "+c.Who, " · ")
}

// AtItsWorst describes a past or standing alarm as it was at its worst.
func AtItsWorst(r model.AlarmRecord) string {
	r.Parties = withoutNamedRoles(r.Parties)
	if r.Size+r.EventsPerS > 0 {
		return "At its worst: " + Message(r.Alarm)
	}
	return Message(r.Alarm)
}
