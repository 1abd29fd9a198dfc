package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

const storeFolder = "/var/kestrel/store-1"

// ranOn has store 1 take a parcel on a disk at a mount point, which an earlier release does not report, and stop.
func ranOn(t *testing.T, point string) *rig {
	r := newRig(t, 1)
	r.disks[1].next.Mount = nodeapi.Mount{Folder: storeFolder, Point: point}
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.disks[1].silent = true
	r.elect()
	return r
}

func (r *rig) callEmpty(point string) error {
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Boot: 99, Mount: nodeapi.Mount{Folder: storeFolder, Point: point}}, r.clock)
	return err
}

func TestAnEmptyStoreIsRefusedIfItsDiskMayBeMissing(t *testing.T) {
	for _, c := range []struct {
		was, is string
		refused bool
	}{
		{storeFolder, "/", true},
		{storeFolder, "/var", true},
		{"/var/kestrel", "/", true},
		{"", "/", true},
		{"", "/var", true},
		{"", storeFolder, false},
		{"/var/kestrel", "/var/kestrel", false},
		{"/var/kestrel", storeFolder, false},
		{"/", "/", false},
		{"/var/kes", "/", false},
	} {
		r := ranOn(t, c.was)
		if err := r.callEmpty(c.is); errors.Is(err, rpc.ErrConflict) != c.refused || (len(r.Orders().Stores) == 5) != c.refused {
			t.Errorf("mounted at %q and then at %q, it is told %v, and %d stores take writes", c.was, c.is, err, len(r.Orders().Stores))
		}
	}
}

func TestOnlyAWriteOffOfTheRefusedStoreGivesUpItsDisk(t *testing.T) {
	for _, point := range []string{"", "/var/kestrel"} {
		r := ranOn(t, point)
		for _, want := range []error{rpc.ErrConflict, nil} { // the first write-off comes before the store has called
			r.pass(2 * SilentAfter)
			r.stand("store-1", model.Absent)
			if r.callEmpty("/") == nil {
				t.Fatal("a store that is written off is accepted")
			}
			r.stand("store-1", model.Present)
			if err := r.callEmpty("/"); !errors.Is(err, want) {
				t.Fatalf("after a disk at %q, it is told %v, want %v", point, err, want)
			}
		}
	}
}

func TestARetiredStoreDoesNotComeBackUnderItsBareMountPoint(t *testing.T) {
	r := newRig(t, 1)
	r.disks[1].next.Mount = nodeapi.Mount{Folder: storeFolder, Point: "/var/kestrel"}
	r.stand("store-1", model.Retired)
	if r.pass(time.Minute); !r.emptied(1) {
		t.Fatal("the store is not emptied")
	}
	r.disks[1].silent = true
	for _, standing := range []model.Standing{model.Retired, model.Present} {
		if r.stand("store-1", standing); !errors.Is(r.callEmpty("/"), rpc.ErrConflict) {
			t.Errorf("it is accepted while it is %s", standing)
		}
	}
}
