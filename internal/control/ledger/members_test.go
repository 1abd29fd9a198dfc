package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// The readouts would ignore such an order, and the one that it names would stop dispatching.
func TestAnAbsenceThatLeavesTooFewReadoutsIsRefused(t *testing.T) {
	var nodes []site.Node
	for i := range 4 {
		nodes = append(nodes, site.Node{Role: site.Readout, Index: i})
	}
	l, err := Open(Config{Nodes: nodes}, nil, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		node string
		want error
	}{{"readout-3", nil}, {"readout-0", api.ErrConflict}, {"readout-2", nil}, {"readout-1", api.ErrConflict}} {
		if err := l.SetStanding("op", api.SetStanding{Node: step.node, Standing: api.Absent}, time.Time{}); !errors.Is(err, step.want) {
			t.Errorf("%s absent: %v", step.node, err)
		}
	}
}
