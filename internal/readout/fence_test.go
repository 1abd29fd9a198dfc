package readout

import (
	"net"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// granter serves grants from a readout whose fills 2 and 3 are marked up to ID 100. Fill 2 has ended at 80.
func granter(t *testing.T) func(wire.Grant) wire.Piece {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	r := &readout{intake: &intake{}, duty: &duty{}}
	state, open := &follower.State{}, []taking(nil)
	for _, fill := range []model.Fill{{Number: 2}, {Number: 3}} {
		h, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: fill.Number, Start: time.Now(), Block: time.Hour, Depth: time.Hour})
		must(err)
		t.Cleanup(func() { _ = h.Close() })
		must(h.Mark(0, 0, nil, nil))
		must(h.Mark(1, 100, nil, nil))
		open, state.Fills = append(open, taking{fill, h}), append(state.Fills, follower.Fill{Fill: fill})
		state.Orders.Open = append(state.Orders.Open, model.OpenFill{Fill: fill})
	}
	state.Fills[0].End = new(uint64(80))
	r.intake.taking.Store(&open)
	r.duty.state.Store(state)

	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer func() { _ = listener.Close() }()
	builder, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	conn, err := listener.AcceptTCP()
	must(err)
	go func() {
		_ = r.serveGrants(t.Context(), link.NewSocket(conn), wire.NewReader(conn), wire.Hello{}) // until the builder closes
		_ = conn.Close()
	}()
	t.Cleanup(func() { _ = builder.Close() })
	in := wire.NewReader(builder)
	return func(g wire.Grant) (piece wire.Piece) {
		must(wire.Send(builder, g.Append(nil), time.Minute))
		must(builder.SetReadDeadline(time.Now().Add(30 * time.Second)))
		body, err := in.Expect(wire.KindPiece)
		must(err)
		must(piece.Decode(body))
		return piece
	}
}

func TestEachGrantGetsItsAnswer(t *testing.T) {
	span := func(first, end uint64) ids.Set { return ids.Set{{First: first, End: end}} }
	grant := granter(t)
	for _, c := range []struct {
		name   string
		grant  wire.Grant
		answer wire.Answer
		gone   ids.Set
	}{
		{"up to the run's end", wire.Grant{Fill: 2, Events: span(70, 80)}, wire.Sent, nil},
		{"past the run's end", wire.Grant{Fill: 2, Events: span(70, 81)}, wire.NotYet, nil},
		{"a later part past the end", wire.Grant{Fill: 2, Events: append(span(70, 75), span(90, 95)...)}, wire.NotYet, nil},
		{"not marked yet", wire.Grant{Fill: 3, Events: span(90, 101)}, wire.NotYet, nil},
		{"a run that is over", wire.Grant{Fill: 1, Events: span(0, 10)}, wire.Deposed, nil},
		{"a run not heard of", wire.Grant{Fill: 4, Events: span(0, 10)}, wire.NotYet, nil},
		{"released by the grant itself", wire.Grant{Fill: 2, Term: 1, Events: span(5, 15), Release: wire.NewRelease(9, span(0, 10), span(20, 30))}, wire.Released, span(0, 10)},
		{"given up", wire.Grant{Fill: 2, Events: span(5, 25)}, wire.GivenUp, span(20, 25)},
		{"released by a new dispatcher", wire.Grant{Fill: 2, Term: 2, Events: span(10, 15), Release: wire.NewRelease(1, span(0, 12), nil)}, wire.Released, span(0, 12)},
		{"released in the next run", wire.Grant{Fill: 3, Term: 2, Events: span(0, 15), Release: wire.NewRelease(1, span(0, 5), nil)}, wire.Released, span(0, 5)},
		{"given up after its release", wire.Grant{Fill: 3, Term: 2, Events: span(0, 5), Release: wire.NewRelease(2, nil, span(0, 5))}, wire.Released, span(0, 5)},
	} {
		if piece := grant(c.grant); piece.Answer != c.answer || !slices.Equal(piece.Gone, c.gone) {
			t.Errorf("%s: the answer is %d, with %v gone; want %d, with %v", c.name, piece.Answer, piece.Gone, c.answer, c.gone)
		}
	}
}
