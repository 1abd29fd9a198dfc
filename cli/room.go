package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/monitor/web"
)

func init() { commands = append(commands, newRoomCommand) }

func newRoomCommand(o *options) *cobra.Command {
	var port int
	cmd := &cobra.Command{
		Use:   "room",
		Short: "Serve the control room to your own browser, with your credentials",
		Long:  "Serve the control room on this machine until interrupted. With an operator's credentials it has the controls. The address holds a secret: do not share it.",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			config := web.Config{Site: c.Site.Site, Credentials: c.Credentials, Control: c.Control, Log: slog.Default()}
			return web.ServeOwn(cmd.Context(), port, config, func(url string) {
				_ = o.say(cmd, map[string]string{"url": url}, "control room for %s: %s", c.Credentials.Name, url) // nobody is left to tell
			})
		}),
	}
	cmd.Flags().IntVar(&port, "port", 0, "the port on 127.0.0.1 (default: any that is free)")
	return cmd
}
