package feed

import (
	"testing"

	"valmont.example/kestrel/internal/readout/feed/merge"
)

// This is a limit of the design. Nothing can outvote a site's only readout, so the IDs that its counter has skipped are
// dead time for good. The feeder must be refused, which raises an alarm, and be taken again once it is past the jump.
func TestACorrectedCounterIsRefusedUntilItHasPassedItsJump(t *testing.T) {
	const jump = 1 << 20
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(jump, jump+1, 4, 5), mark2(3, 10, jump+1), mark2(3, 20, jump+1))
		p.runFor(2 * merge.DoubtPeriod)
		p.wantHead(jump + 1)
		p.connect(hello2(0, 0, 0, 1), append(p.packet(1, 3, 4, 5), mark2(3, 30, 3)...))
		p.runFor(2 * merge.DoubtPeriod)
		if p.wantHead(jump + 1); p.metrics.Counter("feeder_errors").Value() == 0 || p.metrics.Gauge("unmarked_s").Value() < merge.DoubtPeriod.Seconds() {
			t.Error("the loss is silent")
		}
		p.connect(hello2(0, 0, 0, 1), p.packet(jump+1, jump+3, 4, 5), mark2(3, 40, jump+3))
		p.wantHead(jump + 3)
		p.wantWhole(jump+1, jump+3)
	})
}
