package fill

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/site/scenario"
)

// shortList is how many faults, or nodes of one, the summary names.
const shortList = 12

func describeBeam(sc scenario.Scenario) string {
	return fmt.Sprintf("%v of beam at up to %s events/s (%s/s)", sc.Length(),
		humanize.Commaf(round(sc.PeakRate())), humanize.Bytes(uint64(sc.PeakRate()*float64(sc.Detector.EventBytes))))
}

// Summary is the report for a person to read. Its last lines give the verdict.
func (r *Report) Summary() string {
	var b strings.Builder
	row := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-11s %s\n", label, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(&b, "Run %d of %s: %s events in %g s of beam\n", r.Run, r.Name, count(r.Events), r.BeamS)
	row("rejected", "%s, of which %s incomplete%s", count(r.Rejected), count(r.Incomplete), byName("; in quarantine: ", r.Quarantined))
	row("stage one", "%s passed%s", count(r.Stage1Passed), oneIn(r.Stage1Passed, r.Events))
	row("saved", "%s%s, of which %s to debug%s", count(r.Saved), oneIn(r.Saved, r.Events), count(r.Debug), byName("; ", r.Streams))
	if r.Summaries > 0 {
		row("summaries", "%s%s", count(r.Summaries), oneIn(r.Summaries, r.Events))
	}
	row("dead time", "%s events; %s undecided", count(r.DeadTimeEvents), count(r.Undecided))
	row("overload", "%s retried, %s spilled, %s shed%s; buffer at most %.1f%% full",
		count(r.RetriedEvents), count(r.SpilledEvents), count(total(r.Prescaled)), byName(": ", r.Prescaled), 100*r.BufferPeak)
	if len(r.Unexamined) > 0 || r.PartlyBuilt > 0 {
		row("", "%s partly built%s", count(r.PartlyBuilt), byName("; unexamined: ", r.Unexamined))
	}
	if len(r.Loads) > 0 {
		var others []string
		for _, l := range r.Loads[1:] {
			others = append(others, fmt.Sprintf("; %s %.0f%%", l.Resource, 100*l.Load))
		}
		row("bottleneck", "%.0f%% of %s%s", 100*r.Bottleneck.Load, view.Resource(r.Bottleneck), strings.Join(others, ""))
	}
	row("residence", "%s", r.ResidenceMs.describe("ms"))
	if r.Stage1Us.Max > 0 {
		row("judging", "stage one: %s", r.Stage1Us.describe("µs"))
		row("", "stage two: %s", r.Stage2Us.describe("µs"))
	}
	row("blocks", "%d of %d complete, %.1f s after the last collision", r.BlocksComplete, r.Blocks, r.DrainS)
	row("CPU", "%s", r.describeCPU())
	row("network", "%s segments sent again, %s timeouts (all programs')", count(r.Retransmits), count(r.RetransmitTimeouts))
	row("audit", "%s blocks, %s copies of events compared, %s events judged again, in %.1f s",
		count(r.Audit.Blocks), count(r.Audit.Copies), count(r.Audit.Rejudged), r.Audit.Seconds)
	label := "faults"
	for _, f := range r.Faults[:min(len(r.Faults), shortList)] {
		row(label, "%s", describeFault(f))
		label = ""
	}
	if more := len(r.Faults) - shortList; more > 0 {
		row("", "and %d more", more)
	}
	if r.Masked > 0 {
		row("masked", "%s events were judged without some boards", count(r.Masked))
	}
	for _, c := range r.AutoMasks[:min(len(r.AutoMasks), shortList)] {
		if c.Masked.Empty() {
			row("", "%.1f s: auto_mask put back %s", c.TimeS, c.Unmasked.Ranges())
		} else {
			row("", "%.1f s: auto_mask masked %s", c.TimeS, c.Masked.Ranges())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Deaths)) {
		row("restarted", "%s, which %s; times: %d", name, r.Deaths[name][0], len(r.Deaths[name]))
	}
	if len(r.HostsLost) > 0 {
		row("hosts lost", "%s", list(r.HostsLost))
	}
	if len(r.Violations) == 0 {
		return b.String() + "PASSED: every promise and expectation held.\n"
	}
	return b.String() + "FAILED:\n  - " + strings.Join(r.Violations, "\n  - ") + "\n"
}

func oneIn(part, whole uint64) string {
	if part == 0 {
		return ""
	}
	return fmt.Sprintf(" (1 in %s)", count((whole+part/2)/part))
}

func byName(prefix string, counts map[string]uint64) string {
	var text string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		text, prefix = text+prefix+name+" "+count(counts[name]), ", "
	}
	return text
}

func (s Spread) describe(unit string) string {
	return fmt.Sprintf("median %.1f %s, 99%% within %.1f %[2]s, worst %.1[4]f %[2]s", s.P50, unit, s.P99, s.Max)
}

func (r *Report) describeCPU() string {
	var parts []string
	for _, role := range cpuRoles {
		if seconds, present := r.CPUS[role]; present {
			parts = append(parts, fmt.Sprintf("%s %.1f s", role, seconds))
		}
	}
	return strings.Join(parts, ", ")
}

func describeFault(f fault.Applied) string {
	text := strings.TrimSpace(fmt.Sprintf("%s %s", f.Action, list(f.Nodes)))
	if f.UndoneS > 0 {
		text += fmt.Sprintf(", until %.1f s", f.UndoneS)
	}
	if f.Detail != "" {
		text += " (" + f.Detail + ")"
	}
	return fmt.Sprintf("%.1f s: %s", f.TimeS, text)
}

func list(names []string) string {
	if more := len(names) - shortList; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shortList], " "), more)
	}
	return strings.Join(names, " ")
}
