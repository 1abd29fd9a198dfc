package cli

import (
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
	return commandGroup("stage2", "Hold or resume stage two",
		set("hold", true, "Give out no more stage-two work", "stage two is held; the buffer fills until `kestrel stage2 resume`"),
		set("resume", false, "Let stage two run again", "stage two is running"))
}
