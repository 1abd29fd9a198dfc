package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newStageTwoCommand) }

func newStageTwoCommand(o *options) *cobra.Command {
	set := func(name string, held bool, short, done string) *cobra.Command {
		return &cobra.Command{
			Use:   name,
			Short: short,
			Args:  cobra.NoArgs,
			RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
				if err := c.Control.HoldStageTwo(cmd.Context(), held); err != nil {
					return err
				}
				return o.say(cmd, api.Hold{Held: held}, "%s", done)
			}),
		}
	}
	return commandGroup("stage2", "Hold or resume stage two, or move its backlog to another menu",
		newStageTwoMoveCommand(o),
		set("hold", true, "Give out no more stage-two work", "stage two is held; the buffer fills until `kestrel stage2 resume`"),
		set("resume", false, "Let stage two run again", "stage two is running"))
}

func newStageTwoMoveCommand(o *options) *cobra.Command {
	var run uint32
	cmd := &cobra.Command{
		Use:   "move MENU",
		Short: "Decide a run's backlog under a menu whose stage one is identical",
		Long: "Decide a run's parked events, and those that it has yet to park, under a menu with other stage-two cuts, constants or algorithms. " +
			"Its stage one must be identical. Decisions already made keep their version, and the menu in force stays as it is." + menuArgumentHelp,
		Args: cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			stored, err := o.storeMenu(cmd.Context(), c, args[0])
			if err != nil {
				return err
			}
			moved, err := c.Control.MoveBacklog(cmd.Context(), api.MoveBacklog{Run: run, Menu: stored.Version})
			if err != nil {
				return err
			}
			for version, why := range moved.Left {
				notice(cmd, "Events parked under %s do NOT move to %s: %s", version, moved.To, why)
			}
			return o.say(cmd, moved, "the backlog of run %d under %s is decided under %s", moved.Run, strings.Join(moved.From, ", "), moved.To)
		}),
	}
	cmd.Flags().Uint32Var(&run, "run", 0, "the run's `number` (default: the newest)")
	return cmd
}
