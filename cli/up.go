package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/launch"
)

func init() { commands = append(commands, newUpCommand) }

func newUpCommand(o *options) *cobra.Command {
	var host string
	cmd := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a local cluster, or this machine's nodes of a site, until interrupted",
		Long: `Starts a local cluster, new or as it was left in --dir (default ./` + defaultDir + `), and
prints a line that begins with "ready". Nodes that die are restarted.

A scenario gives the detector, the rate and the sizes; its steps are not used.
With --site and --host it starts only the nodes of that machine.`,
		Example: `  kestrel up --dir data
  kestrel up --site site.yaml --host farm07`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			place, err := o.place(host)
			if err != nil {
				return err
			}
			place.Dir = o.localDir()
			config := launch.UpConfig{Place: place, Progress: cmd.ErrOrStderr(), Ready: func(line string) {
				_, _ = fmt.Fprintln(cmd.OutOrStdout(), line) // the cluster runs on without a reader
			}}
			if len(args) > 0 {
				sc, err := o.loadScenario(args[0])
				if err != nil {
					return err
				}
				config.Scenario = &sc
			}
			return launch.Up(cmd.Context(), config)
		},
	}
	cmd.Flags().StringVar(&host, "host", "", "this machine's `name` in the site file")
	return cmd
}
