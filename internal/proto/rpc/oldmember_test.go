package rpc

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// callNew makes a call that old programs lack, to members that answer as the handlers do.
func callNew(t *testing.T, members ...http.HandlerFunc) error {
	dir, s := t.TempDir(), &site.Site{}
	if err := credentials.Create(dir); err != nil {
		t.Fatal(err)
	}
	creds, err := credentials.Load(dir, credentials.Node)
	if err != nil {
		t.Fatal(err)
	}
	for i, handle := range members {
		l, err := link.ListenTLS("127.0.0.1:0", creds.ServerTLS())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		go func() { _ = http.Serve(l, handle) }()
		s.Nodes = append(s.Nodes, site.Node{Role: site.Control, Index: i, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port - 1})
	}
	c := NewClient(s, creds, site.Node{})
	defer c.Close()
	return Tell(t.Context(), c, Call[None, None]{Path: "/v1/new"}, None{})
}

func TestAnOldFollowersRefusalDoesNotEndACall(t *testing.T) {
	refuses := func(refusal *Error) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(refusal.HTTPStatus())
			_ = json.NewEncoder(w).Encode(refusal)
		}
	}
	leads, follows := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }, refuses(ErrNotLeader)
	old := func(handle http.HandlerFunc) http.HandlerFunc {
		mux := http.NewServeMux()
		mux.Handle("/v1/status", handle)
		return mux.ServeHTTP
	}
	var calls atomic.Int32
	leadsSoon := func(w http.ResponseWriter, r *http.Request) {
		map[bool]http.HandlerFunc{false: follows, true: leads}[calls.Add(1) > 3](w, r)
	}
	if err := callNew(t, old(follows), follows, leadsSoon); err != nil {
		t.Errorf("beside an old follower: %v", err)
	}
	if err := callNew(t, refuses(ErrForbidden), follows, leads); err != nil {
		t.Errorf("beside a follower that does not know the caller's role: %v", err)
	}
	if err := callNew(t, old(follows), old(leads), old(follows)); !errors.Is(err, ErrNoSuchCall) {
		t.Errorf("with an old leader: %v", err)
	}
}
