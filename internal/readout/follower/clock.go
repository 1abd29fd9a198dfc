package follower

import (
	"maps"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
)

// clockSlack is by how much a readout's beam time may differ from the dispatcher's, if that does not outrank it.
// Events are spilled by their age, so it is small.
const clockSlack = 500 * time.Millisecond

// beamClock dates one fill on the monotonic clock.
type beamClock struct {
	start time.Time
	heard api.HeardClock
}

// beamTime is a fill's beam time by the clock, given the dispatcher's reading if there is one, and the readout's newest mark.
func (f *Follower) beamTime(now time.Time, fill *Fill, reading api.ClockReading, headNs int64) api.ClockReading {
	id := wire.FillIDOf(&fill.Run)
	if f.clocks[id] == nil {
		maps.DeleteFunc(f.clocks, func(id wire.FillID, _ *beamClock) bool { return f.state.fill(id.Number) == nil })
		f.clocks[id] = &beamClock{start: fill.StartOn(now), heard: api.HeardClock{Dated: now}}
	}
	c := f.clocks[id]
	c.start = c.heard.Start(now, c.start, reading, time.Duration(headNs), clockSlack)
	return api.ClockReading{Beam: now.Sub(c.start), Age: now.Sub(c.heard.Dated)}
}
