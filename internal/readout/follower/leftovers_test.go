package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
)

// unreleased is a buffer with a hundred events that have no result.
type unreleased struct{}

func (unreleased) Free(uint32, ids.Set, ids.Set)      {}
func (unreleased) RecalledBoundaries(uint32) []uint64 { return nil }
func (unreleased) Progress(uint32, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 100, Boundaries: []uint64{0}}, true
}

func TestAFillThatARecoveryHasLostIsLetGo(t *testing.T) {
	run := api.Run{Number: 2, Start: time.Now(), Block: time.Second}
	f := New(run.Start, Config{Buffer: 2 * time.Second, Buffers: unreleased{}}, State{})
	f.Obey(api.Orders{Version: 1, Run: &run, Open: []api.OpenRun{{Run: run}}})
	for i, lost := range [][]uint32{nil, {2}} {
		f.Obey(api.Orders{Version: uint64(2 + i), Run: &run, Lost: lost})
		if state, _ := f.State(); len(state.Fills)+len(lost) != 1 {
			t.Errorf("with the fills %v lost, it holds %+v", lost, state.Fills)
		}
	}
}
