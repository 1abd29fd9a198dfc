package cli

import (
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newHistoryCommand) }

func newHistoryCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "history",
		Short: "List who changed what, every move of the prescale level, and any data destroyed",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			changes, err := c.Control.History(cmd.Context())
			if err != nil {
				return err
			}
			return printRows(o, cmd, changes, "TIME\tWHO\tACTION\tDETAIL", func(c api.Change) []any {
				return []any{c.Time.Local().Format(time.DateTime), c.Who, c.Action, c.Detail}
			})
		}),
	}
}
