package cli

// A late result can fill a block's dead time, which raises the block's revision and adds to both its events and its live
// time. A yield is wrong if the events of one revision are divided by the live time of another.

import (
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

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
