package stuck

import (
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

const (
	// patience is how long a block that has been built waits for its first sample, while only a part of the farm is heard.
	patience = 10 * time.Second
	// mostWaiting is how many blocks' samples may wait for an earlier block to be built. Beyond it that block is not waited for.
	mostWaiting = 4096
)

// Checker turns the farm's samples into findings, for one term of control's leader. It is safe for concurrent use.
type Checker struct {
	lateAfter time.Duration

	mu sync.Mutex
	// began is the start of the present period in which the farm has been heard without a break.
	began, lastHeard time.Time
	nodes            map[string]*source
	fills            map[ids.Fill]*fill
}

// source is a farm node's process.
type source struct {
	boot    uint64
	records ids.Set // the numbers of those that have been heard
	heard   time.Time
	// current is when the checker last had all of its records.
	current time.Time
}

// fill is the samples of a fill that have yet to be read.
type fill struct {
	blocks map[uint64]block
	built  []built // oldest first
	usual  []Board // nil until the first block is read
	// past has, until then, the samples that the farm has sent again of blocks that an earlier leader has read.
	past map[uint64]block
}

// built says that all blocks before one had been built at some time.
type built struct {
	before uint64
	at     time.Time
}

// NewChecker returns a checker for a site whose nodes have missed heartbeats once they are unheard for lateAfter.
func NewChecker(lateAfter time.Duration) *Checker {
	return &Checker{lateAfter: lateAfter, nodes: map[string]*source{}, fills: map[ids.Fill]*fill{}}
}

func (c *Checker) fill(number ids.Fill) *fill {
	if c.fills[number] == nil {
		c.fills[number] = &fill{blocks: map[uint64]block{}, past: map[uint64]block{}}
	}
	return c.fills[number]
}

// Hear takes a heartbeat. Only those of farm nodes count. It returns the number of the node's first record that it lacks,
// and whether the node needs a receipt.
func (c *Checker) Hear(beat *nodeapi.Heartbeat, now time.Time) (next uint64, needsReceipt bool) {
	if beat.Node.Role != site.Farm {
		return 0, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.lastHeard) > c.lateAfter {
		c.began = now
	}
	s := c.nodes[beat.Node.Name()]
	if s == nil || s.boot != beat.Boot {
		s = &source{boot: beat.Boot}
		c.nodes[beat.Node.Name()] = s
	}
	c.lastHeard, s.heard = now, now
	report := beat.Samples
	s.records.Add(ids.Range{End: report.Oldest}) // which will never come
	for i, r := range report.Records {
		if number := report.First + uint64(i); !s.records.Has(number) {
			s.records.Add(ids.One(number))
			f := c.fill(r.Fill)
			f.blocks[r.Block] = f.blocks[r.Block].with(r)
		}
	}
	if s.records.Has(0) {
		next = s.records[0].End
	}
	missed := next < report.First
	if !missed && !report.More {
		s.current = now
	}
	return next, missed || report.Asks
}

// Check reads the blocks whose samples have all arrived, and returns findings for the fills that have got further. The
// caller must record those before the next call. farm names the farm nodes that are present. usual is called once for each
// fill, and says how often each board's payload usually changes. Calls must not overlap.
func (c *Checker) Check(fills []model.FillToCheck, farm []string, usual func() []Board, now time.Time) (findings []model.BoardFindings) {
	for _, ready := range c.take(fills, farm, now) {
		if len(ready.blocks) > 0 && ready.of.usual == nil {
			ready.of.usual = ready.learnUsual(usual())
		}
		findings = append(findings, read(ready.FillToCheck, ready.of.usual, ready.blocks))
	}
	return findings
}

// portion is the blocks of a fill that are to be read next.
type portion struct {
	model.FillToCheck
	of     *fill
	blocks []block
}

// learnUsual takes each board's rate from whichever has seen it change more often, the monitor or the past samples. The
// monitor stores its rates only now and then, so a new leader could otherwise take a board that has just stuck for a quiet one.
func (p portion) learnUsual(known []Board) []Board {
	boards := make([]Board, p.Boards)
	var past []block
	for _, number := range slices.Sorted(maps.Keys(p.of.past)) {
		past = append(past, p.of.past[number])
	}
	read(model.FillToCheck{Boards: p.Boards, Block: p.Block}, boards, past)
	p.of.past = nil
	for i := range boards {
		if len(known) == len(boards) && known[i].Hits >= boards[i].Hits {
			boards[i] = known[i]
		}
	}
	return boards
}

func (c *Checker) take(fills []model.FillToCheck, farm []string, now time.Time) (portions []portion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.fills, func(number ids.Fill, _ *fill) bool {
		return !slices.ContainsFunc(fills, func(f model.FillToCheck) bool { return f.Fill == number })
	})
	sampled, blind := c.dueTimes(farm, now)
	for _, state := range fills {
		f := c.fill(state.Fill)
		maps.DeleteFunc(f.blocks, func(number uint64, b block) bool {
			if number < state.Read && f.usual == nil && len(f.past) < mostWaiting {
				f.past[number] = b
			}
			return number < state.Read
		})
		if len(f.built) == 0 || f.built[len(f.built)-1].before < state.Built {
			f.built = append(f.built, built{state.Built, now})
		}
		p := portion{FillToCheck: state, of: f}
		for number := state.Read; number < state.Built || len(f.blocks) > mostWaiting; number++ {
			f.built = slices.DeleteFunc(f.built, func(b built) bool { return b.before <= number })
			due := sampled
			if len(f.blocks[number]) == 0 {
				due = blind
			}
			if len(f.blocks) <= mostWaiting && !state.Barren.Has(number) && !f.built[0].at.Before(due) {
				break
			}
			p.blocks = append(p.blocks, f.blocks[number])
			if delete(f.blocks, number); len(p.blocks) == mostWaiting {
				break
			}
		}
		if len(p.blocks) > 0 || state.Last && state.Read >= state.Built {
			portions = append(portions, p)
		}
	}
	return portions
}

// dueTimes returns the times before which a block must have been built if it is to wait no longer: one for a block that has
// samples, and one for a block that has none. Events are sampled before they count as built.
//
// What waits here is lost if control and the farm restart together, so the check waits only for nodes that may have more.
func (c *Checker) dueTimes(farm []string, now time.Time) (sampled, blind time.Time) {
	heard := func(s *source) bool { return s != nil && now.Sub(s.heard) <= c.lateAfter }
	reported := now
	for _, s := range c.nodes {
		if heard(s) && s.current.Before(reported) {
			reported = s.current
		}
	}
	switch {
	case now.Sub(c.lastHeard) > c.lateAfter:
		return time.Time{}, time.Time{}
	case !slices.ContainsFunc(farm, func(name string) bool { return !heard(c.nodes[name]) }):
		return reported, reported.Add(-c.lateAfter) // a heartbeat can be that old when it arrives
	case now.Sub(c.began) < 2*c.lateAfter: // nodes come back one by one
		return time.Time{}, time.Time{}
	case reported.Sub(c.began) < patience:
		return reported, time.Time{}
	}
	return reported, reported.Add(-patience)
}
