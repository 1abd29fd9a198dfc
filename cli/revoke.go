package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/userapi"
)

func newSiteRevokeCommand(o *options) *cobra.Command {
	var undo bool
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut out every certificate in a user's name, while the site runs",
		Args:  cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			all, err := c.Control.Revoke(cmd.Context(), userapi.Revocation{User: args[0], Revoked: !undo})
			if err != nil {
				return err
			}
			state := "revoked: " + cmp.Or(strings.Join(all, ", "), "nobody")
			return o.sayDone(cmd, map[string][]string{"revoked": all}, state, "%s", state)
		}),
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "let the user back in")
	return cmd
}
