package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// The readout boots 100 s into a fill. A driver keeps for good the beam time of its first welcome.
func TestTheFirstWelcomeAfterABootHasTheSitesBeamTime(t *testing.T) {
	const s, every = time.Second, 100 * time.Millisecond
	for _, c := range []struct{ ahead, firstCallHeldUp time.Duration }{{60 * s, 0}, {s, 0}, {-60 * s, 0}, {0, 0}, {0, 3 * s / 2}, {0, 5 * s}} {
		fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: s}}
		beam, heldUp := 100*s, c.firstCallHeldUp
		now := func() time.Time { return fill.Start.Add(beam + c.ahead) }
		f := New(now(), Config{Buffer: 2 * s, Buffers: &restarted{}}, State{})
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		for welcomes := false; !welcomes; heldUp = 0 {
			beam += every
			about := wire.FillCall{FillID: wire.FillIDOf(&fill), Clock: model.ClockReading{Beam: beam - heldUp, Age: beam - heldUp + s}}
			f.Answer(now(), &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Informed: true, Fills: []wire.FillCall{about}})
			_, welcomes = f.StopOf(now(), 1)
		}
		if got := f.BeamTime(now(), 1); got != beam {
			t.Errorf("with %+v the welcome says %v at %v", c, got, beam)
		}
	}
}
