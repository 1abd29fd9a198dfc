package replay_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/replay"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// The run has two menus, two prescale levels and debug events, and one record
// that is wrong only in a line that passed stage one.
func TestReplayFindsTheSameHoweverItIsSpread(t *testing.T) {
	run := archivetest.Example(t)
	wrong := run.Blocks[2].First(t, parcel.Saved)
	wrong.Passed = parcel.SetOfWord(wrong.Passed.Word() ^ 1<<6)
	run.Blocks[2].Replace(wrong)
	var saved uint64
	for _, b := range run.Blocks {
		saved += b.Sheet.Counts().Saved
	}
	r, dir := run.Serve(t).Reader, t.TempDir()
	_, err := export.Run(t.Context(), export.Config{Reader: r, Blocks: archive.AllBlocks, Format: export.Raw, Dir: dir, Progress: func(export.File) {}})
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.raw"))
	for _, o := range []replay.Options{{Workers: 1, Batch: 1}, {Workers: 3, Batch: 7}, {Workers: 2, Batch: 1000}} {
		live, err := replay.Cluster(t.Context(), r, archivetest.Number, archive.AllBlocks, "", o)
		if err != nil || live.Events != saved || live.Differing != 1 || live.Differences[0].ID != wrong.First {
			t.Fatalf("%+v gave %+v, %v; want event %d alone to differ, of %d", o, live, err, wrong.First, saved)
		}
		if files, err := replay.Files(t.Context(), paths, o); err != nil || !reflect.DeepEqual(files, live) {
			t.Errorf("%+v gave %+v, %v from files, and %+v from the cluster", o, files, err, live)
		}
	}

	if err := os.Truncate(paths[0], 20_000); err != nil {
		t.Fatal(err)
	}
	if _, err := replay.Files(t.Context(), paths, replay.Options{Workers: 1}); err == nil {
		t.Error("a file that was cut short passed")
	}
}

func TestABlockWithTwoMenusIsExportedAndReplayedWhole(t *testing.T) {
	run := archivetest.Example(t)
	b := run.Split()
	saved := b.Sheet.Counts().Saved + b.Second.Sheet.Counts().Saved
	r, first, o := run.Serve(t).Reader, ids.One(0), replay.Options{Workers: 2}
	var file export.File
	_, err := export.Run(t.Context(), export.Config{Reader: r, Blocks: first, Format: export.Raw, Dir: t.TempDir(), Progress: func(f export.File) { file = f }})
	if err != nil || file.Events != saved || len(file.More) != 1 {
		t.Fatalf("exported %+v, %v; want %d events in two files", file, err, saved)
	}
	live, err := replay.Cluster(t.Context(), r, archivetest.Number, first, "", o)
	if err != nil || live.Events != saved || live.Differing != 0 {
		t.Errorf("replayed %+v, %v; want %d events", live, err, saved)
	}
	if files, err := replay.Files(t.Context(), append(file.More, file.Path), o); err != nil || !reflect.DeepEqual(files, live) {
		t.Errorf("the files gave %+v, %v, and the cluster %+v", files, err, live)
	}
}
