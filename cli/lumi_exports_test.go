package cli

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// sourcesOf is what `lumi` knows before it checks a folder.
func sourcesOf(t *testing.T, c *archivetest.Cluster, blocks ids.Range, stream *string, lines ...string) *yieldSources {
	t.Helper()
	runs, _ := c.Runs(t.Context())
	y := &yieldSources{reader: c.Reader, runs: runs, blocks: blocks, lines: lines, stream: stream}
	if err := y.read(t.Context()); err != nil {
		t.Fatal(err)
	}
	return y
}

func exportStream(t *testing.T, c *archivetest.Cluster, dir, stream string, blocks ids.Range) {
	t.Helper()
	if _, err := export.Run(t.Context(), export.Config{
		Reader: c.Reader, Blocks: blocks, Stream: stream, Format: export.Parquet, Columns: []string{"block", "weight_*"}, Dir: dir, Workers: 1, Progress: func(export.File) {},
	}); err != nil {
		t.Fatal(err)
	}
}

// wanderingLine is a run in which a line that selects every event has other streams in each two blocks. Block 0 has a
// share of the second menu too, and the prescales act from block 1 on.
func wanderingLine(t *testing.T) *archivetest.Cluster {
	var menus []*menu.Menu
	for _, c := range []struct{ streams, share string }{{"whole", ""}, {"turbo", ", whole_one_in: 2"}, {"turbo", ""}, {"[turbo, whole]", ""}} {
		m, err := menu.Parse("wandering", fmt.Appendf(nil, `name: wandering
streams:
  whole: {priority: low, prescales: [1, 3]}
  turbo: {priority: low, prescales: [1, 2], keep: {boards: 0}%s}
lines:
  - {name: every, stream: %s, sample: 1}
  - {name: some, stream: [whole, turbo], sample: 3}
`, c.share, c.streams))
		if err != nil {
			t.Fatal(err)
		}
		menus = append(menus, m)
	}
	sc := archivetest.Scenario()
	sc.Rate, sc.Bad, sc.Beam = 600, scenario.Bad{}, []profile.Phase{{For: 8 * time.Second, Rate: 1}}
	run, err := archivetest.TakeUnder(sc, menus, func(block int) int { return min(block, 1) })
	if err != nil {
		t.Fatal(err)
	}
	run.Split()
	return run.Serve(t)
}

// followRecipe returns the good blocks of the line `every`, and its yield from a folder.
func followRecipe(t *testing.T, y *yieldSources, dir string) (good ids.Set, yield float64) {
	t.Helper()
	var live uint64
	err := y.fitted(func(emit func(lumi.Block) error) error {
		return eachExposure(t.Context(), y.reader, y.runs, archive.Query{Blocks: y.blocks}, y.lines, emit)
	})(func(b lumi.Block) error {
		if b.Good([]lumi.Flaw{lumi.Unchecked}) {
			good.Add(ids.One(b.Block))
			live += b.Live
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.parquet"))
	for _, path := range paths {
		rows, err := parquet.ReadFile[struct {
			Block  uint64  `parquet:"block"`
			Weight float64 `parquet:"weight_every"`
		}](path)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			if good.Has(row.Block) {
				yield += row.Weight / float64(live)
			}
		}
	}
	return good, yield
}

func TestTheRecipeGivesTheTrueYieldOrARefusal(t *testing.T) {
	c := wanderingLine(t)
	for stream, lacking := range map[string]ids.Set{
		"whole": {{First: 0, End: 1}, {First: 2, End: 6}}, "turbo": {{First: 0, End: 2}}, "": {{First: 4, End: 6}},
	} {
		dir := t.TempDir()
		exportStream(t, c, dir, stream, archive.AllBlocks)
		y := sourcesOf(t, c, archive.AllBlocks, nil, "every")
		cause := "lacks events of line every in run 1, blocks " + archive.RangesText(lacking)
		if err := y.checkExported(t.Context(), dir); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("stream %q: got %v, want %q", stream, err, cause)
		}
		y = sourcesOf(t, c, archive.AllBlocks, &stream, "every")
		if err := y.checkExported(t.Context(), dir); err != nil {
			t.Errorf("stream %q is named, and refused: %v", stream, err)
		}
		if good, yield := followRecipe(t, y, dir); !slices.Equal(good, lacking.Missing(ids.Range{End: 8})) || math.Abs(yield-1) > 0.1 {
			t.Errorf("stream %q has the good blocks %v, and a yield of %.3f where the truth is 1", stream, good, yield)
		}
		if err := sourcesOf(t, c, archive.AllBlocks, nil, "some").checkExported(t.Context(), dir); err != nil {
			t.Errorf("stream %q is refused for a line that always feeds it: %v", stream, err)
		}
	}
	cmd, _, notices := capturedCommand(t)
	if sourcesOf(t, c, archive.AllBlocks, nil, "every", "some").warnOfChanges(cmd); strings.Count(notices.String(), "warning") != 1 {
		t.Errorf("one of two lines changes its streams, and the notices are %q", notices)
	}
}

func TestOneStreamsFilesDoNotHideThatAnothersAreMissing(t *testing.T) {
	c, dir := archivetest.Example(t).Serve(t), t.TempDir()
	exportStream(t, c, dir, "jets", archive.AllBlocks)
	if err := sourcesOf(t, c, archive.AllBlocks, nil, "z").checkExported(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "the line feeds muons") {
		t.Errorf("the folder lacks the line's stream, and the check gives %v", err)
	}
	exportStream(t, c, dir, "muons", ids.One(0))
	for _, lines := range [][]string{nil, {"z"}} {
		err := sourcesOf(t, c, archive.AllBlocks, nil, lines...).checkExported(t.Context(), dir)
		if err == nil || !strings.Contains(err.Error(), "blocks 1-3, in the export of stream muons") {
			t.Errorf("for the lines %v the check gives %v", lines, err)
		}
	}
	if err := sourcesOf(t, c, archive.AllBlocks, new("jets")).checkExported(t.Context(), dir); err != nil {
		t.Errorf("the stream that is whole is refused: %v", err)
	}
}

func TestABlockThatClosesAfterTheCheckOfAFolderIsNotGood(t *testing.T) {
	c, dir := wanderingLine(t), t.TempDir()
	closed := c.Block(7)
	c.Reopen(7)
	exportStream(t, c, dir, "turbo", archive.AllBlocks)
	y := sourcesOf(t, c, ids.Range{First: 2, End: 8}, nil, "every")
	if err := y.checkExported(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	c.Set(closed)
	if good, _ := followRecipe(t, y, dir); !slices.Equal(good, ids.Set{{First: 2, End: 7}}) {
		t.Errorf("the good blocks are %v", good)
	}
}
