package store_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// Store 0 is in each case not the store that the writer means, and stores 1 and 2 are.
func TestAStoreRefusesWritesThatAreMeantForAnother(t *testing.T) {
	for name, change := range map[string]func(*store.Config){
		"number": func(c *store.Config) { c.Node.Index = 9 },
		"rack":   func(c *store.Config) { c.Node.Rack = 1 },
		"ledger": func(c *store.Config) {
			file, err := c.FS.Create("ledger-theirs")
			if err != nil || file.Close() != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := storetest.Start(t, 3, memoryDisks(new([]*disktest.Memory)), func(c *store.Config) {
				if c.Node.Index == 0 {
					change(c)
				}
			})
			client := c.Client()
			client.SetLedger("ours")
			client.SetStores(c.Nodes[:2])
			w := client.NewWriter(time.Hour)
			done := w.Write(segmenttest.Parcel(0, 1, eventBytes))
			if _, stores, err := client.Put(t.Context(), segment.Archive, 1, parcels(1)); !errors.Is(err, storewire.Misdirected) {
				t.Errorf("an archive is on %v: %v", stores, err)
			}
			client.SetStores(c.Nodes)
			confirmed(t, done)
			w.Close()
			if c.Stop(0); len(c.Sealed(0)) > 0 {
				t.Errorf("it took %v", c.Sealed(0))
			}
		})
	}
}

func TestAReaderLooksUpAStoreThatItDoesNotKnow(t *testing.T) {
	c := storetest.Start(t, 2)
	id, stores := put(t, c, segment.Archive, 1)
	config := c.UserConfig()
	config.Stores = []site.Node{}
	reader := storeclient.New(config)
	defer reader.Close()
	reader.SetLookUp(func(context.Context) error { reader.Know(c.Nodes); return nil })
	if got, err := scan(reader, id, stores, nil); err != nil || len(got) == 0 {
		t.Errorf("it reads %v: %v", got, err)
	}
}

func TestAReaderFindsStoresAtWhoseOldAddressesOthersAnswer(t *testing.T) {
	c := storetest.Start(t, 3)
	id, stores := put(t, c, segment.Archive, 1)
	config := c.UserConfig()
	empty := c.Nodes[slices.IndexFunc(c.Nodes, func(n site.Node) bool { return !slices.Contains(stores, n.Name()) })]
	dial := config.Dial
	config.Stores = slices.Clone(c.Nodes)
	for i := range config.Stores {
		config.Stores[i].Host = "old"
	}
	config.Dial = func(ctx context.Context, store site.Node) (net.Conn, error) {
		if store.Host == "old" {
			store = empty
		}
		return dial(ctx, store)
	}
	reader := storeclient.New(config)
	defer reader.Close()
	reader.SetLookUp(func(context.Context) error { reader.Know(c.Nodes); return nil })
	if got, err := scan(reader, id, stores, nil); err != nil || len(got) == 0 {
		t.Errorf("it reads %v: %v", got, err)
	}
}
