package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

func TestAMenuWhoseOwnCodeIsInNoReleaseEndsWithTheUpgrade(t *testing.T) {
	c, loose := newCluster(t), menutest.Parse(t, menutest.Text)
	builtIn := must(c.operator.PutMenu(t.Context(), "none", menu.None))
	var l *leader
	for l == nil && pace.Sleep(t.Context(), time.Millisecond) {
		l = c.servers[len(c.servers)-1].leader.Load()
	}
	l.apply(func(lg *ledger.Ledger, now time.Time) { lg.PutMenu("op", toStore(loose), now) })
	for version, refused := range map[string]bool{loose.Version: true, builtIn.Version: false} {
		op := caller{ctx: t.Context(), who: "op"}
		_, switched := l.switchMenu(op, userapi.SwitchMenu{MenuRef: userapi.MenuRef{Version: version}})
		must(durably(l, op, func(lg *ledger.Ledger, now time.Time) (any, error) { return lg.SwitchMenu("op", version, now) }))
		_, finished := l.finishUpgrade(op, userapi.FinishUpgrade{To: siteversion.Spoken().Newest})
		for _, err := range []error{switched, finished} {
			if strings.Contains(fmt.Sprint(err), "in no release") != refused {
				t.Errorf("menu %s should be refused: %v, and gives %v", version, refused, err)
			}
		}
	}
}

func TestALooseMenuGetsNoMoveAndItsBacklogHoldsUpTheUpgrade(t *testing.T) {
	c, loose := newCluster(t), menutest.Parse(t, menutest.Text)
	c.startRun()
	l, op := c.servers[len(c.servers)-1].leader.Load(), caller{ctx: t.Context(), who: "op"}
	l.apply(func(lg *ledger.Ledger, now time.Time) { lg.PutMenu("op", toStore(loose), now) })
	_, moved := l.moveBacklog(op, userapi.MoveBacklog{Menu: loose.Version, Force: true})
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		run, from, _ := lg.BacklogMenus(0)
		lg.MoveBacklog("an earlier program", run, from, loose.Version, now)
	})
	_, finished := l.finishUpgrade(op, userapi.FinishUpgrade{To: siteversion.Spoken().Newest})
	for _, err := range []error{moved, finished} {
		if !strings.Contains(fmt.Sprint(err), "in no release") {
			t.Errorf("got %v", err)
		}
	}
}
