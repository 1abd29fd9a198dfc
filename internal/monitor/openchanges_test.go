package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// These are also the counts of one burst, since a report adds up a run's blocks.
func TestOpenBugFurtherEntriesThroughoutABacklogThatArrivesAtOnceRaiseNothing(t *testing.T) {
	openbug.Expect(t, !raisesAtOnce(t, 60, 0, 6000, 6000, 0), "a change that only adds entries is missed in a backlog that drains within seconds")
}
