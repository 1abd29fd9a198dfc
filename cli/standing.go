package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func init() { commands = append(commands, newStandingCommand) }

func newStandingCommand(o *options) *cobra.Command {
	var loseData bool
	set := func(verb string, standing model.Standing, short, long string) *cobra.Command {
		return &cobra.Command{
			Use:     verb + " NODE",
			Short:   short,
			Long:    short + ".\n\n" + long,
			Example: "  kestrel node " + verb + " store-2",
			Args:    cobra.ExactArgs(1),
			RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
				request := userapi.SetStanding{Node: args[0], Standing: standing, LoseData: loseData}
				if err := c.Control.ChangeStanding(cmd.Context(), request); err != nil {
					return err
				}
				if standing == model.Retired {
					if err := awaitEmpty(cmd, c, args[0]); err != nil {
						return err
					}
				}
				state := fmt.Sprintf("%s is %s", args[0], standing)
				return o.sayDone(cmd, request, state, "%s", state)
			}),
		}
	}
	absent := set("absent", model.Absent, "Stop waiting for a readout or store that will not come back soon",
		"Events are built without an absent readout, so none is whole. The copies on an absent\nstore count as destroyed: a block that has no other copy ends as damaged.")
	absent.Flags().BoolVar(&loseData, "lose-data", false, "write off a store even if it may hold a last copy")
	return commandGroup("node", "Drain nodes for maintenance, retire or forget them, or move a readout",
		newOKToStopCommand(o), newDrainCommand(o), newResumeCommand(o), newForgetCommand(o),
		newMoveCommand(o),
		set("retire", model.Retired, "Take a farm node or store out of use, without loss",
			"A store's data is first copied to other stores. The command returns when the store\ncan be switched off; if it is interrupted, the move goes on."),
		absent,
		set("present", model.Present, "Take back a node that was retired or absent", "A store's disk is checked against the ledger."))
}

func newMoveCommand(o *options) *cobra.Command {
	var request userapi.MoveReadout
	cmd := &cobra.Command{
		Use:   "move READOUT --to HOST",
		Short: "Give a readout's place to the machine that its boards are cabled to",
		Long: `Gives a readout's place to the machine that its boards are cabled to.

A machine that has lost the place does not get it back by starting again. Start the
readout there, and give this command. During a fill, first stop the present holder.`,
		Example: "  kestrel node move readout-2 --to ro002.example",
		Args:    cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			request.Node = args[0]
			if err := c.Control.MoveReadout(cmd.Context(), request); err != nil {
				return err
			}
			state := fmt.Sprintf("%s is at %s", request.Node, request.To)
			return o.sayDone(cmd, request, state, "%s", state)
		}),
	}
	cmd.Flags().StringVar(&request.To, "to", "", "the machine's `host`, or host:port")
	_ = cmd.MarkFlagRequired("to") // the flag exists
	return cmd
}

// awaitEmpty waits until a node holds nothing, and can be sent no more.
func awaitEmpty(cmd *cobra.Command, c *connection, name string) error {
	shown, wait := 0, newRepairWait()
	return pollUntil(cmd.Context(), func() (bool, error) {
		status, err := c.Control.Status(cmd.Context())
		at := slices.IndexFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == name })
		if err != nil {
			return true, err
		} else if at < 0 || status.Nodes[at].Standing != model.Retired {
			return true, fmt.Errorf("%s is no longer recorded as retired, and must stay on; it was taken back, or control's ledger was replaced", name)
		}
		left := status.Nodes[at].Segments
		if left > 0 && (shown == 0 || left <= shown/2) {
			shown = left
			cmd.PrintErrf("%s has %d segments left to move\n", name, left)
		}
		if left > 0 && wait.stuck(left+status.Storage.Unchecked, time.Now()) {
			if !status.Nodes[at].Alive {
				return true, fmt.Errorf("%s is silent, and may hold data that is still needed. Bring it back, or if its machine is dead, use `kestrel node absent %[1]s`", name)
			}
			return true, retireObstacle(status, status.Nodes[at])
		}
		if left > 0 {
			return false, nil
		}
		_, err = c.Control.Stores(cmd.Context()) // unlike the status, this waits for the mirrors, by which a recovery would go
		return true, err
	})
}
