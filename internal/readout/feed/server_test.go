package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/readout/hold/book"
	"valmont.example/kestrel/internal/site"
)

var boardKey = []byte("the key of these tests")

// fed is a readout of boards 4 and 5 with blocks of 1000 ns. Its run starts in an
// hour, so that nothing grows old.
type fed struct {
	*readout
	server *Server
	addr   string
	dir    string
	stop   atomic.Uint64
}

func startFed(t *testing.T) *fed {
	f := &fed{server: NewServer(4, 2, nil), dir: t.TempDir()}
	f.readout = startReadout(t, f.dir, api.Run{Number: 3, Start: time.Now().Add(time.Hour), Block: 1000}, 16<<20)
	f.server.Attach(f.Hold, f.run, f.stop.Load)
	l, err := link.Listen("127.0.0.1:0", boardKey)
	must(t, err)
	f.addr = l.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- f.server.Serve(ctx, l) }()
	t.Cleanup(func() {
		cancel()
		must(t, <-done)
	})
	return f
}

type feeder struct {
	testing.TB
	conn    net.Conn
	welcome welcome
	status  status
}

var hello = encode(kindHello, []byte(protocolMagic), uint32(protocolVersion))

func mark(beamNs, id uint64) []byte { return encode(kindMark, beamNs, id) }
func end(beamNs, id uint64) []byte  { return encode(kindEnd, beamNs, id) }

func fragmentOf(id uint64, board uint16) []byte {
	return event.AppendFragment(nil, board, 3, id, 0, []byte{byte(id), byte(board)})
}

func fragment(id uint64, board uint16) []byte { return encode(kindFragment, id, fragmentOf(id, board)) }
func whole(id uint64) []byte                  { return encode(kindFragment, id, fragmentOf(id, 4), fragmentOf(id, 5)) }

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
func (c *feeder) receive() *refusal {
	header := make([]byte, headerBytes)
	_, err := io.ReadFull(c.conn, header)
	must(c, err)
	body := make([]byte, le.Uint32(header[4:]))
	_, err = io.ReadFull(c.conn, body)
	must(c, err)
	switch le.Uint32(header) {
	case kindError:
		return &refusal{errorCode(le.Uint32(body)), string(body[4:])}
	case kindWelcome:
		_, err = binary.Decode(body, le, &c.welcome)
		must(c, err)
		body = body[32:]
	}
	if n, err := binary.Decode(body, le, &c.status); err != nil || n != 48 || len(body) != n {
		c.Fatalf("a status of %d bytes: %v", len(body), err)
	}
	return nil
}

func (c *feeder) await(want status) {
	c.Helper()
	for c.welcome.Run == 0 || c.status != want {
		if r := c.receive(); r != nil {
			c.Fatalf("refused at %+v: %v", c.status, r)
		}
	}
}

func (c *feeder) awaitRefusal(code errorCode, text string) {
	c.Helper()
	r := c.receive()
	for r == nil {
		r = c.receive()
	}
	if r.code != code || !strings.Contains(r.text, text) {
		c.Errorf("refused with code %d, %q; want %d, %q", r.code, r.text, code, text)
	}
}

// boardsIn spells a range's events: for each, its intact boards, or "-" if it is lost.
func (f *fed) boardsIn(first, end uint64) string {
	events := slices.Repeat([]string{"-"}, int(end-first))
	f.read(first, end, func(id uint64, record []byte) {
		e, _ := event.Parse(record, 3, id, 6)
		events[id-first] = ""
		for board := range 6 {
			if bytes.Equal(e.Fragment(board), fragmentOf(id, uint16(board))) {
				events[id-first] += string(rune('0' + board))
			}
		}
	})
	return strings.Join(events, ",")
}

func (f *fed) want(first, end uint64, boards string, boundaries ...uint64) {
	f.Helper()
	if got := f.boardsIn(first, end); got != boards || !slices.Equal(f.Boundaries(0), boundaries) {
		f.Errorf("events %q, boundaries %v; want %q, %v", got, f.Boundaries(0), boards, boundaries)
	}
}

func TestFragmentsInAnyOrderBecomeRecords(t *testing.T) {
	f := startFed(t)
	c := f.dial(hello)
	c.await(status{})
	if want := (welcome{[4]byte([]byte("KBRD")), 1, 3, 4, 2, f.run.Start.UnixNano(), 1000}); c.welcome != want {
		t.Errorf("welcome %+v", c.welcome)
	}
	c.send(mark(0, 100), fragment(102, 5), fragment(104, 4), fragment(101, 4), fragment(102, 4), mark(500, 103), mark(500, 103),
		fragment(104, 5), whole(103), fragment(103, 4), mark(1000, 105), mark(2000, 105), whole(105), end(2001, 107), whole(107))
	f.Release(ids.Of(ids.Range{First: 106, End: 107}))
	c.await(status{NextBlock: 3, TakenNs: 2001, TakenID: 107, ReleasedBelow: 100, Ended: 1})
	f.want(100, 106, ",4,45,45,45,45", 100, 105, 105, 107)
	f.Release(ids.Of(ids.Range{First: 100, End: 103}))
	c.await(status{NextBlock: 3, TakenNs: 2001, TakenID: 107, ReleasedBelow: 103, Ended: 1})
}

func TestTheDocumentedExample(t *testing.T) {
	text := "01000000 08000000 4b425244 01000000 03000000 10000000 0000000000000000 e803000000000000" +
		"02000000 30000000 e803000000000000" + hex.EncodeToString(fragmentOf(1000, 4)) + "04000000 10000000 40420f0000000000 e903000000000000"
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil || !bytes.Equal(data, slices.Concat(hello, mark(0, 1000), fragment(1000, 4), end(1e6, 1001))) {
		t.Errorf("the wire format has changed: %v", err)
	}
}

func TestReconnectionAndRestart(t *testing.T) {
	f := startFed(t)
	old := f.dial(hello, mark(0, 0), whole(0), whole(1), fragment(2, 4), mark(600, 2))
	old.await(status{NextBlock: 1, TakenNs: 600, TakenID: 2})

	// A replay of everything: what had no mark was dropped, and is taken again.
	c := f.dial(hello, mark(0, 0), fragment(0, 4), whole(1), mark(600, 2), fragment(2, 5), mark(700, 3))
	c.await(status{NextBlock: 1, TakenNs: 700, TakenID: 3})
	old.awaitRefusal(codeReplaced, "newer connection")

	// A feeder with no memory: what it skips is lost, and after that absence is absence.
	c = f.dial(hello, mark(1000, 4), whole(5), mark(2000, 7))
	c.await(status{NextBlock: 3, TakenNs: 2000, TakenID: 7})
	f.want(0, 7, "45,45,5,-,-,45,", 0, 4, 7)

	f.server.Attach(nil, api.Run{}, nil)
	c.awaitRefusal(codeNoRun, "finished")
	f.dial(hello).awaitRefusal(codeNoRun, "no run")
	must(t, f.Close())
	f.readout = startReadout(t, f.dir, f.run, 1<<20)
	f.server.Attach(f.Hold, f.run, f.stop.Load)
	f.dial(hello, mark(1000, 5)).awaitRefusal(codeOrder, "block 1 begins at ID 4")
	f.dial(hello, whole(5), whole(8), mark(3000, 9)).await(status{NextBlock: 4, TakenNs: 3000, TakenID: 9})
	f.want(4, 9, "-,-,-,-,45", 0, 4, 7, 9)
}

func TestAStopEndsAFedRunAtABoundary(t *testing.T) {
	f := startFed(t)
	c := f.dial(hello, mark(0, 0), mark(1000, 0), whole(0), mark(1500, 1))
	c.await(status{NextBlock: 2, TakenNs: 1500, TakenID: 1})
	f.stop.Store(1) // already passed
	c.await(status{NextBlock: 2, TakenNs: 1500, TakenID: 1, StopBlock: 1})
	c.send(whole(1), mark(1700, 2), mark(2000, 2), whole(2), mark(3000, 3))
	c.await(status{NextBlock: 3, TakenNs: 2000, TakenID: 2, StopBlock: 1, Ended: 1})
	f.want(0, 3, "45,45,-", 0, 0, 2)
}

func TestAnAbandonedRunEndsOnlyAfterAStop(t *testing.T) {
	for _, connected := range []bool{false, true} {
		f := startFed(t)
		c := f.dial(hello, mark(0, 0), whole(0), mark(10, 1))
		c.await(status{NextBlock: 1, TakenNs: 10, TakenID: 1})
		patience := silentPatience
		if !connected {
			patience = absentPatience
			c.send(hello)
			c.awaitRefusal(codeMalformed, "kind 1")
		}
		now := time.Now()
		endsBy := func(after time.Duration) bool {
			f.server.endIfAbandoned(now.Add(after))
			head, _ := f.Head()
			return head.Ended
		}
		if endsBy(0) || endsBy(time.Hour) {
			t.Error("ended with no stop")
		}
		f.stop.Store(7)
		if endsBy(0) || endsBy(patience-time.Second) || !endsBy(2*patience) {
			t.Errorf("connected %v: did not end after %v", connected, patience)
		}
		f.want(0, 1, "45", 0, 1)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	begun, half := slices.Concat(hello, mark(0, 10)), encode(kindFragment, uint64(10), make([]byte, event.MaxEventBytes/2+8))
	for text, test := range map[string]struct {
		code     errorCode
		messages [][]byte
	}{
		"must be a hello":         {codeMalformed, [][]byte{mark(0, 0)}},
		"version 2":               {codeVersion, [][]byte{encode(kindHello, []byte("KBRD"), uint32(2))}},
		"kind 9":                  {codeMalformed, [][]byte{hello, encode(9)}},
		"16 bytes, not 8":         {codeMalformed, [][]byte{hello, encode(kindMark, uint64(0))}},
		"multiple of 8":           {codeMalformed, [][]byte{begun, encode(kindFragment, make([]byte, 41))}},
		"an event may have":       {codeLimit, [][]byte{begun, {2, 0, 0, 0, 0xf8, 0xff, 0xff, 0xff}}},
		"event 10 has more":       {codeLimit, [][]byte{begun, half, half, mark(1, 11)}},
		"below 2^63":              {codeLimit, [][]byte{hello, mark(0, 1<<63)}},
		"2^32 beyond":             {codeLimit, [][]byte{begun, whole(1 << 40)}},
		"one mark covers":         {codeLimit, [][]byte{begun, mark(1, 1<<23)}},
		"before the first mark":   {codeOrder, [][]byte{hello, whole(0)}},
		"block 0 has had no":      {codeOrder, [][]byte{hello, mark(1, 0)}},
		"block 1 has had no":      {codeOrder, [][]byte{begun, mark(1001, 10)}},
		"goes back":               {codeOrder, [][]byte{begun, mark(1, 9)}},
		"disagree":                {codeOrder, [][]byte{begun, mark(0, 11)}},
		"after the mark":          {codeOrder, [][]byte{begun, whole(9)}},
		"cannot end before ID 11": {codeOrder, [][]byte{begun, whole(11), end(1, 11)}},
	} {
		t.Run(text, func(t *testing.T) {
			f := startFed(t)
			f.dial(test.messages...).awaitRefusal(test.code, text)
			if head, _ := f.Head(); head.BeamNs != 0 || head.Ended {
				t.Errorf("the head moved to %+v", head)
			}
		})
	}
}

func TestUnmarkedBytesAreBounded(t *testing.T) {
	s := newSorter(book.Marks{Head: book.Head{Started: true}}, false)
	s.bytes = make([]byte, maxPendingBytes-64, maxPendingBytes)
	var r *refusal
	if err := s.fragment(0, make([]byte, 32)); err != nil || !errors.As(s.fragment(0, make([]byte, 8)), &r) || r.code != codeLimit {
		t.Errorf("%v, then %v", err, r)
	}
}

// ordered is a sink that requires rising IDs and times.
type ordered struct {
	*testing.T
	next   uint64
	beamNs int64
}

func (*ordered) Space(int) []byte { return nil }

func (o *ordered) Add(id uint64, beamNs int64, record []byte) {
	if id < o.next || beamNs < o.beamNs || len(record)%8 != 0 {
		o.Fatalf("event %d at %d ns, of %d bytes, where %d at %d ns was due", id, beamNs, len(record), o.next, o.beamNs)
	}
	o.next, o.beamNs = id+1, beamNs
}

func FuzzFeeder(f *testing.F) {
	f.Add(slices.Concat(hello, mark(0, 5), fragment(6, 5), whole(5), mark(1000, 6), whole(7), mark(1600, 8), end(2000, 9)), true)
	f.Fuzz(func(t *testing.T, data []byte, resumed bool) {
		marks := book.Marks{Block: 1000}
		if resumed {
			marks.Mark(0, 5)
			marks.Mark(1000, 6)
		}
		in, s, sink := newDecoder(bytes.NewReader(data)), newSorter(marks, false), &ordered{T: t}
		for err := in.hello(); err == nil; {
			var m message
			switch m, err = in.next(); {
			case err != nil:
			case m.kind == kindFragment:
				err = s.fragment(m.id, m.data)
			default:
				_, err = s.mark(m, sink)
			}
			if sink.next > s.marks.Head.NextID {
				t.Fatalf("event %d is beyond the mark %+v", sink.next-1, s.marks.Head)
			}
		}
	})
}

// After a break a feeder sends its backlog as fast as TCP takes it: here six times the readout's memory.
func TestAFeederThatCatchesUpLosesNothingWhileTheSpillHasRoom(t *testing.T) {
	const events = 1600
	f := startFed(t)
	c := f.dial(hello, mark(0, 0))
	payload := make([]byte, 60000)
	for id := range uint64(events) {
		c.send(encode(kindFragment, id, event.AppendFragment(nil, 4, 3, id, 0, payload)))
		if id%2 == 1 {
			c.send(mark(1+id/2, id+1))
		}
	}
	kept := 0
	f.read(0, events, func(_ uint64, record []byte) {
		if len(record) > len(payload) {
			kept++
		}
	})
	if kept != events {
		t.Errorf("%d of %d events were kept", kept, events)
	}
}
