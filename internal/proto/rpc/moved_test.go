package rpc

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestCallerFindsALeaderThatMovedWhicheverSiteFileItHas(t *testing.T) {
	dir := t.TempDir()
	if err := credentials.Create(dir); err != nil {
		t.Fatal(err)
	}
	creds, err := credentials.Load(dir, credentials.Node)
	if err != nil {
		t.Fatal(err)
	}
	member := func(index int, handle http.HandlerFunc) site.Node {
		l, err := link.ListenTLS("127.0.0.1:0", creds.ServerTLS())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		go func() { _ = http.Serve(l, handle) }()
		return site.Node{Role: site.Control, Index: index, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port - 1}
	}
	pointTo := func(leader site.Node) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(LeaderHeader, leader.Name())
			w.Header().Set(LeaderAddressHeader, leader.TLSAddr())
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(ErrNotLeader)
		}
	}
	before := member(2, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	after := member(2, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"leader":"control-2"}`) })
	stale, restarted := member(0, pointTo(before)), member(1, pointTo(after))
	for _, listed := range []site.Node{before, after} {
		c := NewClient(&site.Site{Nodes: []site.Node{stale, restarted, listed}}, creds, site.Node{})
		if status, err := Do(t.Context(), c, Call[None, model.Status]{Path: "/v1/status"}, None{}, 0); err != nil || status.Leader != "control-2" {
			t.Errorf("with the leader listed at %s: %v", listed.TLSAddr(), err)
		}
		c.Close()
	}
}
