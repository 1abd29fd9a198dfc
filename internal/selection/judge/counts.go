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
	// partBytes and missedBytes are about what a part takes while it is empty, and one of its missed counts.
	partBytes, missedBytes = 400, 32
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
}

// part is the counts of one place. It lists their entries for as long as that takes less memory, since a backlog can bring
// a node a few events from each of thousands of blocks.
type part struct {
	place
	id      uint64 // of one of its events
	entries []uint32
	counts  []uint64          // nil while the entries are listed
	missed  map[uint32]uint64 // the counts of eligible events that found no room
}

func (p *part) bytes() int {
	return partBytes + 4*cap(p.entries) + 8*len(p.counts) + missedBytes*len(p.missed)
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

// add takes whole events of one place, of which one has this ID.
func (h *Histograms) add(to place, id uint64, eligible, entries []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	full := h.bytes >= countsRoom
	if len(eligible) == 0 && (full || len(entries) == 0) || h.bytes >= countsRoom+missedRoom {
		return
	}
	p := h.parts[to]
	if p == nil {
		p = &part{place: to, id: id}
		h.parts[to] = p
	} else {
		h.bytes -= p.bytes()
	}
	if full {
		p.miss(eligible)
	} else {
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

// RunCounts is what one stage has counted in one run, under one menu.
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

// ByRun adds up the blocks of each run. It also returns the counts whose run is not final, without the earliest of them if
// they take more than the room.
func (g Gathered) ByRun(locate Locator) (sums []RunCounts, waiting Gathered) {
	type key struct {
		filler *menu.Filler
		stage  int
		run    ids.Run
	}
	type group struct {
		parts  []*part
		blocks ids.Range
	}
	groups, waitingBytes := map[key]group{}, 0
	for _, p := range slices.Backward(g) {
		run, block := locate(p.fill, p.block, p.id)
		if run == 0 {
			if waitingBytes += p.bytes(); waitingBytes <= countsRoom+missedRoom {
				waiting = append(waiting, p)
			}
			continue
		}
		k := key{p.filler, p.stage, run}
		before := cmp.Or(groups[k].blocks, ids.One(block))
		groups[k] = group{append(groups[k].parts, p), ids.Range{First: min(before.First, block), End: max(before.End, block+1)}}
	}
	slices.Reverse(waiting)
	var sum []uint64
	for k, group := range groups {
		sum = slices.Grow(sum[:0], k.filler.Size)[:k.filler.Size]
		clear(sum)
		for _, p := range group.parts {
			p.addTo(sum)
		}
		sums = append(sums, RunCounts{k.run, group.parts[0].menu, group.blocks, k.filler.Encode(nil, sum)})
	}
	return sums, waiting
}
