package tally

import (
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// sampleEvery bounds the cost of sampling: forty events of 120 KB a second are 5 MB to read.
const sampleEvery = 25 * time.Millisecond

// Contents finds the boards that send the same payload again and again, such as none or all
// zeros, in fragments that pass every check. Its zero value is ready, and it is safe for concurrent use.
type Contents struct {
	mu      sync.Mutex
	sampled time.Time
	last    []payload // by board
}

type payload struct {
	seen  bool
	bytes int
	sum   uint32
}

// Sample compares one event of a slice with the previous sample, unless that was taken less than sampleEvery ago.
// offsets has a row for each event. The event is drawn at random, so that a pattern in the IDs cannot hide a board's
// data.
func (c *Contents) Sample(metrics *telemetry.Set, now time.Time, data []byte, offsets []uint32, boards int) {
	if len(offsets) < boards || !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if now.Sub(c.sampled) < sampleEvery {
		return
	}
	if c.sampled = now; len(c.last) != boards {
		c.last = make([]payload, boards)
	}
	e := event.Event{Data: data, Offsets: offsets[rand.N(len(offsets)/boards)*boards:][:boards]}
	unchanged, unseen := map[int]int64{}, map[int]int64{}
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
	metrics.AddTally(model.TallySamples, map[int]int64{0: 1})
	metrics.AddTally(model.TallyUnchanged, unchanged)
	metrics.AddTally(model.TallyUnseen, unseen)
}
