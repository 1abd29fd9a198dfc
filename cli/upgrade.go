package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/program"
)

func init() {
	commands = append(commands, func(o *options) *cobra.Command {
		return commandGroup("upgrade", "Bring a new version of Kestrel into a running site", newUpgradeCheckCommand(o), newUpgradeFinishCommand(o))
	})
}

// upgradeCheck is the answer of `upgrade check`.
type upgradeCheck struct {
	SiteVersion siteversion.Version `json:"site_version"`
	Program     string              `json:"program"`
	Speaks      siteversion.Range   `json:"speaks"`
	CanJoin     bool                `json:"can_join"`
	Obstacles   []string            `json:"obstacles,omitempty"` // why it cannot join
	// CanGoBack means that a node which has run this program can run one of the site's version again.
	CanGoBack bool `json:"can_go_back"`
	// CanFinish means that the site's version is below this program's newest, and that every node speaks that one.
	CanFinish bool                  `json:"can_finish"`
	Nodes     []userapi.NodeProgram `json:"nodes"`

	needsRelease bool // the menu in force has algorithms of the site's own that are in no release
}

func newUpgradeCheckCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "check",
		Short: "Say whether this program can join the site and go back, and which program each node runs",
		Long: "Say whether this program can join the site and go back, and which program each node runs.\n\n" +
			"Run it with the program that you mean to install. It changes nothing, and fails if that program cannot join.",
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			check, err := checkUpgrade(cmd.Context(), c.Control, !c.Site.Synthetic())
			if err != nil {
				return err
			}
			if err := o.say(cmd, check, "%s", check); err != nil || check.CanJoin {
				return err
			}
			return errors.New("this program cannot join the site: " + strings.Join(check.Obstacles, "; "))
		}),
	}
}

func checkUpgrade(ctx context.Context, control *userapi.Client, ownBoards bool) (upgradeCheck, error) {
	state, err := control.Upgrade(ctx)
	if err != nil {
		return upgradeCheck{}, explainMissingUpgrade(err)
	}
	check := upgradeCheck{SiteVersion: state.SiteVersion, Program: program.ID(), Speaks: siteversion.Spoken(), Nodes: state.Nodes}
	if err := check.Speaks.Check(state.SiteVersion); err != nil {
		check.Obstacles = append(check.Obstacles, err.Error())
	}
	for _, version := range state.Menus {
		stored, err := control.Menu(ctx, version)
		if err != nil {
			return check, err
		}
		m, err := menu.ParseStored(stored.Version, stored.Text)
		if err == nil && stored.InForce { // as the next `run start` will
			_, err = judge.Readmit(ctx, m, ownBoards)
			check.needsRelease = m.NeedsRelease()
		} else if err == nil {
			err = judge.Check(ctx, m)
		}
		if err != nil {
			check.Obstacles = append(check.Obstacles, fmt.Sprintf("it cannot run menu %s (%s), which is in force or has events waiting: %v", version, stored.Name, err))
		}
	}
	check.CanJoin = len(check.Obstacles) == 0
	check.CanGoBack = check.CanJoin // a program writes only the formats of the site's version
	check.CanFinish = check.CanJoin && check.Speaks.Newest > check.SiteVersion && len(check.awaited()) == 0 && !check.needsRelease
	return check, ctx.Err()
}

// explainMissingUpgrade words the error from a control node that is too old to know the calls of `upgrade`.
func explainMissingUpgrade(err error) error {
	if !errors.Is(err, rpc.ErrNoSuchCall) {
		return err
	}
	return errors.New("the site runs a program from before there were site versions, so this one cannot join it while it runs. " +
		"Stop every node, install this program and start them again, as docs/upgrading.md says. The backlog is kept, and there is no way back")
}

// awaited names the nodes that keep the upgrade from being finished.
func (u upgradeCheck) awaited() (names []string) {
	for _, n := range u.Nodes {
		if !n.Speaks.Has(u.Speaks.Newest) {
			names = append(names, n.Label())
		}
	}
	return names
}

func (u upgradeCheck) String() string {
	lines := []string{fmt.Sprintf("The site is at version %d. This program is %s, and speaks %v.", u.SiteVersion, u.Program, u.Speaks), ""}
	lines = append(append(lines, u.nodesByProgram()...), "")
	next := u.Speaks.Newest
	switch {
	case !u.CanJoin:
		return strings.Join(append(lines, "This program cannot join the site."), "\n")
	case next == u.SiteVersion:
		return strings.Join(append(lines,
			fmt.Sprintf("This program can join the site. A node can go back to any program that speaks site version %d, and to no earlier one.", u.SiteVersion),
			"This program has no upgrade to finish."), "\n")
	}
	lines = append(lines,
		"This program can join the site, and any node can go back until you give `kestrel upgrade finish`.",
		fmt.Sprintf("Site version %d brings this: %s", next, siteversion.Steps[len(siteversion.Steps)-1].Summary))
	if u.needsRelease {
		return strings.Join(append(lines, "The upgrade cannot be finished while the menu in force has no release. "+
			"Give `kestrel menu switch FILE` with the program that registers its algorithms."), "\n")
	}
	if u.CanFinish {
		return strings.Join(append(lines, "Every node speaks it, so the upgrade can be finished."), "\n")
	}
	return strings.Join(append(lines, "The upgrade cannot be finished yet. It waits for "+view.SomeOf(u.awaited())+"."), "\n")
}

// nodesByProgram returns a line for each program that some node runs, and one for the silent nodes.
func (u upgradeCheck) nodesByProgram() (lines []string) {
	names := map[string][]string{}
	for _, n := range u.Nodes {
		runs := fmt.Sprintf("%s, which speaks %v", n.Program, n.Speaks)
		if n.Silent {
			runs = "silent"
		} else if n.Program == u.Program {
			runs = "this program"
		}
		names[runs] = append(names[runs], n.Label())
	}
	for _, runs := range slices.Sorted(maps.Keys(names)) {
		lines = append(lines, fmt.Sprintf("%5d  %s: %s", len(names[runs]), runs, view.SomeOf(names[runs])))
	}
	return lines
}

// namesInList splits a list at the commas that are not inside brackets.
var namesInList = regexp.MustCompile(`(?:\[[^\]]*\]|[^,])+`)

func newUpgradeFinishCommand(o *options) *cobra.Command {
	var without []string
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Raise the site's version to this program's. No node can go back afterwards",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			request := userapi.FinishUpgrade{To: siteversion.Spoken().Newest}
			for _, pattern := range namesInList.FindAllString(strings.Join(without, ","), -1) {
				names, err := site.Expand("node", pattern)
				if err != nil {
					return err
				}
				request.Without = append(request.Without, names...)
			}
			now, err := c.Control.FinishUpgrade(cmd.Context(), request)
			if err != nil {
				return explainMissingUpgrade(err)
			}
			return o.sayDone(cmd, map[string]siteversion.Version{"site_version": now},
				fmt.Sprintf("the site is at version %d, which is the newest that this program speaks", now), "The site is now at version %d.", now)
		}),
	}
	cmd.Flags().StringSliceVar(&without, "without", nil, "silent `nodes` not to wait for, such as farm-3,store-[10-19]; each is refused until it has the new program")
	return cmd
}
