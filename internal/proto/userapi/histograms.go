package userapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// HistogramQuery chooses among a run's live histograms.
type HistogramQuery struct {
	// Run is 0 for the newest that has any.
	Run ids.Run `json:"run,omitempty"`
	// Names, unless it is empty, has patterns such as `muon_*`, of which a name must match one.
	Names []string `json:"names,omitempty"`
	// Limit, unless it is 0, is the most histograms to return.
	Limit int `json:"limit,omitempty"`
	// Recent, unless it is 0, asks only for the counts that have reached control in so long. It may be up to a minute.
	Recent time.Duration `json:"recent_ns,omitempty"`
	// Compare asks for each histogram's reference too. That is from the run Reference, or else from the run that the
	// histogram names, or else from the last run before that has histograms.
	Compare   bool    `json:"compare,omitempty"`
	Reference ids.Run `json:"reference,omitempty"`
}

// Histograms returns live histograms, which are estimates.
func (c *Client) Histograms(ctx context.Context, query HistogramQuery) (model.RunHistograms, error) {
	return rpc.Do(ctx, c.conn, CallHistograms, query, 0)
}

// MenuHistograms returns the histograms that a stored menu has now. They can differ from those in its stored text.
func (c *Client) MenuHistograms(ctx context.Context, version string) (model.DeclaredHistograms, error) {
	return rpc.Do(ctx, c.conn, CallMenuHistograms, MenuRef{Version: version}, MenuWait)
}
