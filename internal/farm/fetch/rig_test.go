package fetch

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	testRun       = 7
	boardsEach    = 2
	fragmentBytes = 256
)

// exchange is one grant and the fake readout's honest answer, which a test may change before it is sent.
type exchange struct {
	readout int
	grant   wire.Grant
	piece   wire.Piece
	data    []byte
	// midway, if set, is called when half of data has been sent. If it returns false the readout hangs up.
	midway func() bool
}

func (e *exchange) events() (all []uint64) {
	for _, r := range e.grant.Events {
		for id := r.First; id < r.End; id++ {
			all = append(all, id)
		}
	}
	return all
}

// hash makes data as it now is what the readout holds.
func (e *exchange) hash() {
	if e.grant.WantHash {
		e.piece.Hash = xxh3.Hash(e.data)
	}
}

// damage flips a payload bit of the event's first fragment, and reports whether the piece has it.
func (e *exchange) damage(id uint64) bool {
	at := 0
	for i, entry := range e.piece.Index {
		if e.events()[i] == id {
			e.data[at+event.HeadBytes] ^= 1
			return true
		}
		at += wire.RecordBytes(entry)
	}
	return false
}

// pack puts the packed records in the place of data, as a readout on another machine does.
func (e *exchange) pack() {
	var p packed.Packer
	for _, entry := range e.piece.Index {
		p.Add(e.data[:entry])
		e.data = e.data[entry:]
	}
	e.data = p.Finish()
	e.piece.PackedBytes = len(e.data)
}

func (e *exchange) refuse(p wire.Piece) { e.piece, e.data = p, nil }

// rig is a fetcher with fake readouts on loopback.
type rig struct {
	*Fetcher
	t      *testing.T
	tamper func(*exchange)
	// busy events have fragments of 20 times the usual size.
	busy ids.Range
	// padded counts the bytes sent to exercise links.
	padded atomic.Int64
	hellos atomic.Int64
	// While dropsPieces is set, the readouts take connections and grants, and no piece arrives.
	dropsPieces atomic.Bool
}

func startRig(t *testing.T, readouts int, busy ids.Range, tamper func(*exchange)) *rig {
	t.Helper()
	r := &rig{t: t, tamper: tamper, busy: busy}
	sc := scenario.Default()
	sc.Detector = scenario.Detector{Boards: readouts * boardsEach, EventBytes: readouts * boardsEach * fragmentBytes}
	s := &site.Site{Config: sitefile.ConfigOf(sc)}
	key := bytes.Repeat([]byte{1}, 32)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range readouts {
		l, err := link.Listen("127.0.0.1:0", key)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(t.Context(), func() { _ = l.Close() })
		s.Nodes = append(s.Nodes, site.Node{
			Role: site.Readout, Index: i, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port, FirstBoard: i * boardsEach, Boards: boardsEach,
		})
		running.Go(func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				running.Go(func() { r.serve(i, conn) })
			}
		})
	}
	r.Fetcher = New(node.Env{Site: s, Credentials: &credentials.Set{DataKey: key}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)})
	r.window.linked(ethernetSegment) // so that small slices fill the window
	running.Go(func() { r.Run(t.Context()) })
	r.awaitLinks()
	return r
}

func (r *rig) fragment(board int, id uint64) []byte {
	size := fragmentBytes
	if r.busy.Has(id) {
		size *= 20
	}
	payload := bytes.Repeat([]byte{byte(board) + byte(id)}, size-event.HeadBytes-event.TailBytes)
	return event.AppendFragment(nil, uint16(board), testRun, id, int64(id), payload)
}

func (r *rig) serve(readout int, conn net.Conn) {
	defer func() { _ = conn.Close() }()
	in := wire.NewReader(conn)
	_, err := in.Expect(wire.KindHello)
	_, _ = conn.Write(wire.JSON(wire.KindGreeting, site.Node{Role: site.Readout, Index: readout}))
	for r.hellos.Add(1); err == nil; {
		e := exchange{readout: readout}
		var body []byte
		if body, err = in.Expect(wire.KindGrant); err != nil {
			return
		}
		if e.grant, err = wire.DecodeGrant(body); err != nil {
			r.t.Error(err)
			return
		}
		if len(e.grant.Events) == 0 {
			e.piece, e.data = wire.Piece{Answer: wire.NotYet, Bytes: e.grant.MaxBytes}, make([]byte, e.grant.MaxBytes)
			r.padded.Add(int64(e.grant.MaxBytes))
		} else if r.answer(&e); r.tamper != nil {
			r.tamper(&e)
		}
		if r.dropsPieces.Load() {
			continue
		}
		half := len(e.data) / 2
		_, _ = conn.Write(append(e.piece.Append(nil), e.data[:half]...))
		if e.midway != nil && !e.midway() {
			return
		}
		_, err = conn.Write(e.data[half:])
	}
}

func (r *rig) answer(e *exchange) {
	for _, id := range e.events() {
		var record []byte
		for board := range cmp.Or(e.grant.Boards, boardsEach) {
			record = append(record, r.fragment(max(e.grant.FirstBoard, e.readout*boardsEach)+board, id)...)
		}
		if len(e.data) > 0 && len(e.data)+len(record) > e.grant.MaxBytes {
			break
		}
		e.data, e.piece.Index = append(e.data, record...), append(e.piece.Index, uint32(len(record)))
	}
	e.piece.Bytes = len(e.data)
	e.hash()
}

// await polls, with a limit that only a hang reaches.
func (r *rig) await(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("never happened: ", what)
		}
	}
}

func (r *rig) awaitLinks() { r.await("all links are up", func() bool { return r.Connected(nil) }) }

func (r *rig) windowNow() window {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.window
}

// job has ample memory for the events.
func (r *rig) job(first, end uint64) *Job {
	entries := int(end-first) * len(r.sources) * boardsEach
	data := make([]byte, 2*(entries+20*int(r.busy.Len())*len(r.sources)*boardsEach)*fragmentBytes+4096)
	return &Job{Readouts: r.env.Site.Nodes, Fill: testRun, Range: ids.Range{First: first, End: end}, Data: data, To: len(data), Offsets: make([]uint32, entries)}
}

func (r *rig) fetchWhole(ctx context.Context, j *Job) error {
	j.AskAll()
	return r.Fetch(ctx, j)
}

// build fetches j, and checks that every fragment is in place but for those that missing names.
func (r *rig) build(j *Job, missing func(board int, id uint64) bool) {
	r.t.Helper()
	if err := r.fetchWhole(r.t.Context(), j); err != nil {
		r.t.Error(err)
		return
	}
	for id := j.Range.First; id < j.Range.End; id++ {
		e := event.Event{Data: j.Data, Offsets: j.Offsets[int(id-j.Range.First)*len(r.sources)*boardsEach:][:len(r.sources)*boardsEach]}
		for board := range len(r.sources) * boardsEach {
			want := r.fragment(board, id)
			if missing != nil && missing(board, id) {
				want = nil
			}
			if !bytes.Equal(e.Fragment(board), want) {
				r.t.Errorf("event %d has the wrong fragment for board %d", id, board)
				return
			}
		}
	}
	if missing == nil && len(j.Flaws) > 0 {
		r.t.Errorf("%d flaws in a whole slice", len(j.Flaws))
	}
}

// recovers checks that nothing of the window has leaked, and that the next slice is built.
func (r *rig) recovers() {
	r.t.Helper()
	r.await("the window is empty", func() bool { return r.windowNow().taken == 0 })
	r.awaitLinks()
	r.build(r.job(10_000, 10_100), nil)
}
