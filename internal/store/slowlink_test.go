package store

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

// slowLink is a client's end of a connection that carries so many bytes a second to the store.
type slowLink struct {
	net.Conn
	bytesPerS int
}

func (l slowLink) Write(p []byte) (written int, err error) {
	for step := range slices.Chunk(p, l.bytesPerS/20) {
		time.Sleep(time.Duration(len(step)) * time.Second / time.Duration(l.bytesPerS))
		n, err := l.Conn.Write(step)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// dialSlowly connects to a store, which hangs up when it has finished.
func (p *slowPair) dialSlowly(store, bytesPerS int) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(p.ctx, func() { _ = far.Close() })
	c := session{Store: p.stores[store], socket: far, isNode: true}
	c.Stream = far
	p.all.Go(func() { _, _ = c.serve(p.ctx), far.Close() })
	return slowLink{near, bytesPerS}
}

func (p *slowPair) slowClient(metrics *telemetry.Set, bytesPerS ...int) *storeclient.Client {
	return storeclient.New(storeclient.Config{Stores: p.nodes, Metrics: metrics, Dial: func(_ context.Context, to site.Node) (net.Conn, error) {
		return p.dialSlowly(to.Index, bytesPerS[to.Index]), nil
	}})
}

func TestParcelsThatOutlastTheirSegmentsAreConfirmed(t *testing.T) {
	const parcelBytes, parcels = 500_000, 3
	for name, bytesPerS := range map[string][]int{"both links are slow": {120_000, 100_000}, "one is": {10_000_000, 100_000}} {
		onSlowDisks(t, func(p *slowPair) {
			metrics := telemetry.NewSet()
			w := p.slowClient(metrics, bytesPerS...).NewWriter(time.Second)
			defer time.Sleep(time.Second) // for the links to notice
			defer w.Close()
			write := func(n uint64) <-chan error { return w.Write(segmenttest.Parcel(n, 5, parcelBytes/5)) }
			await := func(within time.Duration, waiting ...<-chan error) {
				limit := time.After(within)
				for _, done := range waiting {
					select {
					case err := <-done:
						p.check(err)
					case <-limit:
						t.Errorf("%s: a parcel that takes 5 s is not confirmed after %v", name, within)
						return
					}
				}
			}
			await(15*time.Second, write(0), write(1), write(2))
			// The writer now knows how slow the stores are.
			before := metrics.Counter("store_rewritten_bytes").Value()
			await(6*time.Second, write(3), write(4), write(5))
			if again := metrics.Counter("store_rewritten_bytes").Value() - before; again > 0 {
				t.Errorf("%s: %d bytes of %d were written again", name, again, parcels*parcelBytes)
			}
		})
	}
}

func TestASegmentOutlivesItsLifeOnlyForAFirstParcelThatIsArriving(t *testing.T) {
	const life, bytesPerS = 2 * time.Second, 20_000
	small, large := segment.AppendParcel(nil, segmenttest.Parcel(0, 1, 100)), segment.AppendParcel(nil, segmenttest.Parcel(1, 2, 100_000))
	for name, c := range map[string]struct {
		sent    []byte
		fence   bool
		endsBy  time.Duration
		durable bool
	}{
		"it arrives":             {sent: slices.Concat(large, large), endsBy: 11 * time.Second, durable: true},
		"a whole parcel is held": {sent: slices.Concat(small, large), endsBy: life + 2*sealGrace, durable: true},
		"the writer hangs":       {sent: large[:5*bytesPerS], endsBy: 5*time.Second + life + 2*sealGrace},
		"there is a fence":       {sent: large, fence: true, endsBy: 4*time.Second + sealGrace},
	} {
		onSlowDisks(t, func(p *slowPair) {
			s, socket, began := p.stores[0], p.dialSlowly(0, bytesPerS), time.Now()
			conn := storewire.Conn{Stream: socket}
			p.check(conn.SendRequest(storewire.Request{Op: storewire.Append, Segment: segment.ID{Name: 1}, Life: life}))
			_, err := conn.Reply()
			p.all.Go(func() { _, _ = socket.Write(c.sent) })
			p.all.Go(func() {
				time.Sleep(4 * time.Second)
				if len(s.files.List()) > 0 {
					return
				}
				s.syncState.Apply(s.syncState.Request(), nodeapi.StoreOrders{Round: 1, Fence: c.fence})
				if time.Sleep(time.Second / 7); s.syncState.Request().Offered != 1 {
					t.Errorf("%s: a round waits for a segment with no whole parcel", name)
				}
			})
			for err == nil {
				_, err = conn.Reply()
			}
			took := time.Since(began)
			time.Sleep(time.Second)
			if sealed := s.files.List(); !errors.Is(err, storewire.Ended) || took > c.endsBy || (len(sealed) == 1) != c.durable {
				t.Errorf("%s: the segment ended after %v with %v, and the store has %v", name, took, err, sealed)
			}
		})
	}
}

func TestAPutEndsAlthoughEveryStoreIsSlow(t *testing.T) {
	onSlowDisks(t, func(p *slowPair) {
		_, _, err := p.slowClient(telemetry.NewSet(), 100_000, 100_000).Put(p.ctx, segment.Archive, 1, func(add func(*parcel.Parcel) error) error {
			return add(segmenttest.Parcel(0, 10, 100_000))
		})
		p.check(err)
	})
}
