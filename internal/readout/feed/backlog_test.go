package feed

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
)

// In these tests a block of an hour has perBlock events, evenly spaced.
const perBlock = 60

func nsOf(id uint64) int64 { return int64(id) * int64(time.Hour/perBlock) }

func heavyFragment(id uint64, of uint16, bytes int) []byte {
	return event.AppendFragment(nil, of, 3, id, nsOf(id), make([]byte, bytes-event.MinFragmentBytes))
}

// heavy is a packet whose events have one fragment of so many bytes.
func (p *piped) heavy(first, end uint64, of uint16, bytes int) []byte {
	var data []byte
	var ends []uint32
	for id := first; id < end; id++ {
		data = append(data, heavyFragment(id, of, bytes)...)
		ends = append(ends, uint32(len(data)))
	}
	head := board.PacketHead{Range: ids.Range{First: first, End: end}, Fill: 3, StartUnixNs: p.fill.Start.UnixNano(), FirstNs: nsOf(first), LastNs: nsOf(end - 1)}
	message := make([]byte, board.PacketBytes(len(ends), len(data)))
	copy(head.Lay(message, ends), data)
	return message
}

func withMemory(t *testing.T, bytes int64, test func(p *piped)) {
	withSpill(t, 1<<30, func(p *piped) {
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: bytes, Dir: t.TempDir(), Metrics: p.metrics})
		p.stopAt(0)
		test(p)
	})
}

func (p *piped) wantRecords(end uint64, bytes int, boards ...uint16) {
	p.Helper()
	p.runFor(2 * time.Second)
	p.wantGivenUp(nil)
	p.wantHead(end)
	for block, first := range p.Boundaries(0) {
		if first != uint64(block)*perBlock {
			p.Errorf("block %d begins at ID %d", block, first)
		}
	}
	var whole uint64
	p.read(0, end, func(id uint64, record []byte) {
		var want []byte
		for _, b := range boards {
			want = append(want, heavyFragment(id, b, bytes)...)
		}
		if slices.Equal(record, want) {
			whole++
		}
	})
	if whole != end {
		p.Errorf("%d of %d events are whole", whole, end)
	}
}

func TestABacklogOfAnyShapeLosesNothing(t *testing.T) {
	const events, bytes, memory = 3 * perBlock, 64 << 10, 3 << 20
	// shaped has so many events in a packet, and between marks, and sends the marks that are due after each group of so many.
	shaped := func(p *piped, of uint16, inPacket, inMark, inGroup uint64) (messages []byte) {
		for group := uint64(0); group < events; group += inGroup {
			for id := group; id < group+inGroup; id += inPacket {
				messages = append(messages, p.heavy(id, id+inPacket, of, bytes)...)
			}
			for id := group + inMark; id <= group+inGroup; id += inMark {
				messages = append(messages, mark2(3, nsOf(id), id)...)
			}
		}
		return messages
	}
	for name, shape := range map[string][3]uint64{
		"a packet for each block":     {perBlock, perBlock, perBlock},
		"one packet":                  {events, perBlock, events},
		"all marks behind":            {2, 3, events},
		"the boundary marks behind":   {9, perBlock, events},
		"marks at boundaries, timely": {2, perBlock, perBlock},
	} {
		for _, boards := range [][]uint16{{4}, {4, 5}} {
			t.Run(name, func(t *testing.T) {
				withMemory(t, memory*int64(len(boards)), func(p *piped) {
					sent := make(chan error, len(boards))
					for _, b := range boards {
						c := p.connect(hello2(b, uint16(3-len(boards)), 0, 1), mark2(3, 0, 0))
						go func() {
							_, err := c.conn.Write(shaped(p, b, shape[0], shape[1], shape[2]))
							sent <- err
						}()
					}
					p.runFor(5 * time.Second)
					p.wantRecords(events, bytes, boards...)
					for range boards {
						must(t, <-sent)
					}
				})
			})
		}
	}
}

func TestEventsOfNearlyHalfTheMemoryLoseNothing(t *testing.T) {
	const events, bytes = 6, 768 << 10
	for version, send := range map[string]func(p *piped){
		"1": func(p *piped) {
			c := p.connect(hello, markAt(0, 0))
			for id := range uint64(events) {
				c.send(board.Encode(board.KindFragment, id, heavyFragment(id, 4, bytes)))
			}
			c.send(markAt(uint64(nsOf(events)), events))
		},
		"2": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.heavy(0, events, 4, bytes), mark2(3, nsOf(events), events))
		},
	} {
		t.Run(version, func(t *testing.T) {
			withMemory(t, 2*bytes+4096, func(p *piped) {
				send(p)
				p.wantRecords(events, bytes, 4)
			})
		})
	}
}

func TestAFeederWaitsForMemoryThatAReadStillHolds(t *testing.T) {
	const bytes = 40 << 10
	withMemory(t, 100<<10, func(p *piped) {
		c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.heavy(0, 2, 4, bytes), mark2(3, 1, 2))
		go func() {
			_ = p.Read(p.Context(), ids.Range{End: 2}, new(buffer.Scratch), func([]uint32, [][]byte) error { time.Sleep(time.Second); return nil })
		}()
		synctest.Wait()
		p.Release(ids.Of(ids.Range{End: 2}))
		c.send(p.heavy(2, 3, 4, bytes), mark2(3, 2, 3))
		p.runFor(2 * time.Second)
		p.wantHead(3)
		if refusal := p.Refusal(ids.One(2)); refusal.Answer != wire.Sent {
			t.Errorf("the event is refused: %+v", refusal)
		}
	})
}

func TestABacklogWithAllMarksBehindLosesNothingOnALaneThatIsNew(t *testing.T) {
	const events, bytes = 3 * perBlock, 64 << 10
	withMemory(t, 3<<20, func(p *piped) {
		must(t, p.Mark(0, 0, nil, nil)) // as an earlier process did
		p.server.Take(nil, nil)
		p.stopAt(0)
		c, sent := p.connect(hello2(0, 0, 0, 1)), make(chan error, 1)
		go func() {
			_, err := c.conn.Write(slices.Concat(p.heavy(0, events, 4, bytes),
				mark2(3, nsOf(perBlock), perBlock), mark2(3, nsOf(2*perBlock), 2*perBlock), mark2(3, nsOf(events), events)))
			sent <- err
		}()
		p.runFor(5 * time.Second)
		p.wantRecords(events, bytes, 4)
		must(t, <-sent)
	})
}

func TestAPacketThatIsRepeatedInABacklogCostsNoOther(t *testing.T) {
	const events, bytes = 3 * perBlock, 64 << 10
	withMemory(t, 3<<20, func(p *piped) {
		c, sent := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0)), make(chan error, 1)
		go func() {
			_, err := c.conn.Write(slices.Concat(p.heavy(0, events, 4, bytes), p.heavy(100, 102, 4, bytes),
				mark2(3, nsOf(perBlock), perBlock), mark2(3, nsOf(2*perBlock), 2*perBlock), mark2(3, nsOf(events), events)))
			sent <- err
		}()
		p.runFor(5 * time.Second)
		p.wantRecords(events, bytes, 4)
		must(t, <-sent)
	})
}

func TestNoMarkIsImpliedByPacketsOfAnEarlierDeal(t *testing.T) {
	const bytes = 64 << 10
	withMemory(t, 3<<20, func(p *piped) {
		time.Sleep(time.Duration(nsOf(30)))
		p.connect(hello2(0, 0, 0, 2), mark2(3, 0, 0))
		p.connect(hello2(0, 0, 1, 2), mark2(3, 0, 0), p.heavy(2, 3, 4, bytes), p.heavy(3, 4, 4, bytes))
		first, second := p.connect(hello2(0, 0, 0, 2)), p.connect(hello2(0, 0, 1, 2))
		first.send(p.heavy(2, 30, 4, bytes), mark2(3, nsOf(30), 30))
		p.runFor(tickPeriod)
		second.send(p.heavy(0, 2, 4, bytes), mark2(3, nsOf(30), 30))
		p.wantRecords(30, bytes, 4)
	})
}

// sendAll writes without waiting for the readout to take it.
func (c *feeder) sendAll(messages ...[]byte) {
	go func() { _, _ = c.conn.Write(slices.Concat(messages...)) }() // what is not sent is missed later
	synctest.Wait()
}

func TestPacketsThatWaitLeaveRoomForThoseThatTheyWaitFor(t *testing.T) {
	const events, bytes = 2 * perBlock, 64 << 10
	withMemory(t, 6<<20, func(p *piped) {
		time.Sleep(3 * p.fill.Block)
		start, marks := mark2(3, 0, 0), slices.Concat(mark2(3, nsOf(perBlock), perBlock), mark2(3, nsOf(events), events))
		first, second, other := p.connect(hello2(4, 1, 0, 2), start), p.connect(hello2(4, 1, 1, 2), start), p.connect(hello2(5, 1, 0, 1), start)
		other.sendAll(p.heavy(0, 44, 5, bytes), mark2(3, nsOf(44), 44))
		second.sendAll(p.heavy(perBlock, 106, 4, bytes))
		first.sendAll(p.heavy(0, perBlock, 4, bytes), marks)
		second.sendAll(p.heavy(106, events, 4, bytes), marks)
		other.sendAll(p.heavy(44, events, 5, bytes), marks)
		p.wantRecords(events, bytes, 4, 5)
	})
}

func TestPacketsOfAnEarlierDealGiveWay(t *testing.T) {
	const events, bytes = perBlock, 64 << 10
	withMemory(t, 3<<20, func(p *piped) {
		time.Sleep(2 * p.fill.Block)
		start, end := mark2(3, 0, 0), mark2(3, nsOf(events), events)
		p.connect(hello2(0, 0, 0, 2), start)
		p.connect(hello2(0, 0, 1, 2), start, p.heavy(20, 35, 4, bytes), p.heavy(35, 42, 4, bytes), p.heavy(42, 57, 4, bytes), mark2(3, nsOf(57), 57))
		first, second := p.connect(hello2(0, 0, 0, 2)), p.connect(hello2(0, 0, 1, 2))
		first.sendAll(p.heavy(0, events, 4, bytes), end)
		second.sendAll(end)
		p.wantRecords(events, bytes, 4)
	})
}
