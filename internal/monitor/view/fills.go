package view

import (
	"fmt"

	"valmont.example/kestrel/internal/proto/model"
)

// Fill is one fill's row: how much of it was recorded, and its losses by cause.
type Fill struct {
	Name       string `json:"name"`
	Recorded   string `json:"recorded"`
	Events     string `json:"events"`
	Dead       string `json:"dead"`
	Incomplete string `json:"incomplete"`
	Masked     string `json:"masked"`
	Prescaled  string `json:"prescaled"`
	Unexamined string `json:"unexamined"`
	// Basis says whether the row is exact or an estimate.
	Basis string `json:"basis"`
	Tone  Tone   `json:"tone"`
}

// FillHeadings names the cells of a Fill in a terminal.
var FillHeadings = []string{"FILL", "RECORDED", "EVENTS", "DEAD", "INCOMPLETE", "MASKED", "PRESCALED", "UNEXAMINED", "FIGURES"}

// Cells lists the row's cells in the order of FillHeadings.
func (f Fill) Cells() []string {
	return []string{f.Name, f.Recorded, f.Events, f.Dead, f.Incomplete, f.Masked, f.Prescaled, f.Unexamined, f.Basis}
}

// FillOf describes one fill.
func FillOf(f model.FillRecord) Fill {
	lost := func(events uint64) string {
		if events == 0 {
			return "0"
		}
		return fmt.Sprintf("%s (%s)", Count(events), Percent(float64(events)/float64(max(f.Events, events))))
	}
	byStream := func(events map[string]uint64) string {
		if len(events) == 0 {
			return "0"
		}
		return ByStream(events, Count)
	}
	row := Fill{
		Name: fmt.Sprint(f.Fill), Recorded: Percent(f.Recorded), Events: Count(f.Events),
		Dead: lost(f.DeadTime), Incomplete: lost(f.Incomplete), Masked: lost(f.Masked), Prescaled: byStream(f.Prescaled),
		Unexamined: byStream(f.Plus(model.Losses{Unexamined: f.LinesOff}).Unexamined), Basis: "exact", Tone: Good,
	}
	if f.Events == 0 {
		row.Recorded = noFigure
	}
	if len(f.Runs) > 1 {
		row.Name += fmt.Sprintf(" (runs %d to %d)", f.Runs[0], f.Runs[len(f.Runs)-1])
	}
	if !f.Exact {
		row.Basis = "estimated"
	}
	if lost := f.Uncounted - f.UncountedMasked; lost > 0 {
		row.Basis += ", with " + Count(lost) + " more lost and not yet counted"
	}
	if f.UncountedMasked > 0 {
		row.Basis += ", with " + Count(f.UncountedMasked) + " more masked and not yet counted"
	}
	if f.PartlyBuilt > 0 {
		row.Recorded = "at most " + row.Recorded
		row.Basis += "; " + Counted(f.PartlyBuilt, "rejected event was", "rejected events were") + " checked on only some boards"
	}
	if row.Basis += flaggedBlocks(f.FlaggedBlocks); f.Recorded < 1 || f.Any() || f.FlaggedBlocks > 0 {
		row.Tone = Warning
	}
	return row
}

// fillLine is the newest fill's share in a few words, for the top of the page.
func fillLine(fills []model.FillRecord) string {
	if len(fills) == 0 || fills[0].Events == 0 {
		return ""
	}
	qualifier := aboutUnless(fills[0].Exact)
	if fills[0].Exact && fills[0].PartlyBuilt > 0 {
		qualifier = "at most "
	}
	return fmt.Sprintf("Fill %d: %s%s recorded", fills[0].Fill, qualifier, Percent(fills[0].Recorded))
}

func aboutUnless(exact bool) string {
	if exact {
		return ""
	}
	return "about "
}

// flaggedBlocks is a clause that counts the blocks with bad boards, or nothing.
func flaggedBlocks(blocks uint64) string {
	if blocks == 0 {
		return ""
	}
	return "; " + Counted(blocks, "block is", "blocks are") + " flagged for bad boards"
}
