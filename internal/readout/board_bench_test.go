package readout

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/frontend"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

var benchKey = make([]byte, 32)

const (
	boardFor   = 10 * time.Second
	boardSlice = 978 // events, as in production
	// grantAfter is the age of a slice's last event when a builder asks for it, and releaseEvery is in slices.
	grantAfter, releaseEvery = 60 * time.Millisecond, 256
	partVariable             = "KESTREL_BENCH_PART"
)

// boardLoad is one board's beam, and the builders that take it. The benchmark's processes get it as JSON.
type boardLoad struct {
	Readout         site.Node
	Rate            float64
	Builders, Lanes int
	Start           time.Time
}

func (l boardLoad) events() uint64 { return uint64(l.Rate * boardFor.Seconds()) }

func (l boardLoad) config() *site.Config {
	return &site.Config{FragmentBytes: []float64{250}, PeakRate: l.Rate, ReadoutBuffer: time.Second, BoardProgram: []string{}}
}

// TestMain lets the test binary be the other processes of BenchmarkOneBoard.
func TestMain(m *testing.M) {
	part := map[string]func(boardLoad) error{"board": playBoard, "builders": playBuilders}[os.Getenv(partVariable)]
	if part == nil {
		os.Exit(m.Run())
	}
	var load boardLoad
	err := json.Unmarshal([]byte(os.Args[1]), &load)
	if err == nil {
		err = part(load)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func playBoard(load boardLoad) error {
	sc := scenario.Default()
	sc.Detector.HotBoards = scenario.HotBoards{Factor: 1}
	source, err := beam.NewSource(sc, 0, 1)
	if err != nil {
		return err
	}
	c := feeder.Config{Boards: 1, RingBytes: load.config().MemoryBytes(load.Readout), Lanes: load.Lanes, Synthetic: true}
	if load.Lanes > 0 {
		c.Dial = feeder.OverTCP(benchKey, load.Readout.ExtraAddr())
	}
	return frontend.Run(context.Background(), frontend.Config{Config: c, Source: source, Buffer: load.config().ReadoutBuffer})
}

// playBuilders fetches and releases every event. It verifies one in each slice.
func playBuilders(load boardLoad) error {
	var next atomic.Uint64
	var mu sync.Mutex
	var released ids.Set
	var release wire.Release
	build := func() error {
		conn, err := wire.Dial(context.Background(), site.Node{}, load.Readout.DataAddr(), benchKey, wire.Hello{Purpose: wire.ForGrants, To: load.Readout.Name()})
		if err != nil {
			return err
		}
		in, data := wire.NewReader(conn), []byte(nil)
		var piece wire.Piece
		for end := next.Add(boardSlice); end-boardSlice < load.events() && err == nil; end = next.Add(boardSlice) {
			slice := ids.Range{First: end - boardSlice, End: min(end, load.events())}
			time.Sleep(time.Until(load.Start.Add(grantAfter + time.Duration(float64(end)/load.Rate*1e9))))
			for piece.Answer = wire.NotYet; piece.Answer == wire.NotYet && err == nil; {
				mu.Lock()
				grant := wire.Grant{Fill: 1, Events: ids.Of(slice), Release: release}
				mu.Unlock()
				_, failed := conn.Write(grant.Append(nil))
				body, unread := in.Expect(wire.KindPiece)
				err = errors.Join(failed, unread, piece.Decode(body))
				data = slices.Grow(data[:0], piece.Bytes)
				err = errors.Join(err, in.Fill(data[:piece.Bytes]))
			}
			if err == nil && piece.Answer == wire.Sent && wire.RecordBytes(piece.Index[0]) > 0 {
				if _, whole := event.Parse(data[:piece.Index[0]], 1, slice.First, 1); !whole {
					err = fmt.Errorf("event %d is damaged", slice.First)
				}
			}
			mu.Lock()
			if released.Add(slice); end/boardSlice%releaseEvery == 0 {
				release = wire.NewRelease(release.Serial+1, released, nil)
			}
			mu.Unlock()
		}
		return err
	}
	var builders errgroup.Group
	for range load.Builders {
		builders.Go(build)
	}
	return builders.Wait()
}

// BenchmarkOneBoard has a readout serve 250-byte fragments to 2,000 builders at 30 MHz, and to a tenth and three tenths of both. Higher rates
// show the margin. The board and the builders are other processes. Every event was served if none is missing.
func BenchmarkOneBoard(b *testing.B) {
	for _, tenths := range []int{1, 3, 10, 15, 20} {
		b.Run(fmt.Sprint("ring/tenths=", tenths), func(b *testing.B) { serveOneBoard(b, tenths, 0) })
	}
	b.Run("tcp", func(b *testing.B) { serveOneBoard(b, 10, 6) })
}

func serveOneBoard(b *testing.B, tenths, lanes int) {
	must := func(err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	load := boardLoad{
		Readout: site.Node{Role: site.Readout, Host: fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)), Port: 12000, Boards: 1},
		Rate:    3e6 * float64(tenths), Builders: 200 * min(tenths, 10), Lanes: lanes,
	}
	env := node.Env{
		Site: &site.Site{Config: *load.config()}, Node: load.Readout, Dir: b.TempDir(),
		Credentials: &credentials.Set{BoardKey: benchKey}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
	}
	r := &readout{Env: env, intake: newIntake(env), duty: &duty{}, turns: newTurns()}
	ctx, stop := context.WithCancel(b.Context())
	var serving errgroup.Group
	defer func() { stop(); must(serving.Wait()); r.intake.close() }()
	grants, err := link.Listen(env.Node.DataAddr(), benchKey)
	must(err)
	defer func() { must(grants.Close()) }()
	go wire.Serve(ctx, grants, env.Node, env.Log, map[wire.Purpose]wire.Handler{wire.ForGrants: r.serveGrants})
	serving.Go(func() error { return r.intake.serve(ctx) })
	start := func(part string) *exec.Cmd {
		self, err := os.Executable()
		must(err)
		text, err := json.Marshal(load)
		must(err)
		cmd := exec.CommandContext(ctx, self, string(text))
		cmd.Dir, cmd.Env, cmd.SysProcAttr = env.Dir, append(os.Environ(), partVariable+"="+part), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(cmd.Start())
		return cmd
	}
	boards := start("board")
	defer func() { _, _ = boards.Process.Kill(), boards.Wait() }()
	for fed, _ := r.intake.boards.Fed(); len(fed) == 0; fed, _ = r.intake.boards.Fed() {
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
	load.Start = time.Now().Add(2 * time.Second)
	fill := model.Fill{Number: 1, Period: model.Period{Start: load.Start, Block: time.Second, Rate: load.Rate, Beam: []profile.Phase{{For: boardFor, Rate: 1}}}}
	r.duty.state.Store(&follower.State{Fills: []follower.Fill{{Fill: fill}}})
	must(r.intake.take([]model.Fill{fill}, nil))
	builders := start("builders")
	must(builders.Wait())

	seconds := boardFor.Seconds()
	b.ReportMetric((cpu(boards.Process.Pid)-boardCPU)/seconds, "board-cores")
	b.ReportMetric((cpu(os.Getpid())-readoutCPU)/seconds, "readout-cores")
	b.ReportMetric((builders.ProcessState.UserTime()+builders.ProcessState.SystemTime()).Seconds()/seconds, "builder-cores")
	b.ReportMetric(float64(env.Metrics.Counter("bytes_in").Value())/seconds/1e9, "GB/s")
	b.ReportMetric(float64(load.events())-float64(env.Metrics.Counter("events_in").Value()), "missing")
	b.ReportMetric(float64(env.Metrics.Histogram("residence_us").Distribution().Max)/1000, "worst-ms")
}
