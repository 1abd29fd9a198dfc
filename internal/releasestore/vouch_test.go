package releasestore_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/store/storetest"
)

func TestACalibratorCanWriteNothingUnderTheNameOfAnotherSegment(t *testing.T) {
	stores := storetest.Start(t, 3)
	calibrator, node := stores.Calibrator(), stores.Client()
	storePayload := func(data []byte) segment.ID {
		path := filepath.Join(t.TempDir(), "gains")
		check(os.WriteFile(path, data, 0o600))
		payload := must(releasestore.OfPayloadFile(path))
		must(releasestore.Put(t.Context(), releasetest.Registrar{Stores: stores}, calibrator, "", payload))
		return releasestore.AnchorID(payload.Hash())
	}
	read := func(id segment.ID) (data []byte) {
		check(node.Read(t.Context(), id, node.Find(t.Context(), id), func(r *segment.Reader) error {
			return r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error { data = append(data, e.Data...); return nil })
		}))
		return data
	}
	wantRefusal := func(what string, id segment.ID, data []byte) {
		_, _, err := calibrator.Put(t.Context(), id.Kind, id.Name, func(add func(*parcel.Parcel) error) error {
			return add(&parcel.Parcel{Events: []parcel.Stored{{Data: data}}})
		})
		if !errors.Is(err, storewire.Refused) {
			t.Errorf("%s: got %v", what, err)
		}
	}

	code, coming := releasetest.Seal(t, t.TempDir(), weekly(1)), releasetest.Seal(t, t.TempDir(), weekly(2))
	releasetest.Put(t, stores, code)
	ofCode, small, large := releasestore.AnchorID(code.Hash()), storePayload([]byte("1.5")), storePayload(weekly(1)["models/tagger.onnx"])
	wantRefusal("zeros as a release's anchor", ofCode, make([]byte, len(read(ofCode))))
	wantRefusal("a payload's anchor as a release's", ofCode, read(small))
	wantRefusal("the anchor of a release that is yet to be stored", releasestore.AnchorID(coming.Hash()), read(ofCode))
	wantRefusal("one payload's anchor as another's", large, read(small))
	for _, id := range append(stores.Sealed(0), stores.Sealed(1)...) {
		if id.Bytes < 1000 && bytes.Equal(read(id), []byte("1.5")) {
			wantRefusal("other bytes as a piece", id, []byte("2.5"))
			break
		}
	}
	if !t.Failed() {
		wantFiles(t, must(newFarmNode(t, stores, t.TempDir()).Fetch(t.Context(), code.Hash())), weekly(1))
	}
}
