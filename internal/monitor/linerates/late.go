package linerates

import (
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// While the farm parks events unjudged, a line's passes show only when stage two gives those events their stage one.
// They are no fair sample of the beam. But all lines' passes among them show the least number of the beam's events that
// they stand for, and a line that has passed none of so many is dead.
//
// Stage two may lag or be held, so builders also spot-check a small sample of those events. That sample is fair: if it
// is a tenth of the events that were parked unjudged, it stands for a tenth of the beam, even if no line passes any.

// lateEvidence is what the late stage one has shown since the last tick.
type lateEvidence struct {
	passes      float64 // of all lines
	spotChecked float64 // events
	early       bool    // some were under prescales that acted before their lines
	// beam is the events since the last tick, and unexplained is the earlier ones of a skewed time that no late passes
	// stand for yet. It keeps a hot line's passes from standing for more events than there were.
	beam, unexplained float64
}

// lateGap is one line's part in the late stage one.
type lateGap struct {
	latePassed bool    // since the last tick
	lateEvents float64 // of the beam, which late passes stand for, since the line last passed one
	// lateDead means that the line was called dead for that, and lateRevived that it has had a late pass since.
	lateDead, lateRevived bool
}

func (m *Meter) hearLate(passes telemetry.Tally, events map[int]float64) {
	m.late.beam += events[model.StageOneJudged] + events[model.StageOneDeferred]
	m.late.spotChecked += events[model.StageOneSpotChecked]
	m.late.early = m.late.early || events[model.StageOneLateEarly] > 0
	for index, n := range passes.All {
		if index >= 0 && index < len(m.lines) && n > 0 {
			m.late.passes, m.lines[index].latePassed = m.late.passes+float64(n), true
		}
	}
}

// weighLate extends or ends each line's gap.
func (m *Meter) weighLate(skewed bool) {
	var usual, events, unexplained float64
	for i := range m.lines {
		if l := &m.lines[i]; !l.Off {
			usual += l.examined(l.Stages[0].Share())
		}
	}
	if skewed && usual > 0 {
		unexplained = m.late.unexplained + m.late.beam
		sampled := m.late.spotChecked * (m.judged.sum() + m.deferred.sum()) / m.deferred.sum()
		events = min(max(m.late.passes/usual, sampled), unexplained)
	}
	for i := range m.lines {
		switch l := &m.lines[i]; {
		case l.latePassed:
			if l.lateGap = (lateGap{lateRevived: l.lateDead}); skewed && l.DeadAt != 1 {
				l.Stages[0].Since = 0
			}
		case l.protected || !m.late.early:
			l.lateEvents += events
		}
	}
	m.late = lateEvidence{unexplained: unexplained - events}
}
