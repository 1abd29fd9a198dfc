package releasestore_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/store/storetest"
)

func TestACalibratorCannotStoreOtherBytesAsAPayloadThatNoStoreHas(t *testing.T) {
	calibrator := storetest.Start(t, 2).Calibrator()
	claimed := release.Contents{{Path: release.PayloadPath, Bytes: 3, Hash: release.Hash(fmt.Sprintf("%x", sha256.Sum256([]byte("1.5"))))}}
	releasestore.Forge(claimed, []byte("2.5"), func(id segment.ID, p *parcel.Parcel) {
		_, _, err := calibrator.Put(t.Context(), id.Kind, id.Name, func(add func(*parcel.Parcel) error) error { return add(p) })
		if errors.Is(err, storewire.Refused) != (id == releasestore.AnchorID(claimed.Hash())) {
			t.Errorf("%v gave %v", id, err)
		}
	})
}
