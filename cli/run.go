package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/profile"
)

func init() { commands = append(commands, newRunCommand) }

func newRunCommand(o *options) *cobra.Command {
	return commandGroup("run", "Start, change, stop and list runs", newRunStartCommand(o), newRunNextCommand(o), newRunStopCommand(o), newRunListCommand(o))
}

const numberUsage = "the run's `number`, which must be above every number yet used (default: the next)"

func newRunStartCommand(o *options) *cobra.Command {
	request := userapi.StartRun{Token: rand.Text()}
	var menuName string
	var length, wait time.Duration
	var newSite bool
	cmd := &cobra.Command{
		Use:   "start",
		Short: "Start a run, once the nodes are ready",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) (err error) {
			if length != 0 {
				request.Beam = []profile.Phase{{For: length, Rate: 1}}
			}
			request.Partial = request.Partial || newSite
			if c.Site.Synthetic() && !request.External {
				// Control can only compare the files' checksums. An operator's machine need not have them.
				if err := collision.CheckSignals(c.Site.Scenario); err != nil && !errors.As(err, new(*fs.PathError)) {
					return err
				}
			}
			var run model.Run
			giveUp := time.Now().Add(wait)
			menuReady := false
			cmd.SetErr(&saidOnce{to: cmd.ErrOrStderr()})
			err = pollUntil(cmd.Context(), func() (bool, error) {
				began := time.Now()
				if err = o.chooseMenu(cmd, c, menuName, &request); err == nil { // storing it needs the stores too
					if !menuReady { // the time that a release took to set up does not count against --wait
						menuReady, giveUp = true, giveUp.Add(time.Since(began))
					}
					run, err = c.Control.StartRun(cmd.Context(), request)
				}
				if !time.Now().Before(giveUp) {
					return true, err
				}
				if newSite && errors.Is(err, rpc.ErrNotReady) {
					if _, err = c.Control.Recover(cmd.Context(), userapi.Recover{NewSite: true}); err == nil {
						return false, nil
					}
				}
				if errors.Is(err, rpc.ErrNotReady) || errors.Is(err, rpc.ErrUnavailable) { // the token makes a repeat harmless
					return false, nil
				}
				return true, err
			})
			if err != nil {
				return err
			}
			if hasOwnAlgorithms() {
				inForce, _ := c.Control.Menu(cmd.Context(), run.Menu) // the run has started, whatever this call does
				noticeOtherBuild(cmd, c, inForce)
			}
			return o.say(cmd, run, "run %d starts at %s with menu %s", run.Number, run.Start.Local().Format(time.TimeOnly), run.Menu)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&menuName, "menu", "", "a menu's `file or version` (default: the one in force, or else, for the toy detector, the reference menu)")
	flags.Uint32Var((*uint32)(&request.Number), "number", 0, numberUsage)
	flags.BoolVar(&request.External, "boards", false, "take fragments from outside feeders, not from the generator")
	flags.Float64Var(&request.Rate, "rate", 0, "events a second from the generator (default: the site's)")
	flags.DurationVar(&length, "for", 0, "end after this much beam (default: run until stopped)")
	flags.DurationVar(&request.Block, "block", 0, "beam time in a block (default: the site's)")
	flags.BoolVar(&request.Partial, "partial", false, "start with fewer farm nodes and stores than the site needs, down to one farm node and two racks")
	flags.BoolVar(&request.All, "all", false, "wait for every farm node and store that is in use, even if fewer would do")
	flags.BoolVar(&newSite, "new-site", false, "like --partial, for a site's first run: your word that the silent stores have never held data; its number is then a large one, in case they have")
	flags.DurationVar(&wait, "wait", 30*time.Second, "how long to wait for the nodes")
	cmd.MarkFlagsMutuallyExclusive("number", "new-site")
	cmd.MarkFlagsMutuallyExclusive("all", "partial")
	cmd.MarkFlagsMutuallyExclusive("all", "new-site")
	cmd.MarkFlagsMutuallyExclusive("boards", "rate")
	cmd.MarkFlagsMutuallyExclusive("boards", "for")
	return cmd
}

func newRunNextCommand(o *options) *cobra.Command {
	var number ids.Run
	cmd := &cobra.Command{
		Use:   "next",
		Short: "Change to a new run, with no beam lost",
		Long:  "Begin a new run at the next block boundary. The fill goes on as it is: boards and nodes notice nothing, and IDs go on counting.",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			defer noticeIfSlow(cmd, "waiting for stores in two racks to record the new run")()
			run, err := c.Control.NextRunNumbered(cmd.Context(), number)
			if err != nil {
				return err
			}
			return o.say(cmd, run, "run %d follows on at %s with menu %s", run.Number, run.Start.Local().Format(time.TimeOnly), run.Menu)
		}),
	}
	cmd.Flags().Uint32Var((*uint32)(&number), "number", 0, numberUsage)
	return cmd
}

// noticeAwaitedFeeders says what a stopped run still waits for. The stop has succeeded, so a failure to ask is no error.
func noticeAwaitedFeeders(cmd *cobra.Command, c *connection, info model.RunInfo) {
	status, _ := c.Control.Status(cmd.Context())
	awaited := "its feeders"
	for _, alarm := range status.Alarms {
		switch alarm.Name {
		case "backlog_elsewhere":
			awaited = "the readouts' former machines, and any silent feeders,"
			fallthrough
		case "feeder_stalled", "readout_awaited":
			notice(cmd, "%s", alarm.Message)
		}
	}
	notice(cmd, "warning: the last blocks of run %d stay open until %s return. "+
		"A mask, `kestrel run stop --force` or the next `kestrel run start` ends that wait, and gives up the events that they hold", info.Number, awaited)
}

// noticeHeldEvents says if a run's last events wait for its feeders. The stop has succeeded, so a failure to ask is no error.
func noticeHeldEvents(cmd *cobra.Command, c *connection, info model.RunInfo) {
	if !info.External {
		return
	}
	status, _ := c.Control.Status(cmd.Context())
	for _, held := range status.Backlog.HeldForFeeders {
		notice(cmd, "%d events of run %d lack boards, and are dead time until its feeders return; if those are gone for good, give `kestrel run stop --force`", held.Events, held.Run)
	}
}

func newRunStopCommand(o *options) *cobra.Command {
	var drain, force bool
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "End the run, and its fill, at a block boundary",
		Long: "End the fill at a block boundary, and wait until its last run has ended. Stage two goes on with its backlog.\n" +
			"The run gets every event from before the command, so the stop waits for feeders that lag or are away.\n" +
			"If they send nothing for 30 s the command returns, and the run stays open for them until the next start or a forced stop.",
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			stop := rpc.AsOneCommand(cmd.Context())
			stopRun := c.Control.StopRun
			if force {
				stopRun = c.Control.ForceStop
			}
			run, err := stopOnceReady(cmd, func() (model.Run, error) { return stopRun(stop, 0) })
			if errors.Is(err, rpc.ErrNotFound) {
				return o.sayNothingToDo(cmd, rpc.None{}, err.Error())
			} else if err != nil {
				return err
			}
			defer noticeIfSlow(cmd, "waiting for run %d; it stops even if you interrupt this, and `kestrel status` shows what is left. "+
				"If its feeders are gone for good, give `kestrel run stop --force`", run.Number)()
			var info model.RunInfo
			var tail string
			err = pollUntil(cmd.Context(), func() (bool, error) {
				runs, err := c.Control.Runs(cmd.Context())
				if errors.Is(err, rpc.ErrNotReady) {
					return false, nil // a new leader waits for the stores
				} else if err != nil {
					return true, err
				}
				at := slices.IndexFunc(runs, func(r model.RunInfo) bool { return r.Number == run.Number })
				if at < 0 {
					return true, rpc.ErrNotFound.With("control no longer knows run %d, as after a recovery; see `kestrel history`", run.Number)
				}
				info, tail = runs[at], describeTail(runs[at], runs[at+1:])
				undrained := func(r model.RunInfo) bool { return r.Fill == info.Fill && !r.Drained }
				return info.Ended && (!drain || !slices.ContainsFunc(runs, undrained)) || (info.AwaitsFeeders && !info.Forced || info.AwaitsRoom) && !drain, nil
			})
			if err != nil {
				return err
			} else if info.AwaitsRoom {
				notice(cmd, "the last events of run %d wait in the readouts' spills until stage two has made room, so keep those disks. "+
					"The next fill may start, and they are then built after it", info.Number)
				return o.say(cmd, info.ForRunControl(), "run %d is stopped, and awaits room: %d events in %d blocks so far", info.Number, info.IDs.Len(), info.Blocks)
			} else if info.AwaitsFeeders {
				noticeAwaitedFeeders(cmd, c, info)
				return o.say(cmd, info.ForRunControl(), "run %d is stopped, and awaits its feeders: %d events in %d blocks so far", info.Number, info.IDs.Len(), info.Blocks)
			} else if run.Ended && !drain && rpc.EffectOf(cmd.Context()).NothingToDo() { // a try whose answer was lost may have ended it
				return o.sayNothingToDo(cmd, info, fmt.Sprintf("run %d has ended already", info.Number))
			}
			if drain && info.Flags.Checking { // the farm's samples would be lost if the site were stopped now
				if info, err = awaitBoardCheck(cmd, c, info); err != nil {
					return err
				}
			}
			if info.CutShortNs > 0 {
				notice(cmd, "no feeder has sent the last %v before the stop, so the run lacks those events", time.Duration(info.CutShortNs).Round(100*time.Millisecond))
			}
			noticeHeldEvents(cmd, c, info)
			return o.say(cmd, info, "run %d has ended: %d events in %d blocks, %d of them still open%s",
				info.Number, info.IDs.Len(), info.Blocks, info.Blocks-info.Complete-info.Damaged, tail)
		}),
	}
	cmd.Flags().BoolVar(&drain, "drain", false, "also wait until no block of the fill is open, and its boards are checked")
	cmd.Flags().BoolVar(&force, "force", false, "do not wait for feeders that are gone or too slow, even if the run has ended; the events that they still hold are lost")
	return cmd
}

// awaitBoardCheck describes a drained run once control has checked its boards, or warns that it has not.
func awaitBoardCheck(cmd *cobra.Command, c *connection, run model.RunInfo) (model.RunInfo, error) {
	run, err := archive.OnceChecked(cmd.Context(), func(ctx context.Context) (model.RunInfo, error) {
		runs, _ := c.Control.Runs(ctx) // the run has stopped and drained, even if control is away now
		if at := slices.IndexFunc(runs, func(r model.RunInfo) bool { return r.Number == run.Number }); at >= 0 {
			run = runs[at]
		}
		return run, nil
	})
	if err == nil && run.Flags.Checking {
		notice(cmd, "warning: control has yet to check the boards of run %d from block %d on, for which it needs the farm's samples", run.Number, run.Flags.Checked)
	}
	return run, err
}

// describeTail returns the words that follow the report of a run's end, if one of the later runs is its fill's tail.
func describeTail(stopped model.RunInfo, later []model.RunInfo) string {
	for _, r := range later {
		if r.Late && r.Fill == stopped.Fill {
			count := fmt.Sprint(r.IDs.Len())
			if !r.Ended {
				count = "some"
			}
			return fmt.Sprintf("; readouts took %s more events after the stop, which are in run %d, the fill's tail", count, r.Number)
		}
	}
	return ""
}

func newRunListCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the runs",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			runs, err := c.Control.Runs(cmd.Context())
			if err != nil {
				return err
			}
			for i := range runs { // a finished run's row changes only if there is news of it, and `lumi` shows how far the check has got
				runs[i] = runs[i].ForRunControl()
				runs[i].Flags.Checking, runs[i].Flags.Checked = false, 0
			}
			return printRows(o, cmd, runs, "RUN\tSTATE\tSTART\tEVENTS\tSAVED\tINCOMPLETE\tDEAD TIME\tBLOCKS\tCOMPLETE\tDAMAGED\tFILL\tCOPIED\tFREED\tSTARTED BY", func(r model.RunInfo) []any {
				if r.Lost {
					return []any{r.Number, runState(r), "?", "?", "?", "?", "?", "?", "?", "?", r.Fill, "?", "?", r.StartedBy}
				}
				return []any{r.Number, runState(r), r.Start.Local().Format(time.DateTime), r.IDs.Len(),
					r.Totals.Saved, r.Totals.Incomplete, r.Totals.DeadTime, r.Blocks, r.Complete, r.Damaged, r.Fill, copiedText(r), freedText(r), r.StartedBy}
			})
		}),
	}
}

func runState(r model.RunInfo) string {
	switch {
	case r.Lost:
		return "lost"
	case r.Drained && len(r.LostInRecovery.Blocks) > 0:
		return "partly lost"
	case r.Drained && r.LostInRecovery.EndUnknown:
		return "end unknown"
	case r.Drained:
		return "done"
	case r.AwaitsRoom:
		return "awaits room"
	case r.AwaitsFeeders && !r.Forced:
		return "awaits feeders"
	case r.Ended:
		return "draining"
	case r.Stop || r.Late:
		return "stopping"
	}
	return "running"
}
