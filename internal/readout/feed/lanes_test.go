package feed

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
)

// driver has a ring, which outlives its connections.
type driver struct {
	*feeder
	ring  *ring.Ring
	file  *os.File
	hello []byte
}

func (f *fed) newDriver(firstBoard, boards uint16) *driver {
	return f.newDriverWith(hello2(firstBoard, boards, 0, 1))
}

func (f *fed) newDriverWith(hello []byte) *driver {
	memory, file, err := ring.Create(1)
	must(f, err)
	f.Cleanup(func() { _, _ = memory.Close(), file.Close() })
	d := &driver{ring: memory, file: file, hello: hello}
	d.attach(f)
	return d
}

func (d *driver) attach(f *fed) {
	folder, err := os.Open(f.dir)
	must(f, err)
	defer func() { must(f, folder.Close()) }()
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), board.SocketName)})
	must(f, err)
	f.Cleanup(func() { _ = conn.Close() })
	must(f, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _, err = conn.WriteMsgUnix(d.hello, unix.UnixRights(int(d.file.Fd())), nil)
	must(f, err)
	d.feeder = &feeder{TB: f, conn: conn}
}

func (d *driver) write(packets ...[]byte) {
	for _, p := range packets {
		room, next := d.ring.Reserve(d.ring.Head(), len(p))
		copy(room, p)
		d.ring.Publish(next)
	}
}

func TestARingKeepsItsEventsThroughARestartAndAWipe(t *testing.T) {
	for _, wipe := range []bool{false, true} {
		f := startFed(t)
		d := f.newDriver(0, 0)
		stale := packet(3, f.fill.Start.UnixNano()-1, 0, 9, 4) // of another site's run 3
		d.write(stale, f.packet(0, 2, 4, 5), f.packet(2, 4, 4, 5))
		d.send(mark2(3, 0, 0), mark2(3, 1000, 2), mark2(3, 1500, 4))
		d.await(board.Status{NextBlock: 2, TakenNs: 1500, TakenID: 4})
		f.Release(ids.Of(ids.Range{End: 3}))
		if want := uint64(len(stale) + len(f.packet(0, 2, 4, 5))); d.ring.Tail() != want {
			t.Errorf("the tail is at %d, not %d", d.ring.Tail(), want)
		}
		f.kill()
		d.write(f.packet(4, 6, 4, 5), f.packet(7, 8, 4, 5))
		released := uint64(3)
		if wipe {
			must(t, os.RemoveAll(f.dir))
			must(t, os.Mkdir(f.dir, 0o700))
			released = 0
		}
		f.restart()
		d.attach(f)
		d.send(mark2(3, 0, 0), mark2(3, 1000, 2), mark2(3, 2000, 8))
		d.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 8, ReleasedBelow: released})
		f.want(3, 8, "45,45,45,x,45", 0, 2, 8)
		if wipe { // it has been freed, which is no dead time
			f.want(0, 3, "-,-,45", 0, 2, 8)
		}
	}
}

func TestRingsAndLanesMakeOneRecordOfEachEvent(t *testing.T) {
	f := startFed(t)
	d, even, odd := f.newDriver(5, 1), f.dial(hello2(4, 1, 0, 2)), f.dial(hello2(4, 1, 1, 2))
	d.write(f.packet(10, 13, 5), f.packet(14, 17, 5))
	d.send(mark2(3, 0, 10), mark2(3, 300, 13), mark2(3, 1000, 17))
	even.send(mark2(3, 0, 10), f.packet(10, 12, 4), f.packet(14, 15, 4), mark2(3, 700, 15), mark2(3, 1000, 17))
	odd.send(mark2(3, 0, 10), f.packet(12, 14, 4), mark2(3, 700, 15))
	even.await(board.Status{NextBlock: 1, TakenNs: 700, TakenID: 15, ReleasedBelow: 10})
	odd.send(f.packet(15, 16, 4), mark2(3, 1000, 17))
	even.await(board.Status{NextBlock: 2, TakenNs: 1000, TakenID: 17, ReleasedBelow: 10})
	f.want(10, 17, "45,45,45,4,45,45,5", 10, 17)

	f.dial(hello2(4, 1, 0, 1))
	odd.awaitRefusal(board.CodeReplaced, "newer connection")
}

func TestASilentRingIsWaitedForThenSkippedAndTakenBack(t *testing.T) {
	f := startFed(t)
	live, sick := f.newDriver(4, 1), f.newDriver(5, 1)
	live.write(f.packet(0, 6, 4))
	sick.write(f.packet(0, 2, 5))
	sick.send(mark2(3, 0, 0), mark2(3, 200, 2))
	live.send(mark2(3, 0, 0), mark2(3, 200, 2), mark2(3, 400, 4))
	live.await(board.Status{NextBlock: 1, TakenNs: 200, TakenID: 2})
	for head := (buffer.Head{}); head.NextID < 4; head, _ = f.Head() {
		f.server.Tick(f.Depth() / 2)
	}
	if f.server.Tick(0); f.metrics.Gauge("unfed_boards").Value() != 1 {
		t.Errorf("%v boards are said to be unfed", f.metrics.Gauge("unfed_boards").Value())
	}
	sick.write(f.packet(2, 6, 5))
	sick.send(mark2(3, 600, 6))
	for f.metrics.Gauge("unfed_boards").Value() > 0 {
		time.Sleep(time.Millisecond)
	}
	live.send(mark2(3, 600, 6))
	live.await(board.Status{NextBlock: 1, TakenNs: 600, TakenID: 6})
	f.want(0, 6, "45,45,4,4,45,45", 0)
}

// One ring may have freed an event that the other has not, or have nothing to send. A verdict that lacks a board loses to a whole one.
func TestAfterARestartEachRingsEventsAreServedWhateverTheOtherHas(t *testing.T) {
	f := startFed(t)
	drivers := []*driver{f.newDriver(4, 1), f.newDriver(5, 1)}
	f.fill.Start = time.Now().Add(-time.Millisecond)
	f.restart()
	for i, first := range []uint64{0, 2} {
		drivers[i].write(f.packet(first, 4, uint16(4+i)))
		drivers[i].attach(f)
		drivers[i].send(mark2(3, 0, 0), mark2(3, 500, 4))
	}
	drivers[0].await(board.Status{NextBlock: 1, TakenNs: 500, TakenID: 4})
	f.want(0, 4, "4,4,45,45", 0)
}

// announceNext opens run 4, which begins after one block, and waits for the feeder's welcome to it.
func (f *fed) announceNext(c *feeder) (model.Fill, *buffer.Buffer) {
	next := model.Fill{Number: 4, Period: model.Period{Start: f.fill.Start.Add(1000), Block: 1000, External: true}}
	h := f.open(next)
	f.Cleanup(func() { must(f, h.Close()) })
	f.fill.StopBlock = 1
	f.server.Take([]model.Fill{f.fill, next}, []*buffer.Buffer{f.Buffer, h})
	for c.welcome.Fill != 4 {
		if r := c.receive(); r != nil {
			f.Fatal(r)
		}
	}
	return next, h
}

func TestTheNextRunBeginsOnTheSameRingWhileTheLastDrains(t *testing.T) {
	f := startFed(t)
	d := f.newDriver(0, 0)
	next, h := f.announceNext(d.feeder)
	d.write(f.packet(0, 2, 4, 5), packet(4, next.Start.UnixNano(), 0, 3, 4, 5))
	d.send(mark2(3, 0, 0), mark2(3, 1000, 2), mark2(4, 0, 0), mark2(4, 500, 3))
	d.await(board.Status{NextBlock: 1, TakenNs: 500, TakenID: 3})
	if head, _ := f.Head(); !head.Ended {
		t.Errorf("the first run's head is %+v", head)
	}
	f.want(0, 2, "45,45", 0, 2)
	if h.Release(ids.Of(ids.Range{End: 3})); d.ring.Tail() != 0 {
		t.Error("the tail has passed events of the first run")
	}
	if f.Release(ids.Of(ids.Range{End: 2})); d.ring.Tail() != d.ring.Head() {
		t.Error("the ring is not empty")
	}
}

func TestMistakesInPacketsAreNamed(t *testing.T) {
	f := startFed(t)
	begun := slices.Concat(hello2(0, 0, 0, 1), mark2(3, 0, 10))
	changed := func(at int, to uint32) []byte {
		p := f.packet(10, 12, 4)
		binary.LittleEndian.PutUint32(p[at:], to)
		return p
	}
	for text, test := range map[string]struct {
		code     board.Code
		messages [][]byte
	}{
		"this readout has 2 from 4": {board.CodeLimit, [][]byte{hello2(5, 2, 0, 1)}},
		"lane 2 of 2":               {board.CodeLimit, [][]byte{hello2(4, 2, 2, 2)}},
		"kind 2":                    {board.CodeMalformed, [][]byte{begun, whole(10)}},
		"24 bytes, not 16":          {board.CodeMalformed, [][]byte{begun, markAt(1, 10)}},
		"multiple of 8":             {board.CodeMalformed, [][]byte{begun, changed(4, 100)}},
		"the limit is":              {board.CodeLimit, [][]byte{begun, changed(4, 1<<30)}},
		"0 events":                  {board.CodeLimit, [][]byte{begun, changed(12, 0)}},
		"no room for the index":     {board.CodeMalformed, [][]byte{begun, changed(12, 999)}},
		"ends must rise":            {board.CodeMalformed, [][]byte{begun, changed(52, 8)}},
		"which has 80 bytes":        {board.CodeMalformed, [][]byte{begun, changed(52, 88)}},
	} {
		f.dial(test.messages...).awaitRefusal(test.code, text)
	}
	d := f.newDriver(0, 0)
	d.write(f.packet(10, 12, 4))
	d.send(mark2(3, 1005, 12))
	d.awaitRefusal(board.CodeOrder, "has had no mark")
	if head, _ := f.Head(); head.BeamNs != 0 {
		t.Errorf("the head moved to %+v", head)
	}
}

func TestARunsPacketsWaitInTheRingForItsMarksWhenTheNextIsAnnounced(t *testing.T) {
	f := startFed(t)
	d := f.newDriver(0, 0)
	d.write(f.packet(0, 2, 4, 5), f.packet(2, 3, 4, 5))
	next, _ := f.announceNext(d.feeder)
	d.write(packet(4, next.Start.UnixNano(), 0, 2, 4, 5))
	d.send(mark2(4, 0, 0), mark2(3, 0, 0), mark2(3, 1000, 3), mark2(4, 500, 2))
	d.await(board.Status{NextBlock: 1, TakenNs: 500, TakenID: 2})
	f.want(0, 3, "45,45,45", 0, 3)
}

func TestADriverThatConnectsAgainWithMarksUnreadLosesNothing(t *testing.T) {
	const rounds, events = 300, 300 // all in one block
	f := startFed(t)
	d := f.newDriver(0, 0)
	d.send(mark2(3, 0, 0))
	d.await(board.Status{NextBlock: 1})
	for round := range uint64(rounds) {
		first, end := round*events, (round+1)*events
		for id := first; id < end; id++ {
			d.write(f.packet(id, id+1, 4, 5))
		}
		mark := mark2(3, int64(round+1), end)
		d.send(mark)
		for range 1 + round%3 { // hellos can be read in any order
			must(t, d.conn.Close())
			d.attach(f)
		}
		d.send(mark)
		for head, moved := f.Head(); head.NextID < end; head, moved = f.Head() {
			select {
			case <-moved:
			case <-time.After(10 * time.Second):
				t.Fatalf("round %d: the newest connection's mark was not taken: %v", round, d.receive())
			}
		}
		if got := f.boardsIn(first, end); got != strings.Repeat(",45", events)[1:] {
			t.Fatalf("round %d: events %s", round, got)
		}
		f.Release(ids.Of(ids.Range{End: end}))
	}
}
