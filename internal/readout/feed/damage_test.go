package feed

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// directDriver gives a session its marks with no connection in between.
type directDriver struct {
	driver
	session *session
}

func (p *piped) drive(firstBoard, boards uint16, ringBytes int) *directDriver {
	d := &directDriver{driver: driver{feeder: &feeder{TB: p}, ring: ring.OnHeap(ringBytes)}}
	d.session = &session{
		mu:     make(waitingLock, 1),
		Server: p.server, ctx: p.Context(), hello: board.Hello{FirstBoard: firstBoard, Boards: boards, Lanes: 1},
		ring: &sharedRing{Window: p.server.feed.NewWindow(d.ring)},
	}
	d.session.protocol = version2{d.session}
	d.session.connect()
	_, err := d.session.news()
	must(p, err)
	return d
}

func (d *directDriver) mark(beamNs int64, id uint64) {
	d.Helper()
	must(d, d.session.takeMark(3, merge.Mark{BeamNs: beamNs, ID: id}))
}

// sized is a packet of events from first on, which have so many bytes of zeros each.
func (f *fed) sized(first uint64, sizes ...int) []byte {
	var ends []uint32
	var total int
	for _, size := range sizes {
		total += size &^ 7
		ends = append(ends, uint32(total))
	}
	head := board.PacketHead{Range: ids.Range{First: first}, Fill: f.fill.Number, StartUnixNs: f.fill.Start.UnixNano()}
	message := make([]byte, board.PacketBytes(len(ends), total))
	head.Lay(message, ends)
	return message
}

// wantWhole checks that both boards of every event in a range have come.
func (f *fed) wantWhole(first, end uint64, why ...any) {
	f.Helper()
	if head, _ := f.Head(); head.NextID < end {
		f.Fatalf("%v: the head is %+v", why, head)
	}
	if got := f.boardsIn(first, end); got != strings.Repeat(",45", int(end-first))[1:] {
		f.Fatalf("%v: the events from %d are %s", why, first, got)
	}
}

// Each packet has its own mark, or one mark covers them all, as after a restart.
func TestAnyFlippedBitInARingsPacketCostsOnlyThatPacket(t *testing.T) {
	const each, packets, bad = 4, 12, 3
	for bit := range 8 * board.PacketBytes(each, 0) {
		for _, markEvery := range []uint64{1, packets} {
			withPiped(t, func(p *piped) {
				d := p.drive(4, 2, 8192)
				d.mark(0, 0)
				for i := range uint64(packets) {
					message := p.packet(i*each, (i+1)*each, 4, 5)
					if i == bad {
						message[bit/8] ^= 1 << (bit % 8)
					}
					if d.write(message); (i+1)%markEvery == 0 {
						d.mark(int64(i+1), (i+1)*each)
					}
				}
				p.wantHead(packets * each)
				p.wantWhole(0, bad*each, "bit", bit)
				p.wantWhole((bad+1)*each, packets*each, "bit", bit)
				// An event's end that has only moved is for the builder to find.
				if lost := !strings.HasPrefix(p.boardsIn(bad*each, bad*each+1), "45"); lost && bit < 8*board.PacketHeadBytes && d.session.untold.Load() == nil {
					t.Errorf("bit %d: the driver is not told", bit)
				}
				if p.Release(ids.Of(ids.Range{End: packets * each})); d.ring.Tail() != d.ring.Head() {
					t.Errorf("bit %d: the ring is not empty", bit)
				}
			})
		}
	}
}

func TestARingThatIsFullOfStraysIsFreedAndIsNoOverload(t *testing.T) {
	withPiped(t, func(p *piped) {
		d, id := p.drive(4, 2, 1<<16), uint64(0)
		d.mark(0, 0)
		for stray := uint64(1 << 40); d.ring.Head() < 1<<16-200; stray++ {
			d.write(p.packet(stray, stray+1, 4, 5))
		}
		for ; id < 40; id++ {
			time.Sleep(tickPeriod)
			p.server.Heed(merge.Regard{Reached: true})
			d.write(p.packet(4*id, 4*id+4, 4, 5))
			d.mark(int64(time.Since(p.fill.Start)), 4*id+4)
		}
		p.wantGivenUp(nil)
		p.wantWhole(4*(2+uint64(p.Depth()/2/tickPeriod)), 4*id)
	})
}

// FuzzDriver does anything to a ring and its file while its events are held, read and spilled. The readout must
// live, and take whole events again once the driver keeps the rules, in the same file.
func FuzzDriver(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := &fed{TB: t, dir: t.TempDir(), kill: func() {}}
		r.fill.Number, r.fill.Start, r.fill.Block, r.fill.External = 3, time.Now().Add(-time.Hour), 24*time.Hour, true // so old that all is spilled
		r.restart()
		t.Cleanup(func() { r.kill() })
		d := r.newDriver(0, 0)
		size := int64(d.ring.Size())
		poke := func(at int64, data []byte) {
			_, err := d.file.WriteAt(data, at)
			must(t, err)
		}
		var head uint64
		word := func() []byte {
			return le.AppendUint64(nil, []uint64{0, random.Uint64(), head + random.Uint64N(4096) - 2048, random.Uint64N(1<<22) &^ 7}[random.IntN(4)])
		}
		var id uint64
		// step writes 8 events and marks them. It connects anew, so that it need not follow refusals.
		step := func() {
			if memory, err := ring.Open(d.file); err == nil {
				if d.ring, head = memory, memory.Head(); head%8 == 0 && memory.Size() == uint64(size) {
					d.write(r.packet(id, id+4, 4, 5), r.packet(id+4, id+8, 4, 5))
				}
				must(t, memory.Close())
			}
			id += 8
			d.attach(r)
			_, _ = d.conn.Write(slices.Concat(mark2(3, 0, 0), mark2(3, int64(id), id), mark2(3, int64(id), id)))
			must(t, d.conn.(*net.UnixConn).CloseWrite())
			_, _ = io.Copy(io.Discard, d.conn)
			must(t, d.conn.Close())
		}
		for range 12 {
			step()
			switch random.IntN(7) {
			case 0:
				poke(64, word())
			case 1:
				poke(128, word())
			case 2:
				poke(8, word())
			case 3:
				poke(4096+random.Int64N(int64(id)*100), word())
			case 4:
				must(t, d.file.Truncate([]int64{0, 100, 4096, 8192, 2 * size}[random.IntN(5)]))
			case 5:
				poke(64, make([]byte, 128))
			}
			if head, _ := r.Head(); head.Started {
				_ = r.Read(t.Context(), ids.Range{End: head.NextID}, new(buffer.Scratch), func(_ []uint32, data [][]byte) error {
					_ = bytes.Join(data, nil)
					return nil
				})
			}
			r.Spill()
		}

		must(t, d.file.Truncate(4096+size))
		poke(0, le.AppendUint64([]byte("KRNG\x01\x00\x00\x00"), uint64(size)))
		poke(64, le.AppendUint64(nil, random.Uint64N(1<<23)&^7))
		// The readout follows a head that has jumped once its events are out of the ring, and the spill may be reading them.
		for giveUp := time.Now().Add(20 * time.Second); time.Now().Before(giveUp); {
			r.Release(ids.Of(ids.Range{End: id}))
			if step(); r.boardsIn(id-8, id) == strings.Repeat(",45", 8)[1:] {
				break
			}
		}
		r.wantWhole(id-8, id)
	})
}

func TestARingThatShrinksIsRefusedByName(t *testing.T) {
	f := startFed(t)
	d := f.newDriver(0, 0)
	d.write(f.packet(0, 2, 4, 5))
	d.send(mark2(3, 0, 0), mark2(3, 5, 2))
	d.await(board.Status{NextBlock: 1, TakenNs: 5, TakenID: 2})
	must(t, d.file.Truncate(4096))
	d.awaitRefusal(board.CodeMalformed, "shrunk")
	f.want(0, 2, ",", 0)
}

func TestAnEventThatIsTooLargeIsDeadTimeAndCostsNoOther(t *testing.T) {
	const large = event.MaxEventBytes + 8
	zeros := func(id uint64, n int) []byte { return board.Encode(board.KindFragment, id, make([]byte, n)) }
	for name, send := range map[string]func(f *fed) *feeder{
		"one message of version 1": func(f *fed) *feeder {
			return f.dial(hello, markAt(0, 0), zeros(0, 40), zeros(1, 40), zeros(1, large), zeros(2, 40), markAt(5, 3))
		},
		"several messages of version 1": func(f *fed) *feeder {
			return f.dial(hello, markAt(0, 0), zeros(1, large-40), zeros(0, 40), zeros(2, 40), zeros(1, 40), markAt(5, 3))
		},
		"in a packet larger than memory": func(f *fed) *feeder {
			return f.dial(hello2(0, 0, 0, 1), mark2(3, 0, 0), f.sized(0, 40, 3*large, 40), mark2(3, 5, 3))
		},
		"with no wish for notices": func(f *fed) *feeder {
			plain := board.Encode(board.KindHello, []byte(board.Magic), uint32(2), board.Hello{Lanes: 1})
			return f.dial(plain, mark2(3, 0, 0), f.sized(0, 40, 3*large, 40), mark2(3, 5, 3))
		},
		"from two feeders": func(f *fed) *feeder {
			f.dial(hello2(4, 1, 0, 1), mark2(3, 0, 0), f.sized(0, 24, large-40, 24), mark2(3, 5, 3))
			return f.dial(hello2(5, 1, 0, 1), mark2(3, 0, 0), f.sized(0, 16, 40, 16), mark2(3, 5, 3))
		},
		"in a ring": func(f *fed) *feeder {
			memory, file, err := ring.Create(2 * large)
			must(f, err)
			f.Cleanup(func() { _, _ = memory.Close(), file.Close() })
			d := &driver{ring: memory, file: file, hello: hello2(0, 0, 0, 1)}
			d.attach(f)
			d.write(f.sized(0, 40, large, 40))
			d.send(mark2(3, 0, 0), mark2(3, 5, 3))
			return d.feeder
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFed(t)
			c := send(f)
			asked := !strings.HasSuffix(name, "version 1") && name != "with no wish for notices" // version 1 has no way to ask
			for asked && c.notices == "" || c.status.TakenID < 3 {
				if r := c.receive(); r != nil {
					t.Fatal(r)
				}
			}
			if !asked { // a notice follows its status, so it would come before the next
				later := mark2(3, 6, 3)
				if c.welcome.Version == 1 {
					later = markAt(6, 3)
				}
				for c.send(later); c.status.TakenNs < 6; {
					if r := c.receive(); r != nil {
						t.Fatal(r)
					}
				}
			}
			if told := strings.Contains(c.notices, "event 1 ") && strings.Contains(c.notices, "8 MiB"); told != asked || !asked && c.notices != "" {
				t.Errorf("the feeder is told %q", c.notices)
			}
			f.wantGivenUp(ids.Of(ids.One(1)))
			var kept int
			for _, id := range []uint64{0, 2} {
				f.read(id, id+1, func(_ uint64, record []byte) { kept += len(record) })
			}
			if kept != 80 {
				t.Errorf("its neighbours have %d bytes", kept)
			}
		})
	}
}

// The feeder sends the same bytes after each refusal, as one does that keeps its messages.
func TestAMessageThatComesAgainAsBadIsPassedOver(t *testing.T) {
	flipped := func(message []byte, at int) []byte {
		message[at] ^= 32
		return message
	}
	for at := range board.PacketBytes(2, 0) {
		t.Run(fmt.Sprint("packet's byte ", at), func(t *testing.T) {
			withPiped(t, func(p *piped) {
				all := slices.Concat(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 1, 2),
					flipped(p.packet(2, 4, 4, 5), at), mark2(3, 2, 4), p.packet(4, 6, 4, 5), mark2(3, 3, 6))
				p.resend(all, 6)
				p.wantWhole(0, 2)
				p.wantWhole(4, 6)
			})
		})
	}
	bubbleStart := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	events := func(first, end uint64) []byte { return packet(3, bubbleStart.UnixNano(), first, end, 4, 5) }
	for name, all := range map[string][][]byte{
		"a mark that goes back":  {hello, markAt(0, 0), whole(0), markAt(5, 1), whole(1), markAt(2, 2), whole(2), markAt(9, 3)},
		"a packet's wild IDs":    {hello2(0, 0, 0, 1), mark2(3, 0, 0), events(0, 1), events(1<<20, 1<<20+1), mark2(3, 5, 1), events(1, 3), mark2(3, 9, 3)},
		"a mark far in the time": {hello, markAt(0, 0), whole(0), markAt(1<<60, 1), whole(1), whole(2), markAt(9, 3)},
		"a mark of another kind": {hello, markAt(0, 0), whole(0), flipped(markAt(5, 1), 1), whole(1), whole(2), markAt(9, 3)},
		"a fragment's wild ID":   {hello, markAt(0, 0), whole(0), whole(1 << 40), whole(1), whole(2), markAt(9, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				p.resend(slices.Concat(all...), 3)
				p.wantWhole(0, 3)
			})
		})
	}
}

// resend connects and sends until the head has reached an ID.
func (p *piped) resend(all []byte, id uint64) {
	p.Helper()
	for range 3 {
		if head, _ := p.Head(); head.NextID < id {
			p.connect(all)
		}
	}
	p.wantHead(id)
}

// The feeder's marks are 3 s late, and the first of them cover events that were lost before the ring was made.
func TestAClockThatIsFarBehindMakesNoStraysOfPacketsWhoseMarksAreLate(t *testing.T) {
	wantNoStraysOfLateMarks(t, int64(30*time.Minute))
}

// The clock has been set back by just as much as the marks are late, so they seem to be on time.
func TestAClockThatHidesALagMakesNoStrays(t *testing.T) { wantNoStraysOfLateMarks(t, 0) }

// wantNoStraysOfLateMarks is given how far the marks are ahead of the readout's clock.
func wantNoStraysOfLateMarks(t *testing.T, ahead int64) {
	const lost, events = 30, 40
	withPiped(t, func(p *piped) {
		d := p.drive(4, 2, 1<<16)
		d.mark(0, 0)
		for id := uint64(lost); id < events; id++ {
			beamNs := ahead + int64(id)*int64(laggingStep)
			head := board.PacketHead{Range: ids.One(id), Fill: 3, StartUnixNs: p.fill.Start.UnixNano(), FirstNs: beamNs, LastNs: beamNs}
			data := append(fragmentOf(id, 4), fragmentOf(id, 5)...)
			message := make([]byte, board.PacketBytes(1, len(data)))
			copy(head.Lay(message, []uint32{uint32(len(data))}), data)
			d.write(message)
		}
		for id := uint64(1); id <= events; id++ {
			time.Sleep(laggingStep)
			d.mark(ahead+int64(id)*int64(laggingStep), id)
		}
		p.wantHead(events)
		p.wantWhole(lost, events)
	})
}
