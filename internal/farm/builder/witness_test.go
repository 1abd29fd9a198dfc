package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// slip gives the second readout's boards the fragments of the next collision.
func slip(id uint64, board int, fragment []byte) []byte {
	if board < 4 {
		return fragment
	}
	return event.AppendFragment(nil, uint16(board), 1, id, 8, []byte("the hits"))
}

func TestNoEventIsRejectedOnTheWordOfOneReadoutThatHasSlipped(t *testing.T) {
	for name, setting := range map[string]parcel.Setting{"in two steps": {Early: true}, "with the other fetched last": {FetchedLast: parcel.SetBelow(4)}} {
		d := (&driver{spoil: slip}).run(wire.Assign{Setting: setting})
		if d.Result.Incomplete.Len() != sliceEvents || d.Result.Findings.Sick != parcel.SetOf(4, 5, 6, 7) {
			t.Errorf("%s, %v are incomplete, and the boards [%s] are sick", name, d.Result.Incomplete, d.Result.Findings.Sick.Ranges())
		}
	}
}

func TestAProbeTakesNoTimeFromAFirstStepThatDisagrees(t *testing.T) {
	job := &fetch.Job{Fill: 1, Range: ids.One(0), Offsets: slices.Repeat([]uint32{event.Unfetched}, 8)}
	for _, board := range []int{0, 6, 7} {
		job.Offsets[board] = uint32(len(job.Data))
		job.Data = append(job.Data, slip(0, board, event.AppendFragment(nil, uint16(board), 1, 0, 7, nil))...)
	}
	p := &probe{grant: wire.Grant{Fill: 1, Events: ids.Of(job.Range)}, watched: parcel.SetOf(4), fetched: make(chan struct{})}
	if p.learnTimes(job, true); len(p.beamNs) > 0 {
		t.Errorf("two slipped boards have outvoted a sound one: %v", p.beamNs)
	}
}
