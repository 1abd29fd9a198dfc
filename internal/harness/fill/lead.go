package fill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// scrubPerSegment is added to the patience with a scrub, which shows no progress
// until it is finished.
const scrubPerSegment = 50 * time.Millisecond

// lead is the one machine that acts as the operator and writes the report.
type lead struct {
	*fill
	last       model.Status // the newest that control gave
	fills      []fillSample
	loads      []model.Load
	absent     []site.Node
	violations []string

	bulletinMu sync.Mutex
	bulletin   bulletin
	changed    chan struct{}
	posting    sync.Mutex
}

func newLead(f *fill) *lead {
	return &lead{fill: f, bulletin: bulletin{Fill: f.fill, Lead: f.Name(), Run: f.run}, changed: make(chan struct{}, 1)}
}

func (l *lead) violate(format string, args ...any) {
	l.violations = append(l.violations, fmt.Sprintf(format, args...))
}

// finish sees the run through. It fails only if ctx ends or a file cannot be
// written: any trouble with the cluster is a violation in the report.
func (l *lead) finish(ctx context.Context) (*Report, error) {
	// The site's own file also has the machines whose movers take no part in the fill.
	alone := len(l.Hosts()) == 1 && (l.Site == nil || len(l.Site.OnHost(l.Name())) == len(l.Site.Nodes))
	if !alone {
		l.work.Go(func() { l.publish(ctx) })
	}
	l.work.Go(func() { l.holdStageTwo(ctx) })
	l.work.Go(func() { l.switchMenus(ctx) })
	l.screen.Say("Run %d starts at %s.", l.run.Number, l.run.Start.Local().Format(time.TimeOnly))

	drained := l.await(ctx, "drain", l.config.Patience, l.undrained)
	l.sample(true)
	l.announce(func(b *bulletin) { b.Drained = true })
	if drained && l.await(ctx, "recovery", l.config.Patience, l.unsettled) {
		l.awaitTransfer(ctx)
		l.scrub(ctx)
	}
	report := l.examine(ctx, drained)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if l.announce(func(b *bulletin) { b.Verdict = &verdict{l.Name(), len(report.Violations)} }); !alone {
		_ = l.postBulletin(ctx) // if control is down, the others give up by themselves
		l.linger(ctx)
	}
	return report, l.keep(report)
}

// scrub has every store verify all it holds, and waits for any repair.
func (l *lead) scrub(ctx context.Context) {
	number, err := l.Control.Scrub(ctx)
	if err != nil {
		l.violate("no scrub could be started: %v", err)
		return
	}
	patience := l.config.Patience + time.Duration(l.last.Storage.Segments)*scrubPerSegment
	l.await(ctx, "repair", patience, func(s model.Status) string { return unsound(s.Storage, number) })
}

// examine gathers the evidence, and checks it against the promises and the scenario's expectations.
func (l *lead) examine(ctx context.Context, drained bool) *Report {
	l.screen.Progress("audit", "collecting measurements")
	e := evidence{site: l.Layout, plan: l.plan, run: model.RunInfo{Run: l.run}, hosts: l.Hosts(), seen: l.collectAll(ctx), ownMenus: len(l.config.Menus) > 0}
	if run := l.last.Run; run != nil && run.Number == l.run.Number {
		e.run = *run
	}
	if drained {
		l.screen.Progress("audit", "reading both copies of every event, and judging again")
		started := time.Now()
		e.audit, e.audited = l.auditAll(ctx, l.auditors(e.seen), e.run.Blocks, l.readoutLost(e))
		e.auditTime = time.Since(started)
		if err := l.readLedger(ctx, &e); err != nil {
			l.violate("the ledger could not be read: %v", err)
		}
	}
	report := e.report()
	report.Violations = slices.Concat(l.violations, e.audit.Violations, e.violations(report))
	if report.Violations == nil {
		report.Violations = []string{}
	}
	return report
}

// readoutLost reports whether a readout may have lost fragments that it held.
func (l *lead) readoutLost(e evidence) bool {
	lost := len(e.run.Absent) > 0
	for _, f := range l.plan.Of(scenario.CorruptDisk) { // spill has one copy
		lost = lost || f.Role == string(site.Readout)
	}
	for _, n := range l.Layout.Of(site.Readout) {
		mark, measured := e.seen[l.HostOf(n)].Readouts[n.Name()]
		lost = lost || mark.Restarted || mark.Overflowed || !measured
	}
	return lost
}

// readLedger fetches the blocks, with their settings.
func (l *lead) readLedger(ctx context.Context, e *evidence) error {
	e.fills, e.loads = l.fills, l.loads
	runs, err := l.runsOf(ctx, ids.Fill(l.run.Number))
	for _, run := range runs {
		err = errors.Join(err, l.Control.EachBlock(ctx, userapi.BlockQuery{Run: run.Number}, func(b model.Block) error {
			b.Block += uint64(run.OffsetNs / int64(run.Block)) // the report counts through the fill
			e.blocks = append(e.blocks, b)
			return nil
		}))
	}
	return err
}

// keep leaves the run's scenario and report beside the nodes' folders, since the
// next fill there replaces the scenario in the site file.
func (l *lead) keep(report *Report) error {
	path := KeptScenario(l.Layout.Site, ids.Fill(l.run.Number))
	text, err := l.Layout.Scenario.Marshal()
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, text, 0o644), report.WriteFile(strings.TrimSuffix(path, ".yaml")+".json"))
}

// KeptScenario is the path at which a fill leaves the scenario of its run.
func KeptScenario(s *site.Site, fill ids.Fill) string {
	return filepath.Join(s.Dir, fmt.Sprintf("run-%d.yaml", fill))
}
