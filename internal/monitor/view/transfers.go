package view

import (
	"fmt"
	"strings"

	"valmont.example/kestrel/internal/proto/model"
)

// Transfers shows how the site's own transfers are getting on.
type Transfers struct {
	Summary string        `json:"summary"`
	Rows    []Destination `json:"rows"`
}

// Destination is one destination's row.
type Destination struct {
	Name    string `json:"name"`
	Waiting string `json:"waiting"`
	Behind  string `json:"behind"`
	State   string `json:"state"`
	Tone    Tone   `json:"tone"`
}

func transfers(s model.Status) *Transfers {
	status := s.Transfer
	if status == nil {
		return nil
	}
	t := &Transfers{Summary: "No mover is at work"}
	if status.Mover != "" {
		t.Summary = status.Mover + " is at work"
	}
	if r := s.Run; r != nil && r.CopiedBlocks != nil {
		t.Summary += fmt.Sprintf("; of run %d's %s, %s copied and %s freed", r.Number, Counted(r.Blocks, "block", "blocks"), Count(*r.CopiedBlocks), Count(r.FreedBlocks))
	}
	if status.FreeableBlocks > 0 {
		t.Summary += "; " + Counted(status.FreeableBlocks, "copied block is", "copied blocks are") + " still on the stores"
	}
	for _, d := range status.Destinations {
		row := Destination{Name: d.URL, Waiting: Waiting(d), Behind: Span(d.BehindS), State: "up to date", Tone: Good}
		if d.Stream != "" {
			row.Name += " (stream " + d.Stream + ")"
		}
		switch {
		case d.Loss != "":
			row.State, row.Tone = d.Loss, Critical
		case d.Trouble != "":
			row.State, row.Tone = d.Trouble, Warning
		case d.BehindS > status.AlarmAfterS:
			row.State, row.Tone = "behind", Warning
		case d.WaitingBlocks == 0 && d.WaitingRuns == 0:
		case status.Mover == "":
			row.State = "waits for a mover"
		default:
			row.State = "copying"
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}

// Waiting says what a destination lacks.
func Waiting(d model.DestinationStatus) string {
	var parts []string
	if d.WaitingBlocks > 0 {
		parts = append(parts, Counted(d.WaitingBlocks, "block", "blocks")+" to copy")
	}
	if d.WaitingRuns > 0 {
		parts = append(parts, Counted(d.WaitingRuns, "run", "runs")+" to finish")
	}
	if len(parts) == 0 {
		return "nothing"
	}
	return strings.Join(parts, " and ")
}
