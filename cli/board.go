package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/userapi"
)

func init() { commands = append(commands, newBoardCommand) }

func newBoardCommand(o *options) *cobra.Command {
	set := func(verb, short, long string) *cobra.Command {
		return &cobra.Command{
			Use:     verb + " BOARD...",
			Short:   short,
			Long:    short + ".\n\n" + long,
			Example: fmt.Sprintf("  kestrel board %[1]s 200\n  kestrel board %[1]s 120-179\n  kestrel board %[1]s readout-2\n  kestrel board %[1]s ecal", verb),
			Args:    cobra.MinimumNArgs(1),
			RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
				boards, err := userapi.BoardsNamed(cmd.Context(), c.Control.Status, args...)
				if err != nil {
					return err
				}
				mask, err := c.Control.MaskBoards(cmd.Context(), userapi.MaskBoards{Boards: boards, Masked: verb == "mask"})
				if err != nil {
					return err
				}
				state := "no board is masked"
				if !mask.Boards.Empty() {
					state = fmt.Sprintf("boards %s are masked", archive.BoardSetText(mask.Boards))
				}
				return o.sayDone(cmd, mask, state, "%s %s", state, mask.Since())
			}),
		}
	}
	return commandGroup("board", "Take boards out of the detector, or put them back",
		set("mask", "Take boards out of the detector",
			"From an ID that the beam is about to reach, and in later runs, events without these\nboards are whole. They are saved, marked with the mask. So are the earlier events that\nstill wait, and for which the boards' readout has nothing."),
		set("unmask", "Put masked boards back into the detector", "From an ID that the beam is about to reach, events need these boards again."))
}
