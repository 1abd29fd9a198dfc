package transfer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

// without gives block 1 an archive that has dead time for some IDs.
func (r rig) without(lacking ...ids.Range) {
	b, contents := r.Block(1), archivetest.Example(r.T).Blocks[1]
	for _, gap := range lacking {
		contents.Replace(parcel.Verdict{Range: gap, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	}
	b.State, b.Gone, b.Counts = model.Damaged, ids.Of(lacking...), contents.Sheet.Counts()
	b.Archive = new(r.Put(r.T, segment.Archive, contents.Parcel))
	r.Set(b)
}

func (r rig) first(reason parcel.Reason) ids.Range {
	return archivetest.Example(r.T).Blocks[1].First(r.T, reason).Range
}

// wantOnly demands that block 1 is listed with a file, and that the folder has no archive but the listed ones.
func (r rig) wantOnly(file string) {
	r.Helper()
	var listed []string
	for _, e := range r.manifest().Blocks[:3] {
		listed = append(listed, r.path(e.File))
	}
	there, _ := filepath.Glob(r.path("*.seg"))
	if listed[1] != r.path(file) || !slices.Equal(there, slices.Sorted(slices.Values(listed))) {
		r.Errorf("the manifest has %q and the folder %q; want %s for block 1", listed, there, file)
	}
}

func TestAWholeFileIsListedAfterASalvageThoughItsManifestIsGone(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.must(os.Remove(r.path("manifest.json")))
	r.WriteOff(t, 1)
	r.want(false, 2, 1, 0)
	r.want(false, 0, 3, 0)
	r.wantOnly(before.File)
	r.wantReadable(1, before.Saved)
}

func TestBlocksThatTheLedgerHasLostAreListedThoughTheirManifestIsGone(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[2]
	r.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return blocks[:1] })
	wantKept := r.alter("\n ", "\n!")
	r.wantRefused("the ledger has lost")
	wantKept()
	r.must(os.Remove(r.path("manifest.json")))
	for range 2 {
		r.wantRefused("blocks 1-2 of run 1, which the ledger has lost")
		r.wantReadable(2, before.Saved)
	}
}

func TestALastCopyThatIsPutBackIsListedAgain(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.WriteOff(t, 1)
	r.must(os.Rename(r.path(before.File), r.path("aside")))
	r.wantRefused("lost or altered the files of blocks 1,")
	r.must(os.Rename(r.path("aside"), r.path(before.File)))
	r.want(false, 0, 3, 0)
	r.wantOnly(before.File)
	r.wantReadable(1, before.Saved)
}

func TestASalvageThatCostsNoSavedEventDoesNotReplaceAFullerFile(t *testing.T) {
	r := newRig(t)
	r.without(r.first(parcel.Saved))
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.without(r.first(parcel.Saved), r.first(parcel.Incomplete))
	for range 2 {
		r.want(false, 0, 3, 0)
		r.wantOnly(before.File)
	}
}

func TestTheFileOfABlockThatHasOpenedAgainGoesOnceItsSuccessorIsListed(t *testing.T) {
	r := newRig(t)
	whole := r.WriteOff(t, 1)
	r.want(false, 3, 0, 0)
	r.Set(whole)
	r.want(false, 1, 2, 0)
	r.wantOnly(whole.Archive.Segment.String() + ".seg")
}

func TestAFileThatHasAnyResultOfItsOwnIsNeverRemoved(t *testing.T) {
	for refusal, reasons := range map[string][2]parcel.Reason{
		"has results that the entry of block 1 lacks": {parcel.Saved, parcel.Incomplete},
		"each have results of block 1":                {parcel.Incomplete, parcel.Saved},
	} {
		t.Run(refusal, func(t *testing.T) {
			r := newRig(t)
			r.without(r.first(reasons[0]))
			r.want(false, 3, 0, 0)
			path := r.path(r.manifest().Blocks[1].File)
			before := r.read(path)
			r.without(r.first(reasons[1]))
			for range 2 {
				if r.wantRefused(refusal); !bytes.Equal(r.read(path), before) {
					t.Error("the file has changed")
				}
			}
		})
	}
}

func TestAFileThatABlockWasFreedIntoIsNeverRemoved(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.must(os.Rename(r.path(before.File), r.path("aside")))
	r.must(os.Remove(r.path("manifest.json")))
	r.WriteOff(t, 1)
	b := r.Block(1)
	b.Gone = nil // a recovered ledger does not know that there were results
	r.Set(b)
	r.want(true, 3, 0, 3)
	r.must(os.Rename(r.path("aside"), r.path(before.File)))
	r.want(false, 0, 3, 0)
	r.wantReadable(1, before.Saved)
	if _, err := r.Reader.Events(t.Context(), r.Block(1), ""); err != nil {
		t.Error(err)
	}
}

func TestTheFilesOfALateRunAreKnownByTheLedgersBlockNumbers(t *testing.T) {
	r := newRig(t)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Late, run.OffsetNs = true, int64(run.Block) // by the boards' marks, which its sheets do not follow
		return blocks
	})
	r.want(false, 3, 0, 0)
	r.must(os.Remove(r.path("manifest.json")))
	r.want(false, 3, 0, 0)
}

func TestAnOutdatedFileIsNotListedInPlaceOfAFreedOneThatHasMovedOrIsAway(t *testing.T) {
	r := newRig(t)
	r.without(r.first(parcel.Saved), r.first(parcel.Incomplete))
	r.want(false, 3, 0, 0)
	name := r.manifest().Blocks[1].File
	outdated := r.read(r.path(name))
	r.without(r.first(parcel.Incomplete))
	b := r.Block(1)
	b.Gone = nil
	r.Set(b)
	r.want(true, 1, 2, 3)
	freed := r.manifest().Blocks[1].File
	r.must(os.WriteFile(r.path(name), outdated, 0o600)) // as an earlier release left it

	r.must(os.Rename(r.path(freed), r.path("aside")))
	r.wantRefused("block 1: the stores no longer have its events")
	r.must(os.Rename(r.path("aside"), r.path(freed)))

	from := r.to
	r.to = filepath.Join(t.TempDir(), "moved")
	r.must(os.Rename(from, r.to))
	r.want(true, 0, 3, 3)
	r.wantOnly(freed)
}

func TestAnEqualFileIsRemovedOnlyIfThisSitesManifestListedIt(t *testing.T) {
	r := newRig(t)
	archiveAgain := func() (earlier string) {
		earlier, b := r.manifest().Blocks[1].File, r.Block(1)
		b.Archive = new(r.Put(t, segment.Archive, archivetest.Example(t).Blocks[1].Parcel))
		r.Set(b)
		return earlier
	}
	r.want(false, 3, 0, 0)
	archiveAgain()
	r.want(false, 1, 2, 0)
	r.wantOnly(r.manifest().Blocks[1].File)

	strangers := archiveAgain() // as if another site had taken the same generated beam
	r.alter("\n ", "\n!")
	for range 2 {
		r.wantWarned("may be another site's")
		r.read(r.path(strangers))
	}
}

func TestAnotherSitesFileStaysThoughThisSiteHasMore(t *testing.T) {
	for name, lose := range map[string]func(rig){
		"garbled manifest": func(r rig) { r.alter("\n ", "\n!") },
		"no manifest":      func(r rig) { r.must(os.Remove(r.path("manifest.json"))) },
		"listed for a while": func(r rig) {
			r.must(os.Remove(r.path("manifest.json")))
			r.without(r.first(parcel.Saved), r.first(parcel.Incomplete))
			r.want(false, 2, 1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			whole := r.Block(1)
			r.without(r.first(parcel.Incomplete))
			r.want(false, 3, 0, 0)
			strangers := r.manifest().Blocks[1].File
			lose(r)
			r.Set(whole)
			for range 2 {
				r.wantWarned("may be another site's")
				r.read(r.path(strangers))
			}
		})
	}
}

// wantWarned demands a transfer that succeeds with a warning.
func (r rig) wantWarned(text string) {
	r.Helper()
	c, warned := r.config(true), false
	c.Notice = func(format string, _ ...any) { warned = warned || strings.Contains(format, text) }
	if r.run(c); !warned {
		r.Errorf("no warning says %q", text)
	}
}
