package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/trigger"
)

func init() { commands = append(commands, newMenuCommand) }

const menuArgumentHelp = "\n\nMENU is a file, the version of a stored menu (or the start of one), " +
	"`current` for the menu in force, or `reference` for the built-in one."

func newMenuCommand(o *options) *cobra.Command {
	return commandGroup("menu", "Check, try, compare and switch trigger menus",
		newMenuCheckCommand(o), newMenuListCommand(o), newMenuShowCommand(o), newMenuSwitchCommand(o),
		newMenuLinesCommand(o, "off"), newMenuLinesCommand(o, "on"), newMenuDiffCommand(o), newMenuTryCommand(o), newMenuAlgorithmsCommand(o), newMenuVetCommand(o))
}

// versionPrefix matches the start of a stored menu's version, and any sets of payloads that follow it.
var versionPrefix = regexp.MustCompile(`^[0-9a-f]{1,16}(\.[0-9a-f]{1,16}){0,2}$`)

// findMenu finds the menu that an argument stands for, which is either a stored one or a new one.
func (o *options) findMenu(cmd *cobra.Command, argument string, chooser menu.Chooser) (stored model.Menu, fresh *menu.Menu, err error) {
	switch _, fileErr := os.Stat(argument); {
	case fileErr == nil:
		if fresh, err = chooser.ReadFile(argument); err == nil {
			o.noticeCode(cmd, fresh)
		}
	case argument == "reference":
		chooser.Site = nil // it is written for the built-in algorithms
		if fresh, err = chooser.Parse(argument, reco.ReferenceMenu(0, false)); err == nil && len(fresh.Releases()) > 0 {
			o.noticeCode(cmd, fresh)
		}
	case argument == "current":
		stored, err = o.storedMenu(cmd.Context(), "")
	case !errors.Is(fileErr, fs.ErrNotExist) || !versionPrefix.MatchString(argument):
		err = fmt.Errorf("%q is not a menu's version, and no file either: %w", argument, fileErr)
	default:
		stored, err = o.storedMenu(cmd.Context(), argument)
	}
	return stored, fresh, err
}

func (o *options) storedMenu(ctx context.Context, version string) (model.Menu, error) {
	c, err := o.connect()
	if err != nil {
		return model.Menu{}, err
	}
	defer c.Control.Close()
	stored, err := c.Control.Menu(ctx, version)
	if m, unknown := menu.ParseStored(stored.Version, stored.Text); unknown == nil && m.Warning() != "" {
		fmt.Fprintln(os.Stderr, "Warning:", m.Warning())
	}
	return stored, err
}

// storeMenu stores the menu that an argument stands for, unless it is stored already. If the menu uses this program's
// own algorithms, storeMenu first stores the program as a release.
func (o *options) storeMenu(cmd *cobra.Command, c *connection, argument string, followed followedMenus) (model.Menu, error) {
	ctx := cmd.Context()
	chooser := o.chooser(ctx, func() (menu.SiteCode, error) { return siteCode(ctx, c, followed) })
	chooser.Parts = func() (parts.Names, error) { return userapi.Parts(ctx, c.Control.Status) }
	stored, m, err := o.findMenu(cmd, argument, chooser)
	if base := conditions.Base(stored.Version); err == nil && base != stored.Version && versionPrefix.MatchString(argument) {
		return model.Menu{}, fmt.Errorf("%s is a menu together with payloads; name the menu as %s, and give payloads with `kestrel conditions put`", argument, base)
	} else if err != nil || m == nil {
		return stored, err
	}
	if o.releases.program != nil {
		if err := o.storeProgram(ctx, c, argument, m); err != nil {
			return model.Menu{}, err
		}
	}
	// The text now names any release that was chosen, and pins every algorithm and constant.
	stored, err = c.Control.PutMenuFile(ctx, userapi.MenuFile{Name: argument, Text: m.Text, Release: menu.BuiltIn})
	if err == nil && stored.Version != m.Version {
		return model.Menu{}, fmt.Errorf("%s is version %s to this program, but version %s to control: give the command with the program that control runs", argument, m.Version, stored.Version)
	}
	return stored, err
}

// storeProgram stores this program as the release of a menu. Releases are kept forever, so it first checks here what
// control will check.
func (o *options) storeProgram(ctx context.Context, c *connection, name string, m *menu.Menu) error {
	err := checkExportable(name, m)
	if err == nil {
		_, err = judge.Admit(m, !c.Site.Synthetic())
	}
	if err == nil {
		_, err = releasestore.PutOnSite(ctx, c.Control, c.Site.Site, c.Credentials, o.releases.program.Name, o.releases.program.Local)
	}
	return err
}

// chooseMenu fills in the menu of a request to start a run, storing the menu first if need be, and waits for the farm to
// set up its releases. No name means the menu in force, or else the one of the site's scenario.
func (o *options) chooseMenu(cmd *cobra.Command, c *connection, name string, request *userapi.StartRun) (err error) {
	var chosen model.Menu
	if request.DefaultMenu = c.Site.GivesScenario; name != "" {
		chosen, err = o.storeMenu(cmd, c, name, comingEvents)
		request.Menu, request.Histograms = chosen.Version, chosen.Histograms
	} else if err = launch.OfferMenu(cmd.Context(), c.Control, c.Site); err == nil {
		chosen, _ = c.Control.Menu(cmd.Context(), "") // if none is in force, the start's refusal says so
	}
	if err != nil {
		return err
	}
	return awaitFarm(cmd, c, chosen)
}

// loadMenus is loadMenu for a command that has the flag --release.
func (o *options) loadMenus(cmd *cobra.Command, arguments ...string) (menus []*menu.Menu, _ error) {
	if err := o.sealGiven(cmd); err != nil {
		return nil, err
	}
	for _, argument := range arguments {
		m, err := o.loadMenu(cmd, argument)
		if err != nil {
			return nil, err
		}
		menus = append(menus, m)
	}
	return menus, o.releases.checkGivenAreUsed(menus...)
}

func (o *options) loadMenu(cmd *cobra.Command, argument string) (*menu.Menu, error) {
	stored, m, err := o.findMenu(cmd, argument, o.trialChooser(cmd.Context()))
	if err != nil {
		return nil, err
	} else if m != nil {
		return m, checkExportable(argument, m)
	}
	if m, err = menu.ParseStored(stored.Version, stored.Text); err == nil {
		err = judge.Check(cmd.Context(), m)
	}
	return m, err
}

func init() { control.CheckForReaders = export.CheckNames }

// checkExportable refuses a new menu with names that export could not tell apart.
func checkExportable(name string, m *menu.Menu) error {
	if err := export.CheckNames(m); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func newMenuCheckCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "check MENU",
		Short: "Check a menu against its algorithms, and print its version",
		Long:  "Check a menu against the algorithms of its release, or else of this program, and print its version." + menuArgumentHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			menus, err := o.loadMenus(cmd, args[0])
			if err != nil {
				return err
			}
			m, ownBoards := menus[0], false
			if namesSite(cmd) {
				s, err := o.loadSite()
				if err == nil {
					err = cmp.Or(m.Fits(s.Boards()), judge.TrySetUp(cmd.Context(), engine.NewHost(o.releaseSource()), m, s.Boards()))
				}
				if err != nil {
					return err
				}
				ownBoards = !s.Synthetic()
			}
			warnings, err := judge.Admit(m, ownBoards)
			if err != nil {
				return err
			}
			for _, warning := range warnings {
				notice(cmd, "Warning: %s.", warning)
			}
			streams, lines := m.StreamNames(m.AllStreams()), m.LineNames(m.AllLines())
			return o.say(cmd, map[string]any{"version": m.Version, "name": m.Name, "streams": streams, "lines": lines, "levels": m.Levels()},
				"menu %s is good: version %s; lines %d, streams %d, prescale levels %d", m.Name, m.Version, len(lines), len(streams), m.Levels())
		},
	}
}

func newMenuListCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the stored menus",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			menus, err := c.Control.Menus(cmd.Context())
			if err != nil {
				return err
			}
			return printRows(o, cmd, menus, "VERSION\tNAME\tSTATE\tADDED\tBY\tSTREAMS", func(m model.Menu) []any {
				state := "stored"
				if m.InForce {
					state = "in force"
				}
				return []any{m.Version, m.Name, state, m.Added.Local().Format(time.DateTime), m.AddedBy, strings.Join(m.Streams, ", ")}
			})
		}),
	}
}

func newMenuShowCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:     "show [MENU]",
		Short:   "Print a menu as it is stored (default: the one in force)",
		Long:    "Print a menu as it is stored, with its algorithms' versions and all its calibration." + menuArgumentHelp,
		Example: "  kestrel menu show reference > mine.yaml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			argument := append(args, "current")[0]
			found, m, err := o.findMenu(cmd, argument, o.trialChooser(cmd.Context()))
			if err != nil {
				return err
			}
			if m != nil { // a stored menu is shown even if this binary lacks its algorithms
				found = model.Menu{Version: m.Version, Name: m.Name, Text: m.Text}
			} else if found.Text, err = o.withPresentHistograms(cmd, found); err != nil {
				return err
			}
			return o.say(cmd, map[string]string{"version": found.Version, "name": found.Name, "text": string(found.Text)},
				"%s", strings.TrimSuffix(string(found.Text), "\n"))
		},
	}
}

func newMenuSwitchCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "switch MENU",
		Short: "Put a menu in force, from a coming block boundary",
		Long: "Store a menu and put it in force, from a coming block boundary. Events already parked keep their menu.\n" +
			"If the menu has a release, the command first waits for the farm to set that up, while the old menu goes on judging." + menuArgumentHelp,
		Args: cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			found, err := o.storeMenu(cmd, c, args[0], comingEvents)
			if err == nil {
				err = awaitFarm(cmd, c, found)
			}
			if err == nil {
				found, err = c.Control.SwitchToStored(cmd.Context(), found)
			}
			if err != nil {
				return err
			}
			noticeOtherBuild(cmd, c, found)
			found.Text = nil
			return o.sayDone(cmd, found, "menu "+found.Version+" is in force", "menu %s (%s) is in force for coming blocks", found.Version, found.Name)
		}),
	}
}

func newMenuDiffCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "diff [OLD] NEW",
		Short: "List how two menus differ in meaning (default OLD: the one in force)",
		Long:  "List how two menus differ in meaning. Layout and comments do not count." + strings.Replace(menuArgumentHelp, "MENU", "Each", 1),
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				args = []string{"current", args[0]}
			}
			from, err := o.loadMenu(cmd, args[0])
			if err != nil {
				return err
			}
			to, err := o.loadMenu(cmd, args[1])
			if err != nil {
				return err
			}
			if !o.json && from.Version == to.Version {
				return o.say(cmd, nil, "both are version %s%s", from.Version, map[bool]string{true: "; histograms are not compared"}[from.HasHistograms || to.HasHistograms])
			}
			for _, change := range menu.Diff(from, to) {
				if err := o.say(cmd, change, "%s%s%s", change.What, diffLine("-", change.Old), diffLine("+", change.New)); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

func diffLine(sign, text string) string {
	if text == "" {
		return ""
	}
	return "\n  " + sign + " " + text
}

func newMenuAlgorithmsCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "algorithms [RELEASE]",
		Short: "List the algorithms of a stored release, or of this program, with their columns",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			specs, err := o.algorithmsOf(cmd.Context(), cmp.Or(args...))
			if err != nil {
				return err
			}
			for _, s := range slices.DeleteFunc(specs, func(s trigger.Spec) bool { return s.Drill }) {
				value := map[string]any{
					"name": s.Name, "version": s.Version, "stage": s.Stage, "doc": s.Doc,
					"columns": s.Columns, "needs": s.Needs, "calibration": s.Calibration, "ranges": s.Ranges, "by_board": s.ByBoard,
					"conditions": slices.Sorted(maps.Keys(s.Conditions)),
				}
				if err := o.say(cmd, value, "%s", describeAlgorithm(s)); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// algorithmsOf lists the algorithms of a stored release, or this program's if the name is empty.
func (o *options) algorithmsOf(ctx context.Context, nameOrHash string) (specs []trigger.Spec, _ error) {
	if nameOrHash == "" {
		return trigger.All(), nil
	}
	_, manifest, err := o.releaseFinder(ctx)(nameOrHash)
	if err != nil {
		return nil, fmt.Errorf("release %s: %w", nameOrHash, err)
	}
	for _, a := range manifest.Algorithms {
		specs = append(specs, a.Spec())
	}
	return specs, nil
}

func describeAlgorithm(s trigger.Spec) string {
	text := fmt.Sprintf("%s (version %d, stage %d)\n  %s\n  columns: %s\n", s.Name, s.Version, s.Stage, s.Doc, strings.Join(s.Columns, ", "))
	if len(s.Needs) > 0 {
		text += "  needs: " + strings.Join(s.Needs, ", ") + "\n"
	}
	if len(s.Conditions) > 0 {
		text += "  conditions: " + strings.Join(slices.Sorted(maps.Keys(s.Conditions)), ", ") + "\n"
	}
	for _, name := range slices.Sorted(maps.Keys(s.Calibration)) {
		text += fmt.Sprintf("  calibration: %s (default %g)", name, s.Calibration[name])
		if r, limited := s.Ranges[name]; limited {
			text += ", from " + r.String()
		}
		if slices.Contains(s.ByBoard, name) {
			text += ", or a table by board"
		}
		text += "\n"
	}
	return text
}
