package host

// A readout that restarts with an old state file has forgotten when it got a change of mask, and takes all that it has told
// since for told without it. The other feeds have been dropping the masked boards' packets meanwhile, so the mask must not be
// postponed that far. The dispatcher therefore remembers by when each readout had each change.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// hadMask is a beam time by which a readout had a change of mask. fromID tells that change from another that has taken its number.
type hadMask struct {
	fromID uint64
	beamNs int64
}

// noteKnownMasks is called when a readout has answered that it has this dispatcher's orders.
func (t *tracker) noteKnownMasks(now time.Time, f *follower) {
	f.knownMasks = len(t.ordered.Masks)
	for i, change := range t.ordered.Masks {
		if i >= len(f.hadMasks) || f.hadMasks[i].fromID != change.FromID {
			f.hadMasks = append(f.hadMasks[:i], hadMask{change.FromID, max(int64(now.Sub(t.start)), f.BeamNs) + int64(model.ClockTolerance)})
		}
	}
}

// mostMissed is the furthest that a readout can have told of its marks without a change, or never.
func (t *tracker) mostMissed(f *follower, m wire.Missed) uint64 {
	if m.Menu || m.Change < 1 || m.Change > len(f.hadMasks) {
		return never
	}
	if id, reached := t.stamps.marks.idAt(f.hadMasks[m.Change-1].beamNs); reached && id > 0 {
		return id
	}
	return never
}
