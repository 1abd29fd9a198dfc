package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/control"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
)

func init() { commands = append(commands, newStageTwoCommand) }

func newStageTwoCommand(o *options) *cobra.Command {
	return commandGroup("stage2", "Hold, resume or reorder stage two, or move its backlog to another menu",
		newStageTwoMoveCommand(o), newStageTwoHoldCommand(o, true), newStageTwoHoldCommand(o, false), newStageTwoFirstCommand(o))
}

func newStageTwoMoveCommand(o *options) *cobra.Command {
	var run ids.Run
	var force, acceptRare bool
	cmd := &cobra.Command{
		Use:   "move MENU",
		Short: "Decide a run's backlog under a menu whose stage one is identical",
		Long: "Decide a run's parked events, and those that it has yet to park, under a menu with other stage-two cuts, constants or algorithms. " +
			"Its stage one must be identical, but for lines that are off. Decisions already made keep their version, and the menu in force stays as it is. " +
			"The move outlasts `menu off` and `menu on`, and ends where a `menu switch` begins.\n\n" +
			"Stage two's rejections are final, so the move is first tried here for each menu that it reaches, on up to 10,000 events: parked ones drawn at random from the whole backlog, and saved ones too if those are few, also of the fill's earlier runs. " +
			"Where blocks get different payloads, each set of payloads has such a trial of its own, also if its blocks are yet to come, and borrows other blocks' events for the lines of which it has too few. " +
			"It is refused if it would halve what a line saves of them or the rows that their summaries hold, if it would leave a kept column with only zeros or no numbers, " +
			"if neither menu saves any, or if a stream would keep fewer tables, columns, boards or whole events. " +
			"If it changes a line that is too rare for the sample to vouch for, it needs --accept-rare. Any other change by a factor of two gets a warning." + menuArgumentHelp,
		Args: cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			stored, err := o.storeMenu(cmd, c, args[0], backlogOf(run))
			var tried []string
			if err == nil && !force {
				err = o.withReader(cmd, func(reader *archive.Reader) (err error) {
					tried, err = tryMove(cmd.Context(), reader, run, stored.Version, acceptRare, func(text string) { notice(cmd, "%s", text) })
					return err
				})
			}
			if err != nil && !errors.Is(err, errNoSample) { // control may know why there is none, and refuses too
				return err
			}
			if err := awaitFarm(cmd, c, stored); err != nil {
				return err
			}
			moved, err := c.Control.MoveBacklog(cmd.Context(), userapi.MoveBacklog{
				Run: run, Menu: stored.Version, Histograms: stored.Histograms,
				Force: err == nil, Tried: tried, // control need not try it again
			})
			if err != nil {
				return err
			}
			for version, why := range moved.Left {
				notice(cmd, "Events parked under %s do NOT move to %s: %s", version, moved.To, why)
			}
			for _, v := range moved.Variants {
				notice(cmd, "Events parked under %s move to %s, which is %s with their own stage-one release, and the same lines off.", v.From, v.To, moved.To)
			}
			done := fmt.Sprintf("the backlog of run %d under %s is decided under %s", moved.Run, strings.Join(moved.From, ", "), moved.To)
			if len(moved.Variants) > 0 {
				done += ", or under the variants named above"
			}
			return o.sayDone(cmd, moved, done, "%s", done)
		}),
	}
	cmd.Flags().Uint32Var((*uint32)(&run), "run", 0, "the run's `number` (default: the newest)")
	cmd.Flags().BoolVar(&force, "force", false, "move without trying the menu on a sample")
	cmd.Flags().BoolVar(&acceptRare, "accept-rare", false, "accept changes to lines that have too few events in the sample, but still try the other lines")
	return cmd
}

func init() { control.TryMove = tryMoveAsNode }

// tryMoveAsNode is tryMove for a control node, on behalf of a caller of the API.
func tryMoveAsNode(ctx context.Context, s *site.Site, run ids.Run, version string) ([]string, error) {
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	if err != nil {
		return nil, notTried(err)
	}
	reader, err := archive.NewReader(ctx, s, userapi.NewClient(s, creds), storeclient.ForReader(s, creds))
	if err != nil {
		return nil, notTried(err)
	}
	defer reader.Close()
	reader.Releases.Origin = func(context.Context, release.Hash, *releasestore.Draft) error { return errControlRunsNoRelease }
	return tryMove(ctx, reader, run, version, false, func(string) {})
}

var errControlRunsNoRelease = errors.New("control runs no release, so only the command `kestrel stage2 move` can try this move")

var errNoSample = errors.New("no event that it would reach has been parked or saved yet")

func notTried(err error) error {
	return fmt.Errorf("nothing was moved, since the menu could not be tried on a sample (--force, or `force` in the API, moves without that): %w", err)
}

// tryMove fails unless samples show that a stored menu saves about as much of a run's backlog as the menus that would decide
// it now. It returns the menus that it has covered.
func tryMove(ctx context.Context, reader *archive.Reader, number ids.Run, version string, acceptRare bool, warn func(string)) (tried []string, _ error) {
	run, err := reader.Run(ctx, number)
	if errors.Is(err, rpc.ErrNotFound) || err == nil && run.Drained { // control explains why a drained run cannot move
		return nil, err
	}
	var to *menu.Menu
	var shifts []trial.Shift
	if err == nil {
		to, err = reader.Menu(ctx, version)
	}
	if err == nil {
		to, err = menu.ParseStored(to.Version, to.Text)
	}
	if err == nil {
		shifts, tried, err = trial.Move(ctx, to, reader, run)
	}
	if err == nil {
		err = checkShifts(shifts, version, acceptRare, warn)
	} else {
		err = notTried(err)
	}
	if err != nil || len(run.ComingMenus) == 0 { // no switch can reach the run, or its control nodes are too old to take the list
		return nil, err
	}
	return tried, nil
}

// checkShifts fails unless every shift passes. A menu needs no sample if the move can narrow none of its lines, provided that
// another menu's sample has shown the new one at work.
func checkShifts(shifts []trial.Shift, version string, acceptRare bool, warn func(string)) error {
	if at := slices.IndexFunc(shifts, func(s trial.Shift) bool { return s.KeepsLess != "" }); at >= 0 {
		return fmt.Errorf("nothing was moved: under menu %s, %s. What a summary leaves out is gone, so give --force (`force` in the API) if this is meant", version, shifts[at].KeepsLess)
	}
	if !slices.ContainsFunc(shifts, func(s trial.Shift) bool { return s.Events > 0 }) {
		return notTried(errNoSample)
	}
	if last := shifts[len(shifts)-1]; last.Discards { // the gravest refusal goes first
		return checkShift(last, version, acceptRare, warn)
	}
	shown := slices.ContainsFunc(shifts, func(s trial.Shift) bool { return !s.Blind() })
	var warnings []string
	for _, shift := range shifts {
		if shown && shift.Blind() && shift.AtRisk.Empty() {
			continue
		} else if err := checkShift(shift, version, acceptRare, func(text string) { warnings = append(warnings, text) }); err != nil {
			return err
		}
	}
	for _, text := range warnings {
		warn(text)
	}
	return nil
}

func checkShift(shift trial.Shift, version string, acceptRare bool, warn func(string)) error {
	sample := fmt.Sprintf("%d of the run's events under menu %s", shift.Events, shift.From)
	whole := len(shift.Blocks) == 0 // a stretch that saves nothing counts as rare, since the whole has shown the menu at work
	if !whole {
		sample += ", with the payloads of blocks " + archive.RangesText(shift.Blocks)
	}
	switch gross := shift.Gross(); {
	case whole && shift.Events == 0:
		return notTried(fmt.Errorf("the move reaches menu %s, under which no event has been parked or saved yet; try again once there are some", shift.From))
	case shift.Discards:
		return fmt.Errorf("nothing was moved: on %s, menu %s changes the yield of %s. "+
			"Stage two's rejections are final, so check `kestrel menu diff`, and give --force (`force` in the API) if this is meant", sample, version, gross)
	case whole && shift.Blind():
		return notTried(fmt.Errorf("neither menu saves any of the %d events that there are to try for menu %s, so they cannot show a loss", shift.Events, shift.From))
	case !acceptRare && shift.Rare() != "":
		return fmt.Errorf("nothing was moved: menu %s changes lines that are too rare for %s to vouch for: %s. "+
			"Stage two's rejections are final, so check `kestrel menu diff`, and give --accept-rare or --force (`force` in the API) if this is meant", version, sample, shift.Rare())
	case gross != "":
		warn(fmt.Sprintf("Warning: on %s, menu %s changes the yield of %s. If that is not meant, see `kestrel menu diff`, and move back with --force.", sample, version, gross))
	}
	return nil
}
