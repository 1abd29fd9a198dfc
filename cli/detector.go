package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"reflect"
	"strconv"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/frontend"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
)

func init() { commands = append(commands, newDetectorCommand) }

func newDetectorCommand(o *options) *cobra.Command {
	var index, lanes int
	var owned bool
	var spares []string
	cmd := &cobra.Command{
		Use:   "detector",
		Short: "Be the synthetic boards of one readout",
		Long: "Be the synthetic boards of one readout.\n\nA readout starts this by itself, unless the site file names another board_program. " +
			"Run it by hand to feed a readout from another machine.",
		Example: "  kestrel detector --site site.yaml --index 2 --tcp 4 --spare 10.0.0.99",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := o.loadSite()
			if err != nil {
				return err
			}
			n, listed := s.Find(site.Node{Role: site.Readout, Index: index}.Name())
			if !listed || lanes < 0 || lanes > board.MaxLanes {
				return fmt.Errorf("--index must be from 0 to %d, and --tcp from 0 to %d", len(s.Of(site.Readout))-1, board.MaxLanes)
			}
			c := frontend.Config{Buffer: s.ReadoutBuffer, Config: feeder.Config{
				FirstBoard: n.FirstBoard, Boards: n.Boards, RingBytes: s.MemoryBytes(n), Lanes: lanes, Synthetic: s.Synthetic(),
			}}
			if (node.Env{Site: s.Site, Node: n}).Crowded() {
				c.Turn = float64(index) / float64(len(s.Of(site.Readout)))
			}
			if lanes == 0 && !owned {
				c.Dial = dialRing(s.NodeDir(n))
			} else if lanes > 0 {
				creds, err := credentials.Load(s.Credentials, credentials.Node)
				if err != nil {
					return err
				}
				var addresses []string
				for _, host := range append([]string{n.Host}, spares...) {
					at := n
					at.Host = host
					addresses = append(addresses, at.ExtraAddr())
				}
				c.Dial = feeder.OverTCP(creds.BoardKey, addresses...)
			}
			sc, err := s.Scenario.Pinned()
			if err != nil {
				return err
			}
			c.Reload = func(signalSums []string) (*beam.Source, error) {
				sc.SignalSums = signalSums
				return beam.NewSource(sc, n.FirstBoard, n.Boards)
			}
			if c.Source, err = c.Reload(sc.SignalSums); err != nil {
				return err
			}
			if owned {
				c.GiveUp = frontend.Abandoned(s.Site, o.otherBoards(s))
			}
			return frontend.Run(cmd.Context(), c)
		},
	}
	fromEnvironment, _ := strconv.Atoi(os.Getenv("KESTREL_DETECTOR_TCP"))
	cmd.Flags().IntVar(&index, "index", 0, "which readout to feed, from 0")
	cmd.Flags().IntVar(&lanes, "tcp", fromEnvironment, "feed over this many TCP `connections`, not through a ring (or set KESTREL_DETECTOR_TCP)")
	cmd.Flags().StringSliceVar(&spares, "spare", nil, "with --tcp, `hosts` to try when the readout's does not answer")
	cmd.Flags().BoolVar(&owned, "owned", false, "started by the readout, in its folder: end when it is gone for good")
	cobra.CheckErr(cmd.Flags().MarkHidden("owned"))
	return cmd
}

// dialRing is for a detector that was not started in its readout's folder.
func dialRing(folder string) feeder.Dialer {
	return func(ctx context.Context) (net.Conn, error) {
		if err := os.Chdir(folder); err != nil { // a socket's path is short, and the folder's may not be
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, "unix", board.SocketName)
	}
}

// otherBoards reports whether the site file has come to describe other boards than s.
func (o *options) otherBoards(s *sitefile.File) func() bool {
	read, _ := os.Stat(s.Path) // it has just been loaded
	return func() bool {
		if now, err := os.Stat(s.Path); err != nil || read != nil && now.ModTime().Equal(read.ModTime()) {
			return false
		}
		now, err := o.loadSite()
		return err == nil && !sameBoards(s, now)
	}
}

func sameBoards(a, b *sitefile.File) bool {
	x, y := a.Scenario, b.Scenario
	x.Cluster, x.Steps, x.Expect = y.Cluster, y.Steps, y.Expect
	return reflect.DeepEqual(x, y) && reflect.DeepEqual(a.Config, b.Config) && reflect.DeepEqual(cabling(a), cabling(b))
}

func cabling(s *sitefile.File) (boards []int) {
	for _, n := range s.Of(site.Readout) {
		boards = append(boards, n.Boards)
	}
	return boards
}
