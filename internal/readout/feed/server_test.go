package feed

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestFragmentsInAnyOrderBecomeRecords(t *testing.T) {
	f := startFed(t)
	c := f.dial(hello)
	c.await(board.Status{})
	if want := (board.Welcome{Magic: [4]byte([]byte("KBRD")), Version: 1, Fill: 3, FirstBoard: 4, Boards: 2, StartUnixNs: f.fill.Start.UnixNano(), BlockNs: 1000}); c.welcome != want {
		t.Errorf("welcome %+v", c.welcome)
	}
	c.send(markAt(0, 100), fragment(102, 5), fragment(104, 4), fragment(101, 4), fragment(102, 4), markAt(500, 103), markAt(500, 103),
		fragment(104, 5), whole(103), fragment(103, 4), markAt(1000, 105), markAt(2000, 105), whole(105), endAt(2001, 107), whole(107))
	f.Release(ids.Of(ids.Range{First: 106, End: 107}))
	c.await(board.Status{NextBlock: 3, TakenNs: 2001, TakenID: 107, ReleasedBelow: 100, Ended: 1})
	f.want(100, 106, ",4,45,45,45,45", 100, 105, 105, 107)
	f.Release(ids.Of(ids.Range{First: 100, End: 103}))
	c.await(board.Status{NextBlock: 3, TakenNs: 2001, TakenID: 107, ReleasedBelow: 103, Ended: 1})
}

func TestTheBytesOfVersion1(t *testing.T) {
	text := "01000000 08000000 4b425244 01000000 03000000 10000000 0000000000000000 e803000000000000" +
		"02000000 30000000 e803000000000000" + hex.EncodeToString(fragmentOf(1000, 4)) + "04000000 10000000 40420f0000000000 e903000000000000"
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil || !bytes.Equal(data, slices.Concat(hello, markAt(0, 1000), fragment(1000, 4), endAt(1e6, 1001))) {
		t.Errorf("the wire format has changed: %v", err)
	}
}

func TestReconnectionAndRestart(t *testing.T) {
	f := startFed(t)
	old := f.dial(hello, markAt(0, 0), whole(0), whole(1), fragment(2, 4), markAt(600, 2))
	old.await(board.Status{NextBlock: 1, TakenNs: 600, TakenID: 2})

	// A replay of everything: what had no mark was dropped, and is taken again.
	c := f.dial(hello, markAt(0, 0), fragment(0, 4), whole(1), markAt(600, 2), fragment(2, 5), markAt(700, 3))
	c.await(board.Status{NextBlock: 1, TakenNs: 700, TakenID: 3})
	old.awaitRefusal(board.CodeReplaced, "newer connection")

	// A feeder with no memory: what it skips is lost, and after that absence is absence.
	c = f.dial(hello, markAt(1000, 4), whole(5), markAt(2000, 7))
	c.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 7})
	f.want(0, 7, "45,45,5,-,-,45,", 0, 4, 7)

	f.Release(ids.Of(ids.Range{End: 7}))
	f.server.Take(nil, nil)
	c.awaitRefusal(board.CodeNoRun, "finished")
	f.dial(hello).awaitRefusal(board.CodeNoRun, "no run")
	f.restart()
	f.dial(hello, markAt(1000, 5)).awaitRefusal(board.CodeOrder, "block 1 begins at ID 4")
	f.dial(hello, whole(5), whole(8), markAt(3000, 9)).await(board.Status{NextBlock: 4, TakenNs: 3000, TakenID: 9, ReleasedBelow: 7})
	f.want(7, 9, "-,45", 0, 4, 7, 9)
}

// It lost them with its memory, and must not say so before the feeder has had its say.
func TestARestartedReadoutTakesAgainWhatWasNotReleased(t *testing.T) {
	f := startFed(t)
	all := slices.Concat(hello, markAt(0, 0), whole(0), whole(1), markAt(1000, 2), whole(2), whole(3), markAt(2000, 4), whole(4), markAt(2500, 5))
	f.dial(all).await(board.Status{NextBlock: 3, TakenNs: 2500, TakenID: 5})
	f.Release(ids.Of(ids.Range{End: 3}))
	f.restart()
	if head, _ := f.Head(); head.NextID != 2 {
		t.Errorf("before any feeder, the head is %+v", head)
	}
	f.dial(all).await(board.Status{NextBlock: 3, TakenNs: 2500, TakenID: 5, ReleasedBelow: 3})
	f.want(3, 5, "45,45", 0, 2, 4)

	f.restart()
	f.dial(hello, markAt(2000, 4), whole(5), markAt(2600, 6)).await(board.Status{NextBlock: 3, TakenNs: 2600, TakenID: 6, ReleasedBelow: 3})
	f.want(3, 6, "-,-,45", 0, 2, 4)
}

func TestAWrongMarkCostsNothing(t *testing.T) {
	for _, wrongNs := range []uint64{500, 1000} {
		f := startFed(t)
		c := f.dial(hello, markAt(0, 0), whole(0), markAt(wrongNs, 32769), markAt(1000, 1), whole(1), markAt(1200, 40000), whole(2), markAt(2000, 3))
		c.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 3})
		if f.want(0, 3, "45,45,45", 0, 1, 3); f.metrics.Counter("wrong_marks").Value() != 2 {
			t.Errorf("%d wrong marks counted", f.metrics.Counter("wrong_marks").Value())
		}
	}
}

func TestAStopEndsAFedRunAtABoundary(t *testing.T) {
	f := startFed(t)
	c := f.dial(hello, markAt(0, 0), markAt(1000, 0), whole(0), markAt(1500, 1))
	c.await(board.Status{NextBlock: 2, TakenNs: 1500, TakenID: 1})
	f.stopAt(1) // already passed
	c.await(board.Status{NextBlock: 2, TakenNs: 1500, TakenID: 1, StopBlock: 1})
	c.send(whole(1), markAt(1700, 2), markAt(2000, 2), whole(2), markAt(3000, 3))
	c.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 2, StopBlock: 1, Ended: 1})
	f.want(0, 3, "45,45,-", 0, 0, 2)
}

func TestARunWhoseFeederIsGoneEndsAfterAForcedStop(t *testing.T) {
	for _, connected := range []bool{false, true} {
		f := startFed(t)
		c := f.dial(hello, markAt(0, 0), whole(0), markAt(10, 1))
		c.await(board.Status{NextBlock: 1, TakenNs: 10, TakenID: 1})
		patience := merge.SilentPatience
		if !connected {
			patience = merge.AbsentPatience
			c.send(hello)
			c.awaitRefusal(board.CodeMalformed, "kind 1")
		}
		endsBy := func(after time.Duration) bool {
			f.server.Tick(after)
			head, _ := f.Head()
			return head.Ended
		}
		if endsBy(0) || endsBy(time.Hour) {
			t.Error("ended with no stop")
		}
		f.forceStop(7)
		if endsBy(0) || endsBy(patience/2) || !endsBy(patience/2) {
			t.Errorf("connected %v: did not end after %v", connected, patience)
		}
		f.want(0, 1, "45", 0, 1)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	begun := slices.Concat(hello, markAt(0, 10))
	for text, test := range map[string]struct {
		code     board.Code
		messages [][]byte
	}{
		"must be a hello":         {board.CodeMalformed, [][]byte{markAt(0, 0)}},
		"version 3":               {board.CodeVersion, [][]byte{board.Encode(board.KindHello, []byte("KBRD"), uint32(3))}},
		"kind 9":                  {board.CodeMalformed, [][]byte{hello, board.Encode(9)}},
		"16 bytes, not 8":         {board.CodeMalformed, [][]byte{hello, board.Encode(board.KindMark, uint64(0))}},
		"multiple of 8":           {board.CodeMalformed, [][]byte{begun, board.Encode(board.KindFragment, make([]byte, 41))}},
		"an event may have":       {board.CodeLimit, [][]byte{begun, {2, 0, 0, 0, 0xf8, 0xff, 0xff, 0xff}}},
		"below 2^63":              {board.CodeLimit, [][]byte{hello, markAt(0, 1<<63)}},
		"2^32 beyond":             {board.CodeLimit, [][]byte{begun, whole(1 << 40)}},
		"one mark covers":         {board.CodeLimit, [][]byte{begun, markAt(1, 1<<23)}},
		"before the first mark":   {board.CodeOrder, [][]byte{hello, whole(0)}},
		"block 0 has had no":      {board.CodeOrder, [][]byte{hello, markAt(1, 0)}},
		"block 1 has had no":      {board.CodeOrder, [][]byte{begun, markAt(1001, 10)}},
		"goes back":               {board.CodeOrder, [][]byte{begun, markAt(1, 9)}},
		"disagree":                {board.CodeOrder, [][]byte{begun, markAt(0, 11)}},
		"after the mark":          {board.CodeOrder, [][]byte{begun, whole(9)}},
		"cannot end before ID 11": {board.CodeOrder, [][]byte{begun, whole(11), endAt(1, 11)}},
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
	var s sorter
	s.bytes = make([]byte, maxPendingBytes-64, maxPendingBytes)
	var r *board.Refusal
	if err := s.fragment(0, make([]byte, 32), 32); err != nil || !errors.As(s.fragment(0, make([]byte, 8), 8), &r) || r.Code != board.CodeLimit {
		t.Errorf("%v, then %v", err, r)
	}
}

// FuzzFeeder plays any bytes, of either version, to a readout that may have had some marks.
func FuzzFeeder(f *testing.F) {
	f.Add(slices.Concat(hello, markAt(0, 5), fragment(6, 5), whole(5), markAt(1000, 6), whole(7), markAt(1600, 8), endAt(2000, 9)), true)
	f.Add(slices.Concat(hello2(4, 2, 0, 1), mark2(3, 0, 5), packet(3, 0, 5, 7, 4, 5), mark2(3, 1000, 6), mark2(3, 1500, 9)), false)
	f.Fuzz(func(t *testing.T, data []byte, resumed bool) {
		h, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 3, Start: time.Now(), Block: 1000, Depth: time.Hour})
		must(t, err)
		defer func() { must(t, h.Close()) }()
		if resumed {
			must(t, errors.Join(h.Mark(0, 5, nil, nil), h.Mark(1000, 6, nil, nil)))
		}
		s := NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 4096})
		s.Take([]model.Fill{{Number: 3, Period: model.Period{Start: time.Unix(0, 0), Block: 1000, External: true}}}, []*buffer.Buffer{h})
		feeder, readout := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, feeder) }()
		go func() { _, _ = feeder.Write(data); _ = feeder.Close() }()
		s.serve(t.Context(), readout, 0)
		if head, _ := h.Head(); !slices.IsSorted(h.Boundaries(0)) || head.Filled > head.NextID {
			t.Fatalf("head %+v, boundaries %v", head, h.Boundaries(0))
		}
	})
}

// After a break a feeder sends its backlog as fast as TCP takes it: here six times the readout's memory.
func TestAFeederThatCatchesUpLosesNothingWhileTheSpillHasRoom(t *testing.T) {
	const events = 1600
	f := startFed(t)
	c := f.dial(hello, markAt(0, 0))
	payload := make([]byte, 60000)
	for id := range uint64(events) {
		c.send(board.Encode(board.KindFragment, id, event.AppendFragment(nil, 4, 3, id, 0, payload)))
		if id%2 == 1 {
			c.send(markAt(1+id/2, id+1))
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

// deaf is a connection whose other end has closed, with input still on its way.
type deaf struct {
	net.Conn
	written chan struct{}
}

func (d deaf) Write([]byte) (int, error) {
	close(d.written)
	return 0, io.ErrClosedPipe
}

func TestWhatAFeederSentBeforeItClosedIsTaken(t *testing.T) {
	f := startFed(t)
	near, far := net.Pipe()
	conn, served := deaf{far, make(chan struct{})}, make(chan struct{})
	go func() { f.server.serve(t.Context(), conn, 0); close(served) }()
	c := &feeder{TB: t, conn: near}
	c.send(hello, markAt(0, 0))
	<-conn.written
	time.Sleep(50 * time.Millisecond) // for a session that gives up to do so
	c.send(whole(0), endAt(500, 1))
	must(t, near.Close())
	<-served
	if head, _ := f.Head(); !head.Ended || head.NextID != 1 {
		t.Errorf("the head is %+v", head)
	}
}

// All readouts of the synthetic detector must end at the same ID.
func TestASyntheticFillEndsAtItsNextBoundaryAfterAStopThatIsHeardLate(t *testing.T) {
	f := startFed(t)
	f.fill.External = false
	f.restart()
	d := f.newDriverWith(board.Encode(board.KindHello, []byte(board.Magic), uint32(2), board.Hello{FirstBoard: 4, Boards: 2, Lanes: 1, Flags: board.Synthetic}))
	d.write(f.packet(0, 2, 4, 5), f.packet(2, 4, 4, 5), f.packet(4, 5, 4, 5))
	d.send(mark2(3, 0, 0), mark2(3, 1000, 2), mark2(3, 2000, 4), mark2(3, 2500, 5))
	d.await(board.Status{NextBlock: 3, TakenNs: 2500, TakenID: 5})
	f.stopAt(1)
	d.await(board.Status{NextBlock: 3, TakenNs: 2500, TakenID: 5, StopBlock: 1})
	d.send(mark2(3, 3000, 5))
	d.await(board.Status{NextBlock: 4, TakenNs: 3000, TakenID: 5, StopBlock: 1, Ended: board.Ended})
	f.want(0, 5, "45,45,45,45,45", 0, 2, 4, 5)
	if f.Release(ids.Of(ids.Range{End: 5})); f.OldestAge() != 0 || d.ring.Tail() != d.ring.Head() {
		t.Errorf("the ring still holds %d bytes", d.ring.Head()-d.ring.Tail())
	}
}
