package fetch

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestAReadoutThatFailsTheExerciseIsNotAskedAgain(t *testing.T) {
	key := []byte("the key of these tests")
	l, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	readout := site.Node{Role: site.Readout, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port, Boards: 1}
	s := &site.Site{Nodes: []site.Node{readout}, Config: sitefile.ConfigOf(scenario.Default())}
	f := New(node.Env{Site: s, Credentials: &credentials.Set{DataKey: key}, Log: slog.Default()})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer func() { cancel(); _ = l.Close(); running.Wait() }()
	running.Go(func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() { // it hangs up on every grant
			in := wire.NewReader(conn)
			_, _ = in.Expect(wire.KindHello)
			_, _ = conn.Write(wire.JSON(wire.KindGreeting, site.Node{Role: site.Readout}))
			_, _ = in.Expect(wire.KindGrant)
			_ = conn.Close()
		}
	})
	running.Go(func() { f.Run(ctx) })
	for !f.Connected(nil) {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatal("the link never came into use")
		}
	}
}

func TestALinkCarriesAPieceOfPaddingBeforeItCountsAsUp(t *testing.T) {
	const readouts = 12
	r := startRig(t, readouts, ids.Range{}, nil)
	if got, want := r.padded.Load(), int64(readouts*r.PieceBytes()); got != want {
		t.Errorf("%d bytes of padding, want %d", got, want)
	}
	r.change(func() {
		if r.window.taken != 0 {
			t.Errorf("the padding still holds %d bytes of the window", r.window.taken)
		}
	})
}

func TestALinkThatHasStalledIsUnreachedUntilItCarriesAPieceAgain(t *testing.T) {
	r := startRig(t, 2, ids.Range{}, nil)
	r.dropsPieces.Store(true)
	if r.fetchWhole(t.Context(), r.job(0, 100)) == nil {
		t.Fatal("a slice was built without its pieces")
	}
	padded := r.padded.Load()
	r.await("a link is tried again", func() bool { return r.padded.Load() > padded || r.Connected(nil) && r.hellos.Load() > 3 })
	if r.Connected(nil) {
		t.Error("links that carry no piece count as up")
	}
	var reading int
	if r.change(func() { reading = r.reading }); reading > 0 {
		t.Errorf("their trials hold %d bytes of the window that stage two reads through", reading)
	}
	r.dropsPieces.Store(false)
	r.recovers()
}
