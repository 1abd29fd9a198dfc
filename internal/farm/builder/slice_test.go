package builder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

func TestWhatASheetSaysOfAnEvent(t *testing.T) {
	readouts := []site.Node{{Index: 0, Boards: 2}, {Index: 1, FirstBoard: 2, Boards: 1}}
	fragment := func(board uint16, beamNs int64) []byte {
		return event.AppendFragment(nil, board, 1, 5, beamNs, []byte("hits"))
	}
	first, last, slipped, junk := slices.Concat(fragment(0, 7), fragment(1, 7)), fragment(2, 7), fragment(2, 8), []byte("junk and more...")
	all, board2 := slices.Concat(first, last), parcel.SetOf(2)
	type row struct {
		last     []byte // readout 1's record
		entry    uint32 // in place of its length
		absent   bool
		masked   parcel.Set
		budget   int64
		stageOne parcel.Reason

		reason      parcel.Reason
		missing     bool
		provisional bool
		held        []byte
		fault       string
	}
	for name, c := range map[string]row{
		"rejected":            {last: last, stageOne: parcel.Stage1, reason: parcel.Stage1, budget: 1},
		"parked":              {last: last, stageOne: parcel.Parked, reason: parcel.Parked, held: all},
		"not reached in time": {last: last, reason: parcel.Unjudged, held: all},
		"killed its child":    {last: last, stageOne: parcel.Suspect, reason: parcel.Suspect, held: all},

		"silent, wanted":   {stageOne: parcel.Parked, reason: parcel.Parked, missing: true, held: first, fault: model.BoardSilent},
		"silent, unwanted": {stageOne: parcel.Stage1, reason: parcel.Incomplete, missing: true, fault: model.BoardSilent},
		"silent, a sample": {stageOne: parcel.Stage1, budget: 1, reason: parcel.Parked, missing: true, held: first, fault: model.BoardSilent},
		"garbled":          {last: junk, stageOne: parcel.Parked, reason: parcel.Parked, missing: true, held: slices.Concat(first, junk), fault: model.BoardGarbled},
		"out of step":      {last: slipped, stageOne: parcel.Parked, reason: parcel.Parked, missing: true, held: first, fault: model.BoardOutOfStep},
		"poses as another": {last: fragment(1, 9), stageOne: parcel.Parked, reason: parcel.Parked, missing: true, held: first, fault: model.BoardGarbled},
		"of no such board": {last: fragment(3, 7), stageOne: parcel.Parked, reason: parcel.Parked, missing: true, held: first, fault: model.BoardGarbled},

		"masked":              {last: last, masked: board2, stageOne: parcel.Parked, reason: parcel.Parked, held: first},
		"masked, out of step": {last: slipped, masked: board2, stageOne: parcel.Stage1, reason: parcel.Stage1},
		"masked and absent":   {absent: true, masked: board2, stageOne: parcel.Parked, reason: parcel.Parked, provisional: true, held: first},

		"forgotten":        {entry: wire.Lost, stageOne: parcel.Parked, reason: parcel.Parked, missing: true, provisional: true, held: first},
		"no room":          {entry: wire.Overflow, stageOne: parcel.Stage1, reason: parcel.Incomplete, missing: true, provisional: true},
		"absent, wanted":   {absent: true, stageOne: parcel.Parked, reason: parcel.Parked, missing: true, provisional: true, held: first},
		"absent, unwanted": {absent: true, stageOne: parcel.Stage1, reason: parcel.Incomplete, missing: true, provisional: true},
	} {
		job := &fetch.Job{Fill: 1, Range: ids.One(5), Data: slices.Concat(first, c.last), Offsets: make([]uint32, 3), Clocks: make([]event.Clock, 1)}
		job.Clocks[0].Index(job.Data, 0, len(first), 1, 5, 0, job.Offsets[:2])
		if whole := job.Clocks[0].Index(job.Data, len(first), len(job.Data), 1, 5, 2, job.Offsets[2:]); c.absent {
			job.Absent = []int{1}
		} else if !whole {
			job.Flaws = []fetch.Flaw{{ID: 5, Readout: 1, Entry: cmp.Or(c.entry, uint32(len(c.last))), Record: c.last}}
		}
		var samples sampleBudget
		samples.bytes.Store(c.budget)
		s := newSlice(job, readouts, parcel.Sheet{Fill: 1, Setting: parcel.Setting{Masked: c.masked}})
		p := s.pack([]parcel.Outcome{{Reason: c.stageOne}}, new([]byte), &samples)
		v, _ := p.Sheet.Find(5)
		var held []byte
		for _, e := range p.Events {
			if held = e.Data; p.Sheet.Boards(e) != 3 {
				t.Errorf("%s: the parcel tells of %d boards", name, p.Sheet.Boards(e))
			}
		}
		if v.Reason != c.reason || p.Sheet.Provisional != (c.provisional || c.missing) || v.Held != (c.held != nil) || !bytes.Equal(held, c.held) {
			t.Errorf("%s: verdict %+v, provisional %v, %d bytes held", name, v, p.Sheet.Provisional, len(held))
		}
		if c.missing != slices.Equal(v.Boards, []uint16{2}) || c.missing != (len(v.Boards) > 0) {
			t.Errorf("%s: names boards %v", name, v.Boards)
		}
		if graded := p.Sheet.Graded(parcel.ProvisionalIncomplete).Has(5); graded != c.missing {
			t.Errorf("%s: a whole result would beat it: %v", name, graded)
		}
		if unsupplied := s.faults.unsupplied == 1; unsupplied != (c.missing && c.fault == "") {
			t.Errorf("%s: it counts as not supplied by its readout: %v", name, unsupplied)
		}
		if c.fault == "" && len(s.faults.boards) > 0 || c.fault != "" && !maps.Equal(s.faults.boards, boardFaults{{c.fault, 2}: 1}) {
			t.Errorf("%s: blames %v", name, s.faults.boards)
		}
	}
}

func TestAnEventThatEveryReadoutForgotIsDeadTime(t *testing.T) {
	job := &fetch.Job{Fill: 1, Range: ids.One(5), Offsets: []uint32{event.Absent}, Flaws: []fetch.Flaw{{ID: 5, Entry: wire.Lost}}}
	p := newSlice(job, []site.Node{{Boards: 1}}, parcel.Sheet{Fill: 1}).pack(make([]parcel.Outcome, 1), new([]byte), new(sampleBudget))
	if v, _ := p.Sheet.Find(5); v.Reason != parcel.DeadTime || v.Held || !p.Sheet.Provisional {
		t.Errorf("verdict %+v, provisional %v", v, p.Sheet.Provisional)
	}
}

func TestAnOversizedEventGetsOneVerdictWhetherOrNotItIsJudgedInTime(t *testing.T) {
	job := &fetch.Job{Fill: 1, Range: ids.One(5)}
	for board := uint16(0); len(job.Data) <= event.MaxEventBytes; board++ {
		job.Offsets = append(job.Offsets, uint32(len(job.Data)))
		job.Data = event.AppendFragment(job.Data, board, 1, 5, 0, make([]byte, 60_000))
	}
	job.Bytes = len(job.Data)
	for _, stageOne := range []parcel.Reason{parcel.Stage1, parcel.Unjudged} {
		p := newSlice(job, nil, parcel.Sheet{Fill: 1}).pack([]parcel.Outcome{{Reason: stageOne}}, new([]byte), new(sampleBudget))
		if v, _ := p.Sheet.Find(5); v.Reason != parcel.DeadTime {
			t.Errorf("after %v, the verdict is %v", stageOne, v.Reason)
		}
	}
}

func TestAnIncompleteEventAmongNeighboursWithItsOutcomeKeepsItsOwnVerdict(t *testing.T) {
	job := &fetch.Job{Fill: 1, Range: ids.Range{First: 10, End: 16}, Offsets: make([]uint32, 12), Clocks: make([]event.Clock, 6)}
	for i := range job.Clocks {
		id, from := job.Range.First+uint64(i), len(job.Data)
		if job.Data = event.AppendFragment(job.Data, 0, 1, id, 7, nil); id != 12 {
			job.Data = event.AppendFragment(job.Data, 1, 1, id, 7, nil)
		}
		if !job.Clocks[i].Index(job.Data, from, len(job.Data), 1, id, 0, job.Offsets[2*i:][:2]) {
			job.Flaws = append(job.Flaws, fetch.Flaw{ID: id, Record: job.Data[from:]})
		}
	}
	outcomes := slices.Repeat([]parcel.Outcome{{Reason: parcel.Stage1}}, 6)
	outcomes[5].Unexamined = parcel.SetOf(1)
	sheet := newSlice(job, []site.Node{{Boards: 2}}, parcel.Sheet{Fill: 1}).pack(outcomes, new([]byte), new(sampleBudget)).Sheet
	var ends []uint64
	for _, v := range sheet.Verdicts {
		ends = append(ends, v.End)
	}
	if v, _ := sheet.Find(12); v.Reason != parcel.Incomplete || !slices.Equal(ends, []uint64{12, 13, 15, 16}) {
		t.Errorf("verdicts %+v", sheet.Verdicts)
	}
}

func TestADeadBoardCostsNoBurstOfWrites(t *testing.T) {
	const boards, events, fragmentBytes = 100, 100, 1200
	job := &fetch.Job{Fill: 1, Range: ids.Range{End: events}, Offsets: make([]uint32, events*boards), Clocks: make([]event.Clock, events)}
	readouts := []site.Node{{Boards: 1}, {Index: 1, FirstBoard: 1, Boards: boards - 1}}
	outcomes := slices.Repeat([]parcel.Outcome{{Reason: parcel.Stage1}}, events)
	for id := range uint64(events) {
		from := len(job.Data)
		for board := uint16(1); board < boards; board++ {
			job.Data = event.AppendFragment(job.Data, board, 1, id, 7, make([]byte, fragmentBytes))
		}
		job.Clocks[id].Index(job.Data, from, len(job.Data), 1, id, 0, job.Offsets[id*boards:][:boards])
		job.Flaws = append(job.Flaws, fetch.Flaw{ID: id})
	}
	var samples sampleBudget
	for range 10_000 {
		samples.earn(boards * fragmentBytes)
	}
	s, held := newSlice(job, readouts, parcel.Sheet{Fill: 1}), make([]byte, 0, len(job.Data))
	p := s.pack(outcomes, &held, &samples)
	if len(p.Events) == 0 || len(p.Events) > events/8 {
		t.Fatalf("%d of the first %d incomplete events are parked as samples", len(p.Events), events)
	}
	e := s.event(0)
	if allocations := testing.AllocsPerRun(10, func() { s.appendEvent(held[:0], &e, p.Sheet.Verdicts[0]) }); allocations > 1 {
		t.Errorf("parking an event that only lacks a board takes %v allocations", allocations)
	}
}
