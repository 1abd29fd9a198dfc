package cli

import (
	"context"
	"errors"
	"fmt"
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
			"Stage two's rejections are final, so the move is first tried here on up to 10,000 of the events: parked ones, and saved ones too if those are few, also of the fill's earlier runs. " +
			"It is refused if it would halve what a line saves of them, or if neither menu saves any. " +
			"If it changes a line that is too rare for the sample to vouch for, it needs --accept-rare. Any other change by a factor of two gets a warning." + menuArgumentHelp,
		Args: cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			stored, err := o.storeMenu(cmd, c, args[0], backlogOf(run))
			if err == nil && !force {
				err = o.withReader(cmd, func(reader *archive.Reader) error {
					return tryMove(cmd.Context(), reader, run, stored.Version, acceptRare, func(text string) { notice(cmd, "%s", text) })
				})
			}
			if err != nil && !errors.Is(err, errNoSample) { // control may know why there is none, and refuses too
				return err
			}
			if err := awaitFarm(cmd, c, stored); err != nil {
				return err
			}
			moved, err := c.Control.MoveBacklog(cmd.Context(), userapi.MoveBacklog{Run: run, Menu: stored.Version, Force: err == nil}) // control need not try it again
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
func tryMoveAsNode(ctx context.Context, s *site.Site, run ids.Run, version string) error {
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	if err != nil {
		return notTried(err)
	}
	reader, err := archive.NewReader(ctx, s, userapi.NewClient(s, creds), storeclient.ForReader(s, creds))
	if err != nil {
		return notTried(err)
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

// tryMove fails unless a sample shows that a stored menu saves about as much of a run's backlog as its own.
func tryMove(ctx context.Context, reader *archive.Reader, number ids.Run, version string, acceptRare bool, warn func(string)) error {
	run, err := reader.Run(ctx, number)
	if errors.Is(err, rpc.ErrNotFound) || err == nil && run.Drained { // control explains why a drained run cannot move
		return err
	}
	var to *menu.Menu
	var shift trial.Shift
	if err == nil {
		to, err = reader.Menu(ctx, version)
	}
	if err == nil {
		to, err = menu.ParseStored(to.Version, to.Text)
	}
	if err == nil {
		shift, err = trial.Move(ctx, to, reader, run.Number, run.Moves...)
	}
	if err != nil {
		return notTried(err)
	}
	return checkShift(shift, version, acceptRare, warn)
}

func checkShift(shift trial.Shift, version string, acceptRare bool, warn func(string)) error {
	switch gross := shift.Gross(); {
	case shift.Events == 0:
		return notTried(errNoSample)
	case shift.Discards:
		return fmt.Errorf("nothing was moved: on %d of the run's events, menu %s changes the yield of %s. "+
			"Stage two's rejections are final, so check `kestrel menu diff`, and give --force (`force` in the API) if this is meant", shift.Events, version, gross)
	case shift.Blind():
		return notTried(fmt.Errorf("neither menu saves any of the %d events that there are to try, so they cannot show a loss", shift.Events))
	case !acceptRare && shift.Rare() != "":
		return fmt.Errorf("nothing was moved: menu %s changes lines that are too rare for %d of the run's events to vouch for: %s. No other line loses half of its events. "+
			"Stage two's rejections are final, so check `kestrel menu diff`, and give --accept-rare or --force (`force` in the API) if this is meant", version, shift.Events, shift.Rare())
	case gross != "":
		warn(fmt.Sprintf("Warning: on %d of the run's events, menu %s changes the yield of %s. If that is not meant, see `kestrel menu diff`, and move back with --force.", shift.Events, version, gross))
	}
	return nil
}
