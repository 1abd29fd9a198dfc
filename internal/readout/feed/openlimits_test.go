package feed

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func TestAnEventOverEightMiBIsKeptIfTheReadoutHasRoom(t *testing.T) {
	givenUp := func(bytes int) (lost bool) {
		withPiped(t, func(p *piped) {
			d := p.drive(4, 2, 32<<20)
			d.mark(0, 0)
			d.write(p.sized(0, 40, bytes, 40))
			d.mark(5, 3)
			p.runFor(2 * merge.DoubtPeriod)
			p.wantHead(3)
			lost = p.Refusal(ids.One(1)).Answer == wire.GivenUp
		})
		return lost
	}
	if givenUp(8 << 20) {
		t.Fatal("the readout has no room for an event of 8 MiB")
	}
	openbug.Limit(t, givenUp(8<<20+8), "an event over 8 MiB is dead time")
}

func TestALoneReadoutTakesEventsAgainOnceItsCounterIsCorrected(t *testing.T) {
	const jump = 1 << 20
	var refused bool
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(jump, jump+1, 4, 5), mark2(3, 10, jump+1), mark2(3, 20, jump+1))
		p.runFor(2 * merge.DoubtPeriod)
		before := p.metrics.Counter("feeder_errors").Value()
		p.connect(hello2(0, 0, 0, 1), append(p.packet(1, 3, 4, 5), mark2(3, 30, 3)...))
		p.runFor(2 * merge.DoubtPeriod)
		refused = p.metrics.Counter("feeder_errors").Value() > before
	})
	openbug.Limit(t, refused, "a lone readout's corrected counter is refused")
}
