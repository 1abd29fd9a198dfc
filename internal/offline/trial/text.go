package trial

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// String lays the report out for a terminal.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Menu %s on %d events. ", r.Menu, r.Events)
	switch {
	case !r.Unbiased:
		b.WriteString("A menu chose them, so these are shares of the sample and not of the beam.\n")
	case r.Rate > 0:
		fmt.Fprintf(&b, "Rates are for an input of %s events/s.\n", significant(r.Rate))
	default:
		b.WriteString("Give --rate to see rates in place of shares.\n")
	}
	for _, rows := range [][]string{r.lineRows(), r.overlapRows(), r.streamRows(), r.levelRows(), r.classRows(), r.changeRows()} {
		if len(rows) > 1 {
			table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
			_, _ = fmt.Fprintf(table, "\n%s\n", strings.Join(rows, "\n")) // a Builder cannot fail
			_ = table.Flush()
		}
	}
	b.WriteString(r.changeNote())
	if r.Panics > 0 {
		fmt.Fprintf(&b, "\n%d events would go to debug. On the first, %s\n", r.Panics, r.FirstPanic)
	}
	return strings.TrimSuffix(b.String(), "\n")
}

func (r Report) lineRows() []string {
	rows := []string{"LINE\tSTAGE ONE\tSAVED\tBY IT ALONE\tSAMPLE EVENTS\tSTAGE-ONE CPU\tSTAGE-TWO CPU"}
	for _, l := range append(slices.Clip(r.Lines), r.Total) {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%.1f µs\t%.0f µs",
			l.Name, r.estimate(l.Passed, l.PassedError), r.estimate(l.Saved, l.SavedError), r.amount(l.Alone), l.SavedEvents, l.Stage1Micros, l.Stage2Micros))
	}
	return rows
}

// The most pairs of lines, changed lines, and lines for each class, that a terminal gets. JSON has all.
const maxOverlapRows, maxChangeRows, maxClassLines = 40, 40, 12

// overlapRows lists the pairs of lines that share 0.1% of the rarer one, largest first. It leaves
// out lines that would take any event, since they overlap only by chance.
func (r Report) overlapRows() []string {
	var pairs [][2]int
	for i, a := range r.Lines {
		for j := i + 1; j < len(a.Overlaps); j++ {
			if b := &r.Lines[j]; a.Overlaps[j] > 0.001*min(a.Saved, b.Saved) && a.SavedEvents < r.Events && b.SavedEvents < r.Events {
				pairs = append(pairs, [2]int{i, j})
			}
		}
	}
	both := func(pair [2]int) float64 { return r.Lines[pair[0]].Overlaps[pair[1]] }
	slices.SortFunc(pairs, func(p, q [2]int) int { return cmp.Or(cmp.Compare(both(q), both(p)), p[0]-q[0], p[1]-q[1]) })
	rows := []string{"OVERLAP\tSAVED BY BOTH\tOF THE FIRST\tOF THE SECOND"}
	for _, pair := range pairs[:min(len(pairs), maxOverlapRows)] {
		a, b, share := &r.Lines[pair[0]], &r.Lines[pair[1]], both(pair)
		rows = append(rows, fmt.Sprintf("%s, %s\t%s\t%s\t%s", a.Name, b.Name, r.amount(share), percent(share/a.Saved), percent(share/b.Saved)))
	}
	if len(pairs) > maxOverlapRows {
		rows = append(rows, fmt.Sprintf("and %d more in --json\t\t\t", len(pairs)-maxOverlapRows))
	}
	return rows
}

func (r Report) streamRows() []string {
	rows := []string{"STREAM\tSAVED\t" + r.bytesHeading()}
	for _, s := range append(slices.Clip(r.Streams), Share{Name: "all", Output: r.Total.Output}) {
		rows = append(rows, s.Name+"\t"+r.estimate(s.Saved, s.SavedError)+"\t"+estimateText(s.Bytes, s.BytesError, r.bytesUnit(s.Output)))
	}
	return rows
}

func (r Report) levelRows() []string {
	levels, parked := "PRESCALE LEVEL", "parked"
	for level, share := range r.ParkedByLevel {
		levels, parked = levels+"\t"+strconv.Itoa(level), parked+"\t"+r.amount(share)
	}
	return []string{levels, parked}
}

func (r Report) classRows() []string {
	var rows []string
	for _, c := range r.Classes {
		var lines []string
		for i, share := range c.Lines {
			if share >= 0.001 {
				lines = append(lines, r.Lines[i].Name+" "+percent(share))
			}
		}
		if len(lines) > maxClassLines {
			lines = append(lines[:maxClassLines], fmt.Sprintf("and %d more", len(lines)-maxClassLines))
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.1f ± %.1f%%\t%.1f ± %.1f%%\t%s",
			c.Name, c.Events, 100*c.Passed, 100*c.PassedError, 100*c.Saved, 100*c.SavedError, strings.Join(lines, ", ")))
	}
	return append([]string{"EFFICIENCY FOR\tSAMPLE EVENTS\tSTAGE ONE\tSAVED\tBY LINE"}, rows...)
}

// changeRows lists what differs from the other menu, with the lines that change most first.
func (r Report) changeRows() []string {
	if r.Changes == nil {
		return nil
	}
	rows := []string{"AGAINST " + r.Changes.Against + "\tBEFORE\tGAINED\tLOST\tCHANGE\t" + r.bytesHeading()}
	add := func(kind string, changes ...Change) {
		changes = slices.DeleteFunc(slices.Clone(changes), func(c Change) bool { return c.Gained+c.Lost == 0 && c.Net.Bytes == 0 })
		slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(b.Gained+b.Lost, a.Gained+a.Lost) })
		for _, c := range changes[:min(len(changes), maxChangeRows)] {
			rows = append(rows, strings.Join([]string{
				kind + c.Name, r.amount(c.Before), r.amount(c.Gained), r.amount(c.Lost),
				changeText(c.Net.Saved, c.Net.SavedError, r.eventsUnit()), changeText(c.Net.Bytes, c.Net.BytesError, r.bytesUnit(c.Net)),
			}, "\t"))
		}
		if len(changes) > maxChangeRows {
			rows = append(rows, fmt.Sprintf("and %d more in --json\t\t\t\t\t", len(changes)-maxChangeRows))
		}
	}
	add("line ", r.Changes.Lines...)
	add("stream ", r.Changes.Streams...)
	add("", r.Changes.Total, r.Changes.Parked)
	return rows
}

// changeNote says what the rows of changes cannot.
func (r Report) changeNote() string {
	switch c := r.Changes; {
	case r.NotCompared != "":
		return "\nThere is no comparison, since the other menu cannot be run: " + r.NotCompared + "\n"
	case c != nil && c.Panics > 0:
		return fmt.Sprintf("\nUnder menu %s, %d events would go to debug.\n", c.Against, c.Panics)
	case len(r.changeRows()) == 1:
		return fmt.Sprintf("\nMenu %s parks and saves the same events of this sample.\n", c.Against)
	}
	return ""
}
