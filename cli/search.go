package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site/scenario"
)

func init() { commands = append(commands, newSearchCommand) }

func newSearchCommand(o *options) *cobra.Command {
	var search fill.Search
	var beam beamFlags
	var host string
	cmd := &cobra.Command{
		Use:   "search SCENARIO",
		Short: "Find the highest rate at which a scenario passes every time",
		Long: `Takes the scenario's fill again and again on this machine, each time in a new
temporary folder (set TMPDIR to choose the disk), and prints the highest rate
that passed --repeats times out of --repeats.

On a site, run it on each machine, in any order, with --site and --host. The stores
keep each fill as a run, so give --dir to keep them apart from real data.`,
		Example:           "  kestrel search reference.yaml --rate 50000\n  kestrel search s.yaml --play export/ --site site.yaml --host farm07 --dir rehearsal",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := o.readScenario(cmd, args, scenario.Scenario{})
			if err != nil {
				return err
			}
			if search.Repeats < 1 || !(search.Precision > 0) {
				return errors.New("--repeats and --precision must be above 0")
			}
			config := fill.Config{Scenario: sc}
			if host != "" || cmd.Flags().Changed("site") {
				if config.Place, err = o.place(host); err != nil {
					return err
				}
				if config.Place, err = o.rehearsalPlace(config.Place, sc); err != nil {
					return err
				}
				config.Progress = cmd.ErrOrStderr() // It says which machine is awaited.
			} else if sc.Transfer != nil {
				return errors.New("each fill of a search is run 1 of a new site, and a destination takes only one site's run 1; take `transfer` out of the scenario, or search on a --site")
			}
			if err := beam.apply(cmd, o, &config, false); err != nil {
				return err
			}
			search.Start = sc.Rate
			search.Try = func(rate float64) (bool, error) {
				config.Scenario.Rate = rate
				config.Turn++
				return o.tryRate(cmd, config)
			}
			best, failed, err := search.Run()
			if err != nil {
				return err
			}
			if o.json {
				return printJSON(cmd, map[string]any{"highest_rate": best, "repeats": search.Repeats, "lowest_failing_rate": failed})
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "highest rate: %s events/s passed %d of %[2]d; %s failed\n",
				humanize.Commaf(best), search.Repeats, humanize.Commaf(failed))
			return err
		},
	}
	flags := cmd.Flags()
	flags.Float64("rate", 0, "events a second to start from, in place of the scenario's")
	flags.Uint64("seed", 0, "seed, in place of the scenario's")
	beam.add(cmd)
	flags.StringVar(&host, "host", "", "this machine's `name` in the site file")
	flags.IntVar(&search.Repeats, "repeats", 3, "passes in a row that a rate needs")
	flags.Float64Var(&search.Precision, "precision", 0.05, "stop when the failing rate is within this share of the passing one")
	return cmd
}

// tryRate takes one fill of a search, and prints a line on it.
func (o *options) tryRate(cmd *cobra.Command, config fill.Config) (passed bool, err error) {
	sc := config.Scenario
	if err := sc.Check(); err != nil {
		return false, err
	}
	result, err := fill.Run(cmd.Context(), config)
	report := result.Report
	alone := config.Site == nil || len(config.Site.OnHost(config.Host)) == len(config.Site.Nodes)
	if errors.Is(err, launch.ErrMemory) && alone { // Other machines would not hear of this failure.
		report = &fill.Report{Name: sc.Name, Seed: sc.Seed, Rate: sc.Rate, Violations: []string{err.Error()}}
	} else if err != nil {
		return false, err
	} else if report == nil {
		notice(cmd, "%10s events/s: the report is on %s", humanize.Commaf(sc.Rate), result.Lead)
		return result.Passed, nil
	}
	if o.json {
		return result.Passed, printJSON(cmd, report)
	}
	outcome := fmt.Sprintf("passed: worst residence %.0f ms, drain %.1f s", report.ResidenceMs.Max, report.DrainS)
	if !result.Passed {
		outcome = "failed: " + strings.Join(report.Violations[:min(3, len(report.Violations))], "; ")
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%10s events/s %s\n", humanize.Commaf(sc.Rate), outcome)
	return result.Passed, err
}
