package replay_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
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

func TestOldDecisionsReplayAsTheyRanWithAWarning(t *testing.T) {
	const text = "name: m\nstreams: {s: {priority: protected}}\nlines:\n- name: l\n  stream: s\n  stage1:\n  - %s\n"
	const hard = "any(toy_particles, pt > 10)"
	line, version := parcel.SetOf(0), menutest.Parse(t, fmt.Sprintf(text, hard)).Version
	j, err := replay.NewJudge(menutest.Boards, replay.Options{Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer j.Close()
	saved, debug := parcel.Outcome{Reason: parcel.Saved, Passed: line, Fired: line, Streams: line}, parcel.Outcome{Reason: parcel.Debug, Failed: line}
	for _, c := range []struct {
		stored    string
		recorded  parcel.Outcome
		differing uint64
		warning   string
	}{
		{"! " + hard, saved, 0, "leading `!`"},
		{hard + "\nfingerprints: {program: old, algorithms: {toy_particles: fatal}}", debug, 0, "slow to set up"},
		{hard, debug, 1, ""},
	} {
		sheet := parcel.Sheet{Fill: 1, Setting: parcel.Setting{Menu: version}}
		sheet.Add(parcel.Verdict{Range: ids.One(5), Outcome: c.recorded, Held: true})
		tally, err := j.Compare(t.Context(), fmt.Appendf(nil, text, c.stored), &sheet, func(add func(parcel.Stored) error) error {
			return add(parcel.Stored{ID: 5, Data: menutest.Event{Pt: []float64{30}}.Bytes(1, 5)})
		})
		if said := strings.Join(tally.Warnings, ""); err != nil || tally.Differing != c.differing || !strings.Contains(said, c.warning) || (said == "") != (c.warning == "") {
			t.Errorf("%s gives %+v and %v", c.stored, tally, err)
		}
	}
}

func TestADifferenceInALaterRunOfAFillNamesThatRunAndItsBlock(t *testing.T) {
	run := archivetest.Example(t)
	wrong := run.Blocks[2].First(t, parcel.Saved)
	wrong.Passed = parcel.SetOfWord(wrong.Passed.Word() ^ 1<<6)
	run.Blocks[2].Replace(wrong)
	c, dir := run.Serve(t), t.TempDir()
	c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Number, info.OffsetNs, blocks = 2, 1e9, blocks[1:]
		for i := range blocks {
			blocks[i].Run, blocks[i].Block = 2, uint64(i)
		}
		return blocks
	})
	live, err := replay.Cluster(t.Context(), c.Reader, 2, archive.AllBlocks, "", replay.Options{Workers: 1})
	if err != nil || live.Differing != 1 || live.Differences[0].Run != 2 || live.Differences[0].Block != 1 {
		t.Fatalf("got %+v, %v; want one difference, in block 1 of run 2", live, err)
	}
	if _, err := export.Run(t.Context(), export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: dir, Progress: func(export.File) {}}); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.raw"))
	if files, err := replay.Files(t.Context(), paths, replay.Options{Workers: 1}); err != nil || !reflect.DeepEqual(files, live) {
		t.Errorf("the files gave %+v, %v, and the cluster %+v", files, err, live)
	}
}
