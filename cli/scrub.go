package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/model"
)

func init() { commands = append(commands, newScrubCommand) }

func newScrubCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "scrub",
		Short: "Verify every stored byte, and wait for any repair",
		Long: "Have every live store read and verify all that it holds, and wait until every segment is\n" +
			"intact on two racks. If the site keeps three copies and three racks can take them, also wait\n" +
			"until the saved events, the decisions and the ledger are on three racks.\n" +
			"Fails if some data cannot be read from any store, or if repair cannot go on.",
		Args: cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			scrub, err := c.Control.Scrub(cmd.Context())
			if err != nil {
				return err
			}
			storage, err := awaitScrub(cmd, c, scrub)
			if err != nil {
				return err
			}
			if storage.Gone > 0 {
				return fmt.Errorf("%d of %d segments have no readable copy; `kestrel history` names them", storage.Gone, storage.Segments)
			} else if storage.GoneFreed > 0 {
				return errors.New(storage.FreedLoss())
			}
			if err := checkNoReleaseLost(cmd.Context(), c); err != nil {
				return err
			}
			third := ""
			if storage.ArchiveRacks > 2 {
				third = ", and the saved events and decisions on three"
			}
			return o.say(cmd, storage, "all %d segments are intact on two racks%s", storage.Segments, third)
		}),
	}
}

// awaitScrub waits until a scrub and its repairs have ended, or cannot go on.
func awaitScrub(cmd *cobra.Command, c *connection, scrub uint64) (storage model.Storage, _ error) {
	shown, wait := 0, newRepairWait()
	err := pollUntil(cmd.Context(), func() (bool, error) {
		status, err := c.Control.Status(cmd.Context())
		if storage = status.Storage; err != nil || storage.AllClear(scrub) {
			return true, err
		}
		if left := storage.KnownShort(); left > 0 && (shown == 0 || left <= shown/2) {
			shown = left
			cmd.PrintErrf("waiting for the repair of %d segments\n", left)
		}
		denied := slices.IndexFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "store_permissions" })
		switch {
		case storage.Scrubbed < scrub && denied < 0: // reading a large disk may take hours
			wait = newRepairWait()
		case !wait.stuck(storage.UnderReplicated+storage.Unchecked+storage.ScrubAwaits, time.Now()):
		case denied >= 0:
			return true, fmt.Errorf("the scrub cannot be finished. %s. %s", status.Alarms[denied].Message, status.Alarms[denied].Action)
		case storage.UnderReplicated+storage.Unchecked == 0:
			return true, errors.New("every segment is on two racks, but the third copies of saved events are not being made; see `kestrel status` and the stores' logs")
		default:
			return true, fmt.Errorf("not every segment is on two racks, and repair is not advancing: %s", repairObstacle(status))
		}
		return false, nil
	})
	return storage, err
}
