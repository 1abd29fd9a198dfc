package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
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
	}{{"readout-3", nil}, {"readout-0", nil}, {"readout-2", nil}, {"readout-1", rpc.ErrConflict}} {
		if err := l.SetStanding("op", userapi.SetStanding{Node: step.node, Standing: model.Absent}, time.Time{}); !errors.Is(err, step.want) {
			t.Errorf("%s absent: %v", step.node, err)
		}
	}
	if got := l.Orders().Succession; !slices.Equal(got, []int{1}) {
		t.Errorf("the order of succession is %v", got)
	}
}
