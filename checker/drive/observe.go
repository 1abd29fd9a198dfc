package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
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
		s.observeOnce(ctx, round, draw)
	}
}

func (s *session) observeOnce(ctx context.Context, round int, draw *rand.Rand) {
	s.reading.Lock()
	defer s.reading.Unlock()
	runs := s.allRuns()
	r := runs[max(len(runs)-1-round%2*draw.IntN(len(runs)), 0)]
	blocks := s.blocks(ctx, r, record.During)
	if len(blocks) == 0 {
		return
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
	if round%3 == 1 && s.Probes {
		s.readAccounts(ctx, sc)
	}
}

// readAll reads the whole run in every way.
func (s *session) readAll(ctx context.Context, r *run, phase record.Phase) {
	s.reading.Lock()
	defer s.reading.Unlock()
	blocks := s.blocks(ctx, r, phase)
	if len(blocks) == 0 {
		return
	}
	sc := scope{r, phase, 0, len(blocks) - 1}
	s.read(ctx, sc)
	s.exportAndReplay(ctx, sc)
	if phase == record.Settled {
		s.lookUp(ctx, sc, rand.New(rand.NewPCG(s.Seed, 3)))
		needs := fmt.Sprint("--needs=0-", r.Beam.SignalBoard()) // the later boards never have a hit, and so count as stuck
		s.poll(ctx, "good", sc, s.parts(sc), parseGood, func(p part) []string {
			return []string{"lumi", "--good", "--allow=incomplete,unchecked", needs, p.flag()}
		})
		s.readAccounts(ctx, sc)
		s.resumeExports(ctx, sc)
	}
}

// readCopy reads the run that was transferred from its copy.
func (s *session) readCopy(ctx context.Context, r *run) {
	tape, err := s.tape()
	if r.Transfer == nil || err != nil {
		return
	}
	for _, p := range s.parts(scope{r, record.FromCopy, 0, math.MaxInt32}) {
		if p.run == r.Transfer.Run.Run {
			sc, from := scope{r, record.FromCopy, p.shift, p.shift + p.last}, "--from=file://"+tape
			s.poll(ctx, "lumi", sc, []part{p}, parseLumi, func(p part) []string { return []string{"lumi", p.flag(), from} })
			s.poll(ctx, "decisions", sc, []part{p}, parseDecisions, onBlocks("decisions", "--all", from))
			s.poll(ctx, "events", sc, []part{p}, parseEvents, onBlocks("events", from))
			if s.Summaries {
				s.poll(ctx, "summaries", sc, []part{p}, parseEvents, onBlocks("events", "--summaries", from))
			}
		}
	}
}

// watchBanner reads the status until ctx ends.
func (s *session) watchBanner(ctx context.Context) {
	for sleep(ctx, pollEvery) {
		_ = s.readBanner(ctx) // control may be down
	}
}

func (s *session) readBanner(ctx context.Context) error {
	from := time.Now()
	banners, err := ask[record.Banner](ctx, s, "status")
	for i := range banners {
		banners[i].From, banners[i].Until = from, time.Now()
	}
	s.note(func() { s.site.Banners = append(s.site.Banners, banners...) })
	return err
}

// A parser adds a command's output on one part to its poll.
type parser func(p *record.Poll, stdout []byte, of part) error

// poll records one command on each of the parts as one reading. It ends at the first failure, so its output has no gap.
func (s *session) poll(ctx context.Context, command string, sc scope, parts []part, parse parser, args func(part) []string) record.Poll {
	p := record.Poll{Command: command, Phase: sc.phase, FirstBlock: sc.first, LastBlock: sc.last, From: time.Now()}
	for _, part := range parts {
		stdout, stderr, err := s.kestrel(ctx, args(part)...)
		if p.Stderr += stderr; parse != nil {
			err = errors.Join(err, parse(&p, stdout, part))
		}
		if err != nil {
			p.Failed, p.Interrupted, p.Stderr = true, ctx.Err() != nil, err.Error()
			break
		}
	}
	p.Until = time.Now()
	s.note(func() { sc.Polls = append(sc.Polls, p) })
	return p
}

// onBlocks gives the arguments of a command on a part's blocks.
func onBlocks(args ...string) func(part) []string {
	return func(p part) []string { return append(slices.Clip(args), p.flag(), p.blockFlag()) }
}

func (s *session) blocks(ctx context.Context, r *run, phase record.Phase) []record.Block {
	_ = s.listRuns(ctx) // control may be down, and then the poll fails too
	parse := func(p *record.Poll, stdout []byte, of part) error {
		blocks, err := parseLines[struct {
			record.Block
			FreedTo string `json:"freed_to"`
		}](stdout)
		if p.Shown == nil {
			p.Shown = map[uint32]int{}
		}
		p.Shown[of.run] = len(blocks)
		for _, line := range blocks {
			b := line.Block
			b.Block += of.shift
			p.Blocks = append(p.Blocks, b)
			if line.FreedTo != "" {
				p.Freed = append(p.Freed, b.Block)
			}
		}
		return err
	}
	sc := scope{r, phase, 0, math.MaxInt32}
	return s.poll(ctx, "blocks", sc, s.parts(sc), parse, func(p part) []string { return []string{"blocks", p.flag()} }).Blocks
}

func parseDecisions(p *record.Poll, stdout []byte, of part) error {
	decisions, err := parseLines[record.Decision](stdout)
	for _, d := range decisions {
		d.Block += of.shift
		p.Decisions = append(p.Decisions, d)
	}
	return err
}

func parseEvents(p *record.Poll, stdout []byte, _ part) error {
	events, err := parseLines[record.Event](stdout)
	p.Events = append(p.Events, events...)
	return err
}

func parseGood(p *record.Poll, stdout []byte, of part) error {
	var byRun map[uint32][][2]int
	err := json.Unmarshal(stdout, &byRun)
	for _, span := range byRun[of.run] {
		for block := span[0]; block <= span[1]; block++ {
			p.Good = append(p.Good, block+of.shift)
		}
	}
	return err
}

func parseLumi(p *record.Poll, stdout []byte, of part) error {
	lines, err := parseLines[record.LiveTime](stdout)
	for _, line := range lines {
		line.Block += of.shift
		p.Lumi = append(p.Lumi, line)
	}
	return err
}

func parseAudit(p *record.Poll, stdout []byte, _ part) error {
	audits, err := parseLines[struct{ Violations []json.RawMessage }](stdout)
	for _, a := range audits {
		for _, violation := range a.Violations {
			p.Violations = append(p.Violations, string(violation))
		}
	}
	return err
}

// filesIn gives a parser that reads the raw files in a folder, in place of the command's output.
func filesIn(folder string) parser {
	return func(p *record.Poll, _ []byte, _ part) error {
		paths, err := filepath.Glob(filepath.Join(folder, "*.raw"))
		p.Files = nil
		for _, path := range paths {
			p.Files = append(p.Files, readRawFile(path)) // its header has the fill's block number
		}
		return err
	}
}

func parseReplay(p *record.Poll, stdout []byte, _ part) error {
	replays, err := parseLines[record.Replay](stdout)
	p.Replays = append(p.Replays, replays...)
	return err
}

func (s *session) read(ctx context.Context, sc scope) {
	parts := s.parts(sc)
	s.poll(ctx, "decisions", sc, parts, parseDecisions, onBlocks("decisions", "--all"))
	s.poll(ctx, "events", sc, parts, parseEvents, onBlocks("events"))
	s.poll(ctx, "quarantine", sc, parts, parseEvents, onBlocks("events", "--quarantine"))
	if s.Summaries {
		s.poll(ctx, "summaries", sc, parts, parseEvents, onBlocks("events", "--summaries"))
		s.poll(ctx, "quarantined_summaries", sc, parts, parseEvents, onBlocks("events", "--quarantine", "--summaries"))
	}
}

// lookUp asks for the decision on one ID.
func (s *session) lookUp(ctx context.Context, sc scope, draw *rand.Rand) {
	if first, end := sc.Beam.First(sc.first), sc.Beam.First(sc.last); first < end {
		id := first + draw.Uint64N(end-first)
		parts := s.parts(scope{sc.run, sc.phase, sc.Beam.BlockOf(id), sc.Beam.BlockOf(id)})
		s.poll(ctx, "lookup", sc, parts, parseDecisions, func(p part) []string { return []string{"decisions", "--all", p.flag(), fmt.Sprint(id)} })
	}
}

func (s *session) exportAndReplay(ctx context.Context, sc scope) {
	folder, parts := filepath.Join(s.Dir, "export"), s.parts(sc)
	defer func() { _ = os.RemoveAll(folder) }() // if it stays, its files are read again
	if exported := s.poll(ctx, "export", sc, parts, filesIn(folder), onBlocks("export", "--format=raw", "--out", folder)); len(exported.Files) > 0 {
		s.poll(ctx, "replay_files", sc, parts[:1], parseReplay, func(part) []string { return []string{"replay", "--workers=1", "--batch=3", folder} })
	}
	s.poll(ctx, "replay", sc, parts, parseReplay, onBlocks("replay", "--workers=2"))
}
