package control

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/store/storetest"
)

func newPayload(t *testing.T) releasestore.Local {
	path := t.TempDir() + "/gains"
	return must(releasestore.OfPayloadFile(must(path, os.WriteFile(path, []byte("1.5"), 0o600))))
}

func TestAPayloadsSegmentsMustBeThoseOfItsIndex(t *testing.T) {
	stores, payload := storetest.Start(t, 2), newPayload(t)
	var all []model.Source
	for _, id := range releasetest.Put(t, stores, payload).Segments {
		all = append(all, model.Source{Segment: id, Stores: []string{stores.Nodes[0].Name()}})
	}
	for leftOut, want := range []error{nil, rpc.ErrInvalid} {
		if err := compareWithIndex(t.Context(), stores.Client(), payload.Hash(), all[leftOut:]); !errors.Is(err, want) {
			t.Errorf("without %d pieces, got %v", leftOut, err)
		}
	}
}

func TestAPayloadIsNotRecordedOnItsCallersWord(t *testing.T) {
	c, payload := newCluster(t), newPayload(t)
	request := userapi.NewRelease{Hash: string(payload.Hash()), Contents: payload.Encode(), Segments: []segment.ID{releasestore.AnchorID(payload.Hash())}}
	defer c.keepReporting(request.Segments[0])()
	for ; ; time.Sleep(20 * time.Millisecond) {
		if receipt, err := c.operator.StorePayload(t.Context(), request); err != nil || receipt.Stored != nil {
			c.want(err, rpc.ErrNotReady)
			return
		}
	}
}

// keepReporting has the stores report a segment. Only a report during a put counts, and they obey no order to read a copy again.
func (c *cluster) keepReporting(id segment.ID) (stop func()) {
	var reporting sync.WaitGroup
	ctx, cancel := context.WithCancel(c.Context())
	reporting.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, store := range c.syncStates {
				store.Sealed(id, nil)
			}
		}
	})
	return func() { cancel(); reporting.Wait() }
}
