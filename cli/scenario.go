package cli

import (
	"math/rand/v2"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/site/scenario"
)

func init() { commands = append(commands, newScenarioCommand) }

func newScenarioCommand(o *options) *cobra.Command {
	return commandGroup("scenario", "Check a scenario, or draw a random one", &cobra.Command{
		Use:               "show [SCENARIO]",
		Short:             "Check a scenario and print it with its defaults; with no file, the demonstration",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := o.readScenario(cmd, args, fill.Demonstration())
			if err != nil {
				return err
			}
			return printScenario(cmd, sc)
		},
	}, newRandomScenarioCommand())
}

func newRandomScenarioCommand() *cobra.Command {
	var seed uint64
	var cuts bool
	cmd := &cobra.Command{
		Use:     "random",
		Short:   "Print a small scenario with a random fault schedule that the promises cover",
		Example: "  kestrel scenario random --seed 7 > seven.yaml && kestrel fill seven.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				seed = rand.Uint64N(1e9)
			}
			return printScenario(cmd, scenario.Random(seed, cuts))
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 0, "the same seed gives the same scenario (default: any)")
	cmd.Flags().BoolVar(&cuts, "cuts", false, "also cut nodes off the network, which needs root and nft")
	return cmd
}

func printScenario(cmd *cobra.Command, sc scenario.Scenario) error {
	text, err := sc.Marshal()
	if err == nil {
		_, err = cmd.OutOrStdout().Write(text)
	}
	return err
}
