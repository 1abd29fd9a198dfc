package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugReplacedStorageCannotBeTrustedWhileNoMoverRuns(t *testing.T) {
	m := withMovers(newRig(t, 1))
	trusted, err := m.TrustDestinations("op", m.clock, tapeURL)
	m.must(err)
	openbug.Expect(t, len(trusted) == 0, "an operator's word that storage was replaced counts only once a mover has seen it")
}
