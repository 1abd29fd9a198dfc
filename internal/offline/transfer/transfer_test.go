package transfer_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// rig transfers the example run, which has three blocks with events and an empty one, to a folder.
type rig struct {
	*testing.T
	*archivetest.Cluster
	to string
}

func newRig(t *testing.T) rig {
	t.Parallel()
	r := rig{t, archivetest.Example(t).Serve(t), t.TempDir()}
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Drained = true
		return blocks
	})
	return r
}

func (r rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r rig) path(name string) string { return filepath.Join(r.to, "run-1", name) }

func (r rig) read(path string) []byte {
	data, err := os.ReadFile(path)
	r.must(err)
	return data
}

func (r rig) manifest() (m manifest.Manifest) {
	r.must(json.Unmarshal(r.read(r.path("manifest.json")), &m))
	return m
}

func (r rig) spoil(block int) {
	path := r.path(r.manifest().Blocks[block].File)
	data := r.read(path)
	data[len(data)/2] ^= 1
	r.must(os.WriteFile(path, data, 0o600))
}

// Free stands in for control. It demands that what it is told of is in the manifest, and intact.
func (r rig) Free(_ context.Context, request userapi.Free) (int, error) {
	for number, freed := range request.Blocks {
		listed := func(e manifest.Entry) bool { return e.Block == number && e.SHA256 == freed.SHA256 }
		sum := fmt.Sprintf("%x", sha256.Sum256(r.read(r.path(freed.Segment.String()+".seg"))))
		if sum != freed.SHA256 || !slices.ContainsFunc(r.manifest().Blocks, listed) {
			r.Errorf("block %d is freed too soon", number)
		}
		b := r.Block(int(number))
		b.Freed = &freed
		r.Set(b)
	}
	return 0, nil
}

func (r rig) transfer(free bool) (transfer.Result, error) {
	return transfer.Run(r.Context(), r.config(free))
}

func (r rig) config(free bool) transfer.Config {
	return transfer.Config{
		Config:  verify.Config{Reader: r.Reader, Run: 1, To: "file://" + r.to, Workers: 2, Notice: r.Logf},
		Control: r, Free: free, Progress: func(transfer.Progress) {},
	}
}

func (r rig) want(free bool, copied, resumed, freed int) transfer.Result {
	r.Helper()
	got, err := r.transfer(free)
	if err != nil || got.Copied != copied || got.Resumed != resumed || got.Freed != freed {
		r.Fatalf("%+v, %v; want %d copied, %d resumed and %d freed", got, err, copied, resumed, freed)
	}
	return got
}

func (r rig) wantRefused(text string) {
	r.Helper()
	if _, err := r.transfer(true); err == nil || !strings.Contains(err.Error(), text) {
		r.Errorf("to %s: got %v, want %q", r.to, err, text)
	}
}

func TestTheCopyIsTheArchiveEvenIfBothStoresHaveDamage(t *testing.T) {
	r := newRig(t)
	intact := [][]byte{r.read(r.Path(0, 0)), r.read(r.Path(1, 0)), r.read(r.Path(2, 0))}
	for which, e := range archivetest.Example(t).Blocks[1].Events[:2] {
		r.Damage(t, 1, which, e)
	}
	r.want(false, 3, 0, 0)
	m := r.manifest()
	if !m.Complete || len(m.Blocks) != 4 || len(m.Menus) != 2 {
		t.Fatalf("the manifest is %+v", m)
	}
	for i, data := range intact {
		if e := m.Blocks[i]; !bytes.Equal(r.read(r.path(e.File)), data) || e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(data)) {
			t.Errorf("block %d differs from its archive", i)
		}
	}
}

func TestNothingIsFreedOnTheManifestsWord(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	m := r.manifest()
	m.Complete = false
	text, _ := json.Marshal(m)
	r.must(os.WriteFile(r.path("manifest.json"), text, 0o600))
	r.spoil(0)
	r.must(os.Remove(r.path(m.Blocks[1].File)))
	r.must(os.Symlink(r.Path(1, 0), r.path(m.Blocks[1].File)))
	if got, err := r.transfer(true); err == nil || !strings.Contains(err.Error(), "files of blocks 0-1") || got.Copied != 2 || got.Freed != 0 {
		t.Fatalf("into a place that has spoiled two files: %+v, %v", got, err)
	}
	r.want(true, 0, 3, 3)
}

func TestARepeatMendsWhatItCanAndReportsTheRestEveryTime(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	r.want(false, 1, 2, 0)
	r.wantRefused("an earlier transfer found")
	r.want(true, 0, 3, 3)
	r.must(os.WriteFile(r.path("manifest.json"), []byte("{"), 0o600))
	r.want(false, 0, 3, 0)
	r.spoil(1)
	for range 2 {
		r.wantRefused("block 1: the stores no longer have its events")
	}
	if _, err := r.Reader.Events(t.Context(), r.Block(0), ""); err != nil {
		t.Error(err)
	}
}

func TestAFreedRunMovesOn(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	first := r.to
	r.to = t.TempDir()
	r.want(true, 3, 0, 3)
	r.must(os.RemoveAll(first))
	second := r.to
	r.to = filepath.Join(t.TempDir(), "moved")
	r.must(os.Rename(second, r.to))
	if _, err := r.Reader.Events(t.Context(), r.Block(0), ""); err == nil || !strings.Contains(err.Error(), "freed from the stores, at file://"+second) {
		t.Errorf("reading from a folder that is gone: %v", err)
	}
	r.want(true, 0, 3, 3)
	if listing, err := r.Reader.Events(t.Context(), r.Block(0), ""); err != nil || len(listing.Events) == 0 {
		t.Errorf("%d events, %v", len(listing.Events), err)
	}
}

func TestAFreedBlockIsReadWhenNoStoreHasItsVerdicts(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	b := r.Block(0)
	b.Archive = &model.Source{Segment: b.Archive.Segment}
	if listing, err := r.Reader.Events(t.Context(), b, ""); err != nil || uint64(len(listing.Events)) != b.Counts.Saved {
		t.Errorf("%d of %d events, %v", len(listing.Events), b.Counts.Saved, err)
	}
}

func TestABlockThatMayOpenAgainIsCopiedAndKept(t *testing.T) {
	r := newRig(t)
	b := r.Block(1)
	b.State, b.Gone = model.Damaged, ids.Of(ids.One(b.First))
	r.Set(b)
	if got := r.want(true, 3, 0, 2); !slices.Equal(got.Kept, ids.Of(ids.One(1))) {
		t.Errorf("%v were kept", got.Kept)
	}
}

func TestTheFirstManifestIsStillRead(t *testing.T) {
	r := newRig(t)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		return blocks
	})
	sample := r.read("testdata/v1.json")
	r.must(os.Mkdir(r.path(""), 0o700))
	for refusal, text := range map[string][]byte{
		"format version 2":   bytes.Replace(sample, []byte(`"version": 1`), []byte(`"version": 2`), 1),
		"another site's run": bytes.Replace(sample, []byte("2027-01-01"), []byte("2027-01-02"), 1),
		"not a manifest":     []byte(`{"name": "holiday"}`),
	} {
		r.must(os.WriteFile(r.path("manifest.json"), text, 0o600))
		r.wantRefused(refusal)
	}
	r.must(os.WriteFile(r.path("manifest.json"), sample, 0o600))
	r.want(false, 3, 0, 0)
	if kept := r.manifest().Menus["sample"]; kept != "name: sample\n" {
		t.Errorf("the sample's menu has become %q", kept)
	}
}

func TestADestinationInANodesFolderIsRefused(t *testing.T) {
	r := newRig(t)
	node, elsewhere, disk := r.Reader.Site.NodeDir(r.Reader.Site.Of(site.Store)[0]), r.to, t.TempDir()
	r.must(os.MkdirAll(filepath.Join(node, "buffer"), 0o700))
	r.must(os.Symlink(filepath.Join(node, "buffer"), filepath.Join(elsewhere, "link")))
	r.must(os.Symlink(node, filepath.Join(elsewhere, "run-1")))
	r.must(os.Symlink(disk, filepath.Join(node, "archive")))
	for _, r.to = range []string{node, node + "/a/b", node + "/../farm-0/new", elsewhere + "/link/new", elsewhere, disk} {
		r.wantRefused("belongs to a node")
	}
	r.to = node + "-and-more"
	r.want(false, 3, 0, 0)
}

func TestEventsAreNotFreedIntoMemory(t *testing.T) {
	r := newRig(t)
	memory, err := os.MkdirTemp("/dev/shm", "kestrel-test-")
	r.must(err)
	defer func() { r.must(os.RemoveAll(memory)) }()
	r.to, r.Reader.Site.Dir = memory+"/new", "." // the source tree is on a disk
	if _, err := r.transfer(true); err == nil || !strings.Contains(err.Error(), "is in memory") {
		t.Errorf("freeing gave %v", err)
	}
	r.want(false, 3, 0, 0)
}

func TestAUsersOwnFolderDoesNotStandForTheNodes(t *testing.T) {
	r := newRig(t)
	memory, err := os.MkdirTemp("/dev/shm", "kestrel-test-")
	r.must(err)
	defer func() { r.must(os.RemoveAll(memory)) }()
	nodes, disk := r.Reader.Site.Dir, t.TempDir()
	r.must(os.MkdirAll(filepath.Join(nodes, "store-0"), 0o700))
	r.must(os.Symlink(disk, filepath.Join(nodes, "store-0", "archive")))
	r.Reader.Site.Dir = memory
	for to, refusal := range map[string]string{nodes + "/store-0/tape": "belongs to a node", disk + "/tape": "belongs to a node", memory + "/tape": "is in memory"} {
		c := r.config(true)
		c.To, c.NodeDirs = "file://"+to, []string{nodes, "."} // the source tree is on a disk
		if _, err := transfer.Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("freeing to %s gave %v", to, err)
		}
	}
}
