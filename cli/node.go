package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/farm"
	"valmont.example/kestrel/internal/launch/janitor"
	"valmont.example/kestrel/internal/mover"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/readout"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
)

func init() {
	commands = append(commands,
		nodeCommand(site.Readout, alone(readout.Run), "Run one readout node, which holds fragments until their events are judged"),
		nodeCommand(site.Farm, alone(farm.Run), "Run one farm node, which builds and judges events"),
		nodeCommand(site.Store, store.Run, "Run one store, which keeps parked and saved events, with the other disks of its entry"),
		nodeCommand(site.Control, alone(runControl), "Run one control node, which keeps the ledger and serves the control room"),
		nodeCommand(site.Mover, alone(mover.Run), "Run one mover, which transfers every run as the site file says"),
		newJanitorCommand)
}

// process runs a node until ctx ends.
type process func(context.Context, *site.Site, site.Node) error

func nodeCommand(role site.Role, run process, short string) func(*options) *cobra.Command {
	return func(o *options) *cobra.Command {
		asked := site.Node{Role: role}
		cmd := &cobra.Command{
			Use:     string(role),
			Short:   short,
			Example: fmt.Sprintf("  kestrel %s --site site.yaml --index 2", role),
			Args:    cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				s, err := o.loadSite()
				if err != nil {
					return err
				}
				placed := cmd.Flags().Changed("host") || cmd.Flags().Changed("port") || cmd.Flags().Changed("rack")
				n, err := findNode(s.Site, asked, placed)
				if err != nil {
					return err
				}
				if !placed {
					n = node.BesideItsNeighbours(s.Site, n)
				}
				return run(cmd.Context(), s.Site, n)
			},
		}
		cmd.Flags().IntVar(&asked.Index, "index", 0, "which node of this role to be, from 0")
		if role == site.Farm || role == site.Store {
			cmd.Flags().StringVar(&asked.Host, "host", "", "`address` of a node that joins without being in the site file (default 127.0.0.1)")
			cmd.Flags().IntVar(&asked.Port, "port", 0, "first port of such a node")
			cmd.Flags().IntVar(&asked.Rack, "rack", 0, "rack of such a node")
		}
		if role == site.Readout {
			cmd.Flags().StringVar(&asked.Host, "host", "", "`address` of a spare machine that takes this readout's place")
			cmd.Flags().IntVar(&asked.Port, "port", 0, "first port of such a spare (default: the readout's)")
		}
		return cmd
	}
}

// findNode completes the node that the flags ask for. placed means that the flags also say where it runs.
func findNode(s *site.Site, asked site.Node, placed bool) (site.Node, error) {
	if asked.Role == site.Store {
		if n, listed := s.At(asked); listed && asked.Index >= 0 {
			n.Index = asked.Index
			return n, nil
		}
		if n, ran := node.StoreThatRan(s, asked.Index); ran && !placed {
			return n, nil
		}
	}
	if !placed {
		if n, shifted := node.OnThisMachine(s, asked); shifted {
			return n, nil
		}
	}
	switch n, listed := s.Find(asked.Name()); {
	case listed && !placed:
		return n, nil
	case asked.Role == site.Readout:
		return s.Spare(asked)
	}
	return s.Join(asked)
}

// alone returns the process of a role that has one node in each.
func alone(run func(context.Context, node.Env) error) process {
	return func(ctx context.Context, s *site.Site, n site.Node) error { return runNode(ctx, s, n, run) }
}

// renumbered stops a farm node at an address that control knows under another number.
type renumbered int

func (r renumbered) Error() string {
	return fmt.Sprintf("the node at this address must run under the index %d", int(r))
}

func runNode(ctx context.Context, s *site.Site, n site.Node, run func(context.Context, node.Env) error) error {
	env, err := node.Start(s, n)
	if err != nil {
		return err
	}
	slog.SetDefault(env.Log)
	if err := env.CheckVersion(ctx); ctx.Err() != nil {
		return env.Close()
	} else if err != nil {
		return errors.Join(err, env.Close())
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	env.Renumber = func(index int) { stop(renumbered(index)) }
	if err = run(running, env); ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil // being asked to stop is a node's normal end
	}
	closing := env.Close()
	if index, ok := errors.AsType[renumbered](context.Cause(running)); ok {
		env.Log.Info("starting again under another number", "why", index)
		n.Index = int(index)
		return runNode(ctx, s, n, run)
	}
	return errors.Join(err, closing)
}

func newJanitorCommand(*options) *cobra.Command {
	return &cobra.Command{
		Use:    janitor.Command,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(cmd *cobra.Command, _ []string) error { return janitor.Run(cmd.InOrStdin()) },
	}
}
