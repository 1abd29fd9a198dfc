package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"reflect"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/frontend"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/site"
)

func init() { commands = append(commands, newDetectorCommand) }

func newDetectorCommand(o *options) *cobra.Command {
	var index, lanes int
	var owned bool
	cmd := &cobra.Command{
		Use:   "detector",
		Short: "Be the synthetic boards of one readout",
		Long: "Be the synthetic boards of one readout.\n\nA readout starts this by itself, unless the site file names another board_program. " +
			"Run it by hand to feed a readout from another machine.",
		Example: "  kestrel detector --site site.yaml --index 2 --tcp 4",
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
			c := frontend.Config{RingBytes: s.MemoryBytes(n), Buffer: s.ReadoutBuffer, Lanes: lanes}
			if c.Dial, err = readoutDialer(s, n, lanes > 0, owned); err != nil {
				return err
			}
			if c.Source, err = beam.NewSource(s.Scenario, n.FirstBoard, n.Boards); err != nil {
				return err
			}
			if owned {
				c.GiveUp = o.readoutGone(s)
			}
			return frontend.Run(cmd.Context(), c)
		},
	}
	fromEnvironment, _ := strconv.Atoi(os.Getenv("KESTREL_DETECTOR_TCP"))
	cmd.Flags().IntVar(&index, "index", 0, "which readout to feed, from 0")
	cmd.Flags().IntVar(&lanes, "tcp", fromEnvironment, "feed over this many TCP `connections`, not through a ring (or set KESTREL_DETECTOR_TCP)")
	cmd.Flags().BoolVar(&owned, "owned", false, "started by the readout, in its folder: end when it is gone for good")
	cobra.CheckErr(cmd.Flags().MarkHidden("owned"))
	return cmd
}

func readoutDialer(s *site.Site, n site.Node, tcp, inFolder bool) (frontend.Dialer, error) {
	if tcp {
		creds, err := credentials.Load(s.Credentials, credentials.Node)
		return func(ctx context.Context) (net.Conn, error) {
			return link.Dial(ctx, site.Node{}, n.ExtraAddr(), creds.BoardKey)
		}, err
	}
	return func(ctx context.Context) (net.Conn, error) {
		if !inFolder { // a socket's path is short, and the folder's may not be
			if err := os.Chdir(s.NodeDir(n)); err != nil {
				return nil, err
			}
		}
		return new(net.Dialer).DialContext(ctx, "unix", board.SocketName)
	}, nil
}

// readoutGone says when boards have nothing left to wait for: their readout's folder
// is deleted, the site file describes other boards, or the readout stays away.
func (o *options) readoutGone(s *site.Site) func(away time.Duration, inRun bool) bool {
	const buffersInRun = 5
	read, _ := os.Stat(s.Path) // it has just been loaded
	return func(away time.Duration, inRun bool) bool {
		if _, err := os.Getwd(); err != nil || away > buffersInRun*s.ReadoutBuffer || away > s.ReadoutBuffer && !inRun {
			return true
		}
		if now, err := os.Stat(s.Path); err != nil || read != nil && now.ModTime().Equal(read.ModTime()) {
			return false
		}
		now, err := o.loadSite()
		return err == nil && !sameBoards(s, now)
	}
}

func sameBoards(a, b *site.Site) bool {
	x, y := a.Scenario, b.Scenario
	x.Cluster, x.Steps, x.Expect = y.Cluster, y.Steps, y.Expect
	return reflect.DeepEqual(x, y) && reflect.DeepEqual(a.Config, b.Config) && reflect.DeepEqual(cabling(a), cabling(b))
}

func cabling(s *site.Site) (boards []int) {
	for _, n := range s.Of(site.Readout) {
		boards = append(boards, n.Boards)
	}
	return boards
}
