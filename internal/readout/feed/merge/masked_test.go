package merge

import (
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

func TestAMaskedLaneHasNoSayInIDsOrDeadTime(t *testing.T) {
	masked := []model.MaskChange{{Boards: parcel.SetOf(5)}}
	for name, c := range map[string]struct {
		masks    []model.MaskChange
		dead     bool
		id       uint64
		overflow uint64
		skips    int
	}{
		"not masked":       {nil, false, 5, 5, 2},
		"masked":           {masked, false, 10, 10, 1},
		"masked later":     {[]model.MaskChange{{FromID: 7, Boards: parcel.SetOf(5)}}, false, 5, 5, 2},
		"soon unmasked":    {append(masked[:1:1], model.MaskChange{FromID: 7}), false, 5, 5, 2},
		"all masked":       {[]model.MaskChange{{Boards: parcel.SetOf(4, 5)}}, false, 5, 5, 2},
		"dead":             {nil, true, 10, 0, 1},
		"dead, and masked": {masked, true, 10, 10, 1},
	} {
		m := &merger{boards: 2}
		healthy, _ := m.join(board.Hello{FirstBoard: 4, Boards: 1, Lanes: 1})
		sick, _ := m.join(board.Hello{FirstBoard: 5, Boards: 1, Lanes: 1})
		healthy.from, sick.from = 0, 0
		m.mark(healthy, mark{})
		m.mark(sick, mark{})
		if m.mark(healthy, mark{beamNs: 100, id: 10}); !c.dead {
			m.mark(sick, mark{beamNs: 100, id: 5})
		}
		m.mask(c.masks, 4)
		var last step
		m.advance(time.Hour, func() bool { return true }, func(s step) bool { last = s; return true })
		if last.id != c.id || last.overflow.Len() != c.overflow || len(last.skips) != c.skips || last.overflow.Overlaps(ids.One(c.id)) {
			t.Errorf("%s: the step is %+v", name, last)
		}
	}
}

func TestOnlyTheNoiseOfAMaskedLaneIsDropped(t *testing.T) {
	for _, c := range []struct {
		share  uint64
		cutOff bool
		parts  int
	}{{2, false, 1}, {64, false, 2}, {2, true, 2}} {
		m, share, parts := &merger{boards: 2, cutOff: c.cutOff}, c.share, c.parts
		for b, share := range []uint64{64, share} {
			memory := ring.OnHeap(1 << 20)
			data, lease := ring.NewReader(memory, new(atomic.Bool)).Reserve(int(memory.Size() / share))
			l, _ := m.join(board.Hello{FirstBoard: uint16(4 + b), Boards: 1, Lanes: 1})
			l.add(&eventindex.Batch{Range: ids.One(0), Parts: []eventindex.Part{{Offsets: []uint32{0, uint32(len(data))}, Data: data, Lease: lease}}})
			m.mark(l, mark{})
			m.mark(l, mark{beamNs: 100, id: 1})
		}
		m.mask([]model.MaskChange{{Boards: parcel.SetOf(5)}}, 4)
		var last step
		m.advance(0, func() bool { return false }, func(s step) bool { last = s; return true })
		if len(last.batches) != 1 || len(last.batches[0].Parts) != parts {
			t.Errorf("with 1/%d of the masked ring in use, the step is %+v", share, last)
		}
	}
}

func TestAMaskedFeederIsNotWaitedForWhenThatLosesEvents(t *testing.T) {
	for _, joined := range []bool{false, true} {
		m := &merger{boards: 2, patience: time.Second, head: eventindex.Head{Started: true}}
		healthy, _ := m.join(board.Hello{FirstBoard: 4, Boards: 1, Lanes: 1})
		if joined {
			m.join(board.Hello{FirstBoard: 5, Boards: 1, Lanes: 1})
		}
		m.mark(healthy, mark{beamNs: 100, id: 10})
		m.mask([]model.MaskChange{{Boards: parcel.SetOf(5)}}, 4)
		for _, pressed := range []bool{false, true} {
			if m.advance(0, func() bool { return pressed }, func(step) bool { return true }); (m.head.NextID == 10) != pressed {
				t.Errorf("joined %v, pressed %v: the head is %+v", joined, pressed, m.head)
			}
		}
	}
}
