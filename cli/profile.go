package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
)

func init() { commands = append(commands, newProfileCommand) }

func newProfileCommand(o *options) *cobra.Command {
	var length time.Duration
	var out string
	cmd := &cobra.Command{
		Use:   "profile NODE",
		Short: "Take a CPU profile of a running node and its judging processes",
		Long: "Take a CPU profile of a running node and its judging processes, for `go tool pprof`. " +
			"Give the command on the node's machine, as root or as the user that runs the node. It needs no control node.",
		Example: "  kestrel profile farm-3 && go tool pprof -top -tagfocus process=child farm-3.pprof",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			role, number, _ := strings.Cut(args[0], "-")
			index, err := strconv.Atoi(number)
			if err != nil || !slices.Contains(site.AllRoles, site.Role(role)) {
				return fmt.Errorf("%q is not a node's name, such as farm-3", args[0])
			} else if length <= 0 {
				return errors.New("--for must be a time such as 10s")
			}
			s, err := o.loadSite()
			if err != nil {
				return err
			}
			path := cmp.Or(out, args[0]+".pprof")
			taken, err := node.Profile(cmd.Context(), s.Site, site.Node{Role: site.Role(role), Index: index}, length)
			if err == nil {
				err = os.WriteFile(path, taken, 0o644)
			}
			if err != nil {
				return err
			}
			return o.say(cmd, map[string]string{"path": path}, "wrote %s", path)
		},
	}
	cmd.Flags().DurationVar(&length, "for", 10*time.Second, "how long to profile")
	cmd.Flags().StringVar(&out, "out", "", "`file` to write (default NODE.pprof)")
	return cmd
}
