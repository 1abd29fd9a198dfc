package collision

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugARunsScenarioDoesNotNoticeAReplacedSignalFile(t *testing.T) {
	played, other := withSignals(t, []float64{1}), withSignals(t, []float64{1, 1})
	mustBuild(t, played, 0, 1)
	if err := os.Rename(other.Signal[0], played.Signal[0]); err != nil {
		t.Fatal(err)
	}
	_, err := NewLibrary(played, 0, 1)
	openbug.Expect(t, err == nil, "boards that restart, and the audit, take another signal file for the one that the run played")
}
