package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"reflect"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/frontend"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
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
			c := frontend.Config{FirstBoard: n.FirstBoard, Boards: n.Boards, RingBytes: s.MemoryBytes(n), Buffer: s.ReadoutBuffer, Lanes: lanes, External: !s.Synthetic()}
			if c.Dial = dialRing(s.NodeDir(n), owned); lanes > 0 {
				creds, err := credentials.Load(s.Credentials, credentials.Node)
				if err != nil {
					return err
				}
				c.Dial = dialFeed(n, spares, creds.BoardKey)
			}
			if c.Source, err = beam.NewSource(s.Scenario, n.FirstBoard, n.Boards); err != nil {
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

// dialFeed tries the readout's host, and then each spare.
func dialFeed(readout site.Node, spares []string, key []byte) frontend.Dialer {
	const patience = time.Second // a machine that is gone closes no connection
	return func(ctx context.Context) (_ net.Conn, err error) {
		for _, host := range append([]string{readout.Host}, spares...) {
			at := readout
			at.Host = host
			dialing, cancel := context.WithTimeout(ctx, patience)
			conn, failed := link.Dial(dialing, site.Node{}, at.ExtraAddr(), key)
			if cancel(); failed == nil {
				raw, _ := conn.SyscallConn() // fails only for a zero TCPConn
				return conn, raw.Control(func(fd uintptr) {
					_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(2*patience.Milliseconds())) // every Linux has it
				})
			}
			err = errors.Join(err, failed)
		}
		return nil, err
	}
}

func dialRing(folder string, there bool) frontend.Dialer {
	return func(ctx context.Context) (net.Conn, error) {
		if !there { // a socket's path is short, and the folder's may not be
			if err := os.Chdir(folder); err != nil {
				return nil, err
			}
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
