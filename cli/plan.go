package cli

import (
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/capacity"
)

func init() { commands = append(commands, newPlanCommand) }

func newPlanCommand(o *options) *cobra.Command {
	needs := capacity.DefaultNeeds()
	var eventBytes int
	cmd := &cobra.Command{
		Use:   "plan [SCENARIO]",
		Short: "Work out the nodes, slices and buffer for a beam, and the outage and backlog absorbed",
		Long: "Work out the nodes, slices and buffer for a beam, and the outage and backlog absorbed.\n\n" +
			"The scenario gives the rate, detector, menu, racks, readout_buffer and spill_bytes. No cluster is needed.",
		Example:           "  kestrel plan --rate 200000 --lag 1h --farm-cores 8 --farm-link 10\n  kestrel plan s.yaml --given",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if needs.Scenario, err = readScenario(cmd, args, needs.Scenario); err != nil {
				return err
			}
			if cmd.Flags().Changed("event-bytes") {
				needs.Scenario.Detector.EventBytes = eventBytes
			}
			plan, err := capacity.Make(needs)
			if err != nil {
				return err
			}
			return o.say(cmd, plan, "%v", plan)
		},
	}
	flags := cmd.Flags()
	flags.Float64("rate", 0, "events a second, in place of the scenario's")
	flags.IntVar(&eventBytes, "event-bytes", 0, "mean size of an event, in place of the scenario's")
	flags.BoolVar(&needs.Given, "given", false, "keep the scenario's cluster and buffer_bytes, and show what they absorb")
	flags.DurationVar(&needs.Stage1, "stage1", needs.Stage1, "median time of stage one, as a fill reports it")
	flags.DurationVar(&needs.Stage2, "stage2", needs.Stage2, "median time of stage two, as a fill reports it")
	flags.DurationVar(&needs.Lag, "lag", needs.Lag, "how far stage two may be behind at the end of a fill")
	flags.DurationVar(&needs.Fill, "fill", needs.Fill, "length of a fill")
	flags.Float64Var(&needs.Load, "load", needs.Load, "`share` of any core, link or disk that may be used")
	for role, m := range map[string]*capacity.Machine{"readout": &needs.Readout, "farm": &needs.Farm, "store": &needs.Store} {
		flags.IntVar(&m.Cores, role+"-cores", m.Cores, "cores of each "+role+" node")
		flags.Float64Var(&m.LinkGbitS, role+"-link", m.LinkGbitS, "`Gbit/s` that TCP gets on each "+role+" node")
		if m != &needs.Farm {
			flags.Float64Var(&m.DiskMBS, role+"-disk", m.DiskMBS, "`MB/s` of synced writes on each "+role+" node")
		}
	}
	return cmd
}
