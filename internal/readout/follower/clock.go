package follower

import (
	"cmp"
	"maps"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// clockSlack is by how much a readout's beam time may differ from the dispatcher's, if that does not outrank it.
// Events are spilled by their age, so it is small.
const clockSlack = 500 * time.Millisecond

// beamClock dates one fill on the monotonic clock.
type beamClock struct {
	start time.Time
	heard model.HeardClock
	// A clock is set back only after several readings, but a feeder keeps the time of its first welcome. So truerStart is
	// the start by the dispatcher's last reading, if that has refuted this clock. The reading came at readAt.
	truerStart, readAt time.Time
}

// check takes a reading that the clock has not yet followed. A reading that was held up is too low, but a dispatcher
// makes each one after the answer to the one before. So only the first can leave the clock in doubt.
func (c *beamClock) check(now time.Time, own, reading model.ClockReading, marks time.Duration) (inDoubt bool) {
	ahead, before := own.Beam-reading.Beam, c.readAt
	c.truerStart, c.readAt = time.Time{}, now
	switch {
	case reading.Beam <= 0 || !reading.Outranks(own, marks):
	case before.IsZero():
		return ahead > clockSlack
	case ahead > now.Sub(before)+model.ClockTolerance:
		c.truerStart = now.Add(-reading.Beam)
	}
	return false
}

// Boot is one run of a machine's kernel. Its clock is never stepped, and outlives the readout's process.
type Boot struct {
	ID string    // empty if it is not known
	At time.Time // on this process's monotonic clock
}

// Dating is a beamClock as it is saved, in the time since a Boot. Without it, nobody would have the old time if the
// dispatcher and all readouts restarted after a step of the wall clocks.
type Dating struct {
	Boot  string        `json:"boot"`
	Start time.Duration `json:"start_ns"`
	Dated time.Duration `json:"dated_ns"`
}

// newClock dates a fill as an earlier process on this machine did, or else by the wall clock.
func (f *Follower) newClock(now time.Time, fill *Fill) *beamClock {
	if d := fill.Dating; d.Boot != "" && d.Boot == f.Boot.ID {
		return &beamClock{start: f.Boot.At.Add(d.Start), heard: model.HeardClock{Dated: f.Boot.At.Add(d.Dated)}}
	}
	return &beamClock{start: fill.StartOn(now), heard: model.HeardClock{Dated: now}}
}

// keepClock puts a fill's clock in the state, unless that has it nearly as it is.
func (f *Follower) keepClock(fill *Fill, c *beamClock) {
	kept, d := fill.Dating, Dating{f.Boot.ID, c.start.Sub(f.Boot.At), c.heard.Dated.Sub(f.Boot.At)}
	if d.Boot != "" && (d.Boot != kept.Boot || (d.Start-kept.Start).Abs() > model.ClockTolerance || (d.Dated-kept.Dated).Abs() > clockSlack) {
		f.edit(fill.Number, func(fill *Fill) { fill.Dating = d })
	}
}

// beamTime is a fill's beam time by the clock, given the dispatcher's reading if there is one, and the readout's newest mark.
func (f *Follower) beamTime(now time.Time, fill *Fill, reading model.ClockReading, headNs int64) model.ClockReading {
	id := wire.FillIDOf(&fill.Fill)
	if f.clocks[id] == nil {
		maps.DeleteFunc(f.clocks, func(id wire.FillID, _ *beamClock) bool { return f.state.fill(id.Number) == nil })
		f.clocks[id] = f.newClock(now, fill)
	}
	c := f.clocks[id]
	c.start = c.heard.Start(now, c.start, reading, time.Duration(headNs), clockSlack)
	f.keepClock(fill, c)
	own := model.ClockReading{Beam: now.Sub(c.start), Age: now.Sub(c.heard.Dated)}
	if c.check(now, own, reading, time.Duration(headNs)) {
		f.absence.calls, f.absence.until = max(f.absence.calls, 1), now.Add(patienceAfter(0, f.Buffer))
	}
	return own
}

// BeamTime is a fill's present beam time, or 0 if it has not begun, or the readout has only its wall clock to go by.
func (f *Follower) BeamTime(now time.Time, number ids.Fill) time.Duration {
	fill := f.state.fill(number)
	if fill == nil {
		return 0
	}
	c := f.clocks[wire.FillIDOf(&fill.Fill)]
	if c == nil {
		if c = f.newClock(now, fill); c.heard.Dated.Equal(now) {
			return 0
		}
	}
	return max(now.Sub(cmp.Or(c.truerStart, c.start)), 0)
}
