package host

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// clockSlack is by how much a dispatcher's beam time may differ from the readouts', if theirs does not outrank it.
const clockSlack = 2 * time.Second

// dating is when a fill began by one process's clock, and when a wall clock was read for that. Both are on this process's monotonic clock.
type dating struct{ start, dated time.Time }

func (d dating) at(now time.Time) model.ClockReading {
	return model.ClockReading{Beam: now.Sub(d.start), Age: now.Sub(d.dated)}
}

// setClock dates a fill by the readouts' clocks, if they are truer than this node's own. All that was timed by the old
// one starts again.
func (l *lead) setClock(now time.Time, t *tracker) {
	own, was := t.at(now), t.start
	outranks := func(f *follower) bool { return f.Counts() && f.at(now).Outranks(own, time.Duration(f.BeamNs)) }
	nearer := func(f *follower) bool {
		return f.Counts() && f.at(now).NearerToMarks(own, time.Duration(f.BeamNs), clockSlack)
	}
	// A masked or absent readout has no say in the marks, but its clock may be the only one that has run since the fill began.
	keptTime := func(f *follower) bool { return f.Mute && f.at(now).Outranks(own, time.Duration(t.vote.BeamNs)) }
	if f := cmp.Or(t.medianClock(outranks), t.medianClock(keptTime)); f != nil {
		if off := t.start.Sub(f.start); off < -model.ClockTolerance || off > model.ClockTolerance+f.answeredIn {
			t.start = f.start
		}
		if l.informed && f.answeredIn <= model.ClockTolerance {
			t.dated = f.dated
		}
	} else if t.medianClock(nearer) != nil {
		if f := t.medianClock((*follower).Counts); nearer(f) {
			t.start = f.start
		}
	}
	if t.start.Equal(was) {
		return
	}
	if t == l.session.fill {
		l.restartSession()
	}
}

// medianClock returns the readout with the middle clock, of those that have told theirs and pass a test. It
// returns nil if there is none.
func (t *tracker) medianClock(passes func(*follower) bool) *follower {
	var dated []*follower
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.start.IsZero() && passes(f) {
			dated = append(dated, f)
		}
	}
	if len(dated) == 0 {
		return nil
	}
	slices.SortFunc(dated, func(a, b *follower) int { return a.start.Compare(b.start) })
	return dated[len(dated)/2]
}
