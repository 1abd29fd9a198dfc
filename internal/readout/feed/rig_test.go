package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const tickPeriod = 50 * time.Millisecond

var boardKey = []byte("the key of these tests")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fed is a readout of boards 4 and 5 with blocks of 1000 ns. Its run starts in an
// hour, so that nothing grows old.
type fed struct {
	testing.TB
	*buffer.Buffer
	server    *Server
	fill      model.Fill
	metrics   *telemetry.Set
	addr, dir string
	kill      func()
	stopOf    func(ids.Fill, int64) (uint64, bool) // of the next restart
	markEvery time.Duration                        // likewise
	finished  func(ids.Fill) (uint64, bool)
}

func startFed(t testing.TB) *fed {
	f := &fed{TB: t, dir: t.TempDir(), fill: model.Fill{Number: 3, Period: model.Period{Start: time.Now().Add(time.Hour), Block: 1000, External: true}}, kill: func() {}}
	f.restart()
	t.Cleanup(func() { f.kill() })
	return f
}

func (f *fed) open(fill model.Fill) *buffer.Buffer {
	h, err := buffer.Open(buffer.Config{Disk: disk.Folder(f.dir), Fill: fill.Number, Start: fill.Start, Block: fill.Block, Depth: time.Hour, SpillBytes: 1 << 30, Metrics: f.metrics})
	must(f, err)
	return h
}

// restart keeps nothing of the readout but its folder.
func (f *fed) restart() {
	f.kill()
	f.metrics = telemetry.NewSet()
	f.Buffer, f.server = f.open(f.fill), NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 16 << 20, Metrics: f.metrics, StopOf: f.stopOf, MarkEvery: f.markEvery, Finished: f.finished})
	f.stopAt(0)
	remote, err := link.Listen("127.0.0.1:0", boardKey)
	must(f, err)
	local, err := ListenForRings(f.dir)
	must(f, err)
	f.addr = remote.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { f.server.Serve(ctx, remote, local) })
	server := f.server
	serving.Go(func() {
		for pace.Sleep(ctx, pace.UntilBeat(tickPeriod)) {
			server.Tick(tickPeriod)
		}
	})
	f.kill = func() {
		cancel()
		serving.Wait()
		must(f, f.Close())
	}
}

func (f *fed) stopAt(block uint64) {
	f.fill.StopBlock = block
	f.server.Take([]model.Fill{f.fill}, []*buffer.Buffer{f.Buffer})
}

// read gives each record of a range to each, and returns the IDs that found no room.
func (f *fed) read(first, end uint64, each func(id uint64, record []byte)) (overflow ids.Set) {
	f.Helper()
	must(f, f.Read(f.Context(), ids.Range{First: first, End: end}, new(buffer.Scratch), func(index []uint32, data [][]byte) error {
		rest := bytes.Join(data, nil)
		for i, n := range index {
			if id := first + uint64(i); n == wire.Overflow {
				overflow.Add(ids.One(id))
			} else if n != wire.Lost {
				each(id, rest[:n])
				rest = rest[n:]
			}
		}
		return nil
	}))
	return overflow
}

func hello2(firstBoard, boards, lane, lanes uint16) []byte {
	return board.Encode(board.KindHello, []byte(board.Magic), uint32(2), board.Hello{FirstBoard: firstBoard, Boards: boards, Lane: lane, Lanes: lanes, Flags: board.Notices})
}

func mark2(run uint64, beamNs int64, id uint64) []byte {
	return board.Encode(board.KindMark, board.Mark{BeamNs: beamNs, NextID: id, Fill: run})
}

func packet(fill ids.Fill, startUnixNs int64, first, end uint64, boards ...uint16) []byte {
	var data []byte
	var ends []uint32
	for id := first; id < end; id++ {
		for _, b := range boards {
			data = append(data, fragmentOf(id, b)...)
		}
		ends = append(ends, uint32(len(data)))
	}
	head := board.PacketHead{Range: ids.Range{First: first, End: end}, Fill: fill, StartUnixNs: startUnixNs}
	message := make([]byte, board.PacketBytes(len(ends), len(data)))
	copy(head.Lay(message, ends), data)
	return message
}

func (f *fed) packet(first, end uint64, boards ...uint16) []byte {
	return packet(f.fill.Number, f.fill.Start.UnixNano(), first, end, boards...)
}

type feeder struct {
	testing.TB
	conn    net.Conn
	welcome board.Welcome
	status  board.Status
	notices string
}

var hello = board.Encode(board.KindHello, []byte(board.Magic), uint32(1))

func markAt(beamNs, id uint64) []byte { return board.Encode(board.KindMark, beamNs, id) }
func endAt(beamNs, id uint64) []byte  { return board.Encode(board.KindEnd, beamNs, id) }

func fragmentOf(id uint64, board uint16) []byte {
	return event.AppendFragment(nil, board, 3, id, 0, []byte{byte(id), byte(board)})
}

func fragment(id uint64, of uint16) []byte {
	return board.Encode(board.KindFragment, id, fragmentOf(id, of))
}
func whole(id uint64) []byte {
	return board.Encode(board.KindFragment, id, fragmentOf(id, 4), fragmentOf(id, 5))
}

func (f *fed) dial(messages ...[]byte) *feeder {
	conn, err := link.Dial(f.Context(), site.Node{}, f.addr, boardKey)
	must(f, err)
	f.Cleanup(func() { _ = conn.Close() })
	must(f, conn.SetDeadline(time.Now().Add(time.Minute)))
	c := &feeder{TB: f, conn: conn}
	c.send(messages...)
	return c
}

func (c *feeder) send(messages ...[]byte) {
	_, err := c.conn.Write(slices.Concat(messages...))
	must(c, err)
}

// receive reads one message, and returns it if it is an error.
func (c *feeder) receive() *board.Refusal {
	header := make([]byte, board.HeaderBytes)
	_, err := io.ReadFull(c.conn, header)
	must(c, err)
	body := make([]byte, le.Uint32(header[4:]))
	_, err = io.ReadFull(c.conn, body)
	must(c, err)
	switch le.Uint32(header) {
	case board.KindError:
		return &board.Refusal{Code: board.Code(le.Uint32(body)), Text: string(body[4:])}
	case board.KindNotice:
		c.notices += string(body[4:])
		return nil
	case board.KindWelcome:
		_, err = binary.Decode(body, le, &c.welcome)
		must(c, err)
		body = body[32:]
	}
	if n, err := binary.Decode(body, le, &c.status); err != nil || n != 48 || len(body) != n && c.welcome.Version == 1 {
		c.Fatalf("a status of %d bytes: %v", len(body), err)
	}
	return nil
}

func (c *feeder) await(want board.Status) {
	c.Helper()
	for c.welcome.Fill == 0 || c.status != want {
		if r := c.receive(); r != nil {
			c.Fatalf("refused at %+v: %v", c.status, r)
		}
	}
}

func (c *feeder) awaitRefusal(code board.Code, text string) {
	c.Helper()
	r := c.receive()
	for r == nil {
		r = c.receive()
	}
	if r.Code != code || !strings.Contains(r.Text, text) {
		c.Errorf("refused with code %d, %q; want %d, %q", r.Code, r.Text, code, text)
	}
}

// boardsIn spells a range's events: for each, its intact boards, or "-" if it is lost, or "x" if it found no room.
func (f *fed) boardsIn(first, end uint64) string {
	events := slices.Repeat([]string{"-"}, int(end-first))
	overflow := f.read(first, end, func(id uint64, record []byte) {
		e, _ := event.Parse(record, 3, id, 6)
		events[id-first] = ""
		for board := range 6 {
			if bytes.Equal(e.Fragment(board), fragmentOf(id, uint16(board))) {
				events[id-first] += string(rune('0' + board))
			}
		}
	})
	for i := range events {
		if overflow.Has(first + uint64(i)) {
			events[i] = "x"
		}
	}
	return strings.Join(events, ",")
}

func (f *fed) want(first, end uint64, boards string, boundaries ...uint64) {
	f.Helper()
	if got := f.boardsIn(first, end); got != boards || !slices.Equal(f.Boundaries(0), boundaries) {
		f.Errorf("events %q, boundaries %v; want %q, %v", got, f.Boundaries(0), boards, boundaries)
	}
}
