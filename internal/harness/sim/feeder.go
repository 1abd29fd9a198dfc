package sim

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

var errUnplugged = errors.New("the connection broke")

// feeder carries one driver's packets and marks to the product's feed in one readout process. It connects again after
// any break, as the board protocol asks.
type feeder struct {
	boards *boards
	driver *driver
	window *merge.Window // of the driver's ring
	link   *feederLink   // nil while there is no connection
	placed ids.Set       // the events that came over TCP and found room
}

// feederLink is one connection. It is a merge.Link.
type feederLink struct {
	*merge.Feeder
	stream *merge.Stream
	next   int // the entry of the driver's log that is to be sent next
	err    error
}

func (l *feederLink) Peer() string          { return "a simulated feeder" }
func (l *feederLink) Disconnect(why error)  { l.err = cmp.Or(l.err, why) }
func (l *feederLink) Err() error            { return l.err }
func (l *feederLink) Notify(*board.Refusal) {}

// delivered is the events that the readout has been given, or can read from the ring.
func (f *feeder) delivered() ids.Set {
	if f.driver.ring != nil {
		return f.driver.inRing
	}
	return f.placed
}

func (f *feeder) step() {
	b, d := f.boards, f.driver
	dark := b.isDark(b.fill.Number)
	if !dark {
		d.catchUp()
	}
	unplugged := dark || b.now < d.unpluggedUntil || d.isAway(b.now)
	if f.link == nil && !unplugged {
		f.connect()
	}
	if f.link == nil {
		return
	}
	if unplugged {
		f.link.Disconnect(errUnplugged)
	}
	f.send()
	if f.link.err != nil {
		b.logf("loses the feeder of board %d: %v", d.board, f.link.err)
		f.link.Leave()
		f.link = nil
	}
}

func (f *feeder) connect() {
	b, d := f.boards, f.driver
	fills := b.feed.Fills()
	fill := fills[slices.IndexFunc(fills, func(fill *merge.Fill) bool { return fill.Buffer == b.buffer })]
	if !fill.Confirmed() {
		return
	}
	if f.window == nil && d.ring != nil {
		f.window = b.feed.NewWindow(d.ring)
	}
	b.connections++
	b.joined = true
	l := &feederLink{}
	l.Feeder = b.feed.Connect(l, b.connections, board.Hello{FirstBoard: uint16(d.board), Boards: 1, Lanes: 1}, f.window)
	l.stream = l.Join(fill, nil)
	if welcome := l.stream.Welcome; welcome.NextBlock > 0 {
		l.next = sort.Search(len(d.log), func(i int) bool { return d.log[i].BeamNs > welcome.TakenNs })
	}
	f.link = l
}

// send sends the entries that are due. Like the feeder libraries, a driver with a ring sends only its newest mark and
// the boundaries before it.
func (f *feeder) send() {
	d, l := f.driver, f.link
	due := d.log
	for d.at.now < d.laggingUntil && len(due) > 0 && due[len(due)-1].BeamNs > d.nowNs()-int64(d.extraLag) {
		due = due[:len(due)-1]
	}
	for ; l.next < len(due) && l.err == nil; l.next++ {
		e := due[l.next]
		if d.ring == nil && !f.sendPacket(e) {
			return
		}
		if d.ring == nil || l.next == len(due)-1 || e.BeamNs%int64(d.fill.Block) == 0 {
			f.sendMark(e.Mark)
		}
	}
}

// sendPacket reads an entry's events into the inbox. It returns false if the feeder has to wait for room.
func (f *feeder) sendPacket(e entry) bool {
	b, l := f.boards, f.link
	e.events.First = max(e.events.First, l.stream.Welcome.ReleasedBelow)
	if e.events.Empty() {
		return true
	}
	p := f.driver.packet(e)
	_, fresh, err := l.Check(&p.PacketHead)
	if !fresh {
		f.heed(err)
		return true
	}
	if l.stream.Ahead() {
		return false
	}
	room, lease := b.inbox.Reserve(len(p.Data))
	switch {
	case lease != nil:
		p.Data = room[:copy(room, p.Data)]
		f.placed.Add(p.Range)
		l.stream.Add(p, lease)
	case l.stream.Fill.MakeWay(l.stream) || b.buffer.Spill() || l.stream.FoundNoRoom():
		b.seen["feeder waits for room"]++
		return false
	default:
		b.seen["overflow"]++
		l.stream.Drop(p.Range)
	}
	return true
}

func (f *feeder) sendMark(m merge.Mark) {
	b, l := f.boards, f.link
	doubt, err := l.Mark(uint64(b.fill.Number), m)
	f.heed(err)
	if doubt.Wait == 0 {
		return
	}
	b.seen["doubted mark"]++
	b.afterRunning(doubt.Wait, func() {
		if err := l.Believe(doubt); err != nil {
			l.Disconnect(err)
		}
	})
}

// heed takes the feed's answer to a message. A feeder that keeps to the protocol must never be refused.
func (f *feeder) heed(err error) {
	if !f.link.Excuses(err) {
		f.boards.failf("%s refuses a sound feeder: %v", f.boards.node.Name(), err)
		f.link.Disconnect(err)
	}
}
