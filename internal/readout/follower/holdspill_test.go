package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

type heldSpill struct {
	unreleased
	held *bool
}

func (b heldSpill) HoldSpill(ids.Fill) { *b.held = true }

func TestOnlyTheDispatcherThatIsFollowedHoldsTheSpill(t *testing.T) {
	for _, standing := range []wire.Standing{wire.Watching, wire.Sound} {
		for _, asks := range []bool{false, true} {
			fill, held := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}, false
			f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: heldSpill{held: &held}}, State{})
			f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
			f.Answer(fill.Start, &wire.Call{Claim: wire.Claim{Standing: standing}, HoldSpill: asks, Fills: []wire.FillCall{{FillID: wire.FillIDOf(&fill)}}})
			if held != (asks && standing == wire.Sound) {
				t.Errorf("a caller of standing %v asks %v, and the spill is held: %v", standing, asks, held)
			}
		}
	}
}
