package store

import (
	"bytes"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
)

// backlog is a builder's connection on which all parcels have already arrived. It counts the store's replies.
type backlog struct {
	net.Conn
	parcels bytes.Buffer
	replies int
}

func (b *backlog) Read(p []byte) (int, error)     { return b.parcels.Read(p) }
func (b *backlog) Unread() int                    { return b.parcels.Len() }
func (b *backlog) Write(p []byte) (int, error)    { b.replies++; return len(p), nil }
func (*backlog) SetReadDeadline(time.Time) error  { return nil }
func (*backlog) SetWriteDeadline(time.Time) error { return nil }

// appendBacklog gives the first store a buffer segment with so many parcels of 600 KB, and returns the number of syncs.
func (p *slowPair) appendBacklog(parcels uint64) (syncs int) {
	var socket backlog
	for n := range parcels {
		socket.parcels.Write(segment.AppendParcel(nil, segmenttest.Parcel(n, 5, 120_000)))
	}
	c := session{Store: p.stores[0], socket: &socket, isNode: true}
	c.Stream = &socket
	cached := segment.WithStandby(1, 1)
	_ = c.append(storewire.Request{Segment: segment.ID{Kind: segment.Buffer, Name: cached}, Life: time.Hour}) // it ends with the connection
	return socket.replies - 2                                                                                 // the first opens the segment, and the last ends it
}

func TestParcelsThatHaveQueuedBehindASlowSyncShareTheNext(t *testing.T) {
	onSlowDisks(t, func(p *slowPair) {
		const parcels = 40
		d := p.stores[0].FS.(*slowDisk)
		p.all.Go(func() { // other writers make each sync wait for 40 ms
			for p.ctx.Err() == nil {
				d.use(4e6)
			}
		})
		syncs := p.appendBacklog(parcels)
		if sealed := p.stores[0].files.List(); len(sealed) != 1 || sealed[0].Bytes < parcels*600_000 {
			t.Fatalf("the store has %v", sealed)
		}
		if syncs < parcels*600_000/(2*syncBytes) || syncs > parcels/3 {
			t.Errorf("%d parcels took %d syncs", parcels, syncs)
		}
	})
}

func TestSpentSegmentsAreDeletedLateOnlyWhileTheBeamWaitsAndThereIsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		syncTakes, beamLasts time.Duration
		bufferBytes          int64
		want                 time.Duration
	}{
		"a quick disk":        {5 * time.Millisecond, time.Hour, 1 << 30, 0},
		"a stall":             {50 * time.Millisecond, 2 * time.Second, 1 << 30, 2*time.Second + memory},
		"a disk that is slow": {50 * time.Millisecond, time.Hour, 1 << 30, longestPutOff},
		"little room":         {50 * time.Millisecond, time.Hour, 16 << 20, 0},
	} {
		onSlowDisks(t, func(p *slowPair) {
			config := p.stores[0].Config
			config.BufferBytes = c.bufferBytes
			s, err := Open(config)
			p.check(err)
			p.stores[0] = s
			p.appendBacklog(10)
			spent := s.files.List()
			s.syncState.Apply(s.syncState.Request(), nodeapi.StoreOrders{Delete: spent})
			time.Sleep(time.Minute)
			began := time.Now()
			for ; time.Since(began) < time.Minute; time.Sleep(chorePeriod) {
				if now := time.Now(); now.Sub(began) <= c.beamLasts {
					s.throttle.liveSync(now.Add(-chorePeriod), now.Add(-c.syncTakes), now)
				}
				s.renewOrders(time.Now())
				if p.check(s.deleteDoomed(p.ctx)); !s.files.Has(spent[0]) {
					break
				}
			}
			if took := time.Since(began); took < c.want || took > c.want+min(c.want, 2*chorePeriod) {
				t.Errorf("%s: the segment was deleted after %v, want %v", name, took, c.want)
			}
		})
	}
}

func TestAnOrderToDeleteLapsesUnlessItIsRepeated(t *testing.T) {
	onSlowDisks(t, func(p *slowPair) {
		s := p.stores[0]
		p.appendBacklog(1)
		spent := s.files.List()
		s.syncState.Apply(s.syncState.Request(), nodeapi.StoreOrders{Delete: spent})
		s.renewOrders(time.Now())
		time.Sleep(time.Minute)
		if p.check(s.deleteDoomed(p.ctx)); !s.files.Has(spent[0]) {
			t.Error("a file was deleted on an order that was a minute old")
		}
	})
}
