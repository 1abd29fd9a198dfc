package rpc

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestCallerFindsAMemberThatMovedBeforeTheLeaderDied(t *testing.T) {
	dir := t.TempDir()
	if err := credentials.Create(dir); err != nil {
		t.Fatal(err)
	}
	creds, err := credentials.Load(dir, credentials.Node)
	if err != nil {
		t.Fatal(err)
	}
	var answers atomic.Int32
	member := func(index int, turn int32, news string) site.Node {
		l, err := link.ListenTLS("127.0.0.1:0", creds.ServerTLS())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			_ = http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if answers.Load() != turn {
					panic(http.ErrAbortHandler)
				}
				w.Header().Set(MembersHeader, news)
				_, _ = io.WriteString(w, "{}")
			}))
		}()
		return site.Node{Role: site.Control, Index: index, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port - 1}
	}
	before, after := member(1, -1, ""), member(1, 1, "")
	c := NewClient(&site.Site{Nodes: []site.Node{member(0, 0, "control-1="+after.TLSAddr()), before}}, creds, site.Node{})
	defer c.Close()
	for turn := range int32(2) {
		answers.Store(turn)
		if err := Tell(t.Context(), c, Call[None, None]{Path: "/v1/status"}, None{}); err != nil {
			t.Fatalf("leader %d: %v", turn, err)
		}
	}
}
