package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestCopiesWithBadSectorsMendEachOther(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EUCLEAN, syscall.EBADMSG} {
		t.Run(fmt.Sprint(int(cause)), func(t *testing.T) {
			t.Parallel()
			var disks []*disktest.Memory
			ledger := new(fakeLedger)
			c := storetest.Start(t, 2, ledger.join, memoryDisks(&disks))
			id, _ := put(t, c, segment.Archive, 60)
			for i := range 2 {
				disks[i].Spoil(segfiles.Path(id), int64(100_000+200_000*i), cause)
				ledger.order(i, nodeapi.StoreOrders{Scrub: 5})
				if r := ledger.await(t, i, "the scrub ends", func(r nodeapi.StoreSync) bool { return r.Scrubbed == 5 }); !damage(r) {
					t.Fatalf("after the scrub: %+v", r)
				}
				eventually(t, "the damage shows", func() bool { return c.Metrics(i).Gauge("disk_damage").Value() == 1 })
			}
			ledger.order(0, copyOrder(id, c.Nodes[1]))
			ledger.await(t, 0, "the mended copy is offered", offers)
			if got, err := scan(c.Client(), id, []string{"store-0"}, nil); err != nil || len(got) != 180 {
				t.Errorf("read %d events: %v", len(got), err)
			}
		})
	}
}

func TestStoreWithAFullDiskSaysSoUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	var disks []*disktest.Memory
	c := storetest.Start(t, 1, memoryDisks(&disks))
	for _, step := range []struct {
		free          int64
		filling, full float64
	}{{1 << 30, 1, 0}, {200 << 20, 0, 1}, {1 << 39, 0, 0}} {
		disks[0].SetFree(step.free)
		eventually(t, fmt.Sprintf("%+v shows", step), func() bool {
			gauges := c.Metrics(0).Snapshot().Gauges
			return gauges["disk_filling"] == step.filling && gauges["disk_full"] == step.full &&
				gauges["disk_free_bytes"] == float64(max(0, step.free-256<<20))
		})
	}
}

// A link to itself cannot be opened, as a damaged inode cannot.
func TestCopyThatCannotBeOpenedIsReplaced(t *testing.T) {
	c, ledger, id, file := twoCopies(t, segment.Archive)
	path := c.Path(0, id)
	if os.Remove(path) != nil || os.Symlink(filepath.Base(path), path) != nil {
		t.Fatal("cannot spoil the file")
	}
	ledger.order(0, nodeapi.StoreOrders{Scrub: 1})
	ledger.await(t, 0, "the damage is reported", damage)
	ledger.order(0, copyOrder(id, c.Nodes[1]))
	holds(t, path, file)
}

// guarded is a disk whose files cannot be opened while it denies that.
type guarded struct {
	disk.FS
	denies *atomic.Bool
}

func (g guarded) Open(path string, from disk.Source) (disk.File, error) {
	if g.denies.Load() {
		return nil, &os.PathError{Op: "open", Path: path, Err: syscall.EACCES}
	}
	return g.FS.Open(path, from)
}

func TestAFileThatMayNotBeReadIsReportedAsThatAndNotAsDamage(t *testing.T) {
	t.Parallel()
	ledger, denies := new(fakeLedger), new(atomic.Bool)
	c := storetest.Start(t, 2, ledger.join, func(c *store.Config) { c.FS = guarded{disktest.New(), denies} })
	put(t, c, segment.Archive, 60)
	denies.Store(true)
	ledger.order(0, nodeapi.StoreOrders{Scrub: 5})
	eventually(t, "the cause shows", func() bool { return c.Metrics(0).Gauge("disk_denied").Value() == 1 })
	denies.Store(false)
	ledger.await(t, 0, "the scrub ends", func(r nodeapi.StoreSync) bool { return r.Scrubbed == 5 })
	eventually(t, "the cause ends", func() bool { return c.Metrics(0).Gauge("disk_denied").Value() == 0 })
	if damaged := c.Metrics(0).Counter("damaged_segments").Value(); damaged != 0 {
		t.Errorf("%d segments count as damaged", damaged)
	}
}

func TestAStoreWhoseDiskHangsSaysSoUntilItAnswers(t *testing.T) {
	t.Parallel()
	var disks []*disktest.Memory
	ledger, thaw := new(fakeLedger), make(chan struct{})
	c := storetest.Start(t, 2, ledger.join, memoryDisks(&disks))
	ledger.await(t, 0, "the store knows its ledger", func(r nodeapi.StoreSync) bool { return r.Ledger != "" })
	disks[0].SetHook(func(disktest.Op) error { <-thaw; return nil })
	ledger.order(0, nodeapi.StoreOrders{WriteManifest: &nodeapi.Manifest{Name: 1, Text: []byte("text")}})
	func() {
		defer close(thaw)
		eventually(t, "the hang shows", func() bool { return c.Metrics(0).Gauge("disk_hung").Value() == 1 })
	}()
	eventually(t, "the hang ends", func() bool { return c.Metrics(0).Gauge("disk_hung").Value() == 0 })
}

func TestResultsTakeAStoresReserveOnlyIfNoOtherPairHasRoom(t *testing.T) {
	t.Parallel()
	var disks []*disktest.Memory
	c := storetest.Start(t, 3, memoryDisks(&disks))
	client := c.Client()
	for full := range 2 {
		disks[full].SetFree(100 << 20)
		eventually(t, "the store is full", func() bool { return c.Metrics(full).Gauge("disk_full").Value() == 1 })
		for name := range uint64(20) {
			_, stores, err := client.Put(t.Context(), segment.Result, uint64(100*full)+name, parcels(1))
			if err != nil || !slices.Contains(stores, "store-2") || full == 0 && slices.Contains(stores, "store-0") {
				t.Fatalf("with %d full stores, a result went to %v: %v", full+1, stores, err)
			}
		}
	}
}

func TestAnArchiveWithBytesAppendedIsMended(t *testing.T) {
	t.Parallel()
	ledger := new(fakeLedger)
	c := storetest.Start(t, 2, ledger.join)
	id, _ := put(t, c, segment.Archive, 3)
	if err := os.Truncate(c.Path(0, id), id.Bytes+1); err != nil {
		t.Fatal(err)
	}
	for i := range 2 {
		ledger.order(i, nodeapi.StoreOrders{Scrub: 5})
		if r := ledger.await(t, i, "the scrub ends", func(r nodeapi.StoreSync) bool { return r.Scrubbed == 5 }); damage(r) != (i == 0) {
			t.Fatalf("after the scrub of store %d: %+v", i, r)
		}
	}
	ledger.order(0, copyOrder(id, c.Nodes[1]))
	eventually(t, "the file has its length", func() bool {
		info, err := os.Stat(c.Path(0, id))
		return err == nil && info.Size() == id.Bytes
	})
}

func TestOneErrorFromTheDiskHasEverySegmentVerified(t *testing.T) {
	t.Parallel()
	backgroundScrub := time.Now().Add(30 * time.Second)
	var disks []*disktest.Memory
	ledger := new(fakeLedger)
	c := storetest.Start(t, 2, ledger.join, memoryDisks(&disks))
	read, _ := put(t, c, segment.Archive, 60)
	unread, _ := put(t, c, segment.Result, 60)
	disks[0].Spoil(segfiles.Path(read), 100_000, syscall.EIO)
	disks[0].Spoil(segfiles.Path(unread), 100_000, syscall.EIO)
	if _, err := scan(c.Client(), read, []string{"store-0"}, nil); err == nil {
		t.Fatal("the bad sector was not met")
	}
	ledger.await(t, 0, "both are reported", func(r nodeapi.StoreSync) bool { return len(r.Damaged) == 2 })
	if time.Now().After(backgroundScrub) {
		t.Error("the second segment was not verified before the background scrub began")
	}
}

func TestAFileThatIsSetAsideKeepsItsBytes(t *testing.T) {
	c, ledger, id, file := twoCopies(t, segment.Archive)
	ledger.order(0, nodeapi.StoreOrders{Delete: []segment.ID{id}, SetAside: []segment.ID{id}})
	ledger.await(t, 0, "it is gone from the list", func(r nodeapi.StoreSync) bool { return len(r.Deleted) == 1 })
	holds(t, c.Path(0, id)+".damaged", file)
}
