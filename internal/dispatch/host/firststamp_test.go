package host

import (
	"testing"
	"time"
)

// The successor gets the switch from control while the readouts' answers under their old orders are still on their way.
func TestASuccessorGivesOutNothingUntilAReadoutHasAnsweredUnderItsOrders(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	for _, m := range r.machines {
		m.deaf = true
	}
	r.switchMenu("b")
	r.run(2 * time.Second)
	r.builder.cannot = "a" // so that events wait
	r.run(time.Second)
	r.kill(r.dispatchers()[0])
	r.builder.cannot, r.builder.unlinked = "", []int{0, 1, 2, 3, 4}
	r.run(time.Second)
	successor := r.dispatchers()[0]
	r.machines[successor].deaf, r.machines[successor].delay = false, 50*ms
	r.builder.at, r.builder.unlinked = successor, nil
	r.run(time.Second)
	for _, m := range r.machines {
		m.deaf, m.delay = false, 0
	}
	r.finish(1)
	old, fresh := r.ids(1, func(b built) bool { return b.Setting.Menu == "a" }), r.ids(1, func(b built) bool { return b.Setting.Menu == "b" })
	if boundary := uint64(firstID + 5000); old.Span().End != boundary || fresh.Span().First != boundary {
		t.Errorf("%v have the old menu and %v the new", old, fresh)
	}
}
