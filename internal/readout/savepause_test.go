package readout

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/follower"
)

func TestOnlyANewVersionOfTheSameOrdersIsWrittenLateAndOnlyOnALargeSite(t *testing.T) {
	saved := follower.State{Orders: model.Orders{Version: 7, Menu: "a1"}}
	for name, c := range map[string]struct {
		state    follower.State
		readouts int
		late     bool
	}{
		"a new version": {follower.State{Orders: model.Orders{Version: 9, Menu: "a1"}}, 480, true},
		"a small site":  {follower.State{Orders: model.Orders{Version: 9, Menu: "a1"}}, 8, false},
		"a new menu":    {follower.State{Orders: model.Orders{Version: 9, Menu: "b2"}}, 480, false},
		"a new fill":    {follower.State{Orders: model.Orders{Version: 9, Menu: "a1"}, Fills: []follower.Fill{{}}}, 480, false},
	} {
		if pause := savePause(&saved, &c.state, c.readouts); pause > 0 != c.late {
			t.Errorf("%s waits for %v", name, pause)
		}
	}
}
