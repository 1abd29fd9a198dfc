package feed

import (
	"testing"
	"time"
)

func TestAMarkWithTooLateATimeCostsOnlyItself(t *testing.T) {
	const wrongNs = 10 | 1<<32
	for name, send := range map[string]func(p *piped){
		"version 1": func(p *piped) {
			c := p.connect(hello, markAt(0, 0), whole(0), markAt(wrongNs, 1))
			p.runFor(2 * doubtPeriod)
			c.send(whole(1), markAt(20, 2))
		},
		"ring": func(p *piped) {
			d := p.drive(4, 2, 1<<16)
			d.write(p.packet(0, 1, 4, 5), p.packet(1, 2, 4, 5))
			d.mark(0, 0)
			d.mark(wrongNs, 1)
			d.mark(20, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				send(p)
				p.wantHead(2)
				p.want(0, 2, wholeEvents(2), 0)
				if wrong := p.metrics.Counter("wrong_marks").Value(); wrong != 1 {
					t.Errorf("%d wrong marks are counted", wrong)
				}
			})
		})
	}
}

func TestAMarkAheadOfTheClockIsTakenIfNothingContradictsIt(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 1, 4, 5), mark2(3, int64(time.Minute), 1))
		p.runFor(p.Depth()/2 + tickPeriod)
		p.wantHead(1)
	})
}
