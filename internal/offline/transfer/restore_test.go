package transfer_test

import (
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

// A run is at both destinations of a policy, and has been freed into the first. Each then gets empty storage in turn.
func TestAReplacedFirstDestinationIsRefilledFromTheSecond(t *testing.T) {
	first := newRig(t)
	second := first
	second.to = t.TempDir()
	second.want(false, 3, 0, 0)
	first.want(true, 3, 0, 3)
	run := first.manifest().Run
	policy := &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: "file://" + first.to}, {URL: "file://" + second.to}}}
	for block := range 3 {
		for which := range 2 {
			first.must(os.Remove(first.Path(block, which)))
		}
	}
	replaceAndRefill := func(r rig) (transfer.Result, error) {
		r.must(os.RemoveAll(r.path("")))
		c := r.config(false)
		c.Policy, c.Supervisor = policy, supervisor{run: run}
		return transfer.Run(r.Context(), c)
	}

	if got, err := replaceAndRefill(second); err != nil || got.Copied != 3 {
		t.Fatalf("the second destination is not refilled from the first: %+v, %v", got, err)
	}
	if got, err := replaceAndRefill(first); err != nil || got.Copied != 3 || !first.manifest().Complete {
		t.Fatalf("the first destination is not refilled from the second: %+v, %v", got, err)
	}
	second.spoil(1)
	if got, err := replaceAndRefill(first); got.Copied != 2 || err == nil || !strings.Contains(err.Error(), "the stores no longer have its events") {
		t.Errorf("with one file spoiled at the second: %+v, %v", got, err)
	}
}
