package host

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestNoNumberOfMenusInABacklogMakesALongFrame(t *testing.T) {
	const changes, menuBytes = 5, 600 << 10
	r := newRig(t, 1)
	r.startRun()
	r.run(500 * ms)
	r.builder.unlinked = []int{0}
	for i := range changes {
		r.switchMenu(r.ledger.PutMenu("op", model.Menu{Version: fmt.Sprint("wide", i), Text: make([]byte, menuBytes), Levels: 1}, r.now).Version)
		r.run(time.Second)
	}
	n := r.machines[0].Node
	call, setup := wire.Call{Orders: &n.orders}, n.lead.session.setup
	if size := max(len(call.Append(nil)), len(wire.JSON(wire.KindSetup, setup))); size > 3*menuBytes || len(setup.Menus) != changes+1 {
		t.Errorf("a frame has %d bytes, and the setup names %d menus", size, len(setup.Menus))
	}
	if len(setup.Menus[n.orders.Menu]) != menuBytes {
		t.Error("the menu in force does not travel with the setup")
	}
}
