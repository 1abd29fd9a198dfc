package parcel

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

// example has every reason, every flag and a gap.
func example() Sheet {
	s := Sheet{Fill: 7, Block: 3, Setting: Setting{Menu: "0123abcd", Level: 2}, Provisional: true}
	at := uint64(1) << 40
	add := func(n uint64, v Verdict) {
		v.Range = ids.Range{First: at, End: at + n}
		s.Add(v)
		at += n
	}
	add(30, Verdict{Outcome: Outcome{Reason: Stage1}})
	add(1, Verdict{Outcome: Outcome{Reason: Stage2, Passed: SetOfWord(5)}})
	add(200, Verdict{Outcome: Outcome{Reason: Stage1}})
	add(2, Verdict{Outcome: Outcome{Reason: Saved, Passed: SetOfWord(1<<63 | 3), Fired: SetOfWord(3), Streams: SetOfWord(5)}, Held: true, Late: true})
	add(1, Verdict{Outcome: Outcome{Reason: Prescaled, Passed: SetOfWord(4), Streams: SetOfWord(2)}})
	add(1, Verdict{Outcome: Outcome{Reason: Incomplete}, Boards: []uint16{3, 479}, Held: true})
	at += 10
	for _, reason := range []Reason{Debug, Parked, Unjudged, Suspect} {
		add(1, Verdict{Outcome: Outcome{Reason: reason}, Held: true})
	}
	add(4, Verdict{Outcome: Outcome{Reason: NoMenu}})
	add(50, Verdict{Outcome: Outcome{Reason: DeadTime}})
	return s
}

// singles is n verdicts on one ID each, with many equal neighbours.
func singles(rng *rand.Rand, n uint64) []Verdict {
	var all []Verdict
	for id := range n {
		v := Verdict{Range: ids.One(id), Outcome: Outcome{Reason: Stage1}}
		switch rng.IntN(8) {
		case 0:
			v.Outcome = Outcome{Reason: Stage2, Passed: SetOfWord(1 + rng.Uint64N(2))}
		case 1:
			v.Reason, v.Boards = Incomplete, []uint16{uint16(rng.IntN(2))}
		}
		all = append(all, v)
	}
	return all
}

func sheetOf(verdicts []Verdict) Sheet {
	var s Sheet
	for _, v := range verdicts {
		s.Add(v)
	}
	return s
}

func TestAddGivesOneSheetInAnyOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	verdicts := singles(rng, 500)
	want := sheetOf(verdicts)
	if len(want.Verdicts) > 250 {
		t.Errorf("500 events take %d verdicts", len(want.Verdicts))
	}
	rng.Shuffle(len(verdicts), reflect.Swapper(verdicts))
	if got := sheetOf(verdicts); !reflect.DeepEqual(got, want) {
		t.Error("the order of adding changed the sheet")
	}
	for _, v := range verdicts {
		if got, ok := want.Find(v.First); !ok || got.Outcome != v.Outcome || !slices.Equal(got.Boards, v.Boards) {
			t.Errorf("Find(%d) = %+v, want %+v", v.First, got, v)
		}
	}
	if _, ok := want.Find(500); ok {
		t.Error("found an ID past the end")
	}
}

func TestAddRefusesASecondVerdict(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("no panic")
		}
	}()
	sheetOf([]Verdict{{Range: ids.Range{End: 5}}, {Range: ids.One(4)}})
}

func TestMergeUndoesRestrict(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	whole := sheetOf(singles(rng, 500))
	shares := make([]ids.Set, 4)
	for first := uint64(0); first < 500; first += 5 {
		shares[rng.IntN(4)].Add(ids.Range{First: first, End: first + 5})
	}
	var parts []Sheet
	for _, share := range shares {
		part := whole.Restrict(share)
		if !slices.Equal(part.IDs(), share) {
			t.Fatalf("restricted to %v, has %v", share, part.IDs())
		}
		parts = append(parts, part)
	}
	if got, err := Merge(parts); err != nil || !reflect.DeepEqual(got, whole) {
		t.Errorf("the merged sheet differs (error %v)", err)
	}
	if _, err := Merge(append(parts, whole.Restrict(ids.Of(ids.One(77))))); err == nil {
		t.Error("merged two verdicts on one event")
	}
	parts[1].Level++
	if _, err := Merge(parts); err == nil {
		t.Error("merged two prescale levels")
	}
}

func TestCounts(t *testing.T) {
	s := example()
	want := Counts{
		Rejected: 237, Saved: 3, Undecided: 3, DeadTime: 50, Stage1Passed: 4, Incomplete: 1, Debug: 1, Late: 2,
		Prescaled: []uint64{0, 1}, Streams: []uint64{2, 0, 2}, Lines: []uint64{2, 2},
	}
	if got := s.Counts(); !reflect.DeepEqual(got, want) || got.Events() != s.IDs().Len() {
		t.Errorf("got %+v, want %+v", got, want)
	}
	var sum Counts
	for _, v := range s.Verdicts {
		part := s.Restrict(ids.Of(v.Range))
		sum.Add(part.Counts())
	}
	if !reflect.DeepEqual(sum, want) {
		t.Errorf("the parts add up to %+v, want %+v", sum, want)
	}
}

func TestWinnersPreferTheFirstRealVerdict(t *testing.T) {
	sheet := func(fill ids.Fill, provisional bool, first, end uint64) Sheet {
		v := Verdict{Range: ids.Range{First: first, End: end}}
		if provisional {
			v.Reason = Incomplete
		}
		return Sheet{Fill: fill, Provisional: provisional, Verdicts: []Verdict{v}}
	}
	got := Winners(
		[]Sheet{sheet(1, true, 0, 30), sheet(1, false, 5, 15), sheet(1, false, 10, 20), sheet(2, false, 0, 30)},
		map[ids.Fill]ids.Set{1: {{First: 0, End: 6}}},
	)
	want := []Sheet{sheet(1, true, 20, 30), sheet(1, false, 6, 15), sheet(1, false, 15, 20), sheet(2, false, 0, 30)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestAmongProvisionalSheetsTheVerdictThatLostLeastWins(t *testing.T) {
	verdict := func(id uint64, reason Reason) Verdict {
		return Verdict{Range: ids.One(id), Outcome: Outcome{Reason: reason}}
	}
	first := Sheet{Provisional: true, Verdicts: []Verdict{verdict(0, DeadTime), verdict(1, Incomplete), verdict(2, DeadTime)}}
	second := Sheet{Provisional: true, Verdicts: []Verdict{verdict(0, Incomplete), verdict(1, Parked), verdict(2, DeadTime)}}
	got := Winners([]Sheet{first, second}, nil)
	if !reflect.DeepEqual(got[0].Verdicts, first.Verdicts[2:]) || !reflect.DeepEqual(got[1].Verdicts, second.Verdicts[:2]) {
		t.Errorf("got %+v", got)
	}
}

// The first attempt did without a readout, and was released. The second found that it had had no room.
func TestDeadTimeForWantOfRoomLosesToIncomplete(t *testing.T) {
	sheet := func(reason Reason, provisional bool) Sheet {
		return Sheet{Provisional: provisional, Verdicts: []Verdict{{Range: ids.One(0), Outcome: Outcome{Reason: reason}}}}
	}
	if won := Winners([]Sheet{sheet(DeadTime, false), sheet(Incomplete, true)}, nil); len(won[0].Verdicts) != 0 || len(won[1].Verdicts) != 1 {
		t.Errorf("the winners are %+v", won)
	}
}
