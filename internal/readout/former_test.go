package readout

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// handover is a holder that has the events from 60 to 100, and a former holder that has those from 10 to 50.
type handover struct {
	*testing.T
	sender *Sender
	out    *bytes.Buffer
	state  atomic.Pointer[follower.State]
	former *readout
	holder *formerHolder
	newest atomic.Pointer[link.Socket] // the former holder's end of its newest connection
}

type recordingSocket struct {
	fullSocket
	out *bytes.Buffer
}

func (s recordingSocket) Offer(parts [][]byte) (int, error) {
	return s.out.Write(bytes.Join(parts, nil))
}

func (h *handover) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// emptyBuffer has blocks of an hour, and only its first mark.
func (h *handover) emptyBuffer() *buffer.Buffer {
	buf, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 1, Start: time.Now(), Block: time.Hour, Depth: time.Hour})
	h.must(err)
	h.must(buf.Mark(0, 0, nil, nil))
	return buf
}

// records gives each event of r a record of 8 bytes, which all repeat its ID. It closes buf at the test's end.
func (h *handover) records(buf *buffer.Buffer, r ids.Range) []*eventindex.Batch {
	memory, err := ring.Private(1 << 20)
	h.must(err)
	h.Cleanup(func() { _, _ = buf.Close(), memory.Close() })
	part := eventindex.Part{Offsets: []uint32{0}}
	part.Data, part.Lease = ring.NewReader(memory, new(atomic.Bool)).Reserve(8 * int(r.Len()))
	for i := range r.Len() {
		copy(part.Data[8*i:], bytes.Repeat([]byte{byte(r.First + i)}, 8))
		part.Offsets = append(part.Offsets, uint32(8*i+8))
	}
	return []*eventindex.Batch{eventindex.NewBatch(r, 0, 0, part)}
}

// bufferWith has marked the IDs below end, and has the records of r.
func (h *handover) bufferWith(r ids.Range, end uint64) *buffer.Buffer {
	buf := h.emptyBuffer()
	h.must(buf.Mark(1, end, h.records(buf, r), nil))
	return buf
}

// newHandover's former holder does not answer until its intake is ordered.
func newHandover(t *testing.T, writeOffAfter time.Duration, amend func(*follower.State)) *handover {
	h, key := &handover{T: t, out: new(bytes.Buffer)}, []byte("a key")
	l, err := link.Listen("127.0.0.1:0", key)
	h.must(err)
	old := site.Node{Role: site.Readout, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port}
	env := node.Env{
		Site: &site.Site{}, Node: site.Node{Role: site.Readout, Host: "127.0.0.1", Port: 1},
		Credentials: &credentials.Set{DataKey: key}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
	}
	env.Site.ReadoutBuffer, env.Site.WriteOffAfter = time.Minute, writeOffAfter
	fill := model.Fill{Number: 1}
	state := &follower.State{Fills: []follower.Fill{{Fill: fill}}, Orders: model.Orders{
		Open: []model.OpenFill{{Fill: fill}}, LeftBacklogs: []model.LeftBacklog{{At: old, Fill: 1, Blocks: 1}},
	}}
	amend(state)
	h.state.Store(state)

	h.former = &readout{intake: new(intake), packing: newPacking()}
	h.former.intake.taking.Store(&[]taking{{fill, h.bufferWith(ids.Range{First: 10, End: 50}, 10)}}) // past its marks, as after a restart
	own := h.bufferWith(ids.Range{First: 60, End: 100}, 100)
	own.Release(ids.Of(ids.Range{End: 10}))
	if len(state.Fills) == 0 {
		own = nil
	}
	h.holder = newFormerHolder(env, func(ids.Fill) *buffer.Buffer { return own }, &h.state)
	h.sender = &Sender{
		Buffers: h.holder.buffers, Releases: new(follower.Releases), State: &h.state, Socket: recordingSocket{out: h.out}, Clock: pace.System,
		former: &formerLink{formerHolder: h.holder},
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	serve := func(ctx context.Context, conn *link.Socket, in *wire.Reader, hello wire.Hello) error {
		h.newest.Store(conn)
		return h.former.serveBacklog(ctx, conn, in, hello)
	}
	running.Go(func() {
		wire.Serve(ctx, l, old, env.Log, map[wire.Purpose]wire.Handler{wire.ForBacklog: serve})
	})
	running.Go(func() { h.holder.watch(ctx) })
	h.holder.news.Ask()
	return h
}

// fetch asks as a builder does, until all is answered or some is refused. It returns the events that have their records.
func (h *handover) fetch(r ids.Range) (whole ids.Set, last wire.Answer) {
	for in := wire.NewReader(h.out); !r.Empty() && last == wire.Sent; {
		h.must(h.sender.Answer(h.Context(), &wire.Grant{Fill: 1, Events: ids.Of(r)}))
		body, err := in.Expect(wire.KindPiece)
		h.must(err)
		var piece wire.Piece
		h.must(piece.Decode(body))
		for _, entry := range piece.Index {
			record := make([]byte, wire.RecordBytes(entry))
			if h.must(in.Fill(record)); bytes.Equal(record, bytes.Repeat([]byte{byte(r.First)}, 8)) {
				whole.Add(ids.One(r.First))
			}
			r.First++
		}
		last = piece.Answer
	}
	return whole, last
}

func (h *handover) awaitNothingElsewhere() {
	for deadline := time.Now().Add(time.Minute); len(h.holder.elsewhere(1)) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatal("events still wait for the former holder")
		}
	}
}

func TestAHolderFetchesWhatItLacksFromTheFormerHolder(t *testing.T) {
	h := newHandover(t, 0, func(*follower.State) {})
	lacked, own := ids.Range{First: 10, End: 60}, ids.Range{First: 60, End: 100}
	if _, answer := h.fetch(ids.Range{First: 10, End: 100}); answer != wire.NotYet || !slices.Equal(h.holder.elsewhere(1), ids.Of(lacked)) {
		t.Errorf("while the former holder is down, the answer is %v, and %v are elsewhere", answer, h.holder.elsewhere(1))
	}
	if whole, _ := h.fetch(own); !slices.Equal(whole, ids.Of(own)) {
		t.Errorf("of its own events, the holder sends %v", whole)
	}
	h.former.intake.ordered.Store(true)
	h.awaitNothingElsewhere()
	if whole, answer := h.fetch(ids.Range{First: 10, End: 100}); answer != wire.Sent || !slices.Equal(whole, ids.Of(ids.Range{First: 10, End: 50}, own)) {
		t.Errorf("once it is back, the answer is %v, with %v", answer, whole)
	}
}

func TestAHolderWhoseFeederGuessedTheFillsStartLacksWhatCameBefore(t *testing.T) {
	h := &handover{T: t}
	own, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 1, Start: time.Now(), Block: time.Hour, Depth: time.Hour})
	h.must(err)
	defer func() { h.must(own.Close()) }()
	h.must(own.Mark(0, 60, nil, nil)) // a feeder that joins late marks what it has missed with its own first ID
	own.Release(ids.Of(ids.Range{End: 10}))
	if lost := own.LostIn(1, everyID); !slices.Equal(lost, ids.Of(ids.Range{First: 10, End: 60})) {
		t.Errorf("it would ask the former holder for %v", lost)
	}
}

func TestAHolderAsksForAllThatCameBeforeItsFeederDid(t *testing.T) {
	h := &handover{T: t}
	for _, blocks := range []uint64{1, 2} {
		own := h.emptyBuffer()
		h.must(own.Mark(int64(time.Hour), 20, nil, nil))
		h.must(own.Mark(int64(2*time.Hour), 40, nil, nil))
		h.must(own.Mark(int64(3*time.Hour), 70, h.records(own, ids.Range{First: 60, End: 70}), nil))
		h.must(own.Mark(int64(4*time.Hour), 90, nil, nil)) // a later loss, which is not the former holder's to make good
		if lost := own.LostIn(blocks, everyID); !slices.Equal(lost, ids.Of(ids.Range{End: 60})) {
			t.Errorf("after a move in the first %d blocks, it would ask for %v", blocks, lost)
		}
		own.Release(ids.Of(ids.Range{End: 50}))
		if lost := own.LostIn(blocks, everyID); !slices.Equal(lost, ids.Of(ids.Range{First: 50, End: 60})) {
			t.Errorf("once it has fetched some, it would ask for %v", lost)
		}
	}
}

// The feeder has fed the spare past the move's blocks, and has then gone back for a while to the machine that is cut off.
func TestOpenBugAHolderDoesNotAskForASecondStretch(t *testing.T) {
	h := &handover{T: t}
	own := h.emptyBuffer()
	h.must(own.Mark(int64(time.Hour), 20, nil, nil))
	h.must(own.Mark(int64(2*time.Hour), 40, h.records(own, ids.Range{First: 20, End: 40}), nil))
	h.must(own.Mark(int64(3*time.Hour), 60, nil, nil))
	openbug.Expect(t, !own.LostIn(1, everyID).Has(50), "a spare does not ask for what its feeder has sent to the former holder later")
}

func TestAHolderAsksAgainWhenItFindsThatItLacksMore(t *testing.T) {
	h := newHandover(t, 0, func(*follower.State) {})
	h.former.intake.ordered.Store(true)
	h.awaitAnswering(true)
	own := h.holder.buffers(1)
	h.must(own.Mark(int64(time.Hour), 100, nil, nil))
	own.Release(ids.Of(ids.Range{End: 100}))
	h.awaitAnswering(false)
	h.must(own.Mark(int64(time.Hour)+1, 120, nil, nil))
	h.awaitAnswering(true)
}

func TestTheWaitForAFormerHolderEnds(t *testing.T) {
	for name, c := range map[string]struct {
		writeOffAfter time.Duration
		amend         func(*follower.State)
		emptied       bool
	}{
		"by an operator's word":       {amend: func(s *follower.State) { s.Orders.LeftBacklogs[0].GivenUp = true }},
		"by a forced stop":            {amend: func(s *follower.State) { s.Fills[0].Forced = true }},
		"after write_off_after":       {amend: func(*follower.State) {}, writeOffAfter: time.Millisecond},
		"when it is back with no run": {amend: func(*follower.State) {}, emptied: true},
	} {
		h := newHandover(t, c.writeOffAfter, c.amend)
		if c.emptied {
			h.former.intake.taking.Store(new([]taking))
			h.former.intake.ordered.Store(true)
		}
		h.awaitNothingElsewhere()
		if whole, answer := h.fetch(ids.Range{First: 10, End: 100}); answer != wire.Sent || !slices.Equal(whole, ids.Of(ids.Range{First: 60, End: 100})) {
			t.Errorf("%s: the answer is %v, with %v", name, answer, whole)
		}
	}
}

// On a slow link, probes time out behind the pieces that are being relayed. Here they fail at once.
func TestAFailedProbeGivesUpNoBacklogThatIsStillBeingSent(t *testing.T) {
	h := newHandover(t, 0, func(s *follower.State) { s.Fills[0].Forced = true }) // as the next start forces it
	h.former.intake.ordered.Store(true)
	h.awaitAnswering(true)
	probe := h.newest.Load()
	first, rest := ids.Range{First: 10, End: 30}, ids.Range{First: 30, End: 50}
	if whole, _ := h.fetch(first); !slices.Equal(whole, ids.Of(first)) {
		t.Fatalf("while probes are answered, the holder sends %v", whole)
	}
	if !h.holder.relayedWithin(time.Hour) {
		t.Fatal("a relayed piece is no sign of the former holder")
	}
	h.holder.relayedAt.Store(new(time.Now().Add(time.Hour))) // other builders' pieces go on coming
	h.former.intake.ordered.Store(false)
	h.must(probe.Close())
	for range 2 { // by the second new connection, the failure of a probe has been dealt with
		for refused := h.newest.Load(); h.newest.Load() == refused; {
			time.Sleep(time.Millisecond)
		}
	}
	if whole, answer := h.fetch(rest); answer != wire.Sent || !slices.Equal(whole, ids.Of(rest)) {
		t.Errorf("the answer is %v, with %v", answer, whole)
	}
}

func TestAHolderPassesOnTheGrantsOfAFillThatEndedBeforeItsTime(t *testing.T) {
	backlog := ids.Range{First: 10, End: 50}
	h := newHandover(t, 0, func(s *follower.State) {
		ended := s.Fills[0].Fill
		ended.Ended, ended.Forced = true, true
		s.Fills, s.Orders.Open, s.Orders.Fill = nil, nil, &ended
		s.Orders.Late = []model.LateFill{{OpenFill: model.OpenFill{Fill: ended}, Released: backlog.First, End: backlog.End}}
	})
	if _, answer := h.fetch(backlog); answer != wire.NotYet || !slices.Equal(h.holder.elsewhere(1), ids.Of(backlog)) {
		t.Errorf("while the former holder is down, the answer is %v, and %v are elsewhere", answer, h.holder.elsewhere(1))
	}
	h.former.intake.ordered.Store(true)
	h.awaitNothingElsewhere()
	if whole, answer := h.fetch(backlog); answer != wire.Sent || !slices.Equal(whole, ids.Of(backlog)) {
		t.Errorf("once it is back, the answer is %v, with %v", answer, whole)
	}
}

func (h *handover) awaitAnswering(want bool) {
	for deadline := time.Now().Add(time.Minute); h.holder.answers(h.holder.left()) != want; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatalf("the former holder still counts as answering: %v", !want)
		}
	}
}

func TestABacklogThatOnlyAFormerHolderHadIsLostOnceThatIsWrittenOff(t *testing.T) {
	backlog := ids.Range{First: 10, End: 50}
	h := newHandover(t, time.Nanosecond, func(s *follower.State) {
		ended := s.Fills[0].Fill
		ended.Ended = true
		s.Fills, s.Orders.Open, s.Orders.Fill = nil, nil, &ended
		s.Orders.Late = []model.LateFill{{
			OpenFill: model.OpenFill{Fill: ended}, Released: backlog.First, End: backlog.End, Blocks: 1, Unbuilt: []model.BlockIDs{{End: backlog.End}},
		}}
	})
	h.awaitNothingElsewhere()
	if whole, answer := h.fetch(backlog); answer != wire.Sent || len(whole) > 0 {
		t.Errorf("the answer is %v, with %v", answer, whole)
	}
}
