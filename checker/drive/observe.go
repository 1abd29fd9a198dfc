package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

const (
	pollEvery = 400 * time.Millisecond
	// pollBlocks bounds a poll during the run, so that the record grows with the run and not with its square.
	pollBlocks = 6
)

// A scope is the blocks that a poll asks for, and when.
type scope struct {
	*run
	phase       record.Phase
	first, last int
}

// observe polls until ctx ends: the blocks around the oldest open one, and in turn some drawn at random.
func (s *session) observe(ctx context.Context) {
	draw := rand.New(rand.NewPCG(s.Seed, 2))
	for round := 0; sleep(ctx, pollEvery); round++ {
		runs := s.allRuns()
		r := runs[max(len(runs)-1-round%2*draw.IntN(len(runs)), 0)]
		blocks := s.blocks(ctx, r, record.During)
		if len(blocks) == 0 {
			continue
		}
		first := slices.IndexFunc(blocks, func(b record.Block) bool { return b.State == "open" })
		if first < 0 {
			first = len(blocks)
		}
		if round%3 == 2 {
			first = draw.IntN(len(blocks))
		}
		first = max(0, first-2)
		sc := scope{r, record.During, first, min(first+pollBlocks, len(blocks)) - 1}
		s.read(ctx, sc)
		s.lookUp(ctx, sc, draw)
		if round%6 == 5 {
			s.exportAndReplay(ctx, sc)
		}
	}
}

// readAll reads the whole run in every way.
func (s *session) readAll(ctx context.Context, r *run, phase record.Phase) {
	blocks := s.blocks(ctx, r, phase)
	if len(blocks) == 0 {
		return
	}
	sc := scope{r, phase, 0, len(blocks) - 1}
	s.read(ctx, sc)
	s.exportAndReplay(ctx, sc)
	if phase == record.Settled {
		s.lookUp(ctx, sc, rand.New(rand.NewPCG(s.Seed, 3)))
		s.poll(ctx, "audit", sc, nil, "audit", sc.flag())
	}
}

// watchBanner reads the status until ctx ends.
func (s *session) watchBanner(ctx context.Context) {
	for sleep(ctx, pollEvery) {
		_ = s.readBanner(ctx) // control may be down
	}
}

func (s *session) readBanner(ctx context.Context) error {
	banners, err := ask[record.Banner](ctx, s, "status")
	s.note(func() { s.site.Banners = append(s.site.Banners, banners...) })
	return err
}

func (r *run) flag() string { return fmt.Sprintf("--run=%d", r.Beam.Run) }

func (sc scope) blockFlag() string { return fmt.Sprintf("--block=%d-%d", sc.first, sc.last) }

// A parser puts a command's output into its poll.
type parser func(p *record.Poll, stdout []byte) error

func (s *session) poll(ctx context.Context, command string, sc scope, parse parser, args ...string) record.Poll {
	p := record.Poll{Command: command, Phase: sc.phase, FirstBlock: sc.first, LastBlock: sc.last, From: time.Now()}
	stdout, stderr, err := s.kestrel(ctx, args...)
	p.Until, p.Stderr = time.Now(), stderr
	if parse != nil {
		err = errors.Join(err, parse(&p, stdout))
	}
	if err != nil {
		p.Failed, p.Stderr = true, err.Error()
	}
	s.note(func() { sc.Polls = append(sc.Polls, p) })
	return p
}

func (s *session) blocks(ctx context.Context, r *run, phase record.Phase) []record.Block {
	parse := func(p *record.Poll, stdout []byte) (err error) {
		p.Blocks, err = parseLines[record.Block](stdout)
		return err
	}
	return s.poll(ctx, "blocks", scope{run: r, phase: phase}, parse, "blocks", r.flag()).Blocks
}

func parseDecisions(p *record.Poll, stdout []byte) (err error) {
	p.Decisions, err = parseLines[record.Decision](stdout)
	return err
}

func parseEvents(p *record.Poll, stdout []byte) (err error) {
	p.Events, err = parseLines[record.Event](stdout)
	return err
}

func parseReplay(p *record.Poll, stdout []byte) (err error) {
	p.Replays, err = parseLines[record.Replay](stdout)
	return err
}

func (s *session) read(ctx context.Context, sc scope) {
	s.poll(ctx, "decisions", sc, parseDecisions, "decisions", "--all", sc.flag(), sc.blockFlag())
	s.poll(ctx, "events", sc, parseEvents, "events", sc.flag(), sc.blockFlag())
	s.poll(ctx, "quarantine", sc, parseEvents, "events", "--quarantine", sc.flag(), sc.blockFlag())
}

// lookUp asks for the decision on one ID.
func (s *session) lookUp(ctx context.Context, sc scope, draw *rand.Rand) {
	first, end := sc.Beam.First(sc.first), sc.Beam.First(sc.last)
	if first < end {
		s.poll(ctx, "lookup", sc, parseDecisions, "decisions", "--all", sc.flag(), fmt.Sprint(first+draw.Uint64N(end-first)))
	}
}

func (s *session) exportAndReplay(ctx context.Context, sc scope) {
	folder := filepath.Join(s.Dir, "export")
	defer func() { _ = os.RemoveAll(folder) }() // if it stays, its files are read again
	readFiles := func(p *record.Poll, _ []byte) error {
		paths, err := filepath.Glob(filepath.Join(folder, "*.raw"))
		for _, path := range paths {
			p.Files = append(p.Files, readRawFile(path))
		}
		return err
	}
	exported := s.poll(ctx, "export", sc, readFiles, "export", "--format=raw", "--out", folder, sc.flag(), sc.blockFlag())
	if len(exported.Files) > 0 {
		s.poll(ctx, "replay_files", sc, parseReplay, "replay", "--workers=1", "--batch=3", folder)
	}
	s.poll(ctx, "replay", sc, parseReplay, "replay", "--workers=2", sc.flag(), sc.blockFlag())
}
