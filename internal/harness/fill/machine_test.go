package fill

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMemoryCheckCountsTheSimulatedCollisions(t *testing.T) {
	sc := scenario.Default()
	sc.Rate, sc.Detector.EventBytes = 10, 2_000_000 // 40 MB of buffers
	s := sitefile.Local(sc, t.TempDir())
	if err := checkMemory(s, s.Nodes, 16<<30); !errors.Is(err, ErrMemory) {
		t.Errorf("got %v", err)
	}
	if err := checkMemory(s, s.Nodes, 40<<30); err != nil {
		t.Error(err)
	}
}
