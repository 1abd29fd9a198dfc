package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/readout/feed/merge"
)

// The wall clock has been set forward since the run began, so by its start all marks look ten minutes old.
func TestStraysAreFreedAfterAStepOfTheClock(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.SetClock(-10 * time.Minute)
		time.Sleep(10 * time.Minute)
		d, id, began := p.drive(4, 2, 1<<16), uint64(0), time.Now()
		d.mark(0, 0)
		for stray := uint64(1 << 40); d.ring.Head() < 1<<16-200; stray++ {
			d.write(p.packet(stray, stray+1, 4, 5))
		}
		for ; id < 40; id++ {
			time.Sleep(tickPeriod)
			p.server.Heed(merge.Regard{Reached: true})
			d.write(p.packet(4*id, 4*id+4, 4, 5))
			d.mark(int64(time.Since(began)), 4*id+4)
		}
		p.wantWhole(4*(2+uint64(p.Depth()/2/tickPeriod)), 4*id)
	})
}
