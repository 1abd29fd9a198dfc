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

// Mismatches checks a folder's files of some blocks of a run, in every stream and format, and changes nothing. It returns
// the blocks that have a file, and those of them with a file that is damaged or is not of the reader's revision.
func Mismatches(ctx context.Context, r *archive.Reader, run model.RunInfo, blocks ids.Range, dir string) (found, mismatched ids.Set, _ error) {
	exports, err := exportsIn(dir, run.Number)
	if err != nil {
		return nil, nil, err
	}
	recorded := map[uint64][]revision{} // by block
	for _, c := range exports {
		c.Reader, c.Workers = r, archive.BlocksAtOnce()
		e := newExporter(c)
		files, err := e.findFiles(ctx, run)
		if err != nil {
			return nil, nil, err
		}
		revisions, err := e.readRevisions(ctx, files)
		if err != nil {
			return nil, nil, err
		}
		for i, f := range files {
			if f.aside {
				continue
			}
			found.Add(f.blocks.Clip(blocks))
			if uint64(len(revisions[i])) != f.blocks.Len() {
				mismatched.Add(f.blocks.Clip(blocks))
			}
			for n, revision := range revisions[i] {
				block := f.blocks.First + uint64(n)
				recorded[block] = append(recorded[block], revision)
			}
		}
	}
	err = r.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: found.Span()}, func(b model.Block) error {
		for _, revision := range recorded[b.Block] {
			if revision != currentRevision(b) {
				mismatched.Add(ids.One(b.Block))
			}
		}
		return nil
	})
	return found, mismatched, err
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
