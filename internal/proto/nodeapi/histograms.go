package nodeapi

import (
	"context"
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// HistogramWait is how long the leader may hold a report of counts, until it has stored them.
const HistogramWait = 6 * time.Second

// HistogramPeriod is how often each node of a farm of that size reports. Up to 2,000 nodes make 200 reports a second at most.
func HistogramPeriod(farmNodes int) time.Duration {
	return min(max(time.Duration(farmNodes)*5*time.Millisecond, time.Second), 10*time.Second)
}

// HistogramQuestion asks what a farm node must know to fill histograms, and to report them.
type HistogramQuestion struct {
	// Menus has the edition that the node holds of each menu's histograms, by version.
	Menus map[string]string `json:"menus,omitempty"`
	// Fills are those of which the node has counts.
	Fills []ids.Fill `json:"fills,omitempty"`
}

// HistogramAnswer answers a HistogramQuestion.
type HistogramAnswer struct {
	// Menus has only those whose edition differs from the node's.
	Menus map[string]model.DeclaredHistograms `json:"menus,omitempty"`
	Runs  map[ids.Fill]model.RunStarts        `json:"runs,omitempty"`
	// Final has each fill of Runs, unless the leader's program is from before site version 4.
	Final map[ids.Fill]model.FinalRuns `json:"final,omitempty"`
}

// Locate is [model.RunStarts.Locate] for one of the question's fills.
func (a *HistogramAnswer) Locate(fill ids.Fill, block, id uint64) (run ids.Run, blockInRun uint64) {
	final, told := a.Final[fill]
	if !told {
		final.BelowBlock = math.MaxUint64
	}
	return a.Runs[fill].Locate(block, id, final)
}

// HistogramReport has the counts that a farm node has made since its last report.
type HistogramReport struct {
	Node string `json:"node"`
	// Boot and Number, which rises with each report, let control count a repeated report once.
	Boot   uint64            `json:"boot"`
	Number uint64            `json:"number"`
	Parts  []HistogramCounts `json:"parts"`
	// Leaving means that the node is stopping, and cannot wait for the next save that is due.
	Leaving bool `json:"leaving,omitempty"`
}

// HistogramCounts is what one of a node's stages has counted in one run, under one menu.
type HistogramCounts struct {
	Run  ids.Run `json:"run"`
	Menu string  `json:"menu"`
	// Blocks reaches from the first to the last of the run's blocks that have added to the counts.
	Blocks ids.Range `json:"blocks,omitzero"`
	// Counts is encoded as package histogram says.
	Counts []byte `json:"counts"`
}

// AskHistograms may be called from site version 3 on.
func (c *Client) AskHistograms(ctx context.Context, question HistogramQuestion) (HistogramAnswer, error) {
	return rpc.Do(ctx, c.conn, CallAskHistograms, question, 0)
}

// ReportHistograms returns once the quorum has stored the counts.
func (c *Client) ReportHistograms(ctx context.Context, report HistogramReport) error {
	_, err := rpc.Do(ctx, c.conn, CallReportHistograms, report, HistogramWait)
	return err
}
