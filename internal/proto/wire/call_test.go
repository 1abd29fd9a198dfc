package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

var (
	claim   = Claim{Candidate{Farm: true, Index: 1999}, 1, Behind, Lacks{Readouts: 3, Control: true}}
	epoch   = model.Epoch{Fill: 4, StartNs: 1 << 60, Ended: 3, Version: 1 << 50}
	fillID  = FillID{Number: 4, StartNs: 1 << 60}
	aCall   = Call{claim, epoch, &model.Orders{Version: 5, Menu: "a"}, []FillCall{{fillID, 9, ids.Of(slice), ids.Of(ids.One(3)), 77, 2, 8, true, 1 << 63, 3, 4, model.ClockReading{Beam: -time.Second, Age: time.Minute}, Places{[]Missed{{false, 3, 99}}, []Missed{{true, 4, 7}}}}}, true, true, true, Regard{Hurried: true}}
	aStatus = Status{epoch, nil, claim, time.Second, true, []FillStatus{{
		FillID: fillID, StopBlock: 9, Dropped: Missed{Change: 2, Until: 70}, Synced: true, Clock: model.ClockReading{Beam: time.Hour, Age: 5}, Missed: []Missed{{true, 2, 1 << 60}},
		FillProgress: FillProgress{7, 6, 5, true, 2, []uint64{3, 1 << 62}, ids.Of(slice), ids.Of(ids.One(77)), Load{Oldest: 4, Age: 3, MemoryFill: 0.5, SpillFill: 1}},
	}}}
)

func TestCallsArriveIntactOrNotAtAll(t *testing.T) {
	roundTrip(t, aCall, aCall.Append(nil), KindCall, DecodeCall)
	roundTrip(t, aStatus, aStatus.Append(nil), KindStatus, DecodeStatus)
	if binary.Size(Load{}) < 0 {
		t.Error("Load has a field without a fixed size")
	}
}

// A program of site version 2 ignores what follows the fields that it knows.
func TestPlacesComeAfterAllThatAnOlderProgramReads(t *testing.T) {
	body := func(frame []byte) []byte { return frame[headBytes : len(frame)-sumBytes] }
	call, status := aCall, aStatus
	call.Fills, status.Fills = slices.Clone(call.Fills), slices.Clone(status.Fills)
	call.Awaited = true
	holding := body(call.Append(nil))
	if call.Fills[0].Held = nil; !bytes.HasPrefix(holding, body(call.Append(nil))) {
		t.Error("a held change alters the rest of a call")
	}
	f, some := &status.Fills[0], ids.Of(slice)
	f.Outages, f.Lacked = Outages{some, some}, some
	plain := body(status.Append(nil))
	if f.Places, f.PlacesSaved = aCall.Fills[0].Places, true; !bytes.HasPrefix(body(status.Append(nil)), plain) {
		t.Error("places alter the rest of a status")
	}
	roundTrip(t, status, status.Append(nil), KindStatus, DecodeStatus)
	placed := body(status.Append(nil))
	if f.Elsewhere = some; !bytes.Equal(body(status.Append(nil)), some.Append(placed)) {
		t.Error("the IDs that are elsewhere are not at the end of a status")
	}
	roundTrip(t, status, status.Append(nil), KindStatus, DecodeStatus)
}

func FuzzCalls(f *testing.F) {
	for _, frame := range [][]byte{aCall.Append(nil), aStatus.Append(nil)} {
		for end := headBytes; end <= len(frame)-sumBytes; end++ {
			f.Add(frame[headBytes:end])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := DecodeCall(data); err == nil && (c.Standing > Sound || c.Index < 0 || len(c.Fills) > len(data)) {
			t.Errorf("a call passes its limits: %+v", c)
		}
		if s, err := DecodeStatus(data); err == nil && (s.Following.Index < 0 || s.Quiet < 0 || len(s.Fills) > len(data)) {
			t.Errorf("a status passes its limits: %+v", s)
		}
	})
}
