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

// pair is a readout with a sound lane for board 4 and a faulty one for board 5, which share an inbox of 1 MiB.
type pair struct {
	*merger
	fill          Fill
	sound, faulty *lane
	inbox         *ring.Reader
	changes       []model.MaskChange
}

func newPair(maskedFrom uint64) *pair {
	p := &pair{inbox: ring.NewReader(ring.OnHeap(1<<20), new(atomic.Bool)), changes: []model.MaskChange{{FromID: maskedFrom, Boards: parcel.SetOf(5)}}}
	p.merger = &p.fill.merger
	p.boards, p.patience, p.head.Started = 2, time.Second, true
	p.sound, _ = p.join(board.Hello{FirstBoard: 4, Boards: 1, Lanes: 1})
	p.faulty, _ = p.join(board.Hello{FirstBoard: 5, Boards: 1, Lanes: 1})
	return p
}

// send gives a lane one event of 16 KiB, and reports whether the inbox had room.
func (p *pair) send(l *lane, id uint64) bool {
	data, lease := p.inbox.Reserve(16 << 10)
	if lease != nil {
		l.add(&eventindex.Batch{Range: ids.One(id), Parts: []eventindex.Part{{Offsets: []uint32{0, uint32(len(data))}, Data: data, Lease: lease}}})
	}
	return lease != nil
}

func (p *pair) run(now time.Duration) (batches []*eventindex.Batch) {
	p.mask(p.changes, 4)
	p.advance(now, func() bool { return false }, func(s step) bool { batches = append(batches, s.batches...); return true })
	return batches
}

func TestAMaskedLaneWhoseCounterHasJumpedLeavesTheInboxFree(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		p := newPair(0)
		p.cutOff = cutOff
		for id := range uint64(2000) {
			if !p.send(p.faulty, id+1<<20) || !p.send(p.sound, id) {
				t.Fatalf("cut off %v: no room for event %d", cutOff, id)
			}
			p.mark(p.faulty, mark{beamNs: int64(id + 1), id: id + 1 + 1<<20})
			p.mark(p.sound, mark{beamNs: int64(id + 1), id: id + 1})
			p.run(0)
		}
	}
}

func TestAMaskedLaneGivesUpTheInboxWhateverItsMarksSay(t *testing.T) {
	p := newPair(0)
	for id := uint64(1 << 20); p.send(p.faulty, id); id++ {
		p.run(0)
	}
	if !p.fill.MakeWay(&Stream{lane: p.sound}) || !p.send(p.sound, 0) {
		t.Error("the sound lane finds no room")
	}
}

func TestAMaskedLaneWhoseClockIsAheadDoesNotMoveOrHoldTheHead(t *testing.T) {
	const jumpAt, jump, rate = 2, 37, 1000
	for _, maskedAt := range []uint64{0, 5} {
		p := newPair(maskedAt * rate)
		var faultyNs int64
		for second := uint64(1); second < 100; second++ {
			now := time.Duration(second) * time.Second
			clock := now
			if second >= jumpAt {
				clock += jump * time.Second
			}
			for faultyNs < int64(clock) { // it marks each boundary that it skips
				faultyNs += int64(time.Second)
				p.mark(p.faulty, mark{beamNs: faultyNs, id: second * rate, arrived: now})
			}
			p.run(now)
			p.mark(p.sound, mark{beamNs: int64(now), id: second * rate, arrived: now})
			if p.run(now); second > maskedAt+1 && (p.sound.late || p.head.BeamNs != int64(now) || p.head.NextID != second*rate) {
				t.Errorf("masked from %d s: at %v the head is %+v, and the sound lane is late: %v", maskedAt, now, p.head, p.sound.late)
				break
			}
		}
	}
}

func TestAMaskedLanesEarlyMarkWaitsForASilentLaneFromItsOwnTime(t *testing.T) {
	const lead = 37 * time.Second
	p := newPair(0)
	p.mark(p.faulty, mark{beamNs: int64(lead), id: 1, lead: lead})
	for _, now := range []time.Duration{SilentPatience, lead + SilentPatience} {
		if p.run(now); (p.head.BeamNs > 0) != (now > lead) {
			t.Errorf("at %v the head is %+v", now, p.head)
		}
	}
}

func TestAMaskedLaneMakesNoEventTooLarge(t *testing.T) {
	p := newPair(0)
	p.inbox = ring.NewReader(ring.OnHeap(16<<20), new(atomic.Bool))
	p.cutOff = true // so the lane is not noisy
	for l, offsets := range map[*lane][]uint32{p.sound: {0, 32, 64, 96}, p.faulty: {0, 40, 9 << 20, 9<<20 + 40}} {
		data, lease := p.inbox.Reserve(int(offsets[3]))
		l.add(&eventindex.Batch{Range: ids.Range{End: 3}, Parts: []eventindex.Part{{Offsets: offsets, Data: data, Lease: lease}}})
		p.mark(l, mark{beamNs: 1, id: 3})
	}
	var sizes [3]int
	for _, b := range p.run(0) {
		for id := b.First; id < b.End; id++ {
			sizes[id] += b.BytesBefore(id+1) - b.BytesBefore(id)
		}
	}
	if sizes != [3]int{72, 32, 72} {
		t.Errorf("the events have %v bytes", sizes)
	}
}

// jump has the faulty lane's clock jump ahead at a time, and mark each boundary that it skips.
func (p *pair) jump(at, by time.Duration) {
	for lead := time.Second; lead <= by; lead += time.Second {
		p.mark(p.faulty, mark{beamNs: int64(at + lead), id: uint64(at.Milliseconds()), arrived: at, lead: lead})
	}
}

func TestALaneWhoseClockIsAheadOustsNoSoundLaneBeforeItIsMasked(t *testing.T) {
	p := newPair(board.MaxID)
	for now := time.Second; now < 10*time.Second; now += 100 * time.Millisecond {
		id := uint64(now.Milliseconds())
		if p.mark(p.sound, mark{beamNs: int64(now), id: id, arrived: now}); now == time.Second {
			p.jump(now, 37*time.Second)
		}
		p.advance(now, func() bool { return true }, func(step) bool { return true })
		if p.sound.late || p.head.BeamNs != int64(now) || p.head.NextID != id {
			t.Fatalf("at %v the head is %+v, and the sound lane is late: %v", now, p.head, p.sound.late)
		}
	}
}

func TestAFeederThatReturnsWithItsClockPutRightIsHeard(t *testing.T) {
	p := newPair(0)
	p.jump(0, 37*time.Second)
	p.run(0)
	p.join(p.faulty.Hello)
	if p.mark(p.faulty, mark{beamNs: 5, id: 1}); len(p.faulty.marks) != 1 || p.faulty.last.beamNs != 5 {
		t.Errorf("the lane has %d marks, up to %+v", len(p.faulty.marks), p.faulty.last)
	}
}
