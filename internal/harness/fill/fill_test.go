package fill

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/telemetry"
)

// goodFill is the evidence of a default fill that went well.
func goodFill(t *testing.T) evidence {
	metrics := telemetry.NewSet()
	metrics.Histogram("residence_us").Record(40_000, 300_000)
	start := time.Unix(1e9, 0)
	return evidence{
		site: sitefile.Local(scenario.Default(), t.TempDir()),
		run: model.RunInfo{
			Run: model.Run{Number: 1, Period: model.Period{Start: start}}, IDs: ids.Range{End: 300_000},
			Blocks: 30, Complete: 30, Drained: true, LastClosed: start.Add(32 * time.Second),
			Totals: model.Totals{Rejected: 299_970, Saved: 30, Stage1Passed: 10_000},
		},
		hosts: []string{launch.LocalHost},
		seen:  map[string]measurements{launch.LocalHost: {Metrics: metrics.Snapshot()}},
	}
}

func TestEachExpectationCanFail(t *testing.T) {
	// shed raises the level in block 10, with the buffer so full throughout, and at its peak.
	shed := func(e *evidence, fill, peak float64) {
		e.site.Scenario.Expect.Shed = scenario.Required
		e.run.Totals.Prescaled, e.run.Block = map[string]uint64{"charm": 5}, time.Second
		e.blocks = []model.Block{{}, {BlockCut: model.BlockCut{Block: 10, Level: 1}}}
		seen := e.seen[launch.LocalHost]
		seen.Metrics.Gauges = map[string]float64{"buffer_fill_peak": peak}
		e.seen[launch.LocalHost] = seen
		for at := range 30 {
			e.fills = append(e.fills, fillSample{time.Duration(at) * time.Second, fill})
		}
	}
	incomplete := func(e *evidence, expected uint64) {
		e.site.Scenario.Expect.Incomplete, e.run.Totals.Incomplete = expected, 10
		e.audited, e.audit.Totals, e.audit.Spoiled = true, e.run.Totals, 7
	}
	// masked has four fifths of the events judged under a mask, and so many saved with it and without.
	masked := func(e *evidence, with, without uint64) {
		totals := &e.run.Totals
		totals.Masked, totals.Saved, totals.Rejected = 240_000, with+without, 300_000-with-without
		e.blocks = []model.Block{{Shares: []model.Share{{
			Setting: parcel.Setting{Masked: parcel.SetOf(7)}, Counts: parcel.Counts{Saved: with, Rejected: 240_000 - with, Stage1Passed: 8000},
		}}}}
	}
	shedEarly := func(e *evidence, fill, farmLoad float64) {
		shed(e, fill, fill)
		e.blocks[1].Shares = []model.Share{{Setting: parcel.Setting{Level: 1, Early: true}}}
		e.loads = []model.Load{{Resource: model.FarmResource, Load: farmLoad}}
	}
	for _, c := range []struct {
		want   string // the only violation, or "" for none
		change func(*evidence)
	}{
		{"", func(*evidence) {}},
		{"", func(e *evidence) { shed(e, 0.7, 0.7) }},
		{"", func(e *evidence) { e.run.Totals.Saved, e.run.Totals.Rejected = 15, 299_985 }},
		{"1 events have no decision", func(e *evidence) { e.run.Totals.Rejected-- }},
		{"300001 outcomes", func(e *evidence) { e.run.Totals.Rejected++ }},
		{"blocks cover 0 to 299999", func(e *evidence) { e.run.IDs.End-- }},
		{"not complete", func(e *evidence) { e.run.Complete-- }},
		{"are damaged", func(e *evidence) { e.run.Complete, e.run.Damaged = 29, 1 }},
		{"the stores hold", func(e *evidence) { e.audited = true }},
		{"dead_time:", func(e *evidence) { e.run.Totals.Rejected, e.run.Totals.DeadTime = 299_969, 1 }},
		{"", func(e *evidence) { incomplete(e, 3) }},
		{"incomplete: 3 events", func(e *evidence) { incomplete(e, 2) }},
		{"and 9 were partly built", func(e *evidence) { e.run.Totals.PartlyBuilt = 9 }},
		{"max_residence:", func(e *evidence) { e.site.Scenario.Expect.MaxResidence = 39 * time.Millisecond }},
		{"no readout measured", func(e *evidence) { e.seen = nil }},
		{"max_drain:", func(e *evidence) { e.site.Scenario.Expect.MaxDrain = time.Second }},
		{"spill: 1 events", func(e *evidence) { e.run.Totals.Late = 1 }},
		{"shed: prescales dropped nothing", func(e *evidence) { e.site.Scenario.Expect.Shed = scenario.Required }},
		{"shed: prescales dropped 5", func(e *evidence) { shed(e, 0.7, 0.7); e.site.Scenario.Expect.Shed = scenario.None }},
		{"never passed 55%", func(e *evidence) { shed(e, 0.55, 0.55) }},
		{"at most 30% full", func(e *evidence) { shed(e, 0.3, 0.7) }},
		{"", func(e *evidence) { shed(e, 0.3, 0.7); e.fills = slices.Delete(e.fills, 5, 15) }},
		{"while the buffer was emptying", func(e *evidence) {
			shed(e, 0.8, 0.8)
			for i := range e.fills {
				e.fills[i].fill -= 0.01 * float64(i)
			}
		}},
		{"never raised", func(e *evidence) { shed(e, 0.7, 0.7); e.blocks = nil }},
		{"waited more than 40 ms", func(e *evidence) {
			shed(e, 0.7, 0.7)
			e.blocks[1].Shares = []model.Share{{Setting: parcel.Setting{Level: 1, Early: true}}}
		}},
		{"waited more than 40 ms", func(e *evidence) { shedEarly(e, 0.8, 0.1) }},
		{"waited more than 40 ms", func(e *evidence) { shedEarly(e, 0.68, 0.8) }},
		{"waited more than 40 ms", func(e *evidence) { shedEarly(e, 0.75, 0.2) }},
		{"waited more than 40 ms", func(e *evidence) { shedEarly(e, 0.87, 0.02) }},
		{"at most 30% full", func(e *evidence) {
			shedEarly(e, 0.75, 0.8)
			for i := range e.fills {
				e.fills[i].fill = 0.3
			}
		}},
		{"", func(e *evidence) { shedEarly(e, 0.75, 0.8) }},
		{"", func(e *evidence) { shedEarly(e, 0.9, 0.1) }},
		{"menu.stage1_pass:", func(e *evidence) { e.run.Totals.Stage1Passed = 7000 }},
		{"menu.saved:", func(e *evidence) { e.run.Totals.Saved, e.run.Totals.Rejected = 100, 299_900 }},
		{"", func(e *evidence) { masked(e, 3000, 6) }},
		{"menu.saved: 1000 of 60000", func(e *evidence) { masked(e, 24, 1000) }},
		{"never took effect", func(e *evidence) { e.plan = fault.Plan{{Step: scenario.Step{Do: scenario.SwitchMenu}}} }},
	} {
		e := goodFill(t)
		c.change(&e)
		got := e.violations(e.report())
		if len(got) != min(1, len(c.want)) || !strings.Contains(strings.Join(got, ""), c.want) {
			t.Errorf("want %q, got %q", c.want, got)
		}
	}
}

func TestReportJoinsHosts(t *testing.T) {
	e := goodFill(t)
	e.hosts, e.run.Totals.Late = []string{"a", "b", "gone"}, 2
	e.plan = fault.Plan{{Step: scenario.Step{Do: scenario.Kill}}}
	part := func(node string, spilled int64) measurements {
		return measurements{
			CPU: cpuSeconds{site.Farm: 1.5}, TCP: tcpCounts{Namespace: "shared", Retransmits: 7},
			Readouts: map[string]readoutMark{node: {Spilled: spilled}}, Faults: []fault.Applied{{Nodes: []string{node}}},
		}
	}
	e.seen = map[string]measurements{"a": part("readout-0", 10), "b": part("readout-1", 30)}
	r := e.report()
	if r.CPUS[site.Farm] != 3 || r.SpilledEvents != 32 || r.Retransmits != 7 || len(r.Faults[0].Nodes) != 2 || len(r.HostsLost) != 1 || r.DrainS != 2 {
		t.Errorf("%+v", r)
	}
}

func TestGoingInCirclesIsNoProgress(t *testing.T) {
	h, steps := newHeadway(), 0
	for i := range 100 {
		if h.note(model.Status{Storage: model.Storage{Chores: 3 + i%2}, Backlog: model.Backlog{Leases: i % 3}}) {
			steps++
		}
	}
	if steps != 1 || !h.note(model.Status{Storage: model.Storage{Chores: 2}}) {
		t.Errorf("%d steps of progress", steps)
	}
}

func TestSearchReportsOnlyARateThatAlwaysPassed(t *testing.T) {
	for _, start := range []float64{10_000, 400_000} {
		tries := map[float64]int{}
		best, failed, err := Search{Start: start, Repeats: 3, Precision: 0.05, Try: func(rate float64) (bool, error) {
			tries[rate]++
			return rate <= 60_000 || rate <= 70_000 && tries[rate] == 1, nil // a lucky first try
		}}.Run()
		if err != nil || best > 60_000 || failed > 1.05*best || tries[best] != 3 {
			t.Errorf("from %v: best %v, failed %v, %v, tries %v", start, best, failed, err, tries)
		}
	}
	never := func(float64) (bool, error) { return false, nil }
	if _, _, err := (Search{Start: 1000, Repeats: 3, Precision: 0.05, Try: never}).Run(); !errors.Is(err, ErrNoRate) {
		t.Errorf("got %v", err)
	}
}

func TestAFaultThatHitNothingFailsTheFill(t *testing.T) {
	farmNode := []site.Node{{Role: site.Farm, Host: "b"}}
	for name, c := range map[string]struct {
		fault  fault.Fault
		other  *measurements // of the farm node's machine; nil if the machine is lost
		passes bool
	}{
		"no machine found the dispatcher": {fault.Fault{Step: scenario.Step{Do: scenario.Kill, Leader: true}, Nodes: farmNode}, &measurements{}, false},
		"no machine applied it":           {fault.Fault{Step: scenario.Step{Do: scenario.Kill}, Nodes: farmNode}, &measurements{}, false},
		"all its nodes were down":         {fault.Fault{Step: scenario.Step{Do: scenario.Kill}}, &measurements{}, false},
		"its machine was lost":            {fault.Fault{Step: scenario.Step{Do: scenario.Kill}, Nodes: farmNode}, nil, true},
		"its machine joined later":        {fault.Fault{Step: scenario.Step{Do: scenario.Kill}, Nodes: farmNode}, &measurements{Joined: 10 * time.Second}, true},
	} {
		e := goodFill(t)
		e.hosts, e.plan = append(e.hosts, "b"), fault.Plan{c.fault}
		if c.other != nil {
			e.seen["b"] = *c.other
		}
		if got := e.violations(e.report()); (len(got) == 0) != c.passes {
			t.Errorf("%s: the violations are %q", name, got)
		}
	}
}
