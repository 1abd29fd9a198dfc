package ledger

import (
	"maps"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// unmount starts stores on bare mount points. What they write there vanishes when their disks are mounted.
func (r *rig) unmount(stores ...int) (mount func()) {
	disks := map[*disk]map[segment.ID]*file{}
	for _, i := range stores {
		disks[r.disks[i]] = maps.Clone(r.disks[i].files)
		r.disks[i].wipe()
	}
	return func() {
		for d, files := range disks {
			d.files = files
			d.restart()
		}
	}
}

func TestFiledRunsOutliveAStartOfEveryStoreWithoutItsDisk(t *testing.T) {
	r := oldRun(t)
	r.blocks(1) // the leader now has manifests in memory
	mount := r.unmount(0, 1, 2, 3, 4, 5)
	r.pass(time.Minute)
	if run := r.Runs()[0]; run.Complete != 0 || run.Damaged != oldBlocks {
		t.Errorf("without the disks %d blocks are complete and %d damaged", run.Complete, run.Damaged)
	}
	mount()
	r.elect()
	r.pass(time.Minute)
	r.wantPlacesKnown()
	r.wantAllFiled()
}

func TestBlocksThatClosedWithoutTheDisksReopenWithThem(t *testing.T) {
	r := newRig(t, 1)
	r.cut(2, true)
	r.park(span(0, 200), 0, 1)
	r.pass(time.Second)
	mount := r.unmount(0, 1, 2, 3, 4, 5)
	r.pass(time.Second)
	r.drain(0, 1)
	r.drain(0, 1)
	r.pass(15 * time.Second)
	r.wantStates(model.Damaged, model.Damaged)
	mount()
	r.elect()
	r.drain(0, 1)
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Complete)
}

func TestDamagedBlocksAreFiledIfAStoreHasKeptItsDisk(t *testing.T) {
	r := oldRun(t)
	mount := r.unmount(0, 1, 2, 3, 4)
	r.pass(time.Minute)
	if f := r.fills.List[0]; len(f.Blocks) > 0 || r.Runs()[0].Damaged == 0 {
		t.Errorf("%d blocks are not filed, and %d are damaged", len(f.Blocks), r.Runs()[0].Damaged)
	}
	mount()
	r.elect()
	r.pass(time.Minute)
	r.wantPlacesKnown()
}

func TestAnEarlierManifestStandsInForOneThatIsDestroyed(t *testing.T) {
	r := oldRun(t)
	var mounts []func()
	for i := range r.disks { // repair keeps up, so nothing is damaged and every volume is filed again
		mounts = append(mounts, r.unmount(i))
		r.pass(time.Minute)
	}
	r.wantAllFiled()
	for _, mount := range mounts {
		mount()
	}
	r.elect()
	r.pass(2 * time.Minute)
	r.wantInHistory("data returned", "lists the same blocks")
	r.wantAllFiled()
	if run := r.Runs()[0]; run.Complete != oldBlocks {
		t.Fatalf("%d blocks are complete", run.Complete)
	}
	r.wantPlacesKnown()
}

func TestAManifestOfBlocksThatHaveChangedSinceIsKeptButNotUsed(t *testing.T) {
	r := oldRun(t)
	v := r.fills.List[0].Volumes[0]
	m, err := timeline.DecodeManifest(r.disks[0].files[v.Manifest].text)
	r.must(err)
	m.Blocks[0].Archive.Name--
	earlier := segment.ID{Kind: segment.Manifest, Name: v.Manifest.Name - 1, Bytes: 1}
	for _, d := range r.disks {
		delete(d.files, v.Manifest)
		d.files[earlier] = &file{text: m.Encode()}
		d.restart()
	}
	r.elect()
	r.pass(time.Minute)
	r.wantOn(earlier, 0, 1, 2, 3, 4, 5)
	if run := r.Runs()[0]; run.Damaged != volumeBlocks || r.reads > 30 {
		t.Errorf("%d blocks are damaged, after %d reads of manifests", run.Damaged, r.reads)
	}
}
