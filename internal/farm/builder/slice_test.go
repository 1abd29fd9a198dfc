package builder

import (
	"bytes"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

func TestWhatASheetSaysOfAnEvent(t *testing.T) {
	readouts := []site.Node{{Index: 0, Boards: 1}, {Index: 1, FirstBoard: 1, Boards: 1}}
	first := event.AppendFragment(nil, 0, 1, 5, 0, []byte("first"))
	both := event.AppendFragment(slices.Clone(first), 1, 1, 5, 0, []byte("second"))
	whole, half, none := []uint32{0, uint32(len(first))}, []uint32{0, event.Absent}, []uint32{event.Absent, event.Absent}
	flaw := func(readout int, entry uint32, record string) fetch.Flaw {
		return fetch.Flaw{ID: 5, Readout: readout, Entry: entry, Record: []byte(record)}
	}
	for name, c := range map[string]struct {
		offsets  []uint32
		flaws    []fetch.Flaw
		absent   []int
		stageOne parcel.Reason

		reason parcel.Reason
		weak   bool
		held   []byte
	}{
		"rejected":            {offsets: whole, stageOne: parcel.Stage1, reason: parcel.Stage1},
		"parked":              {offsets: whole, stageOne: parcel.Parked, reason: parcel.Parked, held: both},
		"not reached in time": {offsets: whole, reason: parcel.Unjudged, held: both},
		"killed its child":    {offsets: whole, stageOne: parcel.Suspect, reason: parcel.Suspect, held: both},
		"never arrived":       {offsets: half, flaws: []fetch.Flaw{flaw(1, 0, "")}, reason: parcel.Incomplete, held: first},
		"damaged":             {offsets: half, flaws: []fetch.Flaw{flaw(1, 4, "junk")}, reason: parcel.Incomplete, held: slices.Concat(first, []byte("junk"))},
		"one readout forgot":  {offsets: half, flaws: []fetch.Flaw{flaw(1, wire.Lost, "")}, reason: parcel.Incomplete, weak: true, held: first},
		"all forgot":          {offsets: none, flaws: []fetch.Flaw{flaw(0, wire.Lost, ""), flaw(1, wire.Lost, "")}, reason: parcel.DeadTime, weak: true},
		"no room":             {offsets: half, flaws: []fetch.Flaw{flaw(1, wire.Overflow, "")}, reason: parcel.DeadTime},
		"absent, wanted":      {offsets: half, absent: []int{1}, stageOne: parcel.Parked, reason: parcel.Incomplete, weak: true, held: first},
		"absent, unwanted":    {offsets: half, absent: []int{1}, stageOne: parcel.Stage1, reason: parcel.Incomplete, weak: true},
	} {
		job := &fetch.Job{Run: 1, Range: ids.One(5), Data: both, Offsets: c.offsets, Flaws: c.flaws, Absent: c.absent}
		p := newSlice(job, readouts, parcel.Sheet{Run: 1}).pack([]parcel.Outcome{{Reason: c.stageOne}}, new([]byte))
		v, _ := p.Sheet.Find(5)
		var held []byte
		for _, e := range p.Events {
			held = append(held, e.Data...)
		}
		if v.Reason != c.reason || p.Sheet.Weak != c.weak || v.Held != (c.held != nil) || !bytes.Equal(held, c.held) {
			t.Errorf("%s: verdict %+v, weak %v, %d bytes held", name, v, p.Sheet.Weak, len(held))
		}
		if v.Reason == parcel.Incomplete && !slices.Equal(v.Boards, []uint16{1}) {
			t.Errorf("%s: names boards %v", name, v.Boards)
		}
	}
}

func TestAnOversizedEventGetsOneVerdictWhetherOrNotItIsJudgedInTime(t *testing.T) {
	job := &fetch.Job{Run: 1, Range: ids.One(5)}
	for board := uint16(0); len(job.Data) <= event.MaxEventBytes; board++ {
		job.Offsets = append(job.Offsets, uint32(len(job.Data)))
		job.Data = event.AppendFragment(job.Data, board, 1, 5, 0, make([]byte, 60_000))
	}
	job.Bytes = len(job.Data)
	for _, stageOne := range []parcel.Reason{parcel.Stage1, parcel.Unjudged} {
		p := newSlice(job, nil, parcel.Sheet{Run: 1}).pack([]parcel.Outcome{{Reason: stageOne}}, new([]byte))
		if v, _ := p.Sheet.Find(5); v.Reason != parcel.DeadTime {
			t.Errorf("after %v, the verdict is %v", stageOne, v.Reason)
		}
	}
}
