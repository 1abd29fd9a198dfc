package judge

// This file holds a node's counts until control has said which run they are of. Only control knows where runs begin, so
// the counts of two blocks are never joined before that.

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// countsRoom bounds the bytes of the counts that wait for the next report. Beyond it, events are only counted as
	// eligible, in at most missedRoom more.
	countsRoom, missedRoom = 64 << 20, 16 << 20
	// byEventRoom is how much of countsRoom may go to parts that keep their events apart.
	byEventRoom = 4 << 20
	// partBytes, missedBytes and eventBytes are about what a part takes while it is empty, for one of its missed counts, and
	// for an event that it keeps apart.
	partBytes, missedBytes, eventBytes = 400, 32, 16
	// mostStretches bounds the sums of one run in one report.
	mostStretches = 16
)

// place says to which counts an event adds.
type place struct {
	filler *menu.Filler
	menu   string
	stage  int // 1 or 2
	fill   ids.Fill
	block  uint64
	// stream keeps stage two's tasks apart, since a late run can begin within a block. Its events are in segments of their own.
	stream uint64
	// byEvent is for the counts that are kept event by event, so that they can still be divided where a late run begins.
	byEvent bool
}

// eventEnd is where one event's entries end in a list.
type eventEnd struct {
	id  uint64
	end int
}

// part is the counts of one place. It lists their entries for as long as that takes less memory, since a backlog can bring
// a node a few events from each of thousands of blocks.
type part struct {
	place
	ids     ids.Range // reaches from the first to the last of its events
	entries []uint32
	events  []eventEnd        // if it is byEvent
	counts  []uint64          // nil while the entries are listed
	missed  map[uint32]uint64 // the counts of eligible events that found no room
}

func (p *part) bytes() int {
	return partBytes + 4*cap(p.entries) + eventBytes*cap(p.events) + 8*len(p.counts) + missedBytes*len(p.missed)
}

func (p *part) widen(id uint64) {
	before := cmp.Or(p.ids, ids.One(id))
	p.ids = ids.Range{First: min(before.First, id), End: max(before.End, id+1)}
}

// addEvent is for a part that is byEvent.
func (p *part) addEvent(id uint64, eligible, entries []uint32) {
	p.widen(id)
	p.entries = append(append(p.entries, eligible...), entries...)
	p.events = append(p.events, eventEnd{id, len(p.entries)})
}

func (p *part) add(entries []uint32) {
	if p.counts == nil && len(p.entries)+len(entries) < p.filler.Size {
		p.entries = append(p.entries, entries...)
		return
	} else if p.counts == nil {
		p.counts = make([]uint64, p.filler.Size)
		addEntries(p.counts, p.entries)
		p.entries = nil
	}
	addEntries(p.counts, entries)
}

func (p *part) miss(eligible []uint32) {
	if p.missed == nil {
		p.missed = map[uint32]uint64{}
	}
	for _, entry := range eligible {
		p.missed[entry]++
	}
}

func (p *part) addTo(sum []uint64) {
	addEntries(sum, p.entries)
	for i, count := range p.counts {
		sum[i] += count
	}
	for entry, count := range p.missed {
		sum[entry] += count
	}
}

func addEntries(counts []uint64, entries []uint32) {
	for _, entry := range entries {
		counts[entry]++
	}
}

// filledEvent is where one event ends in a list of eligible places, and in a list of entries.
type filledEvent struct {
	id                uint64
	eligible, entries int
}

// add takes one event.
func (h *Histograms) add(to place, id uint64, eligible, entries []uint32) {
	h.addEvents(to, []filledEvent{{id, len(eligible), len(entries)}}, eligible, entries)
}

// addEvents takes whole events of one place.
func (h *Histograms) addEvents(to place, events []filledEvent, eligible, entries []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	full := h.bytes >= countsRoom
	if len(eligible) == 0 && (full || len(entries) == 0) || h.bytes >= countsRoom+missedRoom {
		return
	}
	to.byEvent = h.bytes < byEventRoom
	p := h.parts[to]
	if p == nil {
		p = &part{place: to}
		h.parts[to] = p
	} else {
		h.bytes -= p.bytes()
	}
	var last filledEvent
	for _, e := range events {
		if to.byEvent {
			p.addEvent(e.id, eligible[last.eligible:e.eligible], entries[last.entries:e.entries])
		} else {
			p.widen(e.id)
		}
		last = e
	}
	if full {
		p.miss(eligible)
	} else if !to.byEvent {
		p.add(eligible)
		p.add(entries)
	}
	h.bytes += p.bytes()
}

// Gathered is counts that a node has made, by block.
type Gathered []*part

// Take returns the counts that have been made since the last call.
func (h *Histograms) Take() (taken Gathered) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range h.parts {
		taken = append(taken, p)
	}
	h.parts, h.bytes = map[place]*part{}, 0
	return taken
}

// Fills lists the fills that the counts are of.
func (g Gathered) Fills() (fills []ids.Fill) {
	for _, p := range g {
		fills = append(fills, p.fill)
	}
	slices.Sort(fills)
	return slices.Compact(fills)
}

// RunCounts is what one stage has counted in a stretch of one run, under one menu.
type RunCounts struct {
	Run  ids.Run
	Menu string
	// Blocks reaches from the first to the last of the run's blocks that have added to the counts.
	Blocks ids.Range
	// Counts is encoded as package histogram says.
	Counts []byte
}

// Locator returns the run of an event, and its block in that run. The run is 0 if it is not final yet.
type Locator func(fill ids.Fill, block, id uint64) (run ids.Run, blockInRun uint64)

// locatedPart is a part whose events are all in one block of one run, or in no run yet.
type locatedPart struct {
	*part
	run        ids.Run
	blockInRun uint64
}

// appendLocated divides the part if a late run begins among its events. One that cannot be divided is left out then,
// since it would bring counts to the wrong run.
func (p *part) appendLocated(list []locatedPart, locate Locator) []locatedPart {
	run, block := locate(p.fill, p.block, p.ids.First)
	lastRun, _ := locate(p.fill, p.block, p.ids.End-1)
	switch {
	case run == lastRun:
		return append(list, locatedPart{p, run, block})
	case !p.byEvent && (run == 0 || lastRun == 0):
		return append(list, locatedPart{part: p})
	}
	byRun, from := map[ids.Run]*part{}, 0
	for _, e := range p.events {
		run, block := locate(p.fill, p.block, e.id)
		if byRun[run] == nil {
			byRun[run] = &part{place: p.place}
			list = append(list, locatedPart{byRun[run], run, block})
		}
		byRun[run].addEvent(e.id, nil, p.entries[from:e.end])
		from = e.end
	}
	return list
}

// ByRun adds up the blocks of each run. It also returns the counts whose run is not final, without the earliest of them if
// they take more than the room.
func (g Gathered) ByRun(locate Locator) (sums []RunCounts, waiting Gathered) {
	type key struct {
		filler *menu.Filler
		stage  int
		run    ids.Run
	}
	var located []locatedPart
	for _, p := range g {
		located = p.appendLocated(located, locate)
	}
	groups, waitingBytes := map[key][]locatedPart{}, 0
	for _, p := range slices.Backward(located) {
		if k := (key{p.filler, p.stage, p.run}); p.run != 0 {
			groups[k] = append(groups[k], p)
		} else if waitingBytes += p.bytes(); waitingBytes <= countsRoom+missedRoom {
			waiting = append(waiting, p.part)
		}
	}
	slices.Reverse(waiting)
	var sum []uint64
	for k, group := range groups {
		for _, parts := range stretchesOf(group, k.stage == 2 && k.filler.AlarmInStageTwo) {
			sum = slices.Grow(sum[:0], k.filler.Size)[:k.filler.Size]
			clear(sum)
			for _, p := range parts {
				p.addTo(sum)
			}
			blocks := ids.Range{First: parts[0].blockInRun, End: parts[len(parts)-1].blockInRun + 1}
			sums = append(sums, RunCounts{k.run, parts[0].menu, blocks, k.filler.Encode(nil, sum)})
		}
	}
	return sums, waiting
}

// stretchesOf sorts one run's parts by block. If an alarm watches them it also divides them, since the sum of a whole backlog
// cannot tell a lasting change from one burst. The cuts are at multiples of a power of two, so that all nodes' stretches fit together.
func stretchesOf(parts []locatedPart, watched bool) (stretches [][]locatedPart) {
	slices.SortFunc(parts, func(a, b locatedPart) int { return cmp.Compare(a.blockInRun, b.blockInRun) })
	shift, from := 0, 0
	for parts[len(parts)-1].blockInRun>>shift-parts[0].blockInRun>>shift >= mostStretches {
		shift++
	}
	for i, p := range parts {
		if watched && p.blockInRun>>shift != parts[from].blockInRun>>shift {
			stretches, from = append(stretches, parts[from:i]), i
		}
	}
	return append(stretches, parts[from:])
}
