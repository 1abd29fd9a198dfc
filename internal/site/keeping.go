package site

import "time"

// Keeping says how safely the stores keep events, and how much of their room they hold back.
type Keeping struct {
	// ArchiveCopies is the number of racks that hold each block's saved events and decisions, if the site has that many.
	ArchiveCopies int
	// ProtectedReserve is how long the buffer must still be able to park the protected streams when prescales begin.
	ProtectedReserve time.Duration
	// ScrubPeriod is the time in which each store reads back everything that it holds.
	ScrubPeriod time.Duration
}

// These apply to a site that does not state its own Keeping.
const (
	DefaultArchiveCopies    = 3
	DefaultProtectedReserve = 2 * time.Hour
	DefaultScrubPeriod      = 30 * 24 * time.Hour
)
