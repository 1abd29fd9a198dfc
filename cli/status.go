package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

func init() { commands = append(commands, newStatusCommand) }

// watchPatience is how long --watch leaves a status on the screen unconfirmed.
const watchPatience = 4 * time.Second

func newStatusCommand(o *options) *cobra.Command {
	var watch, nodes, fills bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show rates, margins, alarms and nodes, as the control room does",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			if fills {
				return printFills(o, cmd, c.Control)
			}
			show := func(s model.Status) error { return printStatus(o, cmd, c, s) }
			if nodes {
				show = func(s model.Status) error { return printNodes(o, cmd, s.Nodes) }
			}
			if watch {
				return watchStatus(o, cmd, c.Control, show)
			}
			s, err := c.Control.Status(cmd.Context())
			if err != nil {
				return err
			}
			return show(s)
		}),
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "show it again every second, until interrupted")
	cmd.Flags().BoolVar(&nodes, "nodes", false, "list every node instead")
	cmd.Flags().BoolVar(&fills, "fills", false, "list the recorded share of every fill instead, with its losses by cause")
	cmd.MarkFlagsMutuallyExclusive("fills", "nodes")
	cmd.MarkFlagsMutuallyExclusive("fills", "watch")
	return cmd
}

// printFills lists all fills, oldest first. The status has the last few, and the list of runs gives the others.
func printFills(o *options, cmd *cobra.Command, control *userapi.Client) error {
	runs, err := control.Runs(cmd.Context())
	if err != nil {
		return err
	}
	past, err := control.Past(cmd.Context(), time.Second)
	if err != nil {
		return err
	}
	status, err := control.Status(cmd.Context())
	if err != nil {
		return err
	}
	fills := status.Fills
	for _, f := range model.RecordsOfFills(runs, past.Losses) {
		if len(fills) == 0 || f.Fill < fills[len(fills)-1].Fill {
			fills = append(fills, f)
		}
	}
	slices.Reverse(fills)
	return printRows(o, cmd, fills, strings.Join(view.FillHeadings, "\t"), func(f model.FillRecord) (cells []any) {
		for _, cell := range view.FillOf(f).Cells() {
			cells = append(cells, view.Printable(cell))
		}
		return cells
	})
}

func printStatus(o *options, cmd *cobra.Command, c *connection, s model.Status) error {
	text := view.Of(s).Text()
	if leader, ok := c.Site.Find(s.Leader); ok {
		text += "\nControl room: " + web.URL(leader)
	}
	return o.say(cmd, s, "%s", text)
}

func printNodes(o *options, cmd *cobra.Command, nodes []model.NodeStatus) error {
	return printRows(o, cmd, nodes, "NODE\tSTATE\tDETAIL", func(n model.NodeStatus) []any {
		cell := view.NodeOf(n)
		if cell.DrainEnds != 0 {
			cell.Detail += ", drained until " + n.Drain.Until.Local().Format(time.DateTime)
		}
		return []any{view.Printable(cell.Name), cell.State, view.Printable(cell.Detail)}
	})
}

// watchStatus outlives control's outages. It never leaves old figures standing as
// if they were current.
func watchStatus(o *options, cmd *cobra.Command, control *userapi.Client, show func(model.Status) error) error {
	screen, _ := cmd.OutOrStdout().(*os.File)
	redraw := screen != nil && !o.json && term.IsTerminal(int(screen.Fd()))
	heard := time.Now()
	for alive := true; alive; alive = pace.Sleep(cmd.Context(), time.Second) {
		ctx, cancel := context.WithTimeout(cmd.Context(), watchPatience)
		s, err := control.Status(ctx)
		cancel()
		if cmd.Context().Err() != nil {
			break
		}
		if redraw {
			_, _ = fmt.Fprint(screen, "\x1b[H\x1b[2J") // a broken screen fails the next write too
		}
		if err != nil {
			cmd.PrintErrf("STALE: no status for %v: %v\n", time.Since(heard).Round(time.Second), err)
			continue
		}
		heard = time.Now()
		if err := show(s); err != nil {
			return err
		}
	}
	return nil
}
