package launch

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

func TestUpWaitsForReadinessOnlyOfNodesThatArePresent(t *testing.T) {
	node := site.Node{Role: site.Readout}
	for _, c := range []struct {
		status model.NodeStatus
		want   error
	}{
		{model.NodeStatus{Standing: model.Present, Alive: true, Ready: true}, nil},
		{model.NodeStatus{Standing: model.Present, Alive: true}, rpc.ErrNotReady},
		{model.NodeStatus{Standing: model.Absent, Alive: true}, nil},
		{model.NodeStatus{Standing: model.Retired, Alive: true}, nil},
		{model.NodeStatus{Standing: model.Absent}, rpc.ErrNotReady},
	} {
		c.status.Name = node.Name()
		if err := checkNodesUp([]site.Node{node}, model.Status{Nodes: []model.NodeStatus{c.status}}); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c.status, err)
		}
	}
}

func TestAStoreWithAFullDiskIsUp(t *testing.T) {
	store := site.Node{Role: site.Store}
	full := model.NodeStatus{Name: store.Name(), Role: site.Store, Standing: model.Present, Alive: true}
	if err := checkNodesUp([]site.Node{store}, model.Status{Nodes: []model.NodeStatus{full}}); err != nil {
		t.Error(err)
	}
}
