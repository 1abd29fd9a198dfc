package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAFillEndsWithASpareStoreInPlaceOfALostRack(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		r := newRig(t, 2)
		r.cut(1, false)
		r.silence(2, 5)
		spare := site.Node{Role: site.Store, Index: 6, Host: "spare", Rack: 3}
		_, err := r.StoreSync(nodeapi.StoreSync{Node: spare, Boot: 1, Vacancy: nodeapi.SeemsNew}, r.clock)
		r.must(err)
		if r.addDisk(spare); restarted { // builders may have written to its first process
			r.disks[6].wipe()
		}
		r.pass(5 * time.Second)
		r.end(1)
		if r.pass(time.Minute); r.fills.Get(1).Final() == restarted {
			t.Errorf("with a restart of the spare: %v, the fill waits for %v", restarted, r.Status(r.clock).Backlog.Awaited)
		}
	}
}

func TestAFillEndsWithALostRackAfterAStoreThatItBeganWithoutHasStarted(t *testing.T) {
	r := afterTwoDeaths(t, func(d *disk) { d.silent = true })
	r.silence(2, 5)
	r.disks[0].restart()
	r.pass(5 * time.Second)
	if !r.secondFillEnds() {
		t.Errorf("the fill waits for %v", r.Status(r.clock).Backlog.Awaited)
	}
}
