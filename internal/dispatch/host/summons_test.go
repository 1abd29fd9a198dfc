package host

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestAHostThatStartsWhileControlIsDownDoesNotClaimToReachIt(t *testing.T) {
	r := newHostedRig(t)
	for _, m := range r.machines {
		m.deaf = true
		m.ControlSilent(time.Minute)
	}
	r.kill(secondHost)
	r.start(secondHost)
	r.machines[secondHost].deaf = true
	for range 10 * time.Second / dispatch.TickEvery {
		if r.run(dispatch.TickEvery); !r.machines[firstHost].Dispatching() {
			t.Fatalf("machines %v dispatch", r.dispatchers())
		}
	}
}

func TestANewDispatcherOfALargeFarmTakesItsOwnBuilderOnlyIfFewOthersCome(t *testing.T) {
	r := newHostedRig(t)
	n := r.machines[firstHost].Node
	n.Farm = farmOf(100)
	if n.Join(n.lead.began, n.Self.Name(), 1<<20) != nil {
		t.Error("it took its own builder at once")
	}
	if r.run(ownWaitsFor); n.Join(r.now, n.Self.Name(), 1<<20) == nil {
		t.Error("it never took its own builder")
	}
}

// The farm nodes' kernels take the connections, and the nodes never answer.
func TestAHungFarmIsSummonedGraduallyAndToItsLastNode(t *testing.T) {
	const rounds = 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	farm := make([]site.Node, rounds*summonsesAtOnce)
	for i := range farm {
		farm[i] = site.Node{Role: site.Farm, Index: 1000 + i, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}
	}
	env := node.Env{Credentials: &credentials.Set{DataKey: []byte("the key of this test")}, Log: slog.Default()}
	s, began := &Server{Env: env, node: newHostedRig(t).machines[firstHost].Node}, time.Now()
	go s.summonAll(ctx, farm)
	for range farm {
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	if took := time.Since(began); took < (rounds-1)*longestSummons {
		t.Errorf("%d nodes were summoned within %v", len(farm), took)
	}
}
