package control

import (
	"context"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestARevocationIsConfirmedOnlyOnceTheStoresHaveIt(t *testing.T) {
	c, ada := newCluster(t), userapi.Revocation{User: "ada", Revoked: true}
	stores := c.site.Of(site.Store)
	list := func() *model.Revocations {
		for {
			if list := must(c.node.Revoked(t.Context())); list != nil && len(list.Revoked) > 0 {
				return &list.Revocations
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	done := make(chan error, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { _, err := c.operator.Revoke(ctx, ada); done <- err }()
	heeds := list().RevokedAt
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: stores[0], Heeds: heeds}))
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: stores[1]}))
	select {
	case err := <-done:
		t.Fatalf("while a store has the old list, the command gives %v", err)
	case <-time.After(2 * time.Second):
	}
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: stores[1], Heeds: heeds}))
	c.want(<-done, nil)
}

func TestAStoreWithAnOldListIsAwaitedUntilItsTrustHasRunOut(t *testing.T) {
	d := newDoor(t)
	began, stores := d.now, d.site.Of(site.Store)
	want := func(at time.Duration, names ...string) {
		t.Helper()
		if got := d.lists.behind(2, d.lg.Members(), began, began.Add(at)); !slices.Equal(got, names) {
			t.Errorf("after %v, %v are awaited, want %v", at, got, names)
		}
	}
	for _, n := range stores[3:] {
		d.admit(d.lg, &nodeapi.Heartbeat{Node: n, Heeds: 2}, began)
	}
	// Store 0 is never heard, store 1 is cut off, and store 2 gets no replies.
	d.admit(d.lg, &nodeapi.Heartbeat{Node: stores[1], Heeds: 1}, began.Add(10*time.Second))
	want(20*time.Second, "store-0", "store-1", "store-2")
	d.admit(d.lg, &nodeapi.Heartbeat{Node: stores[2], Heeds: 1}, began.Add(30*time.Second))
	want(31*time.Second, "store-1", "store-2")
	want(41*time.Second, "store-2")
	want(51 * time.Second)
}
