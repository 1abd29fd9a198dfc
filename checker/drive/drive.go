// Package drive takes runs with the real program: it feeds the readouts, applies faults, polls, and records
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
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel-checker/record"
)

// Config describes a run.
type Config struct {
	Binary string // the kestrel program
	Dir    string // an empty folder, for the cluster and its logs
	// Tape is an empty folder to which runs are transferred. The default lies in Dir, which is refused if Dir is in
	// memory.
	Tape string
	// Site, if set, is the file of a running site. It is fed and recorded, and gets only operators' commands.
	Site string
	// BoardKey is the site's board.key. The default is in the folder credentials beside the site file.
	BoardKey string

	Seed       uint64
	Rate       int
	For        time.Duration
	EventBytes int
	Signal     float64
	Flawed     float64
	Failing    float64
	// Drill is the rarest fault. If empty, the seed picks it.
	Drill Drill
	// Steps, unless nil, keeps only the steps of the plan that have these numbers.
	Steps []int
	// Cuts adds network cuts, which need nft and root.
	Cuts bool
	// Power makes a killed node lose what it has not synced, which needs loop devices and root.
	Power bool
	// Probes adds further clients: readers of `lumi`, `audit` and the history under beam, an export that is killed and
	// resumed, and a command that is repeated through the API. It has no effect on someone else's site.
	Probes bool
	// Summaries adds streams that keep summaries to the menus.
	Summaries bool
	// Way is how all readouts are fed. If empty, the seed picks one for each.
	Way record.Way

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
		Rate: 500, For: 15 * time.Second, EventBytes: 12000, Signal: 0.1, Flawed: 0.03, Failing: 0.002,
		Boards: 48, Readouts: 3, Farms: 3, BufferBytes: roomyBuffer, Probes: true, Patience: 90 * time.Second, Log: slog.Default(),
	}
}

type session struct {
	Config
	cluster  *cluster // nil for someone else's site
	nodes    []record.Node
	boardKey []byte
	feeders  []*feeder
	api      *http.Client

	steps []step
	block time.Duration
	start time.Time     // of the first run
	end   time.Duration // 0 if an operator stops the last run

	drained     chan struct{}
	switching   sync.Mutex
	listing     sync.Mutex
	masking     sync.Mutex
	labelling   sync.Mutex // held by `run next`
	reading     sync.Mutex // keeps polls apart, since the judge takes each to be newer than the one before
	stopped     atomic.Bool
	connections atomic.Int64 // how many the feeders have made

	mu   sync.Mutex
	runs []*run
	site record.Site
}

// note changes the record.
func (s *session) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// Run takes a check's runs and gives their records. An error means that they could not be taken as planned.
func Run(ctx context.Context, c Config) (records []*record.Record, err error) {
	s := &session{Config: c, drained: make(chan struct{})}
	s.Probes = c.Probes && c.Site == ""
	if c.Site == "" {
		s.Drill = cmp.Or(c.Drill, Drills[c.Seed%uint64(len(Drills))])
		if s.Drill == Recovery {
			s.BufferBytes = min(s.BufferBytes, c.Rate*c.EventBytes/2) // or else parking would absorb the whole shortfall
		}
		subnet, claim, err := claimSubnet()
		if err != nil {
			return nil, err
		}
		defer func() { _ = claim.Close() }()
		if err := s.makeSite(ctx, subnet); err != nil {
			return nil, err
		}
		defer func() {
			s.cluster.kill(s.nodes)
			err = errors.Join(err, s.cluster.unmountAll(s.nodes))
		}()
	}
	defer func() {
		for _, f := range s.feeders {
			if f.ring != nil {
				err = errors.Join(err, f.ring.close())
			}
		}
	}()
	if err := s.startRun(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(s.take(ctx), s.inspect(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	for _, r := range s.runs {
		r.Site = s.site
		if s.cluster != nil {
			r.Outages = s.cluster.outages
		}
		records = append(records, &r.Record)
	}
	return records, nil
}

func (s *session) makeSite(ctx context.Context, subnet string) error {
	s.Site = filepath.Join(s.Dir, "site.yaml")
	s.cluster = &cluster{binary: s.Binary, dir: s.Dir, images: s.Power, running: map[string]*process{}, downSince: map[string]time.Time{}, died: func(node string) {
		s.note(func() { s.site.Deaths = append(s.site.Deaths, node) })
	}}
	if err := writeSite(s.Site, subnet, s.Config); err != nil {
		return err
	}
	if _, _, err := s.kestrel(ctx, "site", "init", s.Site); err != nil {
		return err
	}
	api, err := newAPIClient(filepath.Join(s.Dir, "credentials"))
	s.api = api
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
		if err := s.cluster.makeImages(s.nodes); err != nil {
			return err
		}
		if err := s.cluster.startAll(s.nodes); err != nil {
			return err
		}
	}
	menu, err := s.nextMenu(ctx, 0)
	if err != nil {
		return err
	}
	if err := s.makeFeeders(); err != nil {
		return err
	}
	s.steps = plan(s.Seed, s.Drill, s.Cuts, s.nodes, s.For)
	if s.cluster == nil {
		s.steps = slices.DeleteFunc(s.steps, func(st step) bool { return len(st.nodes) > 0 })
	}
	if s.Steps != nil {
		s.steps = slices.DeleteFunc(s.steps, func(st step) bool { return !slices.Contains(s.Steps, st.number) })
	}
	draw := rand.New(rand.NewPCG(s.Seed, 0))
	s.block = []time.Duration{500 * time.Millisecond, time.Second}[draw.IntN(2)]
	// A lone run ends at a boundary, in the middle of a block, or when it is stopped.
	if s.Drill != Tail && !slices.ContainsFunc(s.steps, func(st step) bool {
		return slices.Contains([]record.Action{record.NextRun, record.PowerCut, record.HideResults, record.StrandAbsent, record.StrandMasked}, st.do)
	}) {
		whole := (s.For + s.block - 1).Truncate(s.block)
		s.end = []time.Duration{whole, whole + 37*markEvery, 0}[draw.IntN(3)]
	}
	runs, err := ask[record.Run](ctx, s, "run", "start", "--boards", "--menu", menu, "--block", s.block.String(), "--wait", s.Patience.String())
	if err != nil {
		return err
	}
	s.start = s.runOf(runs[0].Run, runs[0].Start).Start
	s.Log.Info("run started", "seed", s.Seed, "drill", s.Drill, "run", runs[0].Run, "start", s.start, "block", s.block, "end", s.end)
	return nil
}

func (s *session) makeFeeders() (err error) {
	ways := []record.Way{record.Version1, record.Packets, record.Packets}
	if s.cluster != nil {
		ways = append(ways, record.Ring, record.Ring, record.Ring)
	}
	// A ring is large enough to outlast every fault, unless the drill is meant to overload the site.
	lasts := 30
	if s.Drill.overloads() {
		lasts = 2
	}
	for i, n := range s.nodes {
		if n.Role != "readout" {
			continue
		}
		onLane := func(lane, lanes int) *feeder {
			draw := rand.New(rand.NewPCG(s.Seed, uint64(100+i+1000*lane)))
			return &feeder{session: s, node: n, way: s.Way, lane: lane, lanes: lanes, draw: draw, unplug: make(chan struct{}, 1), spoil: make(chan struct{}, 1)}
		}
		if s.Way == record.Lanes {
			s.feeders = append(s.feeders, onLane(0, 2), onLane(1, 2))
			continue
		}
		f := onLane(0, 1)
		if f.way = cmp.Or(s.Way, ways[f.draw.IntN(len(ways))]); f.way == record.Ring {
			if f.ring, err = newRing(s.Dir, lasts*s.Rate*s.EventBytes*5/4*n.Boards/s.Boards); err != nil {
				return err
			}
		}
		s.Log.Info("feeder", "readout", n.Name(), "way", f.way)
		s.feeders = append(s.feeders, f)
	}
	return nil
}

func readKey(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return hex.DecodeString(strings.TrimSpace(string(text)))
}

// take feeds, polls and applies faults until the runs have drained.
func (s *session) take(ctx context.Context) error {
	var background, passing, lasting sync.WaitGroup
	taking, stop := context.WithCancel(ctx)
	for _, f := range s.feeders {
		background.Go(func() { f.run(taking) })
	}
	background.Go(func() { s.observe(taking) })
	background.Go(func() { s.watchBanner(taking) })
	if s.Probes {
		s.startProbes(taking, &background)
		passing.Go(func() { s.repeatOldHold(ctx) })
	}
	errs := make([]error, len(s.steps))
	for i, st := range s.steps {
		group := &passing
		if st.lasting {
			group = &lasting
		}
		group.Go(func() { errs[i] = s.apply(ctx, st) })
	}

	sleep(ctx, time.Until(s.start.Add(s.For)))
	if s.end == 0 {
		s.stopRun(ctx)
	}
	passing.Wait()
	s.await(ctx, func() error { return s.checkDrained(ctx) })
	s.Log.Info("drain over", "at", time.Since(s.start).Round(time.Millisecond))
	close(s.drained)
	lasting.Wait()
	s.await(ctx, func() error { return s.checkDrained(ctx) }) // a readout that has returned may have brought a late run
	stop()
	background.Wait()
	return errors.Join(errs...)
}

func (s *session) checkDrained(ctx context.Context) error {
	if err := s.listRuns(ctx); err != nil {
		return err
	}
	for _, r := range s.allRuns() {
		var listed record.Run
		if s.note(func() { listed = r.Listed }); !listed.Drained {
			return fmt.Errorf("the fill of run %d has not drained: %+v", r.Beam.Run, listed)
		}
	}
	return nil
}

// inspect reads the finished runs. On its own cluster it then kills everything, and reads them again without
// one rack's stores, which shows that the second copies are real.
func (s *session) inspect(ctx context.Context) error {
	s.insist(ctx, "scrub")
	for _, r := range s.runs {
		s.readAll(ctx, r, record.Settled)
		s.readCopy(ctx, r)
	}
	if s.Probes {
		s.awaitHealth(ctx)
	}
	s.await(ctx, func() error { return errors.Join(s.readBanner(ctx), s.noteHistory(ctx)) })
	if s.cluster == nil {
		return nil
	}
	if err := s.cluster.cutPower(s.nodes); err != nil {
		return err
	}
	rest := slices.DeleteFunc(slices.Clone(s.nodes), func(n record.Node) bool {
		return n.Role == "store" && n.Rack == int(s.Seed%racks)
	})
	if err := s.cluster.startAll(rest); err != nil {
		return err
	}
	s.await(ctx, func() error { return s.checkAlive(ctx, rest) })
	for _, r := range s.runs {
		s.readAll(ctx, r, record.RackDown)
	}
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
