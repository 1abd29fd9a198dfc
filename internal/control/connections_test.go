package control

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// countingListener counts the connections that nodes make.
type countingListener struct {
	net.Listener
	accepted *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && conn.(*tls.Conn).ConnectionState().NegotiatedProtocol == rpc.NodeProtocol {
		l.accepted.Add(1)
	}
	return conn, err
}

func TestANodeKeepsOneConnectionToAMemberThoughItsCallsOverlapAndTimeOut(t *testing.T) {
	c := newCluster(t)
	farmNode := c.site.Of(site.Farm)[0]
	client := nodeapi.NewClient(c.site, must(credentials.Load(c.site.Credentials, credentials.Node)), farmNode)
	defer client.Close()
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			for range 5 { // there is no work, so the leader holds each call
				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Millisecond)
				_, _ = client.Lease(ctx, nodeapi.LeaseRequest{Node: farmNode.Name()})
				cancel()
			}
		})
	}
	calls.Wait()
	must(client.Heartbeat(t.Context(), nodeapi.Heartbeat{Node: farmNode}))
	if n := c.connections.Load(); n < 1 || n > 3 {
		t.Errorf("the node made %d connections to three members", n)
	}
}
