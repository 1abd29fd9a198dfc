package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// clockSlack is by how much a dispatcher's beam time may differ from the readouts'.
const clockSlack = 2 * time.Second

// setClock dates a fill by the median of the readouts' clocks, if that is truer than this node's own. All that was timed
// by the old one starts again.
func (l *lead) setClock(now time.Time, t *tracker) {
	truer := func(f *follower) bool {
		return !f.start.IsZero() && f.Counts() && api.ClockIsTruer(now.Sub(f.start), now.Sub(t.start), time.Duration(f.BeamNs), clockSlack)
	}
	var dated []*follower
	for i := range t.readouts {
		if truer(&t.readouts[i]) {
			dated = t.datedReadouts()
			break
		}
	}
	if len(dated) == 0 || !truer(dated[len(dated)/2]) {
		return
	}
	if t.start = dated[len(dated)/2].start; t.hold == 0 {
		t.stopping = nil
	}
	if t == l.session.fill {
		l.restartSession()
	}
}

// datedReadouts lists the readouts that count and have told their clocks, with the furthest clock first.
func (t *tracker) datedReadouts() (dated []*follower) {
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.start.IsZero() && f.Counts() {
			dated = append(dated, f)
		}
	}
	slices.SortFunc(dated, func(a, b *follower) int { return a.start.Compare(b.start) })
	return dated
}
