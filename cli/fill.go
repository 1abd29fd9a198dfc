package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func init() { commands = append(commands, newFillCommand) }

func newFillCommand(o *options) *cobra.Command {
	var host, reportFile string
	var beam beamFlags
	config := fill.Config{KeepFailed: true}
	cmd := &cobra.Command{
		Use:   "fill [SCENARIO]",
		Short: "Take a fill with its faults, audit it and report",
		Long: `Starts every node as a process, takes the scenario's fill with its faults, waits
for the drain, a scrub and any repair, audits the result and stops the nodes.
Exits 0 only if every promise and expectation held.

With no scenario it runs a demonstration of under a minute, sized to this machine.
With no --dir it works in a temporary folder, which it keeps only if the fill fails.
On a site, run it on each machine, in any order, with --site and --host.
Add --dir there, since a fill is refused where a run exists that no fill began.`,
		Example: `  kestrel fill
  kestrel fill reference.yaml --rate 50000 --dir data --report report.json
  kestrel fill --play export/ --menu mine.yaml --rate 2000
  kestrel fill reference.yaml --site site.yaml --host farm07`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if config.Place, err = o.place(host); err != nil {
				return err
			}
			fallback := fill.Demonstration()
			if config.Site != nil { // every machine must choose the same
				fallback = config.Site.Scenario
				fallback.Transfer = nil // which names the site's own destinations
			}
			if config.Scenario, err = o.readScenario(cmd, args, fallback); err != nil {
				return err
			}
			if _, err := os.Stat(filepath.Dir(reportFile)); err != nil && filepath.Clean(filepath.Dir(reportFile)) != filepath.Clean(config.Dir) {
				return fmt.Errorf("--report: %w", err)
			}
			if config.Place, err = o.rehearsalPlace(config.Place, config.Scenario); err != nil {
				return err
			}
			if err := beam.apply(cmd, o, &config, len(args) == 0); err != nil {
				return err
			}
			config.Progress = cmd.ErrOrStderr()
			result, err := fill.Run(cmd.Context(), config)
			return errors.Join(err, o.printFill(cmd, result, reportFile, err == nil))
		},
	}
	flags := cmd.Flags()
	flags.Float64("rate", 0, "events a second, in place of the scenario's")
	flags.Uint64("seed", 0, "seed, in place of the scenario's")
	beam.add(cmd)
	flags.StringVar(&reportFile, "report", "", "write the report to this `file`, as JSON")
	flags.StringVar(&host, "host", "", "this machine's `name` in the site file")
	flags.DurationVar(&config.StartWait, "start-wait", 0, "how long the nodes may take to be ready (default 1m, on a site 15m)")
	flags.DurationVar(&config.PartialAfter, "partial-after", 0, "start without the farm nodes and stores that are not ready after this long")
	flags.BoolVar(&config.NewSite, "new-site", false, "with --partial-after, on a site's first run: your word that the silent stores have never held data")
	flags.DurationVar(&config.Patience, "patience", 0, "how long the drain or repair may make no progress (default 30s, on a site 2m)")
	return cmd
}

// place is where --dir, --site and --host put this machine's nodes.
func (o *options) place(host string) (launch.Place, error) {
	switch {
	case o.siteFile == "" && host == "":
		return launch.Place{Dir: o.dir}, nil
	case o.siteFile == "" || host == "":
		return launch.Place{}, errors.New("--site and --host go together: the file that lists the machines, and this one's name in it")
	}
	s, err := o.loadSite()
	return launch.Place{Site: s, Host: host}, err
}

// rehearsalPlace keeps a fill on a site apart from the site's own destinations, and with --dir also from its disks.
func (o *options) rehearsalPlace(place launch.Place, sc scenario.Scenario) (_ launch.Place, err error) {
	if place.Site == nil {
		return place, nil
	} else if o.dir == "" {
		return place, place.Site.RehearseIn(place.Site.Dir, sc)
	}
	if place.Site, err = sitefile.Load(o.siteFile); err != nil {
		return place, err
	}
	return place, place.Site.RehearseIn(o.dir, sc)
}

// readScenario reads the file in args, if any, and applies --rate and --seed.
func (o *options) readScenario(cmd *cobra.Command, args []string, sc scenario.Scenario) (_ scenario.Scenario, err error) {
	if len(args) > 0 {
		if sc, err = o.loadScenario(args[0]); err != nil {
			return sc, err
		}
	}
	flags := cmd.Flags()
	if flags.Changed("rate") {
		sc.Rate, _ = flags.GetFloat64("rate") // the flag has this type
	}
	if flags.Changed("seed") {
		sc.Seed, _ = flags.GetUint64("seed")
	}
	return sc, sc.Check()
}

func completeScenario(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return []string{"yaml", "yml"}, cobra.ShellCompDirectiveFilterFileExt
}

// printFill prints what there is of a fill's result, and fails if the fill did.
func (o *options) printFill(cmd *cobra.Command, result fill.Result, reportFile string, taken bool) (err error) {
	switch report := result.Report; {
	case report != nil && o.json:
		err = printJSON(cmd, report)
	case report != nil:
		_, err = fmt.Fprint(cmd.OutOrStdout(), report.Summary())
	case result.Passed && !o.json:
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "PASSED. The report is on %s.\n", result.Lead)
	}
	if result.Report != nil && reportFile != "" {
		err = errors.Join(err, result.Report.WriteFile(reportFile))
	}
	switch {
	case result.Passed || !taken:
		return err
	case result.Report == nil:
		return errors.Join(err, fmt.Errorf("the fill failed; its report is on %s", result.Lead))
	}
	return errors.Join(err, fmt.Errorf("the fill failed; its logs and data are in %s", result.Dir))
}
