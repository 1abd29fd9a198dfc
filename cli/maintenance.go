package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// passingPatience is how long a command waits for obstacles that control expects to go by themselves.
const passingPatience = 20 * time.Second

// choosingNodes completes a command that takes nodes by their names, by --host or by --rack.
func choosingNodes(o *options, cmd *cobra.Command, run func(*cobra.Command, *connection, userapi.NodeSelection) error) *cobra.Command {
	var nodes userapi.NodeSelection
	var rack int
	var roles []string
	cmd.Use += " {NODE... | --host HOST | --rack N}"
	cmd.Flags().StringVar(&nodes.Host, "host", "", "all the nodes on the machine with this `name`, as the site file gives it")
	cmd.Flags().IntVar(&rack, "rack", 0, "all the nodes in the rack with this `number`, except its readouts")
	cmd.Flags().StringSliceVar(&roles, "role", nil, "with --host or --rack: only the nodes of these `roles`, such as store,farm")
	cmd.Args = func(cmd *cobra.Command, names []string) error {
		if nodes.Nodes = names; cmd.Flags().Changed("rack") {
			nodes.Rack = &rack
		}
		for _, role := range roles {
			if nodes.Roles = append(nodes.Roles, site.Role(role)); !slices.Contains(site.AllRoles, site.Role(role)) {
				return fmt.Errorf("--role takes some of %v, not %q", site.AllRoles, role)
			}
		}
		if wait, _ := cmd.Flags().GetDuration("wait"); wait < 0 { // 0 for a command without that flag
			return errors.New("--wait must not be negative")
		}
		switch byName, byHost, byRack := len(names) > 0, nodes.Host != "", nodes.Rack != nil; {
		case byName == (byHost || byRack), byHost && byRack, !byHost && cmd.Flags().Changed("host"):
			return errors.New("choose the nodes in one way: by names such as store-2 or 'farm-[10-19]', by --host, or by --rack")
		case byName && len(roles) > 0:
			return errors.New("--role goes with --host or --rack; names need none")
		}
		return nil
	}
	cmd.RunE = o.connected(func(cmd *cobra.Command, c *connection, _ []string) error { return run(cmd, c, nodes) })
	return cmd
}

// awaitVerdict repeats a question until its verdict is accepted, or the wait is over.
func awaitVerdict(cmd *cobra.Command, wait time.Duration, ask func(context.Context) (userapi.StopVerdict, error), accepted func(userapi.StopVerdict) bool) (v userapi.StopVerdict, err error) {
	began, patience := time.Now(), wait
	if !cmd.Flags().Changed("wait") {
		patience = passingPatience
	}
	err = pollUntil(cmd.Context(), func() (bool, error) {
		v, err = ask(cmd.Context())
		waited := time.Since(began)
		return err != nil || accepted(v) || waited >= wait && (!v.Passing || waited >= patience), err
	})
	return v, err
}

// sayVerdict prints a verdict, and fails unless it is OK.
func (o *options) sayVerdict(cmd *cobra.Command, v userapi.StopVerdict, yes, no string) error {
	if v.OK {
		if len(v.ReadoutsLeft) > 0 {
			yes += "\nThis does not cover the rack's readouts, which must keep running: " + view.SomeOf(v.ReadoutsLeft)
		}
		return o.say(cmd, v, "%s", yes)
	}
	if o.json {
		if err := o.say(cmd, v, ""); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s:\n  %s", no, strings.Join(v.Obstacles, "\n  "))
}

func newOKToStopCommand(o *options) *cobra.Command {
	var wait time.Duration
	cmd := choosingNodes(o, &cobra.Command{
		Use:   "ok-to-stop",
		Short: "Say whether some nodes can be stopped now without loss",
		Long: `Says whether some nodes can be stopped now without loss, and changes nothing.

It exits 0 if the other nodes can take the beam, control keeps its majority, and all
stored data stays readable. Otherwise it says why not. Drained nodes count as stopped.`,
		Example: "  kestrel node ok-to-stop --rack 2",
	}, func(cmd *cobra.Command, c *connection, nodes userapi.NodeSelection) error {
		ask := func(ctx context.Context) (userapi.StopVerdict, error) { return c.Control.OKToStop(ctx, nodes) }
		v, err := awaitVerdict(cmd, wait, ask, func(v userapi.StopVerdict) bool { return v.OK })
		if err != nil {
			return err
		}
		return o.sayVerdict(cmd, v, "ok to stop: "+view.SomeOf(v.Nodes), "do not stop "+view.SomeOf(v.Nodes))
	})
	cmd.Flags().DurationVar(&wait, "wait", 0, "how long to wait for a yes (default: only while control is checking the stores or the load, for up to 20s)")
	return cmd
}

func newDrainCommand(o *options) *cobra.Command {
	var request userapi.DrainNodes
	var wait time.Duration
	cmd := choosingNodes(o, &cobra.Command{
		Use:   "drain",
		Short: "Take nodes out of use for a time, so that they can be rebooted",
		Long: `Takes nodes out of use for a time, so that they can be rebooted.

It first makes the check of ok-to-stop. It returns once the nodes have handed their work
to others, and can be stopped. A drained store keeps its data, and repair does not replace
its copies while it is down. The drain lasts until node resume, or for the stated time.`,
		Example: "  kestrel node drain --host store07.example --for 20m",
	}, func(cmd *cobra.Command, c *connection, nodes userapi.NodeSelection) error {
		if request.NodeSelection = nodes; request.For < time.Second || request.For > userapi.LongestDrain {
			return fmt.Errorf("--for must be from 1s to %v; for a longer absence use `kestrel node retire`", userapi.LongestDrain)
		}
		ask := func(ctx context.Context) (userapi.StopVerdict, error) { return c.Control.Drain(ctx, request) }
		v, err := awaitVerdict(cmd, wait, ask, func(v userapi.StopVerdict) bool { return !v.DrainedUntil.IsZero() || v.OK })
		if err != nil {
			return err
		} else if !v.OK && v.DrainedUntil.IsZero() {
			return o.sayVerdict(cmd, v, "", "nothing was drained, because the site cannot spare "+view.SomeOf(v.Nodes))
		}
		if v, err = awaitHandover(cmd, c, request); err != nil {
			return err
		}
		state := fmt.Sprintf("drained until %s", v.DrainedUntil.Local().Format(time.DateTime))
		if !v.OK && request.Force {
			return o.say(cmd, v, "%s by force: %s\nStopping them has a cost:\n  %s", state, view.SomeOf(v.Nodes), strings.Join(v.Obstacles, "\n  "))
		}
		return o.sayVerdict(cmd, v, state+", and ok to stop: "+view.SomeOf(v.Nodes), state+", but do not stop "+view.SomeOf(v.Nodes))
	})
	cmd.Flags().DurationVar(&request.For, "for", userapi.DefaultDrain, "how long the drain lasts unless the nodes are resumed sooner")
	cmd.Flags().DurationVar(&wait, "wait", 0, "how long to wait until the site can spare the nodes (default: as for ok-to-stop)")
	cmd.Flags().BoolVar(&request.Force, "force", false, "drain the nodes even if stopping them would cost events, or put data out of reach")
	cmd.MarkFlagsMutuallyExclusive("force", "wait")
	return cmd
}

// awaitHandover waits until drained nodes have no duties left, and returns the last verdict on them. A forced drain may
// leave nobody to hand a duty to, so it waits less long, and then succeeds.
func awaitHandover(cmd *cobra.Command, c *connection, request userapi.DrainNodes) (v userapi.StopVerdict, err error) {
	const patience, forcedPatience = time.Minute, 5 * time.Second
	began := time.Now()
	err = pollUntil(cmd.Context(), func() (bool, error) {
		v, err = c.Control.OKToStop(cmd.Context(), request.NodeSelection)
		switch waited := time.Since(began); {
		case err != nil:
			return waited > patience || !errors.Is(err, rpc.ErrUnavailable), fmt.Errorf("the nodes are drained, but may still have work: %w", err)
		case v.DrainedUntil.IsZero():
			return true, errors.New("the drain ended before the nodes had handed on their work; do not stop them, and see `kestrel history`")
		case request.Force && !v.OK:
			return len(v.Duties) == 0 || waited > forcedPatience, nil
		case len(v.Duties) > 0 && waited > patience:
			return true, fmt.Errorf("the nodes are drained, but after %v they still have work: %s", patience, view.SomeOf(v.Duties))
		default:
			return v.OK && len(v.Duties) == 0 || !v.OK && (!v.Passing || waited > patience), nil
		}
	})
	return v, err
}

func newResumeCommand(o *options) *cobra.Command {
	var request userapi.ResumeNodes
	var wait time.Duration
	cmd := choosingNodes(o, &cobra.Command{
		Use:   "resume",
		Short: "Put drained nodes back to use",
		Long: `Puts drained nodes back to use.

It waits until all of them run. With --restarted it also waits until each has started again
since it was drained, so it can be given right after the command to reboot.`,
		Example: "  kestrel node resume --host store07.example --restarted --wait 10m",
	}, func(cmd *cobra.Command, c *connection, nodes userapi.NodeSelection) error {
		request.NodeSelection = nodes
		defer noticeIfSlow(cmd, "waiting up to %v for the nodes to come back", wait)()
		var resumed userapi.NodeNames
		giveUp := time.Now().Add(wait)
		err := pollUntil(cmd.Context(), func() (_ bool, err error) {
			resumed, err = c.Control.Resume(cmd.Context(), request)
			if (errors.Is(err, rpc.ErrNotReady) || errors.Is(err, rpc.ErrUnavailable)) && time.Now().Before(giveUp) {
				return false, nil
			}
			return true, err
		})
		if err != nil {
			return err
		}
		return o.sayDone(cmd, resumed, "not drained: "+view.SomeOf(resumed.Nodes), "resumed: %s", view.SomeOf(resumed.Nodes))
	})
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "how long to wait for the nodes to come back")
	cmd.Flags().BoolVar(&request.Restarted, "restarted", false, "wait until each node has started again since it was drained")
	cmd.Flags().BoolVar(&request.Force, "force", false, "end the drain of nodes that are still down too, so that repair replaces their copies")
	cmd.MarkFlagsMutuallyExclusive("force", "restarted")
	cmd.MarkFlagsMutuallyExclusive("force", "wait")
	return cmd
}

func newForgetCommand(o *options) *cobra.Command {
	return choosingNodes(o, &cobra.Command{
		Use:   "forget",
		Short: "Take farm nodes and stores that have left the site off the list",
		Long: `Takes farm nodes and stores that have left the site off the list.

They must be stopped, and not be in control's site file. A store must also have been
retired or written off. A node that starts again later is listed again.`,
		Example: "  kestrel node forget 'farm-[5000-5999]'",
	}, func(cmd *cobra.Command, c *connection, nodes userapi.NodeSelection) error {
		forgotten, err := c.Control.Forget(cmd.Context(), nodes)
		if err != nil {
			return err
		}
		return o.say(cmd, forgotten, "forgotten: %s", view.SomeOf(forgotten.Nodes))
	})
}
