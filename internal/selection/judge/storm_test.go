package judge

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

const soundID = stormRepeats + 1

// The algorithm panics on every event but one, and on that too once it has panicked in the same process.
func init() {
	var spoiled bool
	trigger.Register(trigger.Spec{Name: "spoiling", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			if spoiled = spoiled || in.Event.ID != soundID; spoiled {
				panic("spoiled")
			}
			out.Add(1)
		})
	}})
}

func TestOpenBugAStormOfPanicsThatSpoilAGlobalVariableSendsASoundEventToDebug(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1, Quiet: true})
	r.menu = menutest.Parse(t, "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: spoiling}]}]}")
	strained := trials{strain: strain{high: true, excess: time.Hour, idleSince: time.Now()}}
	defer strained.close()
	var last parcel.Outcome
	for id := range uint64(soundID + 1) {
		b := r.load(toy{})
		b.IDs = []uint64{id}
		var err error
		if last, _, err = strained.judge(t.Context(), r.config, b, new(true)); err != nil {
			t.Fatal(err)
		}
	}
	openbug.Expect(t, last.Reason != parcel.Saved, "W5: in a long storm of panics, a spoiled global variable sends a sound event to debug")
}
