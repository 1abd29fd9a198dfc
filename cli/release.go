package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sealing"
)

func init() { commands = append(commands, newReleaseCommand) }

// releaseCommands lists the subcommands of `release`. Other files may add theirs from init.
var releaseCommands = []func(*options) *cobra.Command{newReleasePutCommand, newReleaseListCommand}

func newReleaseCommand(o *options) *cobra.Command {
	group := commandGroup("release", "Store, list and compare releases of physics code")
	for _, newCommand := range releaseCommands {
		group.AddCommand(newCommand(o))
	}
	return group
}

func newReleasePutCommand(o *options) *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use:   "put FOLDER",
		Short: "Seal a folder of physics code, and store it on the site",
		Long: `Seal a folder of physics code, check it on its sample, and store it on two racks. Files that an
earlier release already has are not sent again. A menu then uses it by saying "release: NAME".

If another release has the name, the name passes to this one. Menus that are already stored keep
the release that they had.

In place of a folder, give the file release-HASH.tar from a transfer or a raw export to store that release again.`,
		Example: "  kestrel release put build/trigger --name week42",
		Args:    cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			if !cmd.Flags().Changed("name") {
				name = nameAfter(args[0])
			}
			if err := releasestore.CheckName(name); err != nil {
				return fmt.Errorf("%w; choose another with --name", err)
			}
			if !c.Credentials.CanOperate() { // control would refuse too, but only after the sealing
				return fmt.Errorf("only an operator may store a release, and these are a %s's credentials", c.Credentials.Role)
			}
			local, err := o.sealOrUnpack(cmd, args[0])
			if err != nil {
				return err
			}
			sending := noticeIfSlow(cmd, "sending the release to the stores")
			stored, err := releasestore.PutOnSite(cmd.Context(), c.Control, c.Site.Site, c.Credentials, name, local)
			if sending(); err != nil {
				return err
			}
			if stored.Replaces != "" {
				notice(cmd, "Until now %s was the name of release %s. Stored menus keep that release.", name, model.ShortHash(stored.Replaces))
			}
			state := fmt.Sprintf("release %s is stored with the hash %s", name, stored.Hash)
			if stored.SentBytes == 0 {
				return o.sayDone(cmd, stored, state, "%s", state)
			}
			return o.say(cmd, stored, "%s: %d files of %s, of which %s had to be sent", state, stored.Files, sizeText(stored.Bytes), sizeText(stored.SentBytes))
		}),
	}
	cmd.Flags().StringVar(&name, "name", "", "the `name` by which menus refer to the release (default: the folder's)")
	return cmd
}

func sizeText(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

// nameAfter returns the last element of a folder's path, even if the path is ".".
func nameAfter(folder string) string {
	if absolute, err := filepath.Abs(folder); err == nil {
		folder = absolute
	}
	return filepath.Base(folder)
}

// sealOrUnpack makes a release of an author's folder, or of a tar file that Kestrel has written.
func (o *options) sealOrUnpack(cmd *cobra.Command, path string) (releasestore.Local, error) {
	info, err := os.Stat(path)
	if err != nil {
		return releasestore.Local{}, err
	}
	if !info.IsDir() {
		hash := release.Hash(strings.TrimSuffix(strings.TrimPrefix(filepath.Base(path), "release-"), ".tar"))
		if filepath.Base(path) != releasestore.TarName(hash) {
			return releasestore.Local{}, fmt.Errorf("%s is neither a folder nor a file named release-HASH.tar", path)
		}
		o.releases.tarFolders = append(o.releases.tarFolders, filepath.Dir(path))
		return o.localRelease(cmd.Context(), hash)
	}
	defer noticeIfSlow(cmd, "sealing %s, setting it up and running it on its sample", path)()
	sealed, err := sealing.Folder(cmd.Context(), path, o.sealingOptions())
	if err != nil {
		return releasestore.Local{}, err
	}
	if libraries := sealed.Libraries(); len(libraries) > 0 {
		notice(cmd, "%s is sealed with these libraries: %s", path, strings.Join(libraries, ", "))
	}
	return releasestore.OfSealed(sealed), nil
}

func newReleaseListCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the stored releases, and the menus that use each",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			releases, err := c.Control.Releases(cmd.Context())
			if err != nil {
				return err
			}
			return printRows(o, cmd, releases, "NAME\tHASH\tSTATE\tSIZE\tADDED\tBY\tMENUS", func(r model.ReleaseInfo) []any {
				menus := "-"
				if len(r.Menus) > 0 {
					menus = view.SomeOf(r.Menus)
				}
				return []any{r.Name, model.ShortHash(r.Hash), releaseState(r), sizeText(r.Bytes), r.Added.Local().Format(time.DateTime), r.AddedBy, menus}
			})
		}),
	}
}

func releaseState(r model.ReleaseInfo) string {
	state := "stored"
	if r.InForce {
		state = "in force"
	}
	if r.Lost {
		state = strings.TrimPrefix(state+", LOST", "stored, ")
	}
	if r.Superseded {
		state += ", name taken over"
	}
	return state
}

// checkNoReleaseLost fails if the stores have lost every copy of some part of a release.
func checkNoReleaseLost(ctx context.Context, c *connection) error {
	status, err := c.Control.Status(ctx)
	if err == nil && len(status.LostReleases) > 0 {
		return fmt.Errorf("part of release %s has no readable copy; store it again with `kestrel release put`", view.SomeOf(status.LostReleases))
	}
	return err
}

// awaitFarm returns once enough of the farm has set up a menu's releases. That can take minutes, so it fails if another
// menu has come into force meanwhile. An older command must not undo a newer one.
func awaitFarm(cmd *cobra.Command, c *connection, m model.Menu) error {
	if len(m.Releases) == 0 {
		return followFarm(cmd, c, m)
	}
	before, err := c.Control.Menu(cmd.Context(), "")
	if err != nil && !errors.Is(err, rpc.ErrNotFound) {
		return err
	}
	if err := followFarm(cmd, c, m); err != nil {
		return err
	}
	after, err := c.Control.Menu(cmd.Context(), "")
	if err != nil && !errors.Is(err, rpc.ErrNotFound) {
		return err
	}
	if now := conditions.Base(after.Version); !after.Offered && now != conditions.Base(before.Version) && now != conditions.Base(m.Version) {
		return fmt.Errorf("nothing was changed, because menu %s came into force while the farm was setting up %s; repeat the command if you still want it", after.Version, m.Version)
	}
	return nil
}

// followFarm waits for the farm to set up a menu. Meanwhile it tells the user of the progress,
// and at the end it names any node that will not be taking part.
func followFarm(cmd *cobra.Command, c *connection, m model.Menu) error {
	return c.Control.AwaitFarm(cmd.Context(), m, farmProgressShower(cmd))
}

func farmProgressShower(cmd *cobra.Command) func(userapi.FarmProgress) {
	const firstNoticeAfter, shortestGap, longestGap = time.Second, 2 * time.Second, 30 * time.Second
	began := time.Now()
	var shown string
	var shownAt time.Time
	return func(p userapi.FarmProgress) {
		switch gap := time.Since(shownAt); {
		case p.Enough && p.Ready < p.Nodes:
			notice(cmd, "Warning: going on without some nodes. %s", p.Summary)
		case !p.Enough && time.Since(began) >= firstNoticeAfter && (gap >= longestGap || gap >= shortestGap && p.Summary != shown):
			shown, shownAt = p.Summary, time.Now()
			notice(cmd, "%v: %s", time.Since(began).Round(time.Second), p.Summary)
		}
	}
}
