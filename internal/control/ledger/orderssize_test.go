package ledger

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugTheOrdersListEverySwitchSinceTheOldestOpenBlock(t *testing.T) {
	const switches = 50
	r := newRig(t, 2)
	r.HoldStageTwo("op", true, r.clock)
	for _, version := range []string{"even", "odd"} {
		r.PutMenu("op", model.Menu{Version: version, Text: []byte(version)}, r.clock)
	}
	for i := range uint64(switches) {
		r.cut(i+1, false)
		r.park(span(i*blockIDs, (i+1)*blockIDs), 0, 1)
		_, err := r.SwitchMenu("op", [...]string{"even", "odd"}[i%2], r.clock)
		r.must(err)
		r.pass(time.Second)
	}
	menus := r.Orders().Open[0].Menus
	openbug.Expect(t, len(menus) > switches, fmt.Sprintf("under a backlog, the orders have %d changes of menu in %d bytes", len(menus), len(persist.MustJSON(menus))))
}
