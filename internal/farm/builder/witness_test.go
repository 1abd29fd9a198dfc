package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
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

func TestStartBoardsOnSeveralReadoutsGetAWitnessToo(t *testing.T) {
	for name, c := range map[string]struct{ start, last, want parcel.Set }{
		"another readout is left":   {parcel.SetOf(0, 2), "", parcel.SetOf(4, 5)},
		"every readout is asked":    {parcel.SetOf(0, 2, 4), "", parcel.SetOf(1, 3, 5)},
		"only a slow one is left":   {parcel.SetBelow(4), parcel.SetOf(4, 5), ""},
		"one readout and slow ones": {parcel.SetOf(0), parcel.SetOf(2, 3, 4, 5), parcel.SetOf(2, 3, 4, 5)},
	} {
		var a Attempt
		a.Setting.FetchedLast = c.last
		for i := range 3 {
			a.Job.Readouts = append(a.Job.Readouts, site.Node{Index: i, FirstBoard: 2 * i, Boards: 2})
		}
		if witness, needed := a.witnessFor(c.start); needed == c.want.Empty() || needed && !c.want.Has(witness) {
			t.Errorf("%s: the witness is board %d (%v)", name, witness, needed)
		}
	}
}

func TestOpenBugTheWitnessMayHaveSlippedWithTheStartBoards(t *testing.T) {
	withWitness := func(id uint64, board int, fragment []byte) []byte {
		if board == 0 {
			return event.AppendFragment(nil, 0, 1, id, 8, []byte("the hits"))
		}
		return slip(id, board, fragment)
	}
	d := (&driver{spoil: withWitness}).run(wire.Assign{Setting: parcel.Setting{Early: true}})
	openbug.Expect(t, d.Result.Incomplete.Len() < sliceEvents, "W7: events are rejected on another collision's fragments")
}
