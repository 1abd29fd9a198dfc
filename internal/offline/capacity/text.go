package capacity

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

func count(n float64) string { return humanize.Comma(int64(n + 0.5)) }
func size(n float64) string  { return humanize.SIWithDigits(n, 1, "B") }

func span(seconds float64) time.Duration {
	if seconds < 60 {
		return time.Duration(seconds*10+0.5) * time.Second / 10
	}
	return time.Duration(min(seconds, 1e9)) * time.Second
}

func repairTime(seconds float64) string {
	if seconds == 0 {
		return "waits for new hardware"
	}
	return "takes " + span(seconds).String()
}

// chance gives no figure that is so small that failures with a common cause would outweigh it.
func chance(p float64) string {
	if p < 1e-6 {
		return "under 1 in a million"
	}
	return "1 in " + count(1/p)
}

// String is the plan for a person to read.
func (p Plan) String() string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "\n  %-10s"+format, append([]any{label}, args...)...)
	}
	fmt.Fprintf(&text, "At %s events/s, with a ceiling of %s, set by the %s of %s:", count(p.Rate), count(p.CeilingRate), p.Bottleneck.Part, busiest[p.Bottleneck.Resource])
	if m := p.OneMachine; m != nil {
		line("machine", "%.1f cores in use, which is %.0f%% of what its nodes can use together; disk %.0f%%", m.Cores, 100*m.CPUShare, 100*m.DiskShare)
		p.describeSlices(line)
	} else {
		p.describeSite(line)
	}
	for _, basis := range p.Basis {
		line("basis", "%s", basis)
	}
	for _, warning := range p.Warnings {
		line("WARNING", "%s", warning)
	}
	return text.String()
}

// lineWriter adds a labelled line to a plan's text.
type lineWriter func(label, format string, args ...any)

func (p Plan) describeSlices(line lineWriter) {
	line("slices", "%s a second, of %s events (%s), sent in %s pieces a second", count(p.SlicesPerS), count(float64(p.SliceEvents)), size(p.SliceBytes), count(p.PiecesPerS))
}

// describeSite writes the lines for a site whose nodes have machines of their own.
func (p Plan) describeSite(line lineWriter) {
	for i, r := range []Role{p.Readout, p.Farm, p.Store} {
		line([]string{"readout", "farm", "store"}[i], "%s, with %.1f cores in use; the busiest has CPU %.0f%%, link %.0f%%, disk %.0f%%",
			count(float64(r.Nodes)), r.Cores, 100*r.CPUShare, 100*r.LinkShare, 100*r.DiskShare)
	}
	if left := p.StoreRackLost; left.Nodes == p.Store.Nodes {
		line("rack loss", "nothing can be parked or saved until the rack is back; to go on, a site needs three racks of stores")
	} else {
		line("rack loss", "%s stores go on, each with CPU %.0f%%, link %.0f%%, and disk %.0f%% including repair",
			count(float64(left.Nodes)), 100*left.CPUShare, 100*left.LinkShare, 100*left.DiskShare)
	}
	p.describeSlices(line)
	line("memory", "%s on the busiest readout", size(p.ReadoutMemoryBytes))
	line("outage", "with no farm or no stores, spill after %v and dead time after %v", span(p.SpillAfterS), span(p.OutageS))
	line("farm loss", "%.0f%% of the farm can go with nothing shed, and %.0f%% with no protected event lost", math.Floor(100*p.FarmSpare), math.Floor(100*p.FarmMayLose))
	if p.BufferBytesPerS > 0 {
		line("buffer", "%s on each store; together they fill by %s a second before packing, and prescales begin at %.0f%%", size(p.BufferBytes), size(p.BufferBytesPerS), 100*p.PrescalesAt)
		line("kept", "%s a second of saved events and summaries", size(p.KeptBytesPerS))
		line("disk", "%s on each store, for its buffer, room for repair and what is kept of one fill; the scrub takes %.1f%% of its speed", size(p.DiskBytes), 100*p.Repair.ScrubShare)
		line("backlog", "with no stage two, prescales after %v; with no prescales, full after %v", span(p.ShedAfterS), span(p.FullAfterS))
		line("drain", "%v for the full lag, which is %s segments", span(p.DrainS), count(p.WaitingSegments))
		line("repair", "a lost store %s, and a lost rack %s", repairTime(p.Repair.StoreS), repairTime(p.Repair.RackS))
		line("loss", "the chance in a year is %s for parked events, and %s for saved ones in %d copies",
			chance(p.Repair.ParkedLossPerYear), chance(p.Repair.SavedLossPerYear), p.Repair.ArchiveCopies)
	}
}
