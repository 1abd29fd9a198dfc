package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Each of three nodes can run one of the segment's three menus, which have a third of its IDs each.
func TestASegmentWhoseMenusNoOneNodeCanRunIsJudgedInParts(t *testing.T) {
	r, task := leased(t, 3)
	menus, nodes := []string{"a", "b", "c"}, []string{"farm-0", "farm-1", "farm-2"}
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: "b"}, r.clock)
	starts := []uint64{0, 30, 60, 100}
	for part := range menus {
		task = nil
		for try := 0; task == nil; try++ {
			if r.pass(time.Second); try == 60 {
				t.Fatalf("no node gets the events of menu %s", menus[part])
			}
			node := try % len(nodes)
			refused := slices.Delete(slices.Clone(menus), node, node+1)
			got := r.Ledger.Lease(nodeapi.LeaseRequest{Node: nodes[node], Refused: refused, Suspects: part > 0}, r.clock)
			lacks := slices.IndexFunc(menus[part:], func(menu string) bool { return menu != menus[node] })
			if got != nil && node == part && (got.Partial || lacks < 0) {
				task = got
			} else if got != nil {
				r.Ledger.Fail(nodeapi.Failure{Lease: got.Lease, Menu: menus[part+lacks]}, r.clock)
			}
		}
		commit := nodeapi.Commit{Lease: task.Lease, Segment: task.Inputs[0].Segment, Parts: span(starts[part], 100), Suspects: span(starts[part+1], 100)}
		commit.Segment.Kind, commit.Segment.Name = segment.Result, task.Lease
		commit.Stores = r.write(commit.Segment, commit.Parts, 0, 1)
		r.must(r.Commit(commit, r.clock))
	}
	if task = r.Lease("farm-0", r.clock); task == nil || task.Kind != nodeapi.Archive || len(task.Inputs) != 3 {
		t.Errorf("the next task is %+v", task)
	}
}
