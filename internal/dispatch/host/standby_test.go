package host

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAHostSummonsABuilderThatStandsByOnItsConnectionAndDialsOnlyTheOthers(t *testing.T) {
	r, key := newHostedRig(t), []byte("the key of this test")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listener, err := link.Listen("127.0.0.1:0", key)
	r.must(err)
	s := &Server{
		Env: node.Env{Node: r.nodes()[firstHost], Metrics: telemetry.NewSet()}, node: r.machines[firstHost].Node, stepDue: pace.NewWakeUp(),
		outboxes: map[*dispatch.Builder]*wire.Outbox{}, standing: map[string]*link.Socket{},
	}
	go wire.Serve(ctx, listener, s.Node, slog.Default(), map[wire.Purpose]wire.Handler{wire.ForStandby: s.ServeStandby})
	await := func(what string, holds func(*Node) bool) {
		for held := false; !held; s.act(func(n *Node, _ time.Time) { held = holds(n) }) {
			if !pace.Sleep(ctx, time.Millisecond) {
				t.Fatalf("the builder never %s", what)
			}
		}
	}

	standing, other := site.Node{Role: site.Farm, Index: 50, Host: "127.0.0.1"}, site.Node{Role: site.Farm, Index: 51}
	conn, err := wire.Dial(ctx, standing, listener.Addr().(*net.TCPAddr).String(), key, wire.Hello{Purpose: wire.ForStandby, To: s.Node.Name()})
	r.must(err)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	await("stands by", func(*Node) bool { return len(s.standing) > 0 })
	if dialled := s.summonStanding([]site.Node{standing, other}); !slices.Equal(dialled, []site.Node{other}) {
		t.Errorf("it would dial %v", dialled)
	}
	if from, err := wire.ReadJSON[site.Node](wire.NewReader(conn), wire.KindSummons); err != nil || from != s.Node {
		t.Fatalf("the summons is from %v: %v", from, err)
	}
	r.must(wire.Send(conn, wire.JSON(wire.KindHello, wire.Hello{From: standing.Name(), SliceBytes: 1 << 20}), time.Minute))
	await("joins", func(n *Node) bool { return !n.lacksBuilder(standing.Name()) })
}
