package feed

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestAnOutageIsNotedAlthoughItLostNoID(t *testing.T) {
	const backNs = int64(3 * time.Second)
	joined := board.Encode(board.KindJoined, board.Mark{BeamNs: backNs, Fill: 3})
	// The new feeder brings one packet, with an event for each 20 ms in which the trigger was not held.
	backWith := func(heldFrom, heldUntil time.Duration) func(*piped, *feeder) {
		return func(p *piped, _ *feeder) {
			head := board.PacketHead{Range: ids.Range{First: 2, End: 2}, Fill: 3, StartUnixNs: p.fill.Start.UnixNano()}
			var data []byte
			var ends []uint32
			for at := 20 * time.Millisecond; int64(at) < backNs; at += 20 * time.Millisecond {
				if at >= heldFrom && at < heldUntil {
					continue
				}
				data = event.AppendFragment(event.AppendFragment(data, 4, 3, head.End, int64(at), nil), 5, 3, head.End, int64(at), nil)
				head.End, head.FirstNs, head.LastNs, ends = head.End+1, cmp.Or(head.FirstNs, int64(at)), int64(at), append(ends, uint32(len(data)))
			}
			kept := make([]byte, board.PacketBytes(len(ends), len(data)))
			copy(head.Lay(kept, ends), data)
			p.connect(hello2(0, 0, 0, 1), joined, kept, mark2(3, backNs, head.End))
		}
	}
	for name, c := range map[string]struct {
		then   func(p *piped, old *feeder)
		outage bool
	}{
		"a new feeder has no event of that time": {func(p *piped, _ *feeder) { p.connect(hello2(0, 0, 0, 1), joined, mark2(3, backNs, 2)) }, true},
		"a feeder was only cut off":              {func(p *piped, _ *feeder) { p.connect(hello2(0, 0, 0, 1), mark2(3, backNs, 2)) }, false},
		"a new feeder marks that time in short steps": {func(p *piped, _ *feeder) {
			back := p.connect(hello2(0, 0, 0, 1), joined)
			for at := int64(20 * time.Millisecond); at <= backNs; at += int64(20 * time.Millisecond) {
				back.send(mark2(3, at, 2))
				p.runFor(time.Millisecond)
			}
		}, true},
		"the boards have kept their events":        {backWith(0, 0), false},
		"they have kept only their first events":   {backWith(100*time.Millisecond, time.Hour), true},
		"they have kept only their last events":    {backWith(0, 2900*time.Millisecond), true},
		"they went on once their memory was empty": {backWith(100*time.Millisecond, 2900*time.Millisecond), true},
		"the beam has a gap":                       {func(_ *piped, old *feeder) { old.send(mark2(3, backNs, 2)) }, false},
		"the events of that time have results": {func(p *piped, _ *feeder) {
			p.Release(ids.Of(ids.Range{End: 9}))
			p.connect(hello2(0, 0, 0, 1), joined, mark2(3, backNs, 9))
		}, false},
	} {
		withPiped(t, func(p *piped) {
			noted := make(chan uint64, 1000)
			p.server.NoteOutage = func(_ ids.Fill, block uint64, _ bool) { noted <- block }
			old := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
			p.runFor(time.Duration(backNs))
			c.then(p, old)
			p.runFor(time.Second)
			if head, _ := p.Head(); head.BeamNs != backNs || len(noted) > 0 != c.outage {
				t.Errorf("if %s, the head is %+v, with %d outages", name, head, len(noted))
			}
		})
	}
}

func TestAnOutageIsSavedBeforeItsBlockCanBeGood(t *testing.T) {
	withPiped(t, func(p *piped) {
		var savedAt []int64
		p.server.SaveOutages = func() { savedAt = append(savedAt, p.Newest().BeamNs) }
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
		const hour = int64(time.Hour) // a block
		p.runFor(time.Second)
		p.SetClock(4 * time.Hour)
		p.connect(hello2(0, 0, 0, 1), board.Encode(board.KindJoined, board.Mark{BeamNs: 3*hour + hour/2, Fill: 3}),
			mark2(3, hour, 2), mark2(3, 2*hour, 2), mark2(3, 3*hour, 2), mark2(3, 3*hour+hour/2, 2), mark2(3, 3*hour+hour/2+10, 3), mark2(3, 3*hour+hour/2+20, 4))
		p.runFor(time.Second)
		if p.wantHead(4); !slices.Equal(savedAt, []int64{10, 3 * hour}) { // the empty blocks in between need not wait for the disk
			t.Errorf("the outages were saved with the head at %v", savedAt)
		}
	})
}

// The readout was killed before it had noted the outage. Its journal lacks the last events before that, which have results.
func TestAnOutageJustAfterTheJournalsLastMarkIsNoted(t *testing.T) {
	const backNs = int64(3 * time.Second)
	for savedNs, outage := range map[int64]bool{10: true, backNs: false} {
		withPiped(t, func(p *piped) {
			config := buffer.Config{Disk: disktest.New(), Fill: 3, Start: p.fill.Start, Block: p.fill.Block, Depth: 2 * time.Second}
			earlier, err := buffer.Open(config)
			must(t, err)
			must(t, errors.Join(earlier.Mark(0, 0, nil, nil), earlier.Mark(savedNs, 2, nil, nil), earlier.Close(), p.Close()))
			p.Buffer, err = buffer.Open(config)
			must(t, err)
			noted := false
			p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, NoteOutage: func(_ ids.Fill, _ uint64, lostIDs bool) { noted = !lostIDs }})
			p.stopAt(0)
			p.runFor(time.Duration(backNs))
			end := map[bool]uint64{true: 9, false: 2}[outage]
			p.Release(ids.Of(ids.Range{End: end}))
			p.connect(hello2(0, 0, 0, 1), board.Encode(board.KindJoined, board.Mark{BeamNs: backNs, Fill: 3}), mark2(3, backNs, end))
			if p.runFor(time.Second); p.Newest().BeamNs != backNs || noted != outage {
				t.Errorf("from a journal that ends at %d ns, the head is %+v, and an outage is noted: %v", savedNs, p.Newest(), noted)
			}
		})
	}
}

// The dispatcher has died too, so nobody tells the new process that the events after its journal's last mark have results.
func TestIDsThatAnEarlierProcessMayHaveReleasedDoNotAccountForAnOutage(t *testing.T) {
	const second = int64(time.Second)
	for joinedNs, want := range map[int64][]bool{2 * second: {false, false}, 4 * second: {false, true}} {
		withPiped(t, func(p *piped) {
			config := buffer.Config{Disk: disktest.New(), Fill: 3, Start: p.fill.Start, Block: p.fill.Block, Depth: 2 * time.Second}
			earlier, err := buffer.Open(config)
			must(t, err)
			must(t, errors.Join(earlier.Mark(0, 0, nil, nil), earlier.Mark(10, 0, nil, nil), earlier.Close(), p.Close()))
			p.runFor(3 * time.Second)
			p.Buffer, err = buffer.Open(config)
			must(t, err)
			var shown []bool
			p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, NoteOutage: func(_ ids.Fill, _ uint64, lostIDs bool) { shown = append(shown, lostIDs) }})
			p.stopAt(0)
			p.runFor(2 * time.Second)
			p.connect(hello2(0, 0, 0, 1), board.Encode(board.KindJoined, board.Mark{BeamNs: joinedNs, Fill: 3}), mark2(3, second, 5), mark2(3, 5*second, 9))
			if p.runFor(time.Second); !slices.Equal(shown, want) {
				t.Errorf("with a feeder that joined at %d ns, lost IDs account for the steps' outages: %v", joinedNs, shown)
			}
		})
	}
}
