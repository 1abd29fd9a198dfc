package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugAGapInTheBeamResetsTheBuffersPrescales(t *testing.T) {
	pl := busyLargeSite()
	pl.buffer = buffer{bytes: 1e9, fill: 0.85, known: true, level: 3}
	pl.steerBuffer(pl.timing.Buffer+time.Second, 0)
	openbug.Expect(t, pl.buffer.level == 0, "after a gap in the beam, a buffer that is nearly full has no prescales")
}
