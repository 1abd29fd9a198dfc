package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
)

// The cards kept two events, and then held the trigger for 3 s. Their new feeder sends just what it would if the beam had
// had a gap after those events, so a fix needs a further word from the feeder.
func TestOpenBugAnOutageIsHiddenByAFewKeptEvents(t *testing.T) {
	const backNs = int64(3 * time.Second)
	noted := make(chan uint64, 10)
	withPiped(t, func(p *piped) {
		p.server.NoteOutage = func(_ ids.Fill, block uint64, _ bool) { noted <- block }
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
		p.runFor(time.Duration(backNs))
		p.connect(hello2(0, 0, 0, 1), board.Encode(board.KindJoined, board.Mark{BeamNs: backNs, Fill: 3}), p.packet(2, 4, 4, 5), mark2(3, backNs, 4))
		p.runFor(time.Second)
	})
	openbug.Expect(t, len(noted) == 0, "U2: a good block hides an outage of all feeders if their cards kept a few events")
}
