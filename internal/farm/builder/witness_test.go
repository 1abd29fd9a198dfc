package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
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

func TestNoEventIsRejectedWhenTheWitnessHasSlippedWithTheStartBoards(t *testing.T) {
	withWitness := func(id uint64, board int, fragment []byte) []byte {
		if board == 0 {
			return event.AppendFragment(nil, 0, 1, id, 8, []byte("the hits"))
		}
		return slip(id, board, fragment)
	}
	d := (&driver{spoil: withWitness}).run(wire.Assign{Setting: parcel.Setting{Early: true}})
	if d.Result.Incomplete.Len() < sliceEvents {
		t.Errorf("only %v are incomplete", d.Result.Incomplete)
	}
}

func TestOnlyASlipOfTheWholeFirstStepHasItsSliceBuiltWhole(t *testing.T) {
	const from = 6 // after the events that stage one wants whole
	for slipped, partly := range map[parcel.Set]bool{parcel.SetOf(0, 7): false, parcel.SetOf(5): true} {
		d := (&driver{spoil: func(id uint64, board int, fragment []byte) []byte {
			if id == 3 && board == 2 {
				return nil
			} else if id >= from && slipped.Has(board) {
				return event.AppendFragment(nil, uint16(board), 1, id, 8, []byte("the hits"))
			}
			return fragment
		}}).run(early)
		built := d.Parcel.Sheet.Counts().PartlyBuilt
		if built > 0 != partly || !partly && !d.Result.Incomplete.Covers(ids.Range{First: from, End: sliceEvents}) || len(d.Job.Flaws) != 1 {
			t.Errorf("boards %s slip: %d events are partly built, %v are incomplete, and %d have flaws", slipped.Ranges(), built, d.Result.Incomplete, len(d.Job.Flaws))
		}
	}
}
