package store_test

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
)

// fakeLedger gives each store the orders that a test sets, and keeps its requests.
type fakeLedger struct {
	mu       sync.Mutex
	orders   [3]nodeapi.StoreOrders
	requests [3][]nodeapi.StoreSync
}

func (l *fakeLedger) join(c *store.Config) { c.Ledger = l }

func (l *fakeLedger) StoreSync(_ context.Context, r nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := r.Node.Index
	l.requests[i] = append(l.requests[i], r)
	orders := l.orders[i]
	l.orders[i].Copy = nil
	if orders.Ledger == "" {
		orders.Ledger = "first"
	}
	return orders, nil
}

func (l *fakeLedger) order(i int, orders nodeapi.StoreOrders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.orders[i], l.requests[i] = orders, nil
}

func (l *fakeLedger) since(i int) []nodeapi.StoreSync {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.requests[i])
}

func (l *fakeLedger) last(i int) (r nodeapi.StoreSync) {
	if all := l.since(i); len(all) > 0 {
		r = all[len(all)-1]
	}
	return r
}

// await returns the first request of store i, since its last orders, that is wanted.
func (l *fakeLedger) await(t *testing.T, i int, what string, wanted func(nodeapi.StoreSync) bool) nodeapi.StoreSync {
	t.Helper()
	eventually(t, what, func() bool { return slices.ContainsFunc(l.since(i), wanted) })
	all := l.since(i)
	return all[slices.IndexFunc(all, wanted)]
}

func offers(r nodeapi.StoreSync) bool  { return len(r.Offers) > 0 }
func damage(r nodeapi.StoreSync) bool  { return len(r.Damaged) > 0 }
func failure(r nodeapi.StoreSync) bool { return len(r.Failed) > 0 }
func listing(r nodeapi.StoreSync) bool { return r.Inventory != nil }

func copyOrder(id segment.ID, from ...site.Node) nodeapi.StoreOrders {
	return nodeapi.StoreOrders{Copy: []model.CopyOrder{{Segment: id, From: from}}}
}

// twoCopies starts three stores, with one segment on the first two.
func twoCopies(t *testing.T, kind segment.Kind) (c *storetest.Cluster, ledger *fakeLedger, id segment.ID, file []byte) {
	t.Parallel()
	ledger = new(fakeLedger)
	c = storetest.Start(t, 3, ledger.join)
	client := c.Client()
	client.SetStores(c.Nodes[:2])
	id, _, err := client.Put(t.Context(), kind, 42, parcels(60))
	if err == nil {
		file, err = os.ReadFile(c.Path(0, id))
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, ledger, id, file
}

func holds(t *testing.T, path string, want []byte) {
	t.Helper()
	eventually(t, path+" is intact", func() bool {
		got, err := os.ReadFile(path)
		return err == nil && bytes.Equal(got, want)
	})
}

func TestCopyIsOfferedAsTheOriginalIsAndAgainAfterARestart(t *testing.T) {
	c, ledger, id, file := twoCopies(t, segment.Buffer)
	original := ledger.await(t, 0, "the segment is offered", offers).Offers
	if p := original[0].Parts; len(p) != 6 || !reflect.DeepEqual(p[5], model.Part{Fill: 7, Block: 5, IDs: ids.Set{{First: 5000, End: 6000}}}) {
		t.Fatalf("offered %+v", original)
	}
	c.Stop(0)
	ledger.order(2, copyOrder(id, c.Nodes[:2]...))
	copied := ledger.await(t, 2, "the copy is offered", offers).Offers
	holds(t, c.Path(2, id), file)
	ledger.order(0, nodeapi.StoreOrders{Inventory: 1, Round: 1})
	c.Restart(0)
	again := ledger.await(t, 0, "the round is finished", func(r nodeapi.StoreSync) bool { return r.Offered == 1 })
	unverified := []nodeapi.Offer{{Segment: id, Parts: original[0].Parts}}
	if !reflect.DeepEqual(copied, original) || !reflect.DeepEqual(again.Offers, unverified) || again.Room.UsedBytes != id.Bytes {
		t.Errorf("offered %+v, then %+v", copied, again)
	}
}

func TestScrubFindsDamageAndTwoBadCopiesMendEachOther(t *testing.T) {
	c, ledger, id, file := twoCopies(t, segment.Archive)
	flip(t, c.Path(0, id), 3, 500, 2_500_000, id.Bytes-1)
	flip(t, c.Path(1, id), 900, 30_000, id.Bytes-1)
	for i := range 2 {
		ledger.order(i, nodeapi.StoreOrders{Scrub: 5})
		if r := ledger.await(t, i, "the scrub ends", func(r nodeapi.StoreSync) bool { return r.Scrubbed == 5 }); !damage(r) || offers(r) {
			t.Fatalf("after the scrub: %+v", r)
		}
	}
	for i := range 2 {
		ledger.order(i, copyOrder(id, c.Nodes[1-i]))
		ledger.await(t, i, "the mended copy is offered", offers)
		holds(t, c.Path(i, id), file)
		eventually(t, "the repair is counted", func() bool { return c.Metrics(i).Counter("repaired_segments").Value() == 1 })
	}
}

func TestReaderMakesAStoreCheckItsCopy(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Result)
	flip(t, c.Path(0, id), 1000)
	if got, err := scan(c.Client(), id, []string{"store-0", "store-1"}, nil); err != nil || len(got) != 180 {
		t.Fatalf("read %d events: %v", len(got), err)
	}
	if ledger.await(t, 0, "the damage is reported", damage); damage(ledger.last(1)) {
		t.Error("the good copy was reported too")
	}
}

func TestUnmendableOnlyWhenEveryCopyAnswered(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Archive)
	flip(t, c.Path(0, id), 1000)
	flip(t, c.Path(1, id), 1000)
	for _, unmendable := range []bool{true, false} {
		ledger.order(2, copyOrder(id, c.Nodes[:2]...))
		if r := ledger.await(t, 2, "the copy fails", failure); r.Failed[0].Unmendable != unmendable || len(c.Sealed(2)) > 0 {
			t.Fatalf("got %+v", r.Failed)
		}
		c.Stop(1)
	}
}

func TestAnUnmendableSegmentNamesItsSpoiledEvents(t *testing.T) {
	for _, kind := range []segment.Kind{segment.Buffer, segment.Archive} {
		t.Run(kind.String(), func(t *testing.T) {
			c, ledger, id, file := twoCopies(t, kind)
			first := segmenttest.Parcel(0, 3, eventBytes)
			for store := range 2 {
				flip(t, c.Path(store, id), segment.HeaderBytes+segment.HeadBytes+1)
			}
			flip(t, c.Path(0, id), id.Bytes/2) // the other copy has this record
			ledger.order(0, copyOrder(id, c.Nodes[1]))
			found := ledger.await(t, 0, "the copy fails", failure).Failed[0].Salvage
			if found == nil || len(found.Spoiled) != 1 || !slices.Equal(found.Spoiled[0].IDs, ids.Of(ids.One(first.Events[0].ID))) || found.Spoiled[0].Fill != first.Sheet.Fill {
				t.Fatalf("it can salvage %+v", found)
			}
			for store := range 2 {
				flip(t, c.Path(store, id), int64(len(file))-1)
			}
			ledger.order(2, copyOrder(id, c.Nodes[:2]...))
			if f := ledger.await(t, 2, "the copy fails", failure).Failed[0]; !f.Unmendable || f.Salvage != nil {
				t.Errorf("with no index it reports %+v", f)
			}
		})
	}
}

// A builder's death leaves two lone segments. If both are damaged, neither can mend the other.
func TestIntactParcelsOfAnUnclaimedDamagedSegmentAreOffered(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Buffer)
	flip(t, c.Path(0, id), 1000)
	ledger.order(0, nodeapi.StoreOrders{Scrub: 1})
	r := ledger.await(t, 0, "the rest is offered", func(r nodeapi.StoreSync) bool { return offers(r) && damage(r) })
	rest := r.Offers[0]
	if got, err := scan(c.Client(), rest.Segment, []string{"store-0"}, nil); err != nil || len(got) != 177 ||
		rest.Segment.Name == id.Name || rest.Parts[0].IDs.Span() != (ids.Range{First: 100, End: 1000}) || len(c.Sealed(0)) != 2 {
		t.Errorf("offered %+v, with %d events: %v", rest, len(got), err)
	}
}

func TestInventorySaysOnlyWhatIsThere(t *testing.T) {
	c, ledger, id, file := twoCopies(t, segment.Archive)
	for i, lose := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 5000) }} {
		c.Stop(i)
		if err := lose(c.Path(i, id)); err != nil {
			t.Fatal(err)
		}
		ledger.order(i, nodeapi.StoreOrders{Inventory: 1})
		c.Restart(i)
		if r := ledger.await(t, i, "the inventory comes", listing); len(r.Inventory.Segments) != i || len(r.Damaged) != i || offers(r) {
			t.Fatalf("store %d says %+v", i, r)
		}
		ledger.order(i, copyOrder(id, c.Nodes[1-i]))
		ledger.await(t, i, "the copy is offered", offers)
		holds(t, c.Path(i, id), file)
	}
}

func TestStoreObeysOnlyItsFirstLedger(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Archive)
	ledger.await(t, 0, "the ledger is recorded", func(r nodeapi.StoreSync) bool { return r.Ledger == "first" })
	c.Stop(0)
	ledger.order(0, nodeapi.StoreOrders{Ledger: "second", Delete: []segment.ID{id}})
	c.Restart(0)
	if r := ledger.await(t, 0, "it calls again", func(r nodeapi.StoreSync) bool { return r.Seq >= 3 }); r.Ledger != "first" || len(c.Sealed(0)) != 1 {
		t.Fatalf("it now has ledger %q and segments %v", r.Ledger, c.Sealed(0))
	}
	ledger.order(0, nodeapi.StoreOrders{Delete: []segment.ID{id}})
	if ledger.await(t, 0, "it deletes", func(r nodeapi.StoreSync) bool { return len(r.Deleted) == 1 }); len(c.Sealed(0)) != 0 {
		t.Errorf("it still has %v", c.Sealed(0))
	}
}

func TestRoundWaitsForAnOpenSegment(t *testing.T) {
	t.Parallel()
	ledger := new(fakeLedger)
	c := storetest.Start(t, 2, ledger.join)
	w := c.Client().NewWriter(time.Hour)
	write(t, w, 0, 3)
	ledger.order(0, nodeapi.StoreOrders{Round: 1})
	eventually(t, "the store has had the order for a while", func() bool { return len(ledger.since(0)) >= 3 })
	early := ledger.last(0)
	w.Close()
	if r := ledger.await(t, 0, "the round ends", func(r nodeapi.StoreSync) bool { return r.Offered == 1 }); early.Offered != 0 || !offers(r) {
		t.Errorf("said %+v, then %+v", early, r)
	}
}

func TestOnlyACopyThatUnblocksClaimsPassesTheBuffersLimit(t *testing.T) {
	t.Parallel()
	ledger := new(fakeLedger)
	c := storetest.Start(t, 3, ledger.join, func(c *store.Config) {
		if c.Node.Index == 2 {
			c.BufferBytes = 1 << 20
		}
	})
	client := c.Client()
	client.SetStores(c.Nodes[:2])
	id, _, err := client.Put(t.Context(), segment.Buffer, 42, parcels(60))
	if err != nil {
		t.Fatal(err)
	}
	ledger.order(2, copyOrder(id, c.Nodes[:2]...))
	ledger.await(t, 2, "the copy finds no room", failure)
	eventually(t, "the failure is answered", func() bool { return !failure(ledger.last(2)) })
	ledger.order(2, nodeapi.StoreOrders{Copy: []model.CopyOrder{{Segment: id, From: c.Nodes[:2], Unblocks: true}}})
	if room := ledger.await(t, 2, "the copy is offered", offers).Room; room.UsedBytes <= room.BufferBytes || !room.Full {
		t.Errorf("the room is %+v", room)
	}
}

// The ledger may let it be switched off, so no segment may begin, even one that was opened before.
func TestARetiredStoreBeginsNoSegment(t *testing.T) {
	t.Parallel()
	ledger := new(fakeLedger)
	c := storetest.Start(t, 1, ledger.join)
	open := func(op storewire.Op, kind segment.Kind) (*storewire.Conn, error) {
		socket, err := c.Config().Dial(t.Context(), c.Nodes[0])
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		conn := &storewire.Conn{Stream: socket}
		if err := conn.SendRequest(storewire.Request{Op: op, Segment: segment.ID{Kind: kind, Name: 1}, Life: time.Hour}); err != nil {
			t.Fatal(err)
		}
		_, err = conn.Reply()
		return conn, err
	}
	early, err := open(storewire.Append, segment.Buffer)
	if err != nil {
		t.Fatal(err)
	}
	ledger.order(0, nodeapi.StoreOrders{Retired: true})
	ledger.await(t, 0, "it refuses writes", func(r nodeapi.StoreSync) bool { return r.Refusing })
	if _, err := early.Stream.Write(segment.AppendParcel(nil, segmenttest.Parcel(0, 0, 0))); err != nil {
		t.Fatal(err)
	}
	if reply, err := early.Reply(); err == nil {
		t.Errorf("a first parcel is acknowledged: %+v", reply)
	}
	for op, kind := range map[storewire.Op]segment.Kind{storewire.Append: segment.Buffer, storewire.Put: segment.Result} {
		if _, err := open(op, kind); err == nil {
			t.Errorf("it opens a %v segment", kind)
		}
	}
}

func TestAWholeSegmentIsNeverPutOnOneRack(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, storetest.Racks+1)
	client := c.Client()
	client.SetStores([]site.Node{c.Nodes[0], c.Nodes[storetest.Racks]})
	if _, stores, err := client.Put(t.Context(), segment.Result, 1, parcels(1)); err == nil {
		t.Errorf("it is on %v", stores)
	}
}

func TestASegmentWhoseFilesHaveAllVanishedIsUnmendable(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Archive)
	for i := range 2 {
		if err := os.Remove(c.Path(i, id)); err != nil {
			t.Fatal(err)
		}
	}
	for i, from := range [][]site.Node{c.Nodes[1:2], nil} {
		ledger.order(i, copyOrder(id, from...))
		if r := ledger.await(t, i, "the copy fails", failure); !r.Failed[0].Unmendable {
			t.Errorf("store %d reports %+v", i, r.Failed)
		}
	}
}

func TestAStoreStripsAnArchiveThatOnlyOthersHold(t *testing.T) {
	c, ledger, id, _ := twoCopies(t, segment.Archive)
	ledger.order(2, nodeapi.StoreOrders{Copy: []model.CopyOrder{{Segment: id, From: c.Nodes[:2], StripAs: 43}}})
	if made := ledger.await(t, 2, "an offer", offers).Offers[0].Segment; made.Name != 43 || made.Bytes >= id.Bytes {
		t.Errorf("%v became %v", id, made)
	}
}
