package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func init() { commands = append(commands, newSiteCommand) }

func newSiteCommand(o *options) *cobra.Command {
	return commandGroup("site", "Set up and check a site of many machines, and admit its users",
		newSiteInitCommand(o), newSiteCheckCommand(o), newSiteUserCommand(o), newSiteRevokeCommand(o))
}

// siteIn loads the site that the argument names, or else the one that the flags do.
func (o *options) siteIn(args []string) (*sitefile.File, error) {
	if len(args) > 0 {
		o.siteFile = args[0]
	}
	return o.loadSite()
}

func newSiteInitCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "init FILE",
		Short: "Write an example site file or, once it exists, make its credentials",
		Long: "If FILE does not exist, write an example there for you to edit.\n" +
			"If it does, make the site's credentials. If they exist, renew only the control room's certificate.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := args[0]
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				if err := os.WriteFile(path, sitefile.Example, 0o644); err != nil {
					return err
				}
				return o.say(cmd, map[string]string{"site": path}, "wrote %s; put your hosts in it, then run this again to make the credentials", path)
			}
			s, err := o.siteIn(args)
			if err != nil {
				return err
			}
			var hosts []string
			for _, n := range s.Of(site.Control) {
				hosts = append(hosts, n.Host)
			}
			if err := credentials.Create(s.Credentials, hosts...); err != nil {
				return err
			}
			if err := credentials.Renew(s.Credentials, hosts...); errors.Is(err, fs.ErrNotExist) {
				cmd.PrintErrln("warning: web.pem was not renewed:", err)
			} else if err != nil {
				return err
			}
			return o.say(cmd, map[string]string{"site": path, "credentials": s.Credentials},
				"the credentials are in %s; each machine needs %s and, from that folder, authority.pem, node.pem, data.key and board.key, and control's need web.pem too", s.Credentials, path)
		},
	}
}

func newSiteCheckCommand(o *options) *cobra.Command {
	var nodes bool
	cmd := &cobra.Command{
		Use:   "check [FILE]",
		Short: "Check a site file and this machine's credentials and kernel, and show the layout",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := o.siteIn(args)
			if err != nil {
				return err
			}
			if nodes || o.json {
				err = printRows(o, cmd, s.Nodes, "NODE\tHOST\tPORTS\tRACK\tBOARDS\tDISK", func(n site.Node) []any {
					return append(layoutRow(n), s.Disks[n.DataAddr()].Folder)
				})
			} else {
				err = printSiteSummary(o, cmd, s)
			}
			if err != nil {
				return err
			}
			if err := link.CheckRetransmission(); err != nil {
				cmd.PrintErrln("warning:", err)
			}
			return checkCredentials(s.Credentials)
		},
	}
	cmd.Flags().BoolVar(&nodes, "nodes", false, "list every node with its ports, rack, boards and disk")
	return cmd
}

func layoutRow(n site.Node) []any {
	boards := ""
	if n.Boards > 0 {
		boards = fmt.Sprintf("%d-%d", n.FirstBoard, n.FirstBoard+n.Boards-1)
	}
	return []any{n.Name(), n.Host, fmt.Sprintf("%d-%d", n.Port, n.Port+site.PortsPerNode-1), n.Rack, boards}
}

func printSiteSummary(o *options, cmd *cobra.Command, s *sitefile.File) error {
	roles := slices.DeleteFunc(slices.Clone(site.AllRoles), func(role site.Role) bool { return len(s.Of(role)) == 0 })
	err := printRows(o, cmd, roles, "ROLE\tNODES\tHOSTS\tRACKS", func(role site.Role) []any {
		nodes, hosts, racks := s.Of(role), map[string]bool{}, map[int]bool{}
		for _, n := range nodes {
			hosts[n.Host], racks[n.Rack] = true, true
		}
		return []any{role, len(nodes), len(hosts), len(racks)}
	})
	if err != nil {
		return err
	}
	for _, warning := range s.Warnings() {
		cmd.PrintErrln("warning:", warning)
	}
	return o.say(cmd, nil, "control room: %s", web.URL(s.Of(site.Control)[0]))
}

// checkCredentials accepts a node's credentials, or a user's.
func checkCredentials(dir string) error {
	if err := credentials.CheckSecrets(dir); err != nil {
		return err
	}
	_, err := credentials.Load(dir, credentials.Node)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		if _, userErr := credentials.LoadUser(dir); userErr == nil {
			return nil
		}
		return fmt.Errorf("%w; copy them here, or for a new site run `kestrel site init`", err)
	}
	return err
}

func newSiteUserCommand(o *options) *cobra.Command {
	var operator, calibrator bool
	var out string
	var days uint16
	cmd := &cobra.Command{
		Use:   "user NAME",
		Short: "Make a folder with one user's credentials and a copy of the site",
		Long: "Make a folder with one user's credentials and a copy of the site. The user gives it\n" +
			"to any command as --dir. This needs authority.key among the site's credentials.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := o.loadSite()
			if err != nil {
				return err
			}
			user := credentials.Identity{Name: args[0], Role: credentials.Reader}
			if operator {
				user.Role = credentials.Operator
			} else if calibrator {
				user.Role = credentials.Calibrator
			}
			if out == "" {
				out = "kestrel-" + user.Name
			}
			if err := issueKit(*s, user, time.Duration(days)*24*time.Hour, out); err != nil {
				return err
			}
			return o.say(cmd, map[string]any{"user": user.Name, "role": user.Role, "dir": out},
				"%s may act as %s for %d days with `kestrel --dir %s`", user.Name, user.Role, days, out)
		},
	}
	cmd.Flags().BoolVar(&operator, "operator", false, "let the user change runs, menus and nodes (default: read only)")
	cmd.Flags().BoolVar(&calibrator, "calibrator", false, "let a calibration job store payloads, and change nothing else")
	cmd.MarkFlagsMutuallyExclusive("operator", "calibrator")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `folder` to make (default kestrel-NAME)")
	cmd.Flags().Uint16Var(&days, "days", 365, "how long the credentials are valid")
	return cmd
}

func issueKit(s sitefile.File, user credentials.Identity, life time.Duration, out string) (err error) {
	if entries, _ := os.ReadDir(out); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", out)
	}
	if s.Dir, err = filepath.Abs(out); err != nil {
		return err
	}
	authority := s.Credentials
	s.Credentials = filepath.Join(s.Dir, "credentials")
	if err := credentials.Issue(authority, user, life, s.Credentials); err != nil {
		return err
	}
	return s.Save(filepath.Join(s.Dir, site.FileName))
}
