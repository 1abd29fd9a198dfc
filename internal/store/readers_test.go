package store_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
)

// slowLink takes 10 µs for each byte that it brings.
type slowLink struct{ net.Conn }

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 8<<10)])
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

func TestASlowReplyIsHeardOut(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, 2)
	id, stores := put(t, c, segment.Archive, 7) // 4 s on the link
	config := c.UserConfig()
	config.Dial = func(ctx context.Context, n site.Node) (net.Conn, error) {
		conn, err := c.UserConfig().Dial(ctx, n)
		return slowLink{conn}, err
	}
	user := storeclient.New(config)
	defer user.Close()
	if got, err := scan(user, id, stores[:1], nil); err != nil || len(got) != 21 {
		t.Errorf("read %d events: %v", len(got), err)
	}
}

func TestStalledReadersHoldUpNoOther(t *testing.T) {
	c := storetest.Start(t, 2)
	id, stores := put(t, c, segment.Archive, 7)
	var stalling sync.WaitGroup
	for range 32 {
		conn, err := c.UserConfig().Dial(t.Context(), c.Nodes[0])
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		stalling.Go(func() {
			for range 64 { // more than the sockets hold
				if err := (&storewire.Conn{Stream: conn}).SendRequest(storewire.Request{Op: storewire.Read, Segment: id, Length: int(id.Bytes)}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	stalling.Wait()
	time.Sleep(2 * time.Second) // for their sockets to fill
	user := storeclient.New(c.UserConfig())
	defer user.Close()
	if got, err := scan(user, id, []string{c.Nodes[0].Name()}, nil); err != nil || len(got) != 21 {
		t.Errorf("read %d events from one of %v: %v", len(got), stores, err)
	}
}
