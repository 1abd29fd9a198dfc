package feed

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func TestEventsAreTakenOnceACounterThatJumpedAheadIsCorrected(t *testing.T) {
	const jump = 1 << 20
	var taken bool
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(jump, jump+1, 4, 5), mark2(3, 10, jump+1), mark2(3, 20, jump+1))
		p.runFor(2 * merge.DoubtPeriod)
		p.wantHead(jump + 1)
		p.connect(hello2(0, 0, 0, 1), append(p.packet(1, 3, 4, 5), mark2(3, 30, 3)...))
		p.runFor(2 * merge.DoubtPeriod)
		taken = p.boardsIn(1, 3) == wholeEvents(2)
	})
	openbug.Expect(t, !taken, "nothing is taken until the counter has passed its wrong value")
}
