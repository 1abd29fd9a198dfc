package ledger

// This file is where the ledger asks package health about nodes. Whether a store's copies count is another question,
// which the store's own calls settle (stores.go).

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// evidence is what this leader has heard from the members.
type evidence struct {
	listener health.Listener
	pulses   map[string]health.Pulse
	builders health.Builders
}

func (ms *members) hear(beat nodeapi.Heartbeat, now time.Time) {
	if name := beat.Node.Name(); ms.byName[name] != nil {
		ms.pulses[name] = ms.pulses[name].Next(&beat, now)
	}
	ms.builders.Hear(&beat, now)
}

func (ms *members) view() health.View {
	v := health.View{Listener: ms.listener, Now: ms.now, Pulses: ms.pulses}
	for _, st := range ms.stores {
		if st.Standing == model.Present {
			v.Stores = append(v.Stores, st.Node)
		}
	}
	return v
}

// bootOf identifies the process that last sent a member's heartbeat, or is 0.
func (ms *members) bootOf(m *member) uint64 {
	if p := ms.pulses[m.Node.Name()]; p.Heartbeat != nil {
		return p.Boot
	}
	return 0
}

// silent reports whether a member has gone unheard for too long.
func (ms *members) silent(m *member) bool {
	if m.store != nil {
		return !m.store.live
	}
	return ms.listener.Runs(ms.pulses[m.Node.Name()], ms.now) == health.No
}

// mayBuild reports whether a farm node works, or may well. One that has missed heartbeats, and that the dispatcher lacks
// too, is known to be dead seconds before its silence alone would show that.
func (ms *members) mayBuild(v health.View, m *member) bool {
	heard := cmp.Or(v.Pulses[m.Node.Name()].At, v.Began)
	return v.Works(m.Node.Name()).Answer() != health.No && !ms.builders.Lost(m.Node.Index, heard.Add(ms.notice()))
}

// farmUnheard reports whether a farm node that is present has fallen silent, and may be building still.
func (ms *members) farmUnheard() bool {
	for _, m := range ms.byName {
		if m.Node.Role == site.Farm && m.Standing == model.Present && ms.builders.Uses(m.Node.Index, ms.now) != health.No && ms.silent(m) {
			return true
		}
	}
	return false
}

// UsedUnheard reports whether a farm node or store that control does not hear may be working for the beam all the same.
func (up *upkeep) UsedUnheard(name string) bool {
	m := up.members.byName[name]
	if m.store != nil {
		return up.allClear.unheard(m.store)
	}
	return up.members.builders.Uses(m.Node.Index, up.now) != health.No
}
