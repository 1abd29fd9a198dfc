package transfer_test

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/destination"
)

func TestATransferGoesOnWithItsManifestOnTape(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	b.cold["run-1/manifest.json"] = true
	_, err = r.toBucket(b, true)
	openbug.Expect(t, errors.Is(err, destination.ErrCold), "H6: a transfer stops while its manifest is on tape")
}
