package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/api"
)

func init() { commands = append(commands, newScrubCommand) }

func newScrubCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "scrub",
		Short: "Verify every stored byte, and wait for any repair",
		Long: "Have every live store read and verify all that it holds, and wait until every segment is\n" +
			"intact on two racks. Fails if some data cannot be read from any store.",
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			scrub, err := c.Control.Scrub(cmd.Context())
			if err != nil {
				return err
			}
			var storage api.Storage
			shown := 0
			err = pollUntil(cmd.Context(), func() (bool, error) {
				status, err := c.Control.Status(cmd.Context())
				storage = status.Storage
				if left := storage.UnderReplicated; left > 0 && (shown == 0 || left <= shown/2) {
					shown = left
					cmd.PrintErrf("waiting for the repair of %d segments\n", left)
				}
				return storage.AllClear(scrub), err
			})
			if err != nil {
				return err
			}
			if storage.Gone > 0 {
				return fmt.Errorf("%d of %d segments have no readable copy; `kestrel history` names them", storage.Gone, storage.Segments)
			}
			return o.say(cmd, storage, "all %d segments are intact on two racks", storage.Segments)
		}),
	}
}
