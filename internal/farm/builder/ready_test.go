package builder

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAnOldConnectionThatEndsLateLeavesTheBuilderReady(t *testing.T) {
	key := make([]byte, 32)
	listener, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	host := site.Node{Role: site.Readout, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}
	env := node.Env{
		Site: &site.Site{Nodes: []site.Node{host}}, Node: site.Node{Role: site.Farm, Host: "127.0.0.1"},
		Credentials: &credentials.Set{DataKey: key}, Metrics: telemetry.NewSet(), Log: slog.Default(),
	}
	b := &Builder{Env: env, readouts: env.Site.Nodes, fetcher: fetch.New(env), start: time.Now()}
	b.limits.Timing = timing.For(1, 2*time.Second)
	b.session = &Session{timing: b.limits.Timing}
	b.writer = storeclient.New(storeclient.Config{Metrics: env.Metrics}).NewWriter(time.Second)
	defer b.writer.Close()

	// connect returns once the builder has offered credit on a new connection. The first function that it
	// returns hangs up, and the second ends whatever that connection has left running.
	connect := func() (hangUp, end func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var serving, attempts sync.WaitGroup
		serving.Go(func() { b.workFor(ctx, host, &attempts) })
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if err := wire.Send(conn, append(wire.JSON(wire.KindGreeting, host), wire.JSON(wire.KindSetup, wire.Setup{Skipped: []int{0}})...), time.Minute); err != nil {
			t.Fatal(err)
		}
		for in, kind := wire.NewReader(conn), wire.KindHello; kind != wire.KindReport; {
			if kind, _, err = in.Next(); err != nil {
				t.Fatal(err)
			}
		}
		return func() { _ = conn.Close(); serving.Wait() }, func() { cancel(); attempts.Wait() }
	}
	hangUpOld, endOld := connect()
	hangUpOld()
	if b.Ready() {
		t.Error("the builder is ready with no dispatcher")
	}
	hangUp, end := connect()
	if endOld(); !b.Ready() {
		t.Error("the end of the old connection made the builder not ready")
	}
	hangUp()
	end()
}
