package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"valmont.example/kestrel/bench/internal/fabric"
	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/site"
)

// result is a fill's report, with each host's counters at four moments.
type result struct {
	hosts                           []host
	started, steady, ended, drained []fabric.Counts
	windows                         []float64
	report                          fill.Report
}

// linkShare is what a host's port carried in the beam's last phase, against the most that it could.
func (r *result) linkShare(i int) float64 {
	seconds := r.ended[i].At.Sub(r.steady[i].At).Seconds()
	return float64(r.ended[i].Since(r.steady[i]).Payload()) / seconds / fabric.PayloadRate
}

// whole is a host's counts from the beam's start to the end of the fill.
func (r *result) whole(i int) fabric.Counts { return r.drained[i].Since(r.started[i]) }

func (r *result) hit(h host) bool {
	return slices.ContainsFunc(r.report.Faults, func(f fault.Applied) bool { return slices.Contains(f.Nodes, h.name) })
}

func (r *result) print(to io.Writer) {
	var out strings.Builder
	var packets, sent int64
	fmt.Fprintf(&out, "%-10s %8s %8s %10s %8s %9s %10s\n", "host", "MB/s", "of link", "packets", "drops", "timeouts", "window KB")
	for i, h := range r.hosts {
		whole, share, note := r.whole(i), r.linkShare(i), ""
		if h.role == site.Farm {
			packets, sent = packets+whole.Packets, sent+whole.Sent
		}
		if r.hit(h) {
			note = "  hit by a step"
		}
		fmt.Fprintf(&out, "%-10s %8.1f %7.1f%% %10d %8d %9d %10.0f%s\n",
			h.name, share*fabric.PayloadRate/1e6, 100*share, whole.Packets, whole.Drops, whole.Timeouts, r.windows[i]/1e3, note)
	}
	report, events := &r.report, float64(max(r.report.Events, 1))
	fmt.Fprintf(&out, "%d events at %g a second, %d retried; %.1f packets an event into the builders and %.1f out; %d of %d pieces lost packets; %d segments repaired\n",
		report.Events, report.Rate, report.RetriedEvents, float64(packets)/events, float64(sent)/events,
		report.Counters["lossy_pieces"], report.Counters["pieces"], report.Counters["repaired_segments"])
	fmt.Fprintf(&out, "residence %.0f ms at the median, %.0f ms at worst\n",
		report.ResidenceMs.P50, report.ResidenceMs.Max)
	_, _ = io.WriteString(to, out.String())
}

// check fails on anything that failed the fill, on any retransmission timeout, and on a port that was not kept busy.
func (r *result) check(leastLinkShare float64) (err error) {
	for _, violation := range r.report.Violations {
		err = errors.Join(err, errors.New(violation))
	}
	for i, h := range r.hosts {
		if timeouts := r.whole(i).Timeouts; timeouts > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d retransmission timeouts", h.name, timeouts))
		}
		if share := r.linkShare(i); h.role == site.Farm && !r.hit(h) && share < leastLinkShare {
			err = errors.Join(err, fmt.Errorf("%s: %.1f%% of the link", h.name, 100*share))
		}
	}
	return err
}
