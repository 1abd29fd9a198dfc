package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

const (
	eventBytes = 20_000
	// stuck is how long a test waits before it calls something a hang.
	stuck = time.Minute
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > stuck {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func confirmed(t testing.TB, done <-chan error) {
	t.Helper()
	select {
	case err := <-done:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(stuck):
		t.Fatal("a parcel was never confirmed")
	}
}

func write(t *testing.T, w *storeclient.Writer, from, to uint64) {
	t.Helper()
	var pending []<-chan error
	for n := from; n < to; n++ {
		pending = append(pending, w.Write(segmenttest.Parcel(n, int(n%4), eventBytes)))
	}
	for _, done := range pending {
		confirmed(t, done)
	}
}

// scan verifies the events of a segment, and returns their IDs.
func scan(client *storeclient.Client, id segment.ID, stores []string, want ids.Set) (got []uint64, err error) {
	err = client.Scan(context.Background(), id, stores, want, func(_ ids.Fill, e parcel.Stored) error {
		if got = append(got, e.ID); !bytes.Equal(e.Data, segmenttest.Event(e.ID, eventBytes)) {
			return fmt.Errorf("event %d has changed", e.ID)
		}
		return nil
	})
	return got, err
}

// onTwoRacks waits until each parcel below n can be read from sealed segments in two racks.
func onTwoRacks(t *testing.T, c *storetest.Cluster, n uint64) {
	t.Helper()
	client := c.Client()
	eventually(t, "every parcel is on two racks", func() bool {
		var racks [storetest.Racks]ids.Set
		for i, node := range c.Nodes {
			for _, id := range c.Sealed(i) {
				sheets, err := client.Sheets(t.Context(), id, []string{node.Name()})
				if _, damage := scan(client, id, []string{node.Name()}, nil); err != nil || damage != nil {
					return false
				}
				for _, sheet := range sheets {
					racks[node.Rack].Add(ids.One(segmenttest.Number(sheet)))
				}
			}
		}
		twice := racks[0].Intersect(racks[1])
		twice.AddSet(racks[0].Intersect(racks[2]))
		twice.AddSet(racks[1].Intersect(racks[2]))
		return twice.Covers(ids.Range{End: n})
	})
}

func memoryDisks(disks *[]*disktest.Memory) func(*store.Config) {
	return func(c *store.Config) {
		*disks = append(*disks, disktest.New())
		c.FS = (*disks)[c.Node.Index]
	}
}

func parcels(count uint64) func(func(*parcel.Parcel) error) error {
	return func(add func(*parcel.Parcel) error) (err error) {
		for n := uint64(0); n < count && err == nil; n++ {
			err = add(segmenttest.Parcel(n, 3, eventBytes))
		}
		return err
	}
}

func put(t *testing.T, c *storetest.Cluster, kind segment.Kind, count uint64) (segment.ID, []string) {
	t.Helper()
	id, stores, err := c.Client().Put(t.Context(), kind, 42, parcels(count))
	if err != nil {
		t.Fatal(err)
	}
	return id, stores
}

func flip(t *testing.T, path string, places ...int64) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, at := range places {
		data[at] ^= 1
	}
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestBothCopiesOfASegmentAreTheSame(t *testing.T) {
	c := storetest.Start(t, 2)
	w := c.Client().NewWriter(time.Hour)
	write(t, w, 0, 200)
	w.Close()
	onTwoRacks(t, c, 200)
	eventually(t, "the stores have a segment in common", func() bool {
		return slices.ContainsFunc(c.Sealed(0), func(id segment.ID) bool {
			a, errA := os.ReadFile(c.Path(0, id))
			b, errB := os.ReadFile(c.Path(1, id))
			return errA == nil && errB == nil && bytes.Equal(a, b)
		})
	})
	if err := <-w.Write(segmenttest.Parcel(0, 0, 0)); !errors.Is(err, storeclient.ErrClosed) {
		t.Errorf("a write after Close gave %v", err)
	}
}

// Rule 3: a builder that hangs cannot keep its parcels from being claimed.
func TestStoreSealsOnATimer(t *testing.T) {
	c := storetest.Start(t, 1)
	socket, err := c.Config().Dial(t.Context(), c.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	whole := segment.AppendParcel(nil, segmenttest.Parcel(0, 2, eventBytes))
	if _, err := socket.Write(slices.Concat(storewire.Request{Op: storewire.Append, Life: time.Millisecond}.Append(nil), whole, whole[:30_000])); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the whole parcel alone is sealed", func() bool {
		return slices.ContainsFunc(c.Sealed(0), func(id segment.ID) bool {
			got, err := scan(c.Client(), id, []string{"store-0"}, nil)
			return err == nil && slices.Equal(got, []uint64{0, 1})
		})
	})
}

func TestNothingIsConfirmedBeforeTheSecondSync(t *testing.T) {
	var disks []*disktest.Memory
	c := storetest.Start(t, 2, memoryDisks(&disks))
	syncing, resume := make(chan struct{}, 100), make(chan struct{})
	disks[1].SetHook(func(op disktest.Op) error {
		if op == disktest.Sync {
			syncing <- struct{}{}
			<-resume
		}
		return nil
	})
	w := c.Client().NewWriter(time.Hour)
	defer w.Close()
	done := w.Write(segmenttest.Parcel(0, 1, eventBytes))
	<-syncing
	select {
	case err := <-done:
		t.Errorf("with one copy, the parcel got %v", err)
		close(resume)
	case <-time.After(300 * time.Millisecond):
		close(resume)
		confirmed(t, done)
	}
}

// Field report 11: a full disk moves writes elsewhere, still answers, and comes back.
func TestFullDiskMovesWritesAndRecovers(t *testing.T) {
	var disks []*disktest.Memory
	ledger := new(fakeLedger)
	c := storetest.Start(t, 3, memoryDisks(&disks), ledger.join)
	client := c.Client()
	client.SetStores(c.Nodes[:2])
	archive, _, err := client.Put(t.Context(), segment.Archive, 1, parcels(1))
	if err != nil {
		t.Fatal(err)
	}
	w := client.NewWriter(time.Hour)
	write(t, w, 0, 10)
	disks[0].SetHook(func(op disktest.Op) error {
		if op == disktest.Write {
			return syscall.EFBIG
		}
		return nil
	})
	done := w.Write(segmenttest.Parcel(10, 1, eventBytes))
	eventually(t, "the ledger hears that the disk is full", func() bool { return ledger.last(0).Room.Full })
	client.SetStores(c.Nodes)
	confirmed(t, done)
	write(t, w, 11, 20)
	if _, stores := put(t, c, segment.Result, 1); slices.Contains(stores, "store-0") {
		t.Errorf("a result went to %v", stores)
	}
	if got, err := scan(client, archive, []string{"store-0"}, nil); err != nil || len(got) != 3 {
		t.Errorf("the full store served %v: %v", got, err)
	}
	disks[0].SetHook(nil)
	client.SetStores(c.Nodes[:2])
	c.Stop(2)
	write(t, w, 20, 30)
	c.Restart(2)
	w.Close()
	onTwoRacks(t, c, 30)
}

func TestWriterLeavesHungAndStoppedStores(t *testing.T) {
	var disks []*disktest.Memory
	c := storetest.Start(t, 3, memoryDisks(&disks))
	w := c.Client().NewWriter(time.Hour)
	for i, memory := range disks {
		n, resume := uint64(i*20), make(chan struct{})
		memory.SetHook(func(disktest.Op) error { <-resume; return nil })
		write(t, w, n, n+10)
		close(resume)
		c.Stop(i)
		write(t, w, n+10, n+20)
		c.Restart(i)
	}
	w.Close()
	onTwoRacks(t, c, 60)
}

func TestDialThatHangsIsJoinedByAnother(t *testing.T) {
	c := storetest.Start(t, 2)
	config, dials := c.Config(), new([2]atomic.Int32)
	config.Dial = storeclient.Dialer(func(ctx context.Context, n site.Node) (net.Conn, error) {
		if dials[n.Index].Add(1) == 1 {
			<-ctx.Done()
		}
		return c.Config().Dial(ctx, n)
	}).Redial
	w := storeclient.New(config).NewWriter(time.Hour)
	defer w.Close()
	write(t, w, 0, 1)
}

// Rule 8.
func TestVerdictsAndResultsFitWhenParkingIsFull(t *testing.T) {
	const limit = 1 << 20
	c := storetest.Start(t, 2, func(c *store.Config) { c.BufferBytes = limit })
	w := c.Client().NewWriter(time.Hour)
	var outcomes []<-chan error
	for n := range uint64(30) {
		outcomes = append(outcomes, w.Write(segmenttest.Parcel(n, 3, eventBytes)))
	}
	eventually(t, "the writer says that parking is full", func() bool { return w.Fill() == 1 })
	confirmed(t, w.Write(segmenttest.Parcel(30, 0, 0)))
	put(t, c, segment.Result, 30)
	w.Close()
	// Any parcels may be the ones left out: a later segment can take the room before an earlier one's bytes arrive.
	var parked []int
	for n, outcome := range outcomes {
		if err := <-outcome; err == nil {
			parked = append(parked, n)
		} else if !errors.Is(err, storeclient.ErrClosed) {
			t.Errorf("parcel %d got %v", n, err)
		}
	}
	if peak := c.Metrics(0).Gauge("buffer_fill_peak").Value(); len(parked)*3*eventBytes > limit*96/100 || peak > 0.97 {
		t.Errorf("with the buffer %v full, parcels %v were confirmed", peak, parked)
	}
}

func TestPutTriesAnotherPairAndLeavesNoHalfSegment(t *testing.T) {
	c := storetest.Start(t, 3)
	calls, ours := 0, errors.New("the writer's own error")
	_, _, err := c.Client().Put(t.Context(), segment.Result, 1, func(add func(*parcel.Parcel) error) error {
		calls++
		return errors.Join(parcels(50)(add), ours)
	})
	if !errors.Is(err, ours) || calls != 1 {
		t.Fatalf("%v after %d calls", err, calls)
	}
	id, stores, err := c.Client().Put(t.Context(), segment.Archive, 2, func(add func(*parcel.Parcel) error) error {
		if calls++; calls == 2 {
			c.Restart(0)
			c.Restart(1)
		}
		return parcels(50)(add)
	})
	if err != nil || calls < 3 || len(stores) != 2 {
		t.Fatalf("%v after %d calls", err, calls)
	}
	for _, name := range stores {
		if got, err := scan(c.Client(), id, []string{name}, nil); err != nil || len(got) != 150 {
			t.Errorf("%s has %d events: %v", name, len(got), err)
		}
	}
	for i := range c.Nodes {
		if others := slices.DeleteFunc(c.Sealed(i), func(s segment.ID) bool { return s == id }); len(others) > 0 {
			t.Errorf("store %d kept %v", i, others)
		}
	}
}

func TestUsersReadButCannotWrite(t *testing.T) {
	c := storetest.Start(t, 2)
	id, stores := put(t, c, segment.Archive, 3)
	user := storeclient.New(c.UserConfig())
	defer user.Close()
	if got, err := scan(user, id, stores, ids.Of(ids.One(101))); err != nil || !slices.Equal(got, []uint64{101}) {
		t.Errorf("read %v: %v", got, err)
	}
	sheets, err := user.SheetsWithin(t.Context(), id, stores, ids.One(150))
	if err != nil || len(sheets) != 3 || len(sheets[0].Verdicts) != 0 || len(sheets[1].Verdicts) != 1 {
		t.Errorf("read %+v: %v", sheets, err)
	}
	if _, _, err := user.Put(t.Context(), segment.Archive, 1, parcels(1)); !errors.Is(err, storewire.Refused) {
		t.Errorf("a user's Put gave %v", err)
	}
}

func TestReadsStayInsideTheWindow(t *testing.T) {
	c := storetest.Start(t, 2)
	id, stores := put(t, c, segment.Result, 5)
	config, admitted := c.Config(), 0
	var returned atomic.Int64
	config.PieceBytes = func() int { return 10_000 }
	config.Admit = func(_ context.Context, bytes int) (func(), error) {
		if admitted += bytes; admitted-int(returned.Load()) > 10_000 {
			t.Errorf("%d bytes in flight", admitted-int(returned.Load()))
		}
		return func() { returned.Add(int64(bytes)) }, nil
	}
	client := storeclient.New(config)
	defer client.Close()
	if got, err := scan(client, id, stores, nil); err != nil || len(got) != 15 || admitted < 15*eventBytes {
		t.Errorf("read %d events in %d admitted bytes: %v", len(got), admitted, err)
	}
}

func TestReadsOutliveRestartsAndLostCopies(t *testing.T) {
	c := storetest.Start(t, 2)
	id, _ := put(t, c, segment.Archive, 5)
	client, both := c.Client(), []string{"store-0", "store-1"}
	for _, change := range []func(){func() {}, func() { c.Restart(0); c.Restart(1) }, func() { c.Stop(0) }} {
		change()
		if got, err := scan(client, id, both, nil); err != nil || len(got) != 15 {
			t.Fatalf("read %d events: %v", len(got), err)
		}
	}
	flip(t, c.Path(1, id), 1000)
	if _, err := scan(client, id, both, nil); err == nil || errors.Is(err, segment.ErrDamaged) {
		t.Errorf("with one copy bad and one away, the error is %v", err)
	}
	if _, err := scan(client, id, both[1:], nil); !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("with the only copy bad, the error is %v", err)
	}
	id.Name++
	if _, err := scan(client, id, []string{"store-1", "store-9"}, nil); !errors.Is(err, storewire.NotHere) || !strings.Contains(err.Error(), "store-9") {
		t.Errorf("for an unknown segment and store, the error is %v", err)
	}
}

// BenchmarkWriter has one builder keep 32 parcels of four events in flight to two real disks.
func BenchmarkWriter(b *testing.B) {
	c := storetest.Start(b, 2, func(c *store.Config) { c.BufferBytes = 1 << 40 })
	w := c.Client().NewWriter(time.Second)
	defer w.Close()
	p := segmenttest.Parcel(0, 4, 120_000)
	var window [32]<-chan error
	b.SetBytes(int64(segment.EventBytes(p)))
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(window) {
		if window[i] != nil {
			if err := <-window[i]; err != nil {
				b.Fatal(err)
			}
		}
		window[i] = w.Write(p)
	}
}
