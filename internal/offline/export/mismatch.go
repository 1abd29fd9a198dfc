package export

import (
	"context"
	"fmt"
	"os"
	"regexp"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// Found is a folder's files of a run in one stream and format.
type Found struct {
	Stream string
	Format Format
	// Blocks have a file. Mismatched is those of them whose file is damaged, or is not of the reader's revision, or that are
	// in a joined file and in another too.
	Blocks, Mismatched ids.Set
}

// Find checks a folder's files of some blocks of a run, and changes nothing. It returns each export that has any of them.
func Find(ctx context.Context, r *archive.Reader, run model.RunInfo, blocks ids.Range, dir string) (all []Found, _ error) {
	exports, err := exportsIn(dir, run.Number)
	if err != nil {
		return nil, err
	}
	for _, c := range exports {
		if formerSetting.MatchString(c.Stream) && r.CheckStream(ctx, run, c.Stream) != nil {
			continue // findFiles gives these files to their stream
		}
		c.Reader, c.Workers, c.Blocks = r, archive.BlocksAtOnce(), blocks
		found, err := newExporter(c).find(ctx, run)
		if err != nil {
			return nil, err
		} else if len(found.Blocks) > 0 {
			all = append(all, found)
		}
	}
	return all, nil
}

// formerSetting matches the ending with which the third release named the raw file of a block's second setting.
var formerSetting = regexp.MustCompile(`\.\d+$`)

func (e *exporter) find(ctx context.Context, run model.RunInfo) (Found, error) {
	found := Found{Stream: e.Stream, Format: e.Format}
	files, err := e.findFiles(ctx, run)
	if err != nil {
		return found, err
	}
	revisions, err := e.readRevisions(ctx, files)
	if err != nil {
		return found, err
	}
	recorded := map[uint64][]revision{} // by block
	spans := map[uint64]ids.Range{}     // of a file that has the block
	for i, f := range files {
		if f.aside {
			continue
		}
		found.Blocks.Add(f.blocks.Clip(e.Blocks))
		if uint64(len(revisions[i])) != f.blocks.Len() {
			found.Mismatched.Add(f.blocks.Clip(e.Blocks))
		}
		for n, revision := range revisions[i] {
			block := f.blocks.First + uint64(n)
			if other, twice := spans[block]; twice && other != f.blocks && e.Blocks.Has(block) {
				found.Mismatched.Add(ids.One(block))
			}
			spans[block] = f.blocks
			recorded[block] = append(recorded[block], revision)
		}
	}
	err = e.Reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: found.Blocks.Span()}, func(b model.Block) error {
		for _, revision := range recorded[b.Block] {
			if revision != currentRevision(b) {
				found.Mismatched.Add(ids.One(b.Block))
			}
		}
		return nil
	})
	return found, err
}

// exportsIn lists the streams and formats in which a folder has files of a run.
func exportsIn(dir string, run ids.Run) (exports []Config, _ error) {
	entries, err := os.ReadDir(dir)
	name := regexp.MustCompile(fmt.Sprintf(`^run%06d-(?:block\d+|blocks\d+-\d+)(?:-([^+]+))?\.(root|parquet|raw)$`, run))
	seen := map[[2]string]bool{}
	for _, entry := range entries {
		parts := name.FindStringSubmatch(entry.Name())
		if parts != nil && !seen[[2]string(parts[1:])] {
			seen[[2]string(parts[1:])] = true
			exports = append(exports, Config{Run: run, Dir: dir, Stream: parts[1], Format: Format(parts[2])})
		}
	}
	return exports, err
}
