package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/userapi"
)

// newMenuLinesCommand is `menu on` or `menu off`.
func newMenuLinesCommand(o *options, state string) *cobra.Command {
	return &cobra.Command{
		Use:   state + " LINE...",
		Short: "Switch lines of the menu in force " + state + ", protected ones too",
		Long: "Switch lines of the menu in force " + state + ", from a coming block boundary. That is a change of menu like any other, " +
			"with a version of its own. The events that a line misses while it is off count as unexamined.",
		Args: cobra.MinimumNArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, lines []string) error {
			m, err := c.Control.SwitchLines(cmd.Context(), userapi.SwitchLines{Lines: lines, On: state == "on"})
			if err != nil {
				return err
			}
			m.Text = nil
			off := "lines that are off: " + cmp.Or(strings.Join(m.Off, ", "), "none")
			return o.sayDone(cmd, m, off, "menu %s (%s) is in force for coming blocks; %s", m.Version, m.Name, off)
		}),
	}
}
