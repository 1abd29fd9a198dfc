package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/signalsums"
)

func init() { commands = append(commands, newAuditCommand) }

func newAuditCommand(o *options) *cobra.Command {
	var chosen selection
	var noSeed bool
	var scenarioPath string
	c := audit.Config{Live: true, ReadoutsWord: true}
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Check a run's promises against what is on disk",
		Long: `Check that every ID has one decision, that every kept event is whole on two racks,
and that the decisions are the menu's. It fails if any promise is broken.

Events that the generator made are made again from the run's seed, compared byte
for byte, and judged again. Events that boards fed in are checked against their
checksums and their other copy, and the saved ones are judged again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.Workers < 0 || c.Workers > maxWorkers || c.Shards < 1 || c.Sample < 1 || c.Sample > 1e9 {
				return fmt.Errorf("--workers must be at most %d, --shards at least 1, and --sample from 1 to a billion", maxWorkers)
			}
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run model.RunInfo, _ archive.Query) error {
				c.Reader, c.Run = r, run.Number
				for _, flag := range []string{"scenario", "sample"} {
					if run.External && cmd.Flags().Changed(flag) {
						return fmt.Errorf("--%s would have no effect: boards fed run %d, so its events cannot be made again", flag, run.Number)
					}
				}
				if !run.External && !noSeed {
					var err error
					if c.Scenario, err = scenarioOf(r.Site, run, scenarioPath); err != nil {
						return err
					}
					if c.Scenario == nil {
						notice(cmd, "Run %d has no record of its scenario, so its events are not made again; --scenario can give it.", run.Number)
					}
				}
				c.ReadoutLost = c.ReadoutLost || readoutWasHit(c.Scenario)
				c.Scenario = unlessSignalsDiffer(cmd, run, c.Scenario)
				result, err := audit.Run(cmd.Context(), c)
				if sc := c.Scenario; result.Found > 0 && sc != nil && len(sc.Signal) > len(sc.SignalSums) {
					notice(cmd, "Run %d has no checksums of its signal files. If one has changed since, sound events differ from it; --no-seed checks all else.", run.Number)
				}
				if err != nil && result.Unread == 0 {
					return err
				}
				return errors.Join(printAudit(cmd, o, result, c.Scenario != nil), err)
			})
		},
	}
	chosen.addRun(cmd)
	flags := cmd.Flags()
	flags.Uint64Var(&c.Sample, "sample", audit.DefaultSample, "judge 1 in `N` stage-one rejections again")
	flags.IntVar(&c.Shards, "shards", 1, "split the blocks between this many audits")
	flags.IntVar(&c.Shard, "shard", 0, "which of them this is, from 0")
	flags.IntVar(&c.Workers, "workers", 0, "processes that judge (default: one for each core)")
	flags.BoolVar(&c.ReadoutLost, "readout-lost", false, "allow events that lack a whole readout whose loss the run does not record")
	flags.BoolVar(&noSeed, "no-seed", false, "do not make the events again")
	flags.StringVar(&scenarioPath, "scenario", "", "scenario `file` that made a run which has no record of it")
	cmd.MarkFlagsMutuallyExclusive("no-seed", "scenario")
	return cmd
}

// scenarioOf returns the scenario that generated a run: the file at path, or else the run's own record, or else the
// copy that its fill left beside the nodes. It returns nil if there is none. It never uses the site file's scenario,
// which may have changed since.
func scenarioOf(s *site.Site, run model.RunInfo, path string) (_ *scenario.Scenario, err error) {
	var sc scenario.Scenario
	switch kept := fill.KeptScenario(s, run.Fill); {
	case path != "":
		sc, err = scenario.LoadFor(path, s.Parts)
	case run.Scenario != "":
		sc, err = scenario.Parse(fmt.Sprintf("the scenario of run %d", run.Number), []byte(run.Scenario))
	default:
		if _, err := os.Stat(kept); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		sc, err = scenario.Load(kept)
	}
	sc.Rate, sc.Beam = run.Rate, run.Beam
	if sums := signalsums.In(run.Scenario); len(sums) > 0 {
		sc.SignalSums = sums
	}
	return &sc, err
}

// unlessSignalsDiffer returns the scenario, or nil if its signal files are not those that the run played.
func unlessSignalsDiffer(cmd *cobra.Command, run model.RunInfo, sc *scenario.Scenario) *scenario.Scenario {
	if sc == nil {
		return nil
	} else if err := sc.CheckSignals(); err != nil {
		notice(cmd, "The events of run %d are not made again, because %v. --scenario can say where the run's files are now.", run.Number, err)
		return nil
	}
	return sc
}

// readoutWasHit reports whether a run's scenario, which may be nil, has a fault on a readout.
func readoutWasHit(sc *scenario.Scenario) bool {
	return sc != nil && slices.ContainsFunc(sc.Steps, func(step scenario.Step) bool { return step.Role == string(site.Readout) })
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
	kept := fmt.Sprintf("%d saved and quarantined events", r.Kept-r.Summarised)
	if r.Summarised > 0 {
		kept += fmt.Sprintf(" and of %d summarised ones", r.Summarised)
	}
	lines := []string{
		fmt.Sprintf("Run %d: %d blocks, %d events, %d rejected, %d saved.", r.Run, r.Blocks, r.Events, r.Totals.Rejected, r.Totals.Saved),
		fmt.Sprintf("%d copies of %s agree with %s.", r.Copies, kept, against),
		fmt.Sprintf("%d events were judged again.", r.Rejudged),
	}
	if r.Open > 0 {
		lines = append(lines, fmt.Sprintf("%d blocks are still open, and were not audited.", r.Open))
	}
	if r.Totals.Incomplete > 0 {
		lines = append(lines, fmt.Sprintf("INCOMPLETE: %d of the rejected events lacked fragments.", r.Totals.Incomplete))
	}
	if r.Totals.DeadTime > 0 {
		lines = append(lines, fmt.Sprintf("DEAD TIME: %d events have no result; `kestrel decisions --all` lists them.", r.Totals.DeadTime))
	}
	for _, violation := range r.Violations {
		lines = append(lines, "VIOLATION: "+violation)
	}
	if unlisted := r.Found - uint64(len(r.Violations)); unlisted > 0 {
		lines = append(lines, fmt.Sprintf("... and %d more.", unlisted))
	}
	if r.Unread > 0 {
		lines = append(lines, fmt.Sprintf("UNFINISHED: %d copies were not read, since their stores did not answer.", r.Unread))
	} else if r.Found == 0 {
		lines = append(lines, "No violations.")
	}
	return strings.Join(lines, "\n") + "\n"
}
