package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestALaggingFeederIsWaitedForWhileTheSpillHasRoom(t *testing.T) {
	var boards string
	withSpill(t, 1<<24, func(p *piped) {
		prompt, lagging := p.drive(4, 1, 1<<16), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		prompt.mark(0, 0)
		prompt.write(p.packet(0, 1000, 4))
		prompt.mark(10, 1000)
		p.runFor(5 * time.Second)
		lagging.send(p.packet(0, 1000, 5), mark2(3, 10, 1000))
		p.wantHead(1000)
		boards = p.boardsIn(0, 1)
	})
	openbug.Expect(t, boards == "4", "a feeder that lags by more than its neighbour's ring can bear loses its fragments")
}
