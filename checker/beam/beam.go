// Package beam says what the checker feeds. Every ID, time and byte is a pure function of a Beam, so a record
// that holds the Beam holds everything that was sent, and the judge can make any event again.
package beam

import "time"

// A Beam is an endless series of blocks of events. Blocks are counted from 0.
type Beam struct {
	Seed       uint64
	Run        uint32
	FirstID    uint64
	Rate       int // events a second in a full block
	Block      time.Duration
	Boards     int
	EventBytes int
	Signal     float64 // share of events with a calorimeter deposit
	Flawed     float64 // share of events with a Flaw
	Voids      bool    // whether the flaw Void occurs
	Failing    float64 // share of events that make the trap algorithm fail
	Sick       []Sickness
	// Summaries adds deposits for the streams that keep summaries, and makes the trap fail more often on deposits.
	Summaries bool `json:",omitempty"`
}

// A Sickness gives one board the same flaw in the events [First, End).
type Sickness struct {
	Board      int
	Flaw       Flaw
	First, End uint64
}

// Of every cycle of blocks, one is empty and one a trickle.
const (
	cycleBlocks   = 9
	trickleEvents = 2
)

// hash mixes the seed, a purpose and a number (the SplitMix64 finaliser, twice).
func (b Beam) hash(purpose, n uint64) uint64 {
	return mix(mix(b.Seed+purpose<<56) + n)
}

func mix(x uint64) uint64 {
	x += 0x9E3779B97F4A7C15
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

func (b Beam) chance(purpose, n uint64, share float64) bool {
	return float64(b.hash(purpose, n)>>11) < share*(1<<53)
}

// Events is the number of events in a block.
func (b Beam) Events(block int) uint64 {
	switch (uint64(block) + b.Seed) % cycleBlocks {
	case 0:
		return 0
	case 1 + b.Seed/cycleBlocks%4:
		return trickleEvents
	}
	return max(1, uint64(float64(b.Rate)*b.Block.Seconds()))
}

// First is the ID at a block's opening boundary.
func (b Beam) First(block int) uint64 {
	id := b.FirstID
	for i := range cycleBlocks {
		id += b.Events(i) * uint64((block+cycleBlocks-1-i)/cycleBlocks)
	}
	return id
}

// BlockOf is the block of an ID, which must not be below FirstID.
func (b Beam) BlockOf(id uint64) int {
	block := int((id-b.FirstID)/(b.First(cycleBlocks)-b.FirstID)) * cycleBlocks
	for b.First(block+1) <= id {
		block++
	}
	return block
}

// Time is the beam time of an event. Events are evenly spread over their block.
func (b Beam) Time(id uint64) time.Duration {
	block := b.BlockOf(id)
	return b.Block*time.Duration(block) + b.Block*time.Duration(id-b.First(block))/time.Duration(b.Events(block))
}

// Next is the lowest ID whose beam time is t or later: the ID of the mark at t.
func (b Beam) Next(t time.Duration) uint64 {
	block := int(t / b.Block)
	return b.First(block) + (uint64(t%b.Block)*b.Events(block)+uint64(b.Block)-1)/uint64(b.Block)
}
