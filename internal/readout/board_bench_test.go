package readout

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/frontend"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/profile"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/util/telemetry"
)

// One production board's beam, and the builders that take it.
const (
	boardRate, boardFor = 30e6, 5 * time.Second
	boardEvents         = uint64(boardRate * boardFor / time.Second)
	boardBuilders       = 12
	boardSlice          = 4000
	partVariable        = "KESTREL_BENCH_PART"
)

var boardConfig = site.Config{FragmentBytes: []float64{250}, PeakRate: boardRate, ReadoutBuffer: time.Second, BoardProgram: []string{}}

// TestMain lets the test binary be the other processes of BenchmarkOneBoard.
func TestMain(m *testing.M) {
	part := map[string]func(site.Node, int) error{"board": playBoard, "builders": playBuilders}[os.Getenv(partVariable)]
	if part == nil {
		os.Exit(m.Run())
	}
	lanes, _ := strconv.Atoi(os.Args[2])
	if err := part(benchReadout(os.Args[1]), lanes); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func benchReadout(host string) site.Node {
	return site.Node{Role: site.Readout, Host: host, Port: 12000, Boards: 1}
}

func playBoard(n site.Node, lanes int) error {
	sc := scenario.Default()
	sc.Detector.HotBoards = scenario.HotBoards{Factor: 1}
	source, err := beam.NewSource(sc, 0, 1)
	if err != nil {
		return err
	}
	return frontend.Run(context.Background(), frontend.Config{
		Source: source, RingBytes: boardConfig.MemoryBytes(n), Buffer: boardConfig.ReadoutBuffer, Lanes: lanes,
		Dial: func(ctx context.Context) (net.Conn, error) {
			if lanes == 0 {
				return net.Dial("unix", board.SocketName)
			}
			return link.Dial(ctx, site.Node{}, n.ExtraAddr(), benchKey)
		},
	})
}

// playBuilders fetches and releases every event. It verifies one in each slice.
func playBuilders(n site.Node, _ int) error {
	var next atomic.Uint64
	var mu sync.Mutex
	var released ids.Set
	var release wire.Release
	build := func() error {
		conn, err := link.Dial(context.Background(), site.Node{}, n.DataAddr(), benchKey)
		if err != nil {
			return err
		}
		in, data := wire.NewReader(conn), make([]byte, 16<<20)
		_, err = conn.Write(wire.JSON(wire.KindHello, wire.Hello{Version: wire.Version, Purpose: wire.ForGrants}))
		var piece wire.Piece
		for end := next.Add(boardSlice); end <= boardEvents && err == nil; end = next.Add(boardSlice) {
			slice := ids.Range{First: end - boardSlice, End: end}
			for piece.Answer = wire.NotYet; piece.Answer == wire.NotYet && err == nil; {
				mu.Lock()
				grant := wire.Grant{Run: 1, Events: ids.Of(slice), Release: release}
				mu.Unlock()
				_, failed := conn.Write(grant.Append(nil))
				body, unread := in.Expect(wire.KindPiece)
				err = errors.Join(failed, unread, piece.Decode(body), in.Fill(data[:piece.Bytes]))
			}
			if err == nil && piece.Answer == wire.Sent && wire.RecordBytes(piece.Index[0]) > 0 {
				if _, whole := event.Parse(data[:piece.Index[0]], 1, slice.First, 1); !whole {
					err = fmt.Errorf("event %d is damaged", slice.First)
				}
			}
			mu.Lock()
			released.Add(slice)
			release = wire.NewRelease(release.Serial+1, released, nil)
			mu.Unlock()
		}
		return err
	}
	var builders errgroup.Group
	for range boardBuilders {
		builders.Go(build)
	}
	return builders.Wait()
}

// BenchmarkOneBoard has a readout serve 250-byte fragments at 30 MHz. The board and
// the builders are other processes. Every event was served if none is missing.
func BenchmarkOneBoard(b *testing.B) {
	b.Run("ring", func(b *testing.B) { serveOneBoard(b, 0) })
	b.Run("tcp", func(b *testing.B) { serveOneBoard(b, 6) })
}

func serveOneBoard(b *testing.B, lanes int) {
	must := func(err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	env := node.Env{
		Site: &site.Site{Config: boardConfig}, Node: benchReadout(fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))), Dir: b.TempDir(),
		Credentials: &credentials.Set{BoardKey: benchKey}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
	}
	r := &readout{Env: env, intake: newIntake(env), duty: &duty{}}
	ctx, stop := context.WithCancel(b.Context())
	var serving errgroup.Group
	defer func() { stop(); must(serving.Wait()); r.intake.close() }()
	grants, err := link.Listen(env.Node.DataAddr(), benchKey)
	must(err)
	defer func() { must(grants.Close()) }()
	go r.accept(ctx, grants)
	serving.Go(func() error { return r.intake.serve(ctx) })
	start := func(part string) *exec.Cmd {
		self, err := os.Executable()
		must(err)
		cmd := exec.CommandContext(ctx, self, env.Node.Host, strconv.Itoa(lanes))
		cmd.Dir, cmd.Env, cmd.SysProcAttr = env.Dir, append(os.Environ(), partVariable+"="+part), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(cmd.Start())
		return cmd
	}
	boards := start("board")
	defer func() { _, _ = boards.Process.Kill(), boards.Wait() }()
	for !r.intake.boards.Attached() {
		time.Sleep(10 * time.Millisecond)
	}
	cpu := func(pid int) float64 {
		proc, err := procfs.NewProc(pid)
		must(err)
		stat, err := proc.Stat()
		must(err)
		return stat.CPUTime()
	}
	boardCPU, readoutCPU := cpu(boards.Process.Pid), cpu(os.Getpid())
	run := api.Run{Number: 1, Start: time.Now().Add(time.Second), Block: time.Second, Rate: boardRate, Beam: []profile.Phase{{For: boardFor, Rate: 1}}}
	r.duty.state.Store(&succession.State{Runs: []succession.Run{{Run: run}}})
	must(r.intake.take([]api.Run{run}, nil))
	builders := start("builders")
	must(builders.Wait())

	seconds := boardFor.Seconds()
	b.ReportMetric((cpu(boards.Process.Pid)-boardCPU)/seconds, "board-cores")
	b.ReportMetric((cpu(os.Getpid())-readoutCPU)/seconds, "readout-cores")
	b.ReportMetric((builders.ProcessState.UserTime()+builders.ProcessState.SystemTime()).Seconds()/seconds, "builder-cores")
	b.ReportMetric(float64(env.Metrics.Counter("bytes_in").Value())/seconds/1e9, "GB/s")
	b.ReportMetric(float64(boardEvents)-float64(env.Metrics.Counter("events_in").Value()), "missing")
	b.ReportMetric(float64(env.Metrics.Histogram("residence_us").Distribution().Max)/1000, "worst-ms")
}
