package tally

import (
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// sampleEvery bounds the cost of sampling: forty events of 120 KB a second are 5 MB to read.
	sampleEvery = 25 * time.Millisecond
	// sampleStep is the unit of nodeapi.BoardSamples.Step.
	sampleStep = 500 * time.Millisecond
	// longestJump is by how much the beam time between two samples may differ from the node's own time. A larger difference
	// means that the node has turned from live events to spilled ones, or back.
	longestJump = 2 * time.Second
)

// Contents finds the boards that send the same payload again and again, such as none or all
// zeros, in fragments that pass every check. Its zero value is ready, and it is safe for concurrent use.
//
// It reports each sample twice. The metrics' tallies raise the alarm, which must be prompt. The evidence that Amend gives
// flags blocks, so it says where in the beam each sample was, and it outlasts an outage of control.
type Contents struct {
	mu       sync.Mutex
	sampled  time.Time
	beamTime time.Duration
	at       nodeapi.BoardSamples // the place of the last sample
	last     []payload            // by board
	evidence evidence
}

type payload struct {
	seen  bool
	bytes int
	sum   uint32
}

// Sample compares one event of a slice with the previous sample, unless that was taken from the same block less than
// sampleEvery ago. offsets has a row for each event. The event is drawn at random, so that a pattern in the IDs cannot
// hide a board's data.
func (c *Contents) Sample(metrics *telemetry.Set, now time.Time, sheet *parcel.Sheet, data []byte, offsets []uint32, boards int) {
	if len(offsets) < boards || !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if now.Sub(c.sampled) < sampleEvery && sheet.Fill == c.at.Fill && sheet.Block <= c.at.Block {
		return
	}
	events := len(offsets) / boards
	row := func(n int) *event.Event { return &event.Event{Data: data, Offsets: offsets[n%events*boards:][:boards]} }
	drawn := rand.N(events)
	beamTime := time.Duration(row(drawn).BeamTime())
	at := nodeapi.BoardSamples{Fill: sheet.Fill, Block: sheet.Block, Step: int64(beamTime / sampleStep), Since: sheet.Block, Masked: sheet.Masked}
	at.SinceStep = at.Step
	switch jump := beamTime - c.beamTime - now.Sub(c.sampled); {
	case len(c.last) != boards || at.Fill != c.at.Fill:
		c.last = make([]payload, boards)
	case jump.Abs() > longestJump && events > 1: // a change since the last sample would say nothing of this block
		c.compare(row(drawn + 1))
	default:
		at.Since, at.SinceStep = min(c.at.Block, at.Block), min(c.at.Step, at.Step)
	}
	c.sampled, c.beamTime, c.at = now, beamTime, at
	unchanged, unseen := c.compare(row(drawn))
	metrics.AddTally(model.TallySamples, map[int]int64{0: 1})
	metrics.AddTally(model.TallyUnchanged, unchanged)
	metrics.AddTally(model.TallyUnseen, unseen)
	c.evidence.add(at, unchanged, unseen)
}

// compare makes an event the last sample. It returns a count of 1 for each board whose payload is as in the sample before,
// and for each that has nothing to compare.
func (c *Contents) compare(e *event.Event) (unchanged, unseen map[int]int64) {
	unchanged, unseen = map[int]int64{}, map[int]int64{}
	for board, before := range c.last {
		bytes := e.Payload(board)
		if bytes != nil {
			c.last[board] = payload{true, len(bytes), crc32.ChecksumIEEE(bytes)}
		}
		if bytes == nil || !before.seen {
			unseen[board] = 1
		} else if c.last[board] == before {
			unchanged[board] = 1
		}
	}
	return unchanged, unseen
}

// Amend adds to a heartbeat the samples that control's leader may lack.
func (c *Contents) Amend(beat *nodeapi.Heartbeat, now time.Time) { c.evidence.amend(beat, now) }

// TakeReceipt takes control's reply to those samples.
func (c *Contents) TakeReceipt(receipt model.SampleReceipt, now time.Time) {
	c.evidence.takeReceipt(receipt, now)
}
