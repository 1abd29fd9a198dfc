package site

import (
	"time"

	"valmont.example/kestrel/internal/site/parts"
)

// Config is what nodes know of the detector and of their own room.
type Config struct {
	// FragmentBytes is the mean size of each board's fragments, framing included.
	FragmentBytes []float64
	// Parts names groups of boards.
	Parts parts.Names
	// Rate is the events a second of a run that names none, and PeakRate the most that readouts have memory for.
	Rate, PeakRate float64
	// ReadoutBuffer is how long a readout's memory lasts at PeakRate.
	ReadoutBuffer time.Duration
	// Block is the beam time in a block, unless a run names another.
	Block time.Duration
	// BufferBytes is each store's room for parked events, and SpillBytes each readout's room on disk.
	BufferBytes, SpillBytes int64
	Keeping
	// AutoMask is nil on a site where only operators mask boards.
	AutoMask *AutoMask
	Upkeep
	Transfer Transfer
	// BoardProgram is the command that a readout starts to have its rings written. It is nil for the
	// synthetic detector, and empty if the boards' drivers or feeders are started by other means.
	BoardProgram []string
	// UnconfinedReleases lets releases of physics code run on a machine whose kernel cannot confine them.
	UnconfinedReleases bool
	// PageSegments is how many waiting segments control files in one page, or 0 for the default.
	PageSegments int
	// ScenarioCabling is how many boards each readout would have for the scenario's sizes. It is nil if the site file
	// states the cabling.
	ScenarioCabling []int
}

// MaxPageSegments keeps the commit that loads a page small.
const MaxPageSegments = 16384

// Boards is the number of boards in the detector.
func (c *Config) Boards() int { return len(c.FragmentBytes) }

// EventBytes is the mean size of an event.
func (c *Config) EventBytes() int { return int(c.RecordBytes(Node{Boards: c.Boards()}) + 0.5) }

// RecordBytes is the mean size of a readout's fragments of one event.
func (c *Config) RecordBytes(readout Node) (sum float64) {
	for _, b := range c.FragmentBytes[readout.FirstBoard:][:readout.Boards] {
		sum += b
	}
	return sum
}

// RingLasts is for how long a ring must hold the beam, on a site with this readout_buffer. Events may be 55% of that old
// before they are spilled, a restart of the readout may take 50%, and the first write to the spill after it gets 10%.
func RingLasts(readoutBuffer time.Duration) time.Duration { return readoutBuffer * 115 / 100 }

// MemoryBytes is the size of a readout's ring: RingLasts at PeakRate, with each
// event's place in its packet's index, and room for two of the largest packets.
func (c *Config) MemoryBytes(readout Node) int64 {
	return 17<<20 + int64((c.RecordBytes(readout)+4)*c.PeakRate*RingLasts(c.ReadoutBuffer).Seconds())
}

// UsableSpillBytes returns how much the readouts' spills hold together at the moment when the first one is full. The
// readout with the largest records fills its spill first.
func (c *Config) UsableSpillBytes(readouts []Node) int64 {
	largest := 1.0
	for _, r := range readouts {
		largest = max(largest, c.RecordBytes(r))
	}
	return int64(float64(c.SpillBytes) * float64(c.EventBytes()) / largest)
}

// Synthetic reports whether the boards are the synthetic detector's.
func (c *Config) Synthetic() bool { return c.BoardProgram == nil }
