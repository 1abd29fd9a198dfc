package transfer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

func TestEventsAreFreedIntoMemoryOnlyFromStoresThatAreInMemory(t *testing.T) {
	r := newRig(t)
	memory, err := os.MkdirTemp("/dev/shm", "kestrel-test-")
	r.must(err)
	defer func() { r.must(os.RemoveAll(memory)) }()
	r.to = memory + "/tape"
	c := r.config(true)
	c.NodeDirs = []string{memory}
	for _, n := range r.Nodes.Nodes { // the folder of the last is not on this machine yet
		if _, err := transfer.Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "is in memory") {
			t.Fatalf("without %s in memory, freeing gave %v", n.Name(), err)
		}
		r.must(os.Mkdir(filepath.Join(memory, n.Name()), 0o700))
	}
	if got, err := transfer.Run(t.Context(), c); err != nil || got.Freed != 3 {
		t.Errorf("a rehearsal in memory gave %+v, %v", got, err)
	}
}

func TestAPlaceThatHasLostARunIsKnownUnderAnotherName(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	r.must(os.RemoveAll(r.path("")))
	link := filepath.Join(t.TempDir(), "link")
	r.must(os.Symlink(r.to, link))
	r.to, r.Reader.Ledger = link, secondRun{r.Reader.Ledger}
	c := r.config(true)
	c.Run = 2
	if _, err := transfer.Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "blocks 0-2 of run 1") {
		t.Error(err)
	}
}

func TestAnAlteredManifestIsNotReadUntilATransferHasMendedIt(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	good := r.read(r.path("manifest.json"))
	r.must(os.WriteFile(r.path("manifest.json"), bytes.ReplaceAll(good, []byte("\n "), []byte("\n\t")), 0o600))
	r.open(1)
	r.must(os.WriteFile(r.path("manifest.json"), bytes.Replace(good, []byte(`"end": 600`), []byte(`"end": 400`), 1), 0o600))
	if _, err := manifest.Open(t.Context(), "file://"+r.to, 1); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("opening it gave %v", err)
	}
	r.want(false, 0, 3, 0)
	if r.open(1); !bytes.Equal(r.read(r.path("manifest.json")), good) {
		t.Error("the manifest is not as it was")
	}
}

func TestAFolderThatOnlyBeginsLikeANodesIsADestination(t *testing.T) {
	r := newRig(t)
	r.to = filepath.Join(r.Reader.Site.Dir, "store-archive")
	r.want(false, 3, 0, 0)
	r.want(false, 0, 3, 0)
}

func TestAnAlteredManifestGetsNoNewChecksumIfTheStoresCannotVouchForIt(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	altered := bytes.Replace(r.read(r.path("manifest.json")), []byte(`"end": 600`), []byte(`"end": 400`), 1)
	r.must(os.WriteFile(r.path("manifest.json"), altered, 0o600))
	r.WriteOff(t, 1)
	if _, err := transfer.Run(t.Context(), r.config(false)); err == nil || !strings.Contains(err.Error(), "lost events of block 1") {
		t.Errorf("the transfer gave %v", err)
	}
	if !bytes.Equal(r.read(r.path("manifest.json")), altered) {
		t.Error("the manifest was written")
	}
}
