package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/capacity"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

func init() { commands = append(commands, newPlanCommand) }

func newPlanCommand(o *options) *cobra.Command {
	needs := capacity.DefaultNeeds()
	cmd := &cobra.Command{
		Use:   "plan [SCENARIO]",
		Short: "Work out the nodes, slices and buffer for a beam, and the outage and backlog absorbed",
		Long: "Work out the nodes, slices and buffer for a beam, and the outage and backlog absorbed.\n\n" +
			"A scenario, or else --site or --dir, gives the rate, detector, racks, readout_buffer and spill_bytes. " +
			"--run measures the rate, sizes, times, share that passes stage one and bytes kept on a finished run, and alone needs a cluster.",
		Example:           "  kestrel plan --rate 200000 --lag 1h --farm-cores 8 --farm-link 10\n  kestrel plan --site site.yaml --run 7 --given",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			n := needs
			if cmd.Flags().Changed("one-machine") && n.OneMachineCores == 0 {
				return errors.New("the one machine must have at least one core")
			}
			if err := o.findNeeds(cmd, args, &n); err != nil {
				return err
			}
			overrideNeeds(cmd.Flags(), &n)
			plan, err := capacity.Make(n)
			if err != nil {
				return err
			}
			return o.say(cmd, plan, "%v", plan)
		},
	}
	flags := cmd.Flags()
	flags.Uint32("run", 0, "measure on this finished run of the site (0: the newest)")
	flags.Float64("rate", 0, "events a second, in place of the scenario's, site's or run's")
	flags.Int("event-bytes", 0, "mean size of an event, likewise")
	flags.Float64("pass", 0, "`share` of events that pass stage one, likewise")
	flags.Float64("kept-bytes", 0, "`bytes` of saved events and summaries for each collision, likewise")
	flags.BoolVar(&needs.Given, "given", false, "keep the scenario's or site's nodes and buffer_bytes, and show what they absorb")
	flags.IntVar(&needs.OneMachineCores, "one-machine", 0, "put all the given nodes on one machine with so many `cores`, and with one disk as fast as --store-disk")
	flags.Duration("stage1", needs.Stage1, "median time of stage one, as a fill reports it")
	flags.Duration("stage2", needs.Stage2, "median time of stage two, as a fill reports it")
	flags.DurationVar(&needs.Lag, "lag", needs.Lag, "how far stage two may be behind at the end of a fill")
	flags.DurationVar(&needs.Fill, "fill", needs.Fill, "length of a fill")
	flags.Float64Var(&needs.Load, "load", needs.Load, "`share` of any core, link or disk that may be used")
	flags.Float64Var(&needs.StoreFailures, "store-failures", needs.StoreFailures, "`share` of the stores that a year destroys")
	flags.Float64Var(&needs.RackFailures, "rack-failures", needs.RackFailures, "`share` of the racks that a year destroys")
	for role, m := range map[string]*capacity.Machine{"readout": &needs.Readout, "farm": &needs.Farm, "store": &needs.Store} {
		flags.IntVar(&m.Cores, role+"-cores", m.Cores, "cores of each "+role+" node")
		flags.Float64Var(&m.LinkGbitS, role+"-link", m.LinkGbitS, "`Gbit/s` that TCP gets on each "+role+" node")
		if m != &needs.Farm {
			flags.Float64Var(&m.DiskMBS, role+"-disk", m.DiskMBS, "`MB/s` of synced writes on each "+role+" node")
		}
	}
	for _, unused := range []string{
		"readout-cores", "readout-link", "readout-disk", "farm-cores", "farm-link", "store-cores", "store-link", "store-failures", "rack-failures",
	} {
		cmd.MarkFlagsMutuallyExclusive("one-machine", unused)
	}
	return cmd
}

// findNeeds takes what it can from the scenario, or else from the site and its run.
func (o *options) findNeeds(cmd *cobra.Command, args []string, n *capacity.Needs) (err error) {
	flags := cmd.Flags()
	switch measured := flags.Changed("run"); {
	case len(args) > 0 && (measured || namesSite(cmd)):
		return errors.New("plan for a scenario or for a site, not both")
	case len(args) > 0:
		n.Scenario, err = scenario.Load(args[0])
		return err
	case !measured && o.siteFile == "" && o.dir == "":
		return nil
	}
	s, err := o.loadSite()
	if err != nil {
		return err
	}
	n.ForSite(s)
	if workers := s.Of(site.Farm)[0].Workers; workers > 0 && !flags.Changed("farm-cores") {
		n.Farm.Cores = workers
	}
	if flags.Changed("run") {
		run, _ := flags.GetUint32("run") // the flag has this type
		return o.withReader(cmd, func(reader *archive.Reader) error { return n.Measure(cmd.Context(), reader, ids.Run(run)) })
	}
	if given := flags.Changed("pass") && flags.Changed("stage1") && flags.Changed("stage2"); !s.Synthetic() && !given {
		n.Basis = append(n.Basis, "the menu's costs are the reference menu's; measure yours with --run, or give --pass, --stage1 and --stage2")
	}
	return nil
}

// overrideNeeds lets the flags that were given outrank any file or run.
func overrideNeeds(flags *pflag.FlagSet, n *capacity.Needs) {
	flags.Visit(func(f *pflag.Flag) { // each flag has the type that is asked for
		switch sc := &n.Scenario; f.Name {
		case "rate":
			sc.Rate, _ = flags.GetFloat64(f.Name)
		case "event-bytes":
			sc.Detector.EventBytes, _ = flags.GetInt(f.Name)
		case "pass":
			sc.Menu.Stage1Pass, _ = flags.GetFloat64(f.Name)
			sc.Menu.None, sc.Menu.Saved = false, min(sc.Menu.Saved, sc.Menu.Stage1Pass)
		case "kept-bytes":
			kept, _ := flags.GetFloat64(f.Name)
			n.KeptBytes = &kept
		case "stage1":
			n.Stage1, _ = flags.GetDuration(f.Name)
		case "stage2":
			n.Stage2, _ = flags.GetDuration(f.Name)
		}
	})
}
