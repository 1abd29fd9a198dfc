package tally

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// sampleEvery is the beam time between a node's samples, however fast a backlog is built. It bounds their cost: forty
	// events of 120 KB are 5 MB to read for each second of beam.
	sampleEvery = 25 * time.Millisecond
	// longestSaved is the most beam time whose samples a node makes up for, if it had no events of that time.
	longestSaved = 4 * time.Second
	// farthest is the most beam time between two events that a node compares. A change vouches only for the time between its
	// two events, so one across a longer time could hide a standstill.
	farthest = 250 * time.Millisecond
	// boardsAhead is how many of a sample's fragments are asked of memory at a time, while those before them are summed.
	boardsAhead = 4
)

// Contents finds the boards that send the same payload again and again, such as none or all
// zeros, in fragments that pass every check. Its zero value is ready, and it is safe for concurrent use.
//
// It reports each sample twice. The metrics' tallies raise the alarm, which must be prompt. The evidence that Amend gives
// flags blocks, so it says where in the beam each sample was, and it outlasts an outage of control.
type Contents struct {
	mu     sync.Mutex
	fill   ids.Fill
	boards []board
	// taken remembers the latest stretches of beam that have their sample, since slices come in any order.
	taken    [64]stretch
	spent    ids.Set       // the stretches whose samples have been taken, there or later
	latest   time.Duration // the beam time of the last sample
	evidence evidence
}

// board is a board's payload in the last sample that had it.
type board struct {
	payload
	block uint64
	at    time.Duration
	rests int // the samples in a row that have had it
	// changed means that the node has seen two different payloads in this fill, and changedBy is the earliest beam time by which.
	changed   bool
	changedBy time.Duration
}

func (b *board) hasChangedBy(at time.Duration) bool { return b.changed && b.changedBy <= at }

func (b *board) noteChange(by time.Duration) {
	if !b.hasChangedBy(by) {
		b.changed, b.changedBy = true, by
	}
}

// payload's zero value stands for no fragment.
type payload struct {
	bytes int
	sum   uint32 // never 0
}

func payloadOf(bytes []byte) payload {
	return payload{len(bytes), max(crc32.ChecksumIEEE(bytes), 1)}
}

// stretch is sampleEvery of a block's beam time. Its sample counts for a second, so that events which are built again
// are sampled again.
type stretch struct {
	block   uint64
	number  time.Duration
	expires time.Time
}

// Sample takes one event from each sampleEvery of a slice's beam time, unless the node has just sampled that stretch. It takes
// one more for each stretch before the slice of which the node had no event, so that trains and backlogs get as many samples as an
// even, live beam. Events are drawn at random, so that a pattern in the IDs cannot hide a board's data.
func (c *Contents) Sample(metrics *telemetry.Set, now time.Time, sheet *parcel.Sheet, s Slice) {
	events := s.Len()
	if events == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.boards) != s.Boards || sheet.Fill != c.fill {
		c.fill, c.boards, c.taken, c.spent, c.latest = sheet.Fill, make([]board, s.Boards), [64]stretch{}, nil, -time.Hour
	}
	first, last := s.ends()
	saved := c.spend(first, last)
	windows, sampled := min(int(max(last-first, 0)/sampleEvery)+1+saved, events), false
	for i := range windows {
		from, to := i*events/windows, (i+1)*events/windows
		at, landmark := s.time(from), s.landmarkIn(from, to)
		if !c.take(sheet.Block, at, now) && saved == 0 && (landmark < 0 || events == 1) {
			continue
		}
		if (at-c.latest).Abs() > farthest && to-from > 1 { // the slice itself then gives the earlier event of the comparison
			middle := (from + to) / 2
			c.sample(metrics, sheet, s, from, middle, landmark)
			from = middle
		}
		c.sample(metrics, sheet, s, from, to, landmark)
		sampled = true
	}
	if sampled {
		c.searchUnproven(s)
	}
}

// spend returns the number of samples that are left over from the time before a slice, and notes that they are used.
func (c *Contents) spend(first, last time.Duration) int {
	const mostGaps = 64
	number := func(at time.Duration) uint64 { return uint64(max(at, 0) / sampleEvery) }
	before := ids.Range{First: number(first - longestSaved), End: number(first)}
	saved := before.Len() - c.spent.Within(before).Len()
	if len(c.spent) > mostGaps {
		c.spent = nil
	}
	c.spent.Add(ids.Range{First: before.First, End: number(last) + 1})
	return int(saved)
}

// take reports whether the stretch at a beam time still needs its sample, and notes that it no longer does.
func (c *Contents) take(block uint64, at time.Duration, now time.Time) bool {
	number := at / sampleEvery
	s := &c.taken[uint64(number)%uint64(len(c.taken))]
	if s.block == block && s.number == number && now.Before(s.expires) {
		return false
	}
	*s = stretch{block, number, now.Add(time.Second)}
	return true
}

// sample compares one of a slice's events, from and before the given places, with the previous sample. A board that was not
// fetched for that event is taken from a whole one. If the previous sample was far off and those events have the landmark, control
// gets the payloads' digests, to compare them with those of other nodes.
func (c *Contents) sample(metrics *telemetry.Set, sheet *parcel.Sheet, s Slice, from, to, landmark int) {
	n := from + rand.N(to-from)
	drawn, whole := s.event(n), s.event(n)
	if slices.Contains(drawn.Offsets, event.Unfetched) {
		whole = s.wholeIn(from, to)
	}
	c.latest = s.time(n)
	step := int64(c.latest / nodeapi.SampleStep)
	one := sample{BoardSamples: nodeapi.BoardSamples{
		Fill: sheet.Fill, Block: sheet.Block, Step: step, Since: sheet.Block, SinceStep: step, Masked: sheet.Masked,
		IDs: ids.Range{First: s.First + uint64(from), End: s.First + uint64(to)},
	}}
	unchanged, unseen, hasLandmark, anyFar := map[int]int64{}, map[int]int64{}, from <= landmark && landmark < to, false
	for number := range c.boards {
		if number%boardsAhead == 0 {
			drawn.Prefetch(number+boardsAhead, number+2*boardsAhead-1)
			whole.Prefetch(number+boardsAhead, number+2*boardsAhead-1)
		}
		b, bytes := &c.boards[number], drawn.Payload(number)
		fetched := drawn.Offsets[number] != event.Unfetched
		if !fetched {
			bytes = whole.Payload(number)
		}
		if bytes == nil {
			if (fetched || whole.Offsets != nil) && !sheet.Masked.Has(number) {
				one.absent = append(one.absent, number)
			}
			unseen[number], one.unseen = 1, append(one.unseen, number)
			continue
		}
		before := *b
		b.payload, b.block, b.at = payloadOf(bytes), sheet.Block, c.latest
		if b.payload == before.payload {
			b.rests++
		} else if before.sum != 0 {
			b.rests = 0
			b.noteChange(max(before.at, b.at))
		}
		far := before.sum == 0 || (b.at-before.at).Abs() > farthest
		if far {
			unseen[number] = 1
		} else if b.payload == before.payload {
			unchanged[number] = 1
		}
		if anyFar = anyFar || far; before.sum == 0 || far && !hasLandmark {
			one.unseen = append(one.unseen, number)
		} else {
			one.Since, one.SinceStep = min(one.Since, before.block), min(one.SinceStep, int64(before.at/nodeapi.SampleStep))
			if b.payload == before.payload {
				one.unchanged = append(one.unchanged, number)
			}
		}
		if b.payload == before.payload && b.hasChangedBy(b.at) {
			one.quiet = append(one.quiet, number)
		}
	}
	if anyFar && hasLandmark {
		one.Digests = c.digests()
	}
	one.searched, one.found = c.searchResting(s, from, to, n)
	metrics.AddTally(model.TallySamples, map[int]int64{0: 1})
	metrics.AddTally(model.TallyUnchanged, unchanged)
	metrics.AddTally(model.TallyUnseen, unseen)
	c.evidence.add(one)
}

// digests lists the checksums of the last sample.
func (c *Contents) digests() []byte {
	digests := make([]byte, nodeapi.DigestBytes*len(c.boards))
	for number, b := range c.boards {
		if b.at == c.latest {
			binary.LittleEndian.PutUint32(digests[nodeapi.DigestBytes*number:], b.sum)
		}
	}
	return digests
}

// Amend adds to a heartbeat the samples that control's leader may lack.
func (c *Contents) Amend(beat *nodeapi.Heartbeat, now time.Time) { c.evidence.amend(beat, now) }

// TakeReceipt takes control's reply to those samples.
func (c *Contents) TakeReceipt(receipt model.SampleReceipt, now time.Time) {
	c.evidence.takeReceipt(receipt, now)
}
