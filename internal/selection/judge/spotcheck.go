package judge

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
)

const (
	// spotOneIn is the share of the events that are sampled, by a hash of their IDs.
	spotOneIn = 16
	spotQueue = 8
)

// SpotChecker runs stage one on a small sample of the events that a builder parks unjudged. That decides nothing. It
// only shows the control room whether each line still passes events, which stage two would show hours later if it lags
// or is held.
type SpotChecker struct {
	sideWorker
	report func(Case, parcel.Outcome)
}

// NewSpotChecker returns a checker for a node with that many workers. It gives report each outcome of stage one.
func NewSpotChecker(host *engine.Host, workers int, report func(Case, parcel.Outcome)) *SpotChecker {
	return &SpotChecker{sideWorker{host: host, workers: workers, next: make(chan sideCase, spotQueue)}, report}
}

// Offer copies the event if it is in the sample and the checker has room. It never waits. Neither condition depends on
// what the event holds, so the sample is fair.
func (s *SpotChecker) Offer(c Case) {
	var id [8]byte
	if binary.LittleEndian.PutUint64(id[:], c.ID); xxh3.HashSeed(id[:], uint64(c.Fill))%spotOneIn != 0 || !s.hasRoom() {
		return
	}
	c.Data = bytes.Clone(c.Data)
	s.offer(sideCase{Case: c, report: func(o parcel.Outcome) { s.report(c, o) }})
}
