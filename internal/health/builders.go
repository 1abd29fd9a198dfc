package health

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Builders is the dispatcher's word on which farm nodes it uses. It tells a dead farm node from one that is cut off
// from control alone.
type Builders struct {
	named   ids.Set
	namedAt time.Time
	// A dispatcher has said from noneSince to noneAt, with no break, that it has no builder.
	noneSince, noneAt time.Time
}

// Hear takes any node's heartbeat.
func (b *Builders) Hear(beat *nodeapi.Heartbeat, now time.Time) {
	switch {
	case len(beat.Builders) > 0:
		*b = Builders{named: beat.Builders, namedAt: now}
	case beat.NoBuilders:
		if now.Sub(b.noneAt) > model.SilentAfter {
			b.noneSince = now
		}
		b.noneAt = now
	}
}

// Uses says whether the dispatcher may give slices to a farm node. A new dispatcher has no builders for a moment, and
// gives way to one that has some. So its word that it has none counts only once it has lasted.
func (b *Builders) Uses(farmNode int, now time.Time) Answer {
	named := now.Sub(b.namedAt) <= model.SilentAfter
	switch {
	case named && b.named.Has(uint64(farmNode)):
		return Yes
	case named, now.Sub(b.noneAt) <= model.SilentAfter && b.noneAt.Sub(b.noneSince) >= model.SilentAfter:
		return No
	}
	return Unknown
}

// Lost reports whether the dispatcher has gone without a farm node at some time after a given one.
func (b *Builders) Lost(farmNode int, after time.Time) bool {
	return b.namedAt.After(after) && !b.named.Has(uint64(farmNode))
}
