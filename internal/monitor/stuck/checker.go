package stuck

import (
	"maps"
	"math"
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
	// pastKept is how long the samples of a block that has been read are kept, in case the block gains events.
	pastKept = time.Minute
	// gainsSettle is how long some blocks must have gained no event before they are read again, so that a backlog is read in one piece.
	gainsSettle = time.Second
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

// fill is the samples of a fill, and what its check remembers.
type fill struct {
	blocks map[uint64]block // those that have yet to be read
	built  []built          // oldest first
	memory                  // empty until the first block is read
	// past has the samples of blocks that have been read, by this leader or an earlier one, and touched says when they last grew.
	past    map[uint64]block
	touched map[uint64]time.Time
	// gains has the ranges of blocks that are to be read again, by their first.
	gains map[uint64]gain
}

// gain says since when a range of blocks has had so many events to be checked.
type gain struct {
	events uint64
	since  time.Time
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
		c.fills[number] = &fill{blocks: map[uint64]block{}, past: map[uint64]block{}, touched: map[uint64]time.Time{}}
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
			if f.past[r.Block] != nil {
				f.past[r.Block], f.touched[r.Block] = f.past[r.Block].with(r), now
			} else {
				f.blocks[r.Block] = f.blocks[r.Block].with(r)
			}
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
		f := ready.of
		if len(ready.blocks) > 0 && f.boards == nil {
			f.memory = remember(ready.learnUsual(usual()))
		}
		m := &f.memory
		if ready.Again || f.boards == nil { // the check of the newest blocks must go on as it was
			m = new(remember(slices.Concat(f.boards, make([]Board, ready.Boards-len(f.boards)))))
		}
		findings = append(findings, read(ready.FillToCheck, m, ready.blocks))
	}
	return findings
}

// portion is the blocks of a fill that are to be read next. It shares no samples with the Checker, which goes on adding to its own.
type portion struct {
	model.FillToCheck
	of     *fill
	blocks []block
	past   []block // in order, if the fill's usual rates have yet to be learnt
}

// learnUsual takes each board's rate from whichever has seen it change more often, the monitor or the past samples. The
// monitor stores its rates only now and then, so a new leader could otherwise take a board that has just stuck for a quiet one.
func (p portion) learnUsual(known []Board) []Board {
	m := remember(make([]Board, p.Boards))
	read(model.FillToCheck{Boards: p.Boards, Block: p.Block}, &m, p.past)
	for i := range m.boards {
		if len(known) == p.Boards && known[i].Hits >= m.boards[i].Hits {
			m.boards[i] = known[i]
		}
	}
	return m.boards
}

func (c *Checker) take(fills []model.FillToCheck, farm []string, now time.Time) (portions []portion) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for number, f := range c.fills {
		own := slices.DeleteFunc(slices.Clone(fills), func(state model.FillToCheck) bool { return state.Fill != number })
		if f.tidy(own, now); len(own)+len(f.past) == 0 {
			delete(c.fills, number)
		}
	}
	var due deadlines
	due.sampled, due.blind = c.dueTimes(farm, now)
	for _, state := range fills {
		p := portion{FillToCheck: state, of: c.fill(state.Fill)}
		if p.of.boards == nil {
			for _, number := range slices.Sorted(maps.Keys(p.of.past)) {
				p.past = append(p.past, p.of.past[number].clone())
			}
		}
		if state.Again {
			p.blocks = p.of.takeGained(state, due, now)
		} else {
			p.blocks = p.of.takeNext(state, due, now)
		}
		if len(p.blocks) > 0 || state.Last && state.Read >= state.Built {
			portions = append(portions, p)
		}
	}
	return portions
}

// tidy moves the samples of the blocks that have been read to the past, and forgets those that nothing has asked for.
func (f *fill) tidy(states []model.FillToCheck, now time.Time) {
	unread, gained, gains := uint64(math.MaxUint64), ids.Set{}, map[uint64]gain{}
	for _, state := range states {
		if !state.Again {
			unread = state.Read
			continue
		}
		gained.Add(ids.Range{First: state.Read, End: state.Built})
		g := gain{since: now}
		for _, events := range state.Events {
			g.events += events.Built.Len()
		}
		if gains[state.Read] = g; f.gains[state.Read].events == g.events {
			gains[state.Read] = f.gains[state.Read]
		}
	}
	for number, b := range f.blocks {
		if number < unread {
			f.past[number], f.touched[number] = b, now
			delete(f.blocks, number)
		}
	}
	for number, b := range f.past {
		if number >= unread { // a recovery has taken the check back, or the fill was not yet known
			f.blocks[number] = b
		} else if gained.Has(number) || now.Sub(f.touched[number]) < pastKept && len(f.past) <= 2*mostWaiting {
			continue
		}
		delete(f.past, number)
		delete(f.touched, number)
	}
	f.gains = gains
}

// deadlines has the results of dueTimes.
type deadlines struct{ sampled, blind time.Time }

// passed reports whether a block, whose events had all been built at some time, is to wait no longer for more samples.
func (d deadlines) passed(built time.Time, state model.FillToCheck, number uint64, b block) bool {
	events := state.Events[number]
	if !events.Filed && len(events.Built) == 0 {
		return true
	} else if len(b) == 0 || slices.Max(blindTimes(b, number, events, state.Block, state.Boards)) > longestBridge/2 {
		return built.Before(d.blind)
	}
	return built.Before(d.sampled)
}

// takeNext returns the samples of the next blocks that are due for their first reading.
func (f *fill) takeNext(state model.FillToCheck, due deadlines, now time.Time) (blocks []block) {
	if len(f.built) == 0 || f.built[len(f.built)-1].before < state.Built {
		f.built = append(f.built, built{state.Built, now})
	}
	for number := state.Read; (number < state.Built || len(f.blocks) > mostWaiting) && len(blocks) < mostWaiting; number++ {
		f.built = slices.DeleteFunc(f.built, func(b built) bool { return b.before <= number })
		b := f.blocks[number]
		if len(f.blocks) <= mostWaiting && !due.passed(f.built[0].at, state, number, b) {
			break
		}
		blocks = append(blocks, b)
		delete(f.blocks, number)
		if events := state.Events[number]; b != nil && !events.Built.Covers(events.Range) { // a result may yet fill its dead time
			f.past[number], f.touched[number] = b.clone(), now
		}
	}
	return blocks
}

// takeGained returns the samples of a range of blocks that have gained events, if all of them are due.
func (f *fill) takeGained(state model.FillToCheck, due deadlines, now time.Time) (blocks []block) {
	g, known := f.gains[state.Read]
	if !known || now.Sub(g.since) < gainsSettle {
		return nil
	}
	for number := state.Read; number < state.Built; number++ {
		if !due.passed(g.since, state, number, f.past[number]) {
			return nil
		}
	}
	for number := state.Read; number < state.Built; number++ {
		blocks = append(blocks, f.past[number].clone())
	}
	return blocks
}

// dueTimes returns the times before which a block must have been built if it is to wait no longer: one for a block that has
// samples throughout, and one for any other. Events are sampled before they count as built.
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
