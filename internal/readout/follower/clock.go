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

// Dating is a beamClock as it is saved.
type Dating model.Dating

// newClock dates a fill as an earlier process on this machine did, or else by the wall clock.
func (f *Follower) newClock(now time.Time, fill *Fill) *beamClock {
	if start, dated, kept := f.Boot.Recall(model.Dating(fill.Dating)); kept {
		return &beamClock{start: start, heard: model.HeardClock{Dated: dated}}
	}
	return &beamClock{start: fill.StartOn(now), heard: model.HeardClock{Dated: now}}
}

// keepClock puts a fill's clock in the state, unless that has it nearly as it is.
func (f *Follower) keepClock(fill *Fill, c *beamClock) {
	kept, d := fill.Dating, Dating(f.Boot.Date(c.start, c.heard.Dated))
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
