package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newBoardCommand) }

func newBoardCommand(o *options) *cobra.Command {
	set := func(verb, short, long string) *cobra.Command {
		return &cobra.Command{
			Use:     verb + " BOARD...",
			Short:   short,
			Long:    short + ".\n\n" + long,
			Example: fmt.Sprintf("  kestrel board %[1]s 200\n  kestrel board %[1]s 120-179\n  kestrel board %[1]s readout-2", verb),
			Args:    cobra.MinimumNArgs(1),
			RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
				request := api.MaskBoards{Masked: verb == "mask"}
				for _, arg := range args {
					first, last, err := boardsNamed(c, arg)
					if err != nil {
						return err
					}
					for board := first; board <= last; board++ {
						request.Boards = append(request.Boards, board)
					}
				}
				mask, err := c.Control.MaskBoards(cmd.Context(), request)
				switch {
				case err != nil:
					return err
				case mask.Boards.Empty():
					return o.say(cmd, mask, "no board is masked %s", mask.Since())
				}
				return o.say(cmd, mask, "boards %s are masked %s", archive.BoardSetText(mask.Boards), mask.Since())
			}),
		}
	}
	return commandGroup("board", "Take boards out of the detector, or put them back",
		set("mask", "Take boards out of the detector",
			"From an ID that the beam is about to reach, and in later runs, events without these\nboards are whole. They are saved, marked with the mask."),
		set("unmask", "Put masked boards back into the detector", "From an ID that the beam is about to reach, events need these boards again."))
}

// boardsNamed reads a board's number, a range of them, or the name of a readout.
func boardsNamed(c *connection, arg string) (first, last int, err error) {
	if n, listed := c.Site.Find(arg); listed && n.Boards > 0 {
		return n.FirstBoard, n.FirstBoard + n.Boards - 1, nil
	}
	from, to, isRange := strings.Cut(arg, "-")
	if !isRange {
		to = from
	}
	if first, err = strconv.Atoi(from); err == nil {
		last, err = strconv.Atoi(to)
	}
	if err != nil || last < first || last > parcel.MaxMember {
		return 0, 0, fmt.Errorf("%q is not a board, such as 200, a range, such as 120-179, or a readout of this site", arg)
	}
	return first, last, nil
}
