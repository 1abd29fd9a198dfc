package readout

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
)

func TestAPieceEndsWithinItsGrant(t *testing.T) {
	index := []uint32{4, wire.Lost, 3, 0, 3}
	for _, c := range []struct {
		maxBytes, events int
		want             string
	}{{0, 5, "aaaabbbccc"}, {10, 5, "aaaabbbccc"}, {9, 4, "aaaabbb"}, {4, 2, "aaaa"}, {1, 1, "aaaa"}} {
		kept, size := within(index, c.maxBytes)
		got := bytes.Join(firstBytes([][]byte{[]byte("aa"), []byte("aabb"), []byte("bccc")}, size), nil)
		if len(kept) != c.events || string(got) != c.want {
			t.Errorf("within %d bytes: %d events, %q", c.maxBytes, len(kept), got)
		}
	}
}

// Each refusal brings another grant, which costs a readout that is behind the processor that it lacks.
func TestAReadoutThatIsBehindKeepsGrantsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, err := hold.NewMemory(1 << 20)
		if err != nil {
			t.Fatal(err)
		}
		h, err := hold.Open(hold.Config{Dir: t.TempDir(), Run: 1, Start: time.Now(), Block: time.Hour, Buffer: time.Hour, Memory: memory})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _, _ = h.Close(), memory.Close() }()
		if err := h.Mark(0, 0); err != nil {
			t.Fatal(err)
		}
		s := &sender{}
		if s.await(h, 10) {
			t.Fatal("events that never came were said to be there")
		}
		if began := time.Now(); s.await(h, 20) || time.Since(began) > 0 {
			t.Error("a grant that was queued behind a wait in vain waited again")
		}
		time.AfterFunc(time.Second, func() { _ = h.Mark(1, 10) })
		refusals := 0
		for time.Sleep(20 * time.Millisecond); !s.await(h, 10); time.Sleep(20 * time.Millisecond) {
			refusals++
		}
		if refusals > 4 {
			t.Errorf("%d refusals in a second", refusals)
		}
	})
}

// It follows the plan and keeps fragments, but may have forgotten a promise to refuse that term.
func TestABlankReadoutServesNoGrantUntilItIsVouchedFor(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	memory, err := hold.NewMemory(1 << 20)
	must(err)
	h, err := hold.Open(hold.Config{Dir: t.TempDir(), Run: 1, Start: time.Now(), Block: time.Hour, Buffer: time.Hour, Memory: memory})
	must(err)
	defer func() { _, _ = h.Close(), memory.Close() }()
	must(h.Mark(0, 0))
	must(h.Mark(1, 10))
	r, self := &readout{intake: &intake{}}, site.Node{Role: site.Readout, Index: 1}
	r.intake.merged.Store(&wire.ReleaseID{})
	r.intake.taking.Store(&taking{1, h})
	r.agreement, err = newAgreement(node.Env{Site: &site.Site{Nodes: []site.Node{{Role: site.Readout}, self}}, Node: self, Dir: t.TempDir()}, r.intake)
	must(err)

	listener, err := link.ListenTCP("127.0.0.1:0")
	must(err)
	defer func() { _ = listener.Close() }()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(err)
	defer func() { _ = conn.Close() }()
	builder, err := listener.Accept()
	must(err)
	defer func() { _ = builder.Close() }()
	s, in := &sender{readout: r, socket: link.NewSocket(conn)}, wire.NewReader(builder)

	const term = 1 << 40 // readout 0's first
	p := plan.Plan{Stamp: plan.Stamp{Term: term}, Run: api.Run{Number: 1, Block: time.Hour}}
	for _, vouched := range []bool{false, true} {
		r.agreement.update(func(k *plan.Keeper, now time.Time) {
			k.Answer(now, plan.Sync{Term: term, Stamp: p.Stamp, Plan: &p, Vouched: vouched})
		})
		must(s.answer(t.Context(), &wire.Grant{Term: term, Run: 1, Range: ids.Range{End: 10}}))
		body, err := in.Expect(wire.KindPiece)
		must(err)
		var piece wire.Piece
		must(piece.Decode(body))
		if want := map[bool]wire.Answer{false: wire.NotYet, true: wire.Sent}[vouched]; piece.Answer != want {
			t.Errorf("vouched for: %v; the answer is %d and not %d", vouched, piece.Answer, want)
		}
	}
}
