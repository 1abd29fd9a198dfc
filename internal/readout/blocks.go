package readout

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/util/pace"
)

const reportEvery = 50 * time.Millisecond

// reportBlocks tells the ledger each block's IDs and setting, whenever control
// can be reached, and finishes the run once the ledger has them all.
func (s *session) reportBlocks(ctx context.Context, run uint32) {
	var next uint64
	for pace.Sleep(ctx, reportEvery) {
		report := s.blocksFrom(run, next)
		if len(report.Blocks) == 0 && !report.Ended {
			continue
		}
		lacking, err := s.Control.ReportBlocks(ctx, report)
		if err != nil {
			if ctx.Err() == nil {
				s.Log.Warn("cannot report blocks", "run", run, "error", err)
			}
			continue
		}
		if next = lacking; report.Ended && next >= report.Total {
			s.agreement.update(func(k *plan.Keeper, _ time.Time) { k.Finish(run) })
			return
		}
	}
}

// blocksFrom lists the closed and settled blocks from the given one on. It says
// that the run has ended only when all is released, since another may then start.
func (s *session) blocksFrom(run uint32, from uint64) api.BlockReport {
	report := api.BlockReport{Run: run}
	var drained bool
	s.act(func(d *dispatch.Dispatcher, _ time.Duration) {
		drained, report.Total = d.Drained(), max(d.Blocks(), 1)-1
	})
	p, limit, endAgreed := s.agreement.reportable()
	if p.Run.Number != run {
		return report
	}
	var boundaries []uint64
	s.intake.with(run, func(h *hold.Hold) { boundaries = h.Boundaries(from) })
	for i := 0; i+1 < len(boundaries) && i < api.MaxBlockCuts && from+uint64(i) < limit; i++ {
		block := from + uint64(i)
		setting := p.SettingOf(block)
		report.Blocks = append(report.Blocks, api.BlockCut{
			Block: block, First: boundaries[i], End: boundaries[i+1], Menu: setting.Menu, Level: setting.Level,
		})
	}
	report.Ended = drained && endAgreed && from+uint64(len(report.Blocks)) >= report.Total
	return report
}
