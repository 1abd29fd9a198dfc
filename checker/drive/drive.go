// Package drive takes one run with the real program: it feeds the readouts, applies faults, polls, and records
// all of it. It knows Kestrel only through its commands and the board protocol.
package drive

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// Config describes a run.
type Config struct {
	Binary string // the kestrel program
	Dir    string // an empty folder, for the cluster and its logs
	// Site, if set, is the file of a running site. It is fed and recorded, and gets no faults.
	Site string
	// BoardKey is the site's board.key. The default is in the folder credentials beside the site file.
	BoardKey string

	Seed       uint64
	Rate       int
	For        time.Duration
	EventBytes int
	Signal     float64
	Flawed     float64

	// The size of the checker's own cluster.
	Boards, Readouts, Farms int
	BufferBytes             int // each store's

	// Patience is how long to wait for something that must happen in the end.
	Patience time.Duration
	Log      *slog.Logger
}

// roomyBuffer is never 60% full in a run on one machine.
const roomyBuffer = 64 << 30

// Defaults is a run that two cores can take.
func Defaults() Config {
	return Config{
		Rate: 500, For: 15 * time.Second, EventBytes: 12000, Signal: 0.1, Flawed: 0.03,
		Boards: 48, Readouts: 3, Farms: 3, BufferBytes: roomyBuffer, Patience: 90 * time.Second, Log: slog.Default(),
	}
}

type session struct {
	Config
	cluster  *cluster // nil for someone else's site
	nodes    []record.Node
	boardKey []byte
	feeders  []*feeder

	beam  beam.Beam
	start time.Time
	end   time.Duration // 0 if an operator stops the run

	drained   chan struct{}
	switching sync.Mutex

	mu     sync.Mutex
	record record.Record
}

func (s *session) note(change func(*record.Record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.record)
}

func (s *session) beamNow() time.Duration {
	now := max(0, time.Since(s.start))
	return min(now, cmp.Or(s.end, now))
}

// Run takes a run and gives its record. An error means that the run could not be taken as planned.
func Run(ctx context.Context, c Config) (*record.Record, error) {
	s := &session{Config: c, drained: make(chan struct{})}
	s.record.OutsideFaults, s.record.SmallBuffer = c.Site != "", c.BufferBytes < roomyBuffer
	if c.Site == "" {
		subnet, claim, err := claimSubnet()
		if err != nil {
			return nil, err
		}
		defer func() { _ = claim.Close() }()
		if err := s.makeSite(ctx, subnet); err != nil {
			return nil, err
		}
		defer func() { s.cluster.kill(s.nodes) }()
	}
	if err := s.startRun(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(s.take(ctx), s.inspect(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	return &s.record, nil
}

func (s *session) makeSite(ctx context.Context, subnet string) error {
	s.Site = filepath.Join(s.Dir, "site.yaml")
	s.cluster = &cluster{binary: s.Binary, dir: s.Dir, running: map[string]*process{}, died: func(node string) {
		s.note(func(r *record.Record) { r.Deaths = append(r.Deaths, node) })
	}}
	if err := writeSite(s.Site, subnet, s.Config); err != nil {
		return err
	}
	_, _, err := s.kestrel(ctx, "site", "init", s.Site)
	return err
}

func (s *session) startRun(ctx context.Context) (err error) {
	if s.nodes, err = ask[record.Node](ctx, s, "site", "check", "--nodes"); err != nil {
		return err
	}
	if s.boardKey, err = readKey(cmp.Or(s.BoardKey, filepath.Join(filepath.Dir(s.Site), "credentials", "board.key"))); err != nil {
		return err
	}
	if s.cluster != nil {
		if err := s.cluster.startAll(s.nodes); err != nil {
			return err
		}
	}
	menu, err := s.nextMenu(ctx)
	if err != nil {
		return err
	}
	draw := rand.New(rand.NewPCG(s.Seed, 0))
	s.beam = beam.Beam{
		Seed: s.Seed, FirstID: []uint64{0, 1<<32 - 1000, draw.Uint64N(1 << 62)}[draw.IntN(3)], Rate: s.Rate,
		Block:      []time.Duration{500 * time.Millisecond, time.Second}[draw.IntN(2)],
		EventBytes: s.EventBytes, Signal: s.Signal, Flawed: s.Flawed, Voids: draw.IntN(4) == 0,
	}
	// The run ends at a boundary, in the middle of a block, or when it is stopped.
	whole := (s.For + s.beam.Block - 1).Truncate(s.beam.Block)
	s.end = []time.Duration{whole, whole + 37*markEvery, 0}[draw.IntN(3)]

	runs, err := ask[runLine](ctx, s, "run", "start", "--boards", "--menu", menu, "--block", s.beam.Block.String(), "--wait", s.Patience.String())
	if err != nil {
		return err
	}
	s.beam.Run, s.start = runs[0].Run, runs[0].Start
	for i, n := range s.nodes {
		if n.Role == "readout" {
			s.beam.Boards += n.Boards
			s.feeders = append(s.feeders, &feeder{s, n, rand.New(rand.NewPCG(s.Seed, uint64(100+i))), make(chan struct{}, 1)})
		}
	}
	s.note(func(r *record.Record) { r.Beam, r.Start, r.Nodes, r.End = s.beam, s.start, s.nodes, s.end })
	s.Log.Info("run started", "seed", s.Seed, "run", s.beam.Run, "start", s.start, "first", s.beam.FirstID, "block", s.beam.Block, "end", s.end)
	return nil
}

func readKey(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return hex.DecodeString(strings.TrimSpace(string(text)))
}

// A runLine is a line of `kestrel run list`.
type runLine struct {
	Run            uint32
	Start          time.Time
	Ended, Drained bool
}

// take feeds, polls and applies faults until the run has drained.
func (s *session) take(ctx context.Context) error {
	var steps []step
	if s.cluster != nil {
		steps = plan(s.Seed, s.nodes, s.For)
	}
	var background, passing, lasting sync.WaitGroup
	taking, stop := context.WithCancel(ctx)
	for _, f := range s.feeders {
		background.Go(func() { f.run(taking) })
	}
	background.Go(func() { s.observe(taking) })
	errs := make([]error, len(steps))
	for i, st := range steps {
		group := &passing
		if st.lasting {
			group = &lasting
		}
		group.Go(func() { errs[i] = s.apply(ctx, st) })
	}

	sleep(ctx, time.Until(s.start.Add(s.For)))
	if s.end == 0 {
		s.insist(ctx, "run", "stop")
	}
	passing.Wait()
	s.await(ctx, func() error { return s.checkDrained(ctx) })
	s.Log.Info("drain over", "at", time.Since(s.start).Round(time.Millisecond))
	close(s.drained)
	lasting.Wait()
	stop()
	background.Wait()
	return errors.Join(errs...)
}

func (s *session) checkDrained(ctx context.Context) error {
	runs, err := ask[runLine](ctx, s, "run", "list")
	if err != nil {
		return err
	}
	i := slices.IndexFunc(runs, func(r runLine) bool { return r.Run == s.beam.Run })
	if i < 0 {
		return fmt.Errorf("run %d is not listed", s.beam.Run)
	}
	if !runs[i].Drained {
		return fmt.Errorf("run %d has not drained (ended: %t)", s.beam.Run, runs[i].Ended)
	}
	return nil
}

// inspect reads the finished run. On its own cluster it then kills everything, and reads the run again without
// one rack's stores, which shows that the second copies are real.
func (s *session) inspect(ctx context.Context) error {
	s.insist(ctx, "scrub")
	s.readAll(ctx, record.Settled)
	if s.cluster == nil {
		if err := s.noteAbsences(ctx); err != nil {
			s.Log.Warn("absent readouts will count as breaches", "err", err)
		}
		return nil
	}
	s.cluster.kill(s.nodes)
	rest := slices.DeleteFunc(slices.Clone(s.nodes), func(n record.Node) bool {
		return n.Role == "store" && n.Rack == int(s.Seed%racks)
	})
	if err := s.cluster.startAll(rest); err != nil {
		return err
	}
	s.await(ctx, func() error { return s.checkAlive(ctx, rest) })
	s.readAll(ctx, record.RackDown)
	return nil
}

func (s *session) checkAlive(ctx context.Context, nodes []record.Node) error {
	type nodeLine struct {
		Name         string
		Alive, Ready bool
	}
	lines, err := ask[nodeLine](ctx, s, "status", "--nodes")
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if n.Role == "store" && !slices.Contains(lines, nodeLine{n.Name(), true, true}) {
			return fmt.Errorf("%s is not ready after its restart", n.Name())
		}
	}
	return nil
}
