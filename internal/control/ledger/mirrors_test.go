package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/model"
)

func TestLargeMenusDoNotMakeALargeFrameOfTheSnapshot(t *testing.T) {
	r := newRig(t, 1)
	const menus, menuBytes = 12, 1 << 20
	for i := range menus {
		r.PutMenu("op", model.Menu{Version: fmt.Sprint("large", i), Text: make([]byte, menuBytes)}, r.clock)
		r.pass(100 * time.Millisecond)
	}
	var total, largest int
	for next, more := r.mirrors.Snapshot(), true; more; {
		frame := 0
		more = next(func(_ string, value []byte) { frame += len(value) })
		total, largest = total+frame, max(largest, frame)
	}
	if total < menus*menuBytes || largest > 6<<20 {
		t.Errorf("the snapshot has %d bytes, and its largest frame %d", total, largest)
	}
}

// mirrored reads a store's mirror.
func (d *disk) mirrored() mirror.Reader {
	reader := mirror.Reader{Records: map[string][]byte{}}
	file, _ := d.mirror.Read(0, 1<<30)
	reader.Take(file)
	return reader
}

// wantMirrored demands that the mirrors of three racks have exactly the stored records.
func (r *rig) wantMirrored() {
	r.Helper()
	want, racks := maps.Clone(r.stored), map[int]bool{}
	maps.DeleteFunc(want, func(key string, _ []byte) bool { return strings.HasPrefix(key, persist.RecentPrefix) })
	for _, d := range r.disks {
		if got := d.mirrored(); got.At == r.commits.At {
			if racks[d.node.Rack] = true; !reflect.DeepEqual(got.Records, want) {
				r.Fatalf("%s has the records %q, want %q", d.node.Name(), got.Records, want)
			}
		}
	}
	if len(racks) != 3 {
		r.Fatalf("only the racks %v have the last commit", racks)
	}
}

func TestANewLeaderContinuesTheMirrors(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	before, _ := r.disks[0].mirror.Read(0, 1<<30)

	// No mirror gets the commits of this task, nor those of the leader that follows and dies at once.
	commit, _ := r.perform(r.Lease("farm-0", r.clock), 0, 1)
	r.must(r.Commit(commit, r.clock))
	r.elect()
	r.cut(1, false)
	r.elect()
	r.pass(time.Second)

	r.wantMirrored()
	if after, _ := r.disks[0].mirror.Read(0, 1<<30); len(after) <= len(before) || !bytes.HasPrefix(after, before) {
		t.Errorf("a mirror of %d bytes was not continued, and now has %d", len(before), len(after))
	}
}

func TestADamagedMirrorIsNotContinued(t *testing.T) {
	r := newRig(t, 1)
	r.disks[0].mirror.Damage()
	r.elect()
	var refusal error
	for range 3 {
		for _, d := range r.disks {
			refusal = cmp.Or(refusal, d.replica.Apply(r.call(d).Mirror))
		}
	}
	if refusal == nil {
		t.Fatal("the store appended to its damaged mirror")
	}
	r.pass(3 * time.Second)
	r.wantMirrored()
}

func TestTheKeysOfMirroredCommitsAreNotKept(t *testing.T) {
	r := newRig(t, 1)
	r.cut(500, false)
	r.pass(time.Second)
	size := 0
	for key, value := range r.stored {
		if strings.HasPrefix(key, persist.RecentPrefix) {
			size += len(value)
		}
	}
	if size > 1000 {
		t.Errorf("the lists of recent keys take %d bytes", size)
	}
}
