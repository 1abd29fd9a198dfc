package cli

// A late result can fill a block's dead time, which raises the block's revision and adds to both its events and its live
// time. A yield is wrong if the events of one revision are divided by the live time of another.

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
)

// checkExported fails unless a folder has files of all the chosen blocks that are closed, and all of them are of the reader's revisions.
func checkExported(ctx context.Context, r *archive.Reader, runs []model.RunInfo, blocks ids.Range, dir string) error {
	anyFound := false
	for _, run := range runs {
		found, mismatched, err := export.Mismatches(ctx, r, run, blocks, dir)
		if err != nil {
			return fmt.Errorf("--exported: %w", err)
		}
		if len(mismatched) > 0 {
			return fmt.Errorf("the files of run %d, blocks %s, in %s are damaged or of another revision, so this live time does not fit their events; %s",
				run.Number, archive.RangesText(mismatched), dir, revisionAdvice(r))
		}
		missing, err := blocksWithoutFiles(ctx, r, archive.Query{Run: run.Number, Blocks: blocks}, found)
		if err != nil {
			return fmt.Errorf("--exported: %w", err)
		}
		if len(missing) > 0 {
			return fmt.Errorf("%s has no exported file of run %d, blocks %s, so this live time does not fit its events; export those blocks, or choose others with --run and --block",
				dir, run.Number, archive.RangesText(missing))
		}
		anyFound = anyFound || len(found) > 0
	}
	if !anyFound {
		return fmt.Errorf("--exported: %s has no exported file of these blocks", dir)
	}
	return nil
}

// blocksWithoutFiles lists the chosen blocks that were not found. It leaves out open and wholly destroyed blocks, for which
// an export writes no file.
func blocksWithoutFiles(ctx context.Context, r *archive.Reader, q archive.Query, found ids.Set) (missing ids.Set, _ error) {
	err := r.EachBlock(ctx, q, func(b model.Block) error {
		if b.State != model.Open && b.Lacks() != model.LacksAll && !found.Has(b.Block) {
			missing.Add(ids.One(b.Block))
		}
		return nil
	})
	return missing, err
}

func revisionAdvice(r *archive.Reader) string {
	if r.OfCopy {
		return "transfer the run again if the site has revised it, and then export it again"
	}
	return "run `kestrel export` again to replace them"
}

// warnOfRevisions names the chosen blocks that have been revised.
func warnOfRevisions(cmd *cobra.Command, r *archive.Reader, runs []model.RunInfo, blocks ids.Range) error {
	for _, run := range runs {
		if run.Revisions == 0 {
			continue
		}
		var revised ids.Set
		err := r.EachBlock(cmd.Context(), archive.Query{Run: run.Number, Blocks: blocks}, func(b model.Block) error {
			if b.Revision > 0 {
				revised.Add(ids.One(b.Block))
			}
			return nil
		})
		if err != nil {
			return err
		}
		if len(revised) > 0 {
			notice(cmd, "REVISED: blocks %s of run %d have changed since they first closed. Files that were exported before that do not fit this live time; --exported checks a folder.",
				archive.RangesText(revised), run.Number)
		}
	}
	return nil
}
