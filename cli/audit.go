package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func init() { commands = append(commands, newAuditCommand) }

func newAuditCommand(o *options) *cobra.Command {
	var chosen selection
	var noSeed bool
	c := audit.Config{Live: true}
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Check a run's promises against what is on disk",
		Long: `Check that every ID has one decision, that every kept event is whole on two racks,
and that the decisions are the menu's. It fails if any promise is broken.

Events that the generator made are made again from the site's seed, compared byte
for byte, and judged again. Events that boards fed in are checked against their
checksums and their other copy, and the saved ones are judged again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.Workers < 0 || c.Workers > maxWorkers || c.Shards < 1 || c.Sample < 1 || c.Sample > 1e9 {
				return fmt.Errorf("--workers must be at most %d, --shards at least 1, and --sample from 1 to a billion", maxWorkers)
			}
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run api.RunInfo, _ archive.Query) error {
				c.Reader, c.Run = r, run.Number
				c.ReadoutLost = c.ReadoutLost || readoutWasLost(r.Site, run)
				if sc := r.Site.Scenario; !run.External && !noSeed {
					sc.Rate, sc.Beam = run.Rate, run.Beam
					c.Scenario = &sc
				}
				result, err := audit.Run(cmd.Context(), c)
				if err != nil {
					return err
				}
				return printAudit(cmd, o, result, c.Scenario != nil)
			})
		},
	}
	chosen.addRun(cmd)
	flags := cmd.Flags()
	flags.Uint64Var(&c.Sample, "sample", audit.DefaultSample, "judge 1 in `N` stage-one rejections again")
	flags.IntVar(&c.Shards, "shards", 1, "split the blocks between this many audits")
	flags.IntVar(&c.Shard, "shard", 0, "which of them this is, from 0")
	flags.IntVar(&c.Workers, "workers", 0, "processes that judge (default: one for each core)")
	flags.BoolVar(&c.ReadoutLost, "readout-lost", false, "allow events that lack a whole readout, as after its restart")
	flags.BoolVar(&noSeed, "no-seed", false, "do not regenerate events, as when the site's scenario has changed since the run")
	return cmd
}

// readoutWasLost reports whether the ledger or the site's scenario knows of a lost readout.
func readoutWasLost(s *site.Site, run api.RunInfo) bool {
	return len(run.Absent) > 0 || slices.ContainsFunc(s.Scenario.Steps, func(step scenario.Step) bool { return string(step.Role) == string(site.Readout) })
}

func printAudit(cmd *cobra.Command, o *options, r audit.Result, fromSeed bool) (err error) {
	if o.json {
		err = printJSON(cmd, r)
	} else {
		_, err = io.WriteString(cmd.OutOrStdout(), auditText(r, fromSeed))
	}
	if err == nil && r.Found > 0 {
		return fmt.Errorf("the audit of run %d found %d violations", r.Run, r.Found)
	}
	return err
}

func auditText(r audit.Result, fromSeed bool) string {
	against := "their checksums and each other"
	if fromSeed {
		against = "the generator"
	}
	lines := []string{
		fmt.Sprintf("Run %d: %d blocks, %d events, %d rejected, %d saved.", r.Run, r.Blocks, r.Events, r.Totals.Rejected, r.Totals.Saved),
		fmt.Sprintf("%d copies of %d saved and quarantined events agree with %s.", r.Copies, r.Kept, against),
		fmt.Sprintf("%d events were judged again.", r.Rejudged),
	}
	if r.Open > 0 {
		lines = append(lines, fmt.Sprintf("%d blocks are still open, and were not audited.", r.Open))
	}
	if r.Totals.Incomplete > 0 {
		lines = append(lines, fmt.Sprintf("INCOMPLETE: %d of the rejected events lacked fragments.", r.Totals.Incomplete))
	}
	if r.Totals.DeadTime > 0 {
		lines = append(lines, fmt.Sprintf("DEAD TIME: %d events were lost; `kestrel decisions --all` lists them.", r.Totals.DeadTime))
	}
	for _, violation := range r.Violations {
		lines = append(lines, "VIOLATION: "+violation)
	}
	if unlisted := r.Found - uint64(len(r.Violations)); unlisted > 0 {
		lines = append(lines, fmt.Sprintf("... and %d more.", unlisted))
	}
	if r.Found == 0 {
		lines = append(lines, "No violations.")
	}
	return strings.Join(lines, "\n") + "\n"
}
