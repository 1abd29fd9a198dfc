package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func init() { commands = append(commands, newHistoryCommand, newAcknowledgeCommand) }

// historyRow is a change, or the start, an acknowledgement or the end of an alarm.
type historyRow struct {
	model.Change
	Alarm *model.AlarmRecord `json:"alarm,omitempty"`
	// notBefore is its time, or that of a row that is known to be earlier. Control's clock may have been set back in between.
	notBefore time.Time
}

func newHistoryCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "history",
		Short: "List who changed what, any data destroyed, and each alarm with its worst moment and its total",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			changes, err := c.Control.History(cmd.Context())
			if err != nil {
				return err
			}
			alarms, err := c.Control.Alarms(cmd.Context())
			if err != nil {
				return err
			}
			return printRows(o, cmd, historyRows(changes, alarms), "TIME\tWHO\tACTION\tDETAIL", func(r historyRow) []any {
				return []any{r.Time.Local().Format(time.DateTime), r.Who, r.Action, view.Printable(r.Detail)}
			})
		}),
	}
}

func historyRows(changes []model.Change, alarms []model.AlarmRecord) (rows []historyRow) {
	var latest time.Time
	add := func(change model.Change, a *model.AlarmRecord) {
		if change.Time.After(latest) {
			latest = change.Time
		}
		rows = append(rows, historyRow{change, a, latest})
	}
	for _, change := range changes {
		add(change, nil)
	}
	for _, a := range alarms {
		latest = a.Since
		add(model.Change{Time: a.Since, Who: "control", Action: "alarm start", Detail: a.Name + ": " + view.AtItsWorst(a)}, &a)
		for _, seen := range a.Acknowledgements {
			add(model.Change{Time: seen.Time, Who: seen.Who, Action: "acknowledge", Detail: a.Name}, &a)
		}
		if !a.Ended.IsZero() {
			add(model.Change{Time: a.Ended, Who: "control", Action: "alarm end", Detail: a.Name}, &a)
		}
	}
	slices.SortStableFunc(rows, func(a, b historyRow) int { return a.notBefore.Compare(b.notBefore) })
	return rows
}

func newAcknowledgeCommand(o *options) *cobra.Command {
	var alarm userapi.AlarmRef
	cmd := &cobra.Command{
		Use:   "acknowledge ALARM",
		Short: "Say that you have seen an alarm, until it ends or gets worse",
		Args:  cobra.ExactArgs(1),
		RunE: o.connected(func(cmd *cobra.Command, c *connection, args []string) error {
			alarm.Name = args[0]
			if err := c.Control.AcknowledgeAs(cmd.Context(), alarm); err != nil {
				return err
			} else if alarm.Usual {
				return o.sayDone(cmd, alarm, "you have called the change usual", "%s is acknowledged, and the next run takes the change as usual", alarm.Name)
			}
			return o.sayDone(cmd, alarm, "you have acknowledged it", "%s is acknowledged", alarm.Name)
		}),
	}
	cmd.Flags().BoolVar(&alarm.Usual, "usual", false, "for board_changed and histogram_changed: the change was meant, so the next run takes it as usual")
	return cmd
}
