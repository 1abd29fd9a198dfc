package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAFreedBlockStaysCompleteWhenTheStoresLoseItsDecisions(t *testing.T) {
	r, request := transferred(t)
	r.tryFree(request, 10*time.Second)
	r.pass(10 * time.Second)
	r.disks[0].wipe()
	r.disks[2].wipe()
	for range 2 {
		r.pass(10 * time.Second)
		state, run, storage := r.blocks(1)[0].State, r.Runs()[0], r.Status(r.clock).Storage
		if state != model.Complete || run.Damaged > 0 || storage.Gone+storage.GoneBlocks > 0 || storage.GoneFreed == 0 {
			t.Fatalf("the block is %s, %d are damaged, and storage is %+v", state, run.Damaged, storage)
		}
		r.elect()
	}
}
