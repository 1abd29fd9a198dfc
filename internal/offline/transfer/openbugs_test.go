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

func TestALossThatACommandHasFoundIsRemembered(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	r.want(false, 1, 2, 0)
	got, _ := r.transfer(true)
	openbug.Expect(t, got.Freed > 0, "L6: a loss that only `kestrel transfer` finds is not recorded")
}
