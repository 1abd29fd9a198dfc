package launch

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func TestUpWaitsForReadinessOnlyOfNodesThatArePresent(t *testing.T) {
	node := site.Node{Role: site.Readout}
	for _, c := range []struct {
		status api.NodeStatus
		want   error
	}{
		{api.NodeStatus{Standing: api.Present, Alive: true, Ready: true}, nil},
		{api.NodeStatus{Standing: api.Present, Alive: true}, api.ErrNotReady},
		{api.NodeStatus{Standing: api.Absent, Alive: true}, nil},
		{api.NodeStatus{Standing: api.Retired, Alive: true}, nil},
		{api.NodeStatus{Standing: api.Absent}, api.ErrNotReady},
	} {
		c.status.Name = node.Name()
		if err := checkNodesUp([]site.Node{node}, api.Status{Nodes: []api.NodeStatus{c.status}}); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c.status, err)
		}
	}
}

func TestAStoreWithAFullDiskIsUp(t *testing.T) {
	store := site.Node{Role: site.Store}
	full := api.NodeStatus{Name: store.Name(), Role: site.Store, Standing: api.Present, Alive: true}
	if err := checkNodesUp([]site.Node{store}, api.Status{Nodes: []api.NodeStatus{full}}); err != nil {
		t.Error(err)
	}
}
