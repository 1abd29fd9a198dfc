package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func TestAnyReadoutButTheLastMayBeAbsent(t *testing.T) {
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
	}{{"readout-3", nil}, {"readout-0", nil}, {"readout-2", nil}, {"readout-1", api.ErrConflict}} {
		if err := l.SetStanding("op", api.SetStanding{Node: step.node, Standing: api.Absent}, time.Time{}); !errors.Is(err, step.want) {
			t.Errorf("%s absent: %v", step.node, err)
		}
	}
	if got := l.Orders().Succession; !slices.Equal(got, []int{1}) {
		t.Errorf("the order of succession is %v", got)
	}
}
