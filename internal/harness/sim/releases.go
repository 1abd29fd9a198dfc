package sim

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/store/segfiles"
)

// storeRelease has the operator store a release of physics code that has one segment. The operator tries until control
// confirms the release.
func storeRelease(w *world, _ time.Duration) {
	p, stores := w.operator.process, w.operator.storeClient()
	name := p.Uint64()
	p.spawn(func() {
		for p.Wait(p.ctx, 100*time.Millisecond, nil) {
			id, _, err := stores.Put(p.ctx, segment.Release, name, writeCode)
			if err != nil {
				continue
			}
			var confirmed bool
			release := model.Release{Name: id.String(), Hash: fmt.Sprintf("%064x", name), Segments: []segment.ID{id}}
			put := func(l *ledger.Ledger, now time.Time) (userapi.ReleaseReceipt, error) {
				return l.PutRelease("sim", release, now)
			}
			p.await(func(done func()) {
				askDurably(p, put, func(receipt userapi.ReleaseReceipt, err error) {
					confirmed = err == nil && receipt.Stored != nil
					done()
				})
			})
			if confirmed {
				w.seen["release stored"]++
				w.checker.releases = append(w.checker.releases, id)
				return
			}
		}
	})
}

func writeCode(add func(*parcel.Parcel) error) error {
	return add(&parcel.Parcel{Events: []parcel.Stored{{Data: []byte("code")}}})
}

// endangeredRelease names a confirmed release that is not intact on two racks, if there is one.
func (c *checker) endangeredRelease() string {
	for _, id := range c.releases {
		var racks rackSet
		for _, m := range c.w.stores {
			if m.storeDisk.sealed[id] && !m.destroyed && m.storeDisk.reads(segfiles.Path(id), c.segments[id].file) {
				racks |= 1 << m.node.Rack
			}
		}
		if !racks.two() {
			return fmt.Sprintf("%v is not on two racks", id)
		}
	}
	return ""
}
