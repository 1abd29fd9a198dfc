// Package view turns the cluster's status into what a shifter reads. The control
// room and the terminal both show it, so that they cannot disagree.
package view

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Tone says how a thing should look. Alarms decide it; the view has no limits of its own.
type Tone string

// The tones.
const (
	Idle     Tone = "idle"
	Good     Tone = "good"
	Warning       = Tone(model.Warning)
	Critical      = Tone(model.Critical)
)

// View is one status, in words.
type View struct {
	Banner
	Run     string        `json:"run"`
	Fill    string        `json:"fill,omitempty"`
	Fills   []Fill        `json:"fills,omitempty"`
	Menu    string        `json:"menu"`
	Leader  string        `json:"leader"`
	Alarms  []model.Alarm `json:"alarms,omitempty"`
	Flow    []Figure      `json:"flow"`   // the rate through each stage
	Health  []Figure      `json:"health"` // the margins
	Loads   []Load        `json:"loads,omitempty"`
	Streams []Stream      `json:"streams,omitempty"`
	Boards  Map           `json:"boards"`
	Roles   []Map         `json:"roles,omitempty"`
	// Transfers is nil unless the site transfers its runs by itself.
	Transfers *Transfers `json:"transfers,omitempty"`
	// Running is the run that takes beam, or 0.
	Running ids.Run `json:"running"`
	// Stopping means that its stop has been ordered.
	Stopping bool `json:"stopping,omitempty"`
	// Missing names the nodes that are down, if a run can start without them.
	Missing string `json:"missing,omitempty"`
	// Masses is the dimuon mass spectrum of saved events, in MeV.
	Masses []telemetry.Bin `json:"masses,omitempty"`

	costs model.Costs // for the text alone
}

// Stream is one output stream's row. The rates are current, the drops are the run's total so far, and the saved events
// are those in closed blocks.
type Stream struct {
	Name       string `json:"name"`
	Rate       string `json:"rate"`
	Saved      string `json:"saved"`
	DropRate   string `json:"drop_rate"`
	Dropped    string `json:"dropped"`
	Unexamined string `json:"unexamined_rate"`
	Dropping   bool   `json:"dropping,omitempty"`
}

// Of describes a status.
func Of(s model.Status) View {
	v := View{
		Banner: BannerOf(s), Run: "No run yet", Menu: "No menu in force", Leader: s.Leader,
		Flow: flow(s), Health: health(s), Loads: loads(s), Streams: streams(s), Boards: boards(s), Roles: roles(s.Nodes),
		Masses: s.DimuonMeV.Bins(), costs: s.Costs, Fill: fillLine(s.Fills), Transfers: transfers(s),
	}
	for _, f := range s.Fills {
		v.Fills = append(v.Fills, FillOf(f))
	}
	var missing []string
	for _, n := range s.Nodes {
		if n.Standing == model.Present && !n.Ready && (n.Role == site.Farm || n.Role == site.Store) {
			missing = append(missing, n.Name)
		}
	}
	v.Missing = SomeOf(missing)
	for _, a := range s.Alarms {
		a.Message, a.Parties = Message(a), nil
		v.Alarms = append(v.Alarms, a)
	}
	if r := s.Run; r != nil {
		v.Run = fmt.Sprintf("%s: %s events, %s of %s blocks complete",
			runTitle(*r), Count(r.IDs.Len()), Count(r.Complete), Count(r.Blocks))
		if s.UnheardEvents > 0 {
			v.Run += ", cut short"
		}
		if !r.Ended {
			v.Running = r.Number
		}
		if v.Stopping = stopping(s); v.Stopping {
			v.Run += ", stopping"
		}
	}
	if s.Menu != "" {
		v.Menu = fmt.Sprintf("Menu %s (%.12s), prescale level %d of %d", s.MenuName, s.Menu, s.Level, s.MaxLevel)
	}
	return v
}

func streams(s model.Status) []Stream {
	var totals model.Totals
	if s.Run != nil {
		totals = s.Run.Totals
	}
	names := slices.Collect(maps.Keys(s.Rates.Streams))
	names = slices.AppendSeq(slices.AppendSeq(names, maps.Keys(totals.Streams)), maps.Keys(s.PrescaledEvents))
	names = slices.AppendSeq(names, maps.Keys(totals.StreamSummaries))
	slices.Sort(names)
	current := func(rates map[string]float64, name string) string {
		if !s.Rates.Known {
			return noFigure
		}
		return Rate(rates[name])
	}
	var rows []Stream
	for _, name := range slices.Compact(names) {
		rates, saved := s.Rates.Streams, Count(totals.Streams[name])
		if s.Rates.Summaries[name] > 0 {
			rates = s.Rates.Summaries
		}
		if n := totals.StreamSummaries[name]; n > 0 {
			saved = Count(n) + " summaries, " + saved + " whole"
		}
		rows = append(rows, Stream{
			Name: name, Rate: current(rates, name), Saved: saved,
			DropRate: current(s.Rates.Prescaled, name), Dropped: Count(s.PrescaledEvents[name]), Unexamined: current(s.Rates.Unexamined, name),
			Dropping: s.Rates.Prescaled[name]+s.Rates.Unexamined[name] > 0,
		})
	}
	return rows
}
