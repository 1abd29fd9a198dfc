package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// slowFirstReadout has the first readout's boards fetched last.
var slowFirstReadout = wire.Assign{Setting: parcel.Setting{FetchedLast: parcel.SetOf(0, 1, 2, 3)}}

// boardsRead lists the slow boards that each event's algorithms read, in order. They stop at the first that is not fetched.
var boardsRead = map[int][]int{5: {1}, 6: {2, 3}}

// asksForABoard reports whether the algorithms of an event ask for a board that it lacks.
func (d *driver) asksForABoard(i int) bool {
	for _, board := range boardsRead[i] {
		if d.Setting.FetchedLast.Has(board) && d.Job.Offsets[i*d.Boards()+board] == event.Unfetched {
			if d.Asked != nil {
				d.Asked[i] = parcel.SetOf(board)
			}
			return true
		}
	}
	return false
}

func TestASlowReadoutSendsOnlyTheBoardsThatEventsNeed(t *testing.T) {
	one, last := new(driver).run(wire.Assign{}), new(driver).run(slowFirstReadout)
	// Every event gets the witness, board 0. Events 5 and 6 get one more board each. Then 3, 4 and 6 get all four.
	const slowFragments = sliceEvents + 2 + 3*4
	if last.Job.Bytes != (4*sliceEvents+slowFragments)*fragmentBytes || last.Result.LastShare != slowFragments/40.0 {
		t.Errorf("%d bytes were fetched, with a share of %v of the slow readout's", last.Job.Bytes, last.Result.LastShare)
	}
	sheet := &last.Parcel.Sheet
	if !slices.Equal(last.judgedWhole, []uint64{3, 4, 6}) || sheet.Counts().PartlyBuilt != 7 || sheet.Setting != slowFirstReadout.Setting {
		t.Errorf("%v were judged whole, under %s", last.judgedWhole, sheet.Describe())
	}
	if len(last.Parcel.Events) != 1 || !slices.Equal(last.Parcel.Events[0].Data, one.Parcel.Events[0].Data) {
		t.Errorf("%d events were kept, or with other bytes", len(last.Parcel.Events))
	}
	if read, err := parcel.DecodeSheet(sheet.Append(nil)); err != nil || read.Setting != sheet.Setting {
		t.Errorf("the sheet reads back with %s: %v", read.Describe(), err)
	}
}

func TestAFlawInABoardThatIsFetchedOnRequestIsJudgedAsInOneStep(t *testing.T) {
	for name, flaw := range map[string]func([]byte) []byte{
		"silent":      func([]byte) []byte { return nil },
		"damaged":     func(f []byte) []byte { f[9]++; return f },
		"out of step": func([]byte) []byte { return event.AppendFragment(nil, 1, 1, 5, 8, nil) },
	} {
		spoil := func(id uint64, board int, fragment []byte) []byte {
			if id == 5 && board == 1 {
				return flaw(fragment)
			}
			return fragment
		}
		one, last := (&driver{spoil: spoil}).run(wire.Assign{}), (&driver{spoil: spoil}).run(slowFirstReadout)
		want, _ := one.Parcel.Sheet.Find(5)
		got, _ := last.Parcel.Sheet.Find(5)
		if got.Outcome != want.Outcome || got.Held != want.Held || !slices.Equal(got.Boards, []uint16{1}) || len(last.Job.Flaws) != len(one.Job.Flaws) {
			t.Errorf("%s: %+v with %d flaws, and in one step %+v", name, got, len(last.Job.Flaws), want)
		}
	}
}

func TestEventsAreParkedWholeWhicheverStepRunsOutOfTime(t *testing.T) {
	for assign := slowFirstReadout; assign.ParkAfter < 300*ms; {
		assign.ParkAfter += 10 * ms
		d := (&driver{each: 10 * ms}).run(assign)
		if v, _ := d.Parcel.Sheet.Find(3); !v.Held {
			t.Errorf("with %v for stage one, the event that passes is %+v", assign.ParkAfter, v)
		}
		for _, e := range d.Parcel.Events {
			if len(e.Data) != 8*fragmentBytes {
				t.Errorf("with %v for stage one, event %d is parked with %d bytes", assign.ParkAfter, e.ID, len(e.Data))
			}
		}
	}
}
