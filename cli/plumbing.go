package cli

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/util/pace"
)

// commandGroup is a command that only holds others. Unlike a bare cobra command,
// it fails on a subcommand that it does not have.
func commandGroup(name, short string, members ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(members...)
	return group
}

// connected wraps the action of a command that needs the cluster. If the action fails after a call that may have taken
// effect, the error says so.
func (o *options) connected(action func(*cobra.Command, *connection, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		pace.WatchForSuspension()
		c, err := o.connect()
		if err != nil {
			return err
		}
		defer c.Control.Close()
		ctx, effect := rpc.WatchEffect(cmd.Context())
		cmd.SetContext(ctx)
		return effect.Explain(action(cmd, c, args))
	}
}

// say prints a line of text or, with --json, value.
func (o *options) say(cmd *cobra.Command, value any, format string, args ...any) error {
	if o.json {
		return printJSON(cmd, value)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), withoutEscapes(fmt.Sprintf(format, args...)))
	return err
}

// sayDone is say for a command that changes the site. If the effect already held, it says so with the given state in place of format.
func (o *options) sayDone(cmd *cobra.Command, value any, state, format string, args ...any) error {
	if !rpc.EffectOf(cmd.Context()).NothingToDo() {
		return o.say(cmd, value, format, args...)
	}
	return o.sayNothingToDo(cmd, value, state)
}

// sayNothingToDo prints "Nothing to do" with the state that already holds. With --json that goes to standard error, and
// value to standard output.
func (o *options) sayNothingToDo(cmd *cobra.Command, value any, state string) error {
	if o.json {
		notice(cmd, "Nothing to do: %s", state)
	}
	return o.say(cmd, value, "Nothing to do: %s", state)
}

// printRows prints a table or, with --json, each row's value.
func printRows[Row any](o *options, cmd *cobra.Command, rows []Row, heading string, cells func(Row) []any) error {
	if o.json {
		for _, row := range rows {
			if err := printJSON(cmd, row); err != nil {
				return err
			}
		}
		return nil
	}
	var text strings.Builder
	text.WriteString(heading + "\n")
	for _, row := range rows {
		values := cells(row)
		fmt.Fprintf(&text, strings.Repeat("%v\t", len(values)-1)+"%v\n", values...)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	if _, err := table.Write([]byte(withoutEscapes(text.String()))); err != nil {
		return err
	}
	return table.Flush()
}

// noticeIfSlow explains a wait, unless done is called within a few seconds.
func noticeIfSlow(cmd *cobra.Command, format string, args ...any) (done func()) {
	printed, began := make(chan struct{}), time.Now()
	timer := time.AfterFunc(4*time.Second, func() {
		defer close(printed)
		if !pace.SuspendedSince(began) {
			notice(cmd, format, args...)
		}
	})
	return func() {
		if !timer.Stop() {
			<-printed
		}
	}
}

// addUsageToArgumentErrors makes a wrong number of arguments show the right ones.
func addUsageToArgumentErrors(parent *cobra.Command) {
	for _, child := range parent.Commands() {
		addUsageToArgumentErrors(child)
		if check := child.Args; check != nil && !child.HasSubCommands() {
			child.Args = func(cmd *cobra.Command, args []string) error {
				if err := check(cmd, args); err != nil {
					return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
				}
				return nil
			}
		}
	}
}

// pollUntil calls check a few times a second, until it is done or fails.
func pollUntil(ctx context.Context, check func() (done bool, err error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		if !pace.Sleep(ctx, 200*time.Millisecond) {
			return ctx.Err()
		}
	}
}
