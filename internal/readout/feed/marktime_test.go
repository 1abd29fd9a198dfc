package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/readout/feed/merge"
)

func TestAMarkWithTooLateATimeCostsOnlyItself(t *testing.T) {
	const wrongNs = 10 | 1<<32
	for name, send := range map[string]func(p *piped){
		"version 1": func(p *piped) {
			c := p.connect(hello, markAt(0, 0), whole(0), markAt(wrongNs, 1))
			p.runFor(2 * merge.DoubtPeriod)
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

func TestAMarkThatIsWrongInTimeAndIDCostsOnlyItself(t *testing.T) {
	const wrongNs, wrongID = 10 | 1<<32, 5000
	for name, send := range map[string]func(p *piped){
		"version 1": func(p *piped) {
			p.connect(hello, markAt(0, 0), whole(0), markAt(wrongNs, wrongID), whole(1), markAt(20, 2))
		},
		"version 2": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 1, 4, 5), mark2(3, wrongNs, wrongID), p.packet(1, 2, 4, 5), mark2(3, 20, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				send(p)
				p.wantHead(2)
				p.want(0, 2, wholeEvents(2), 0)
			})
		})
	}
}

func TestAWrongMarkBeforeABreakCostsOnlyItself(t *testing.T) {
	for version, of := range map[string]struct {
		hello []byte
		mark  func(beamNs, id uint64) []byte
		event func(p *piped, id uint64) []byte
	}{
		"1": {hello, markAt, func(_ *piped, id uint64) []byte { return whole(id) }},
		"2": {hello2(0, 0, 0, 1), func(ns, id uint64) []byte { return mark2(3, int64(ns), id) }, func(p *piped, id uint64) []byte { return p.packet(id, id+1, 4, 5) }},
	} {
		for name, wrong := range map[string][2]uint64{"time": {10 | 1<<32, 1}, "ID": {10, 5000}, "both": {10 | 1<<32, 5000}} {
			t.Run(version+" "+name, func(t *testing.T) {
				withPiped(t, func(p *piped) {
					must(t, p.connect(of.hello, of.mark(0, 0), of.event(p, 0), of.mark(wrong[0], wrong[1])).conn.Close())
					p.wantHead(1) // its feeder may never be back
					p.runFor(p.Depth())
					p.connect(of.hello, of.event(p, 1), of.mark(20, 2))
					p.wantHead(2)
					p.want(0, 2, wholeEvents(2), 0)
				})
			})
		}
	}
}

func TestAWrongMarkThatTrailsItsEventsMovesNoBoundary(t *testing.T) {
	const events, bytes = 2 * perBlock, 64
	withMemory(t, 1<<20, func(p *piped) {
		time.Sleep(2 * p.fill.Block)
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.heavy(0, 90, 4, bytes), mark2(3, nsOf(10), 5010), p.heavy(90, events, 4, bytes),
			mark2(3, nsOf(perBlock), perBlock), mark2(3, nsOf(events), events))
		p.wantRecords(events, bytes, 4)
	})
}
