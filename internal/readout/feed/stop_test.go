package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func (f *fed) forceStop(block uint64) {
	f.fill.Forced = true
	f.stopAt(block)
}

func (f *fed) wantEnded(want bool) {
	f.Helper()
	if head, _ := f.Head(); head.Ended != want {
		f.Errorf("the head is %+v", head)
	}
}

func TestAStopWaitsForAFeederThatIsAway(t *testing.T) {
	for _, connected := range []bool{false, true} {
		withPiped(t, func(p *piped) {
			c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 1, 4, 5), mark2(3, 10, 1))
			if !connected {
				must(t, c.conn.Close())
			}
			p.stopAt(1)
			p.runFor(10 * merge.SilentPatience)
			p.wantEnded(false)
			p.connect(hello2(0, 0, 0, 1), p.packet(1, 2, 4, 5), mark2(3, int64(time.Hour), 2))
			p.wantHead(2)
			p.wantEnded(true)
			if got := p.boardsIn(0, 2); got != wholeEvents(2) {
				t.Errorf("the events have the boards %v", got)
			}
		})
	}
}

func TestAForcedStopEndsAtTheNextBoundary(t *testing.T) {
	withPiped(t, func(p *piped) {
		c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 1, 4, 5), mark2(3, 10, 1))
		p.forceStop(500)
		p.runFor(time.Second)
		p.wantEnded(false)
		c.send(mark2(3, int64(time.Hour), 1))
		p.runFor(time.Second)
		p.wantEnded(true)
	})
}

func TestAStopEndsAFillThatNoFeederHasJoined(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.stopAt(1)
		p.runFor(merge.AbsentPatience / 2)
		p.wantEnded(false)
		p.runFor(merge.SilentPatience)
		p.wantEnded(true)
	})
}

// A readout that was paused hears of the stop while its feeder's marks still wait in the socket.
func TestAForcedStopLetsASoundFeederReachTheStop(t *testing.T) {
	for _, pausedBlocks := range []uint64{0, 3, 20} {
		withPiped(t, func(p *piped) {
			c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0))
			stop := pausedBlocks + 2
			p.forceStop(stop)
			for id := range stop + 1 {
				c.send(p.packet(id, id+1, 4, 5), mark2(3, int64(id+1)*int64(time.Hour), id+1))
			}
			p.wantHead(stop)
			p.wantEnded(true)
		})
	}
}

// The spare's process is older than the fill, but the fill's feeder is at the machine that had the place before.
func TestASpareThatStoodByWaitsForItsFeederAtAStop(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics})
		p.server.MayEndUnfed = func(ids.Fill) (bool, bool) { return false, true } // the other readouts have reached the stop
		time.Sleep(time.Second)
		p.stopAt(1)
		p.runFor(2 * merge.SilentPatience)
		p.wantEnded(false)
		if p.metrics.Gauge("unmarked_s").Value() < merge.SilentPatience.Seconds() {
			t.Error("nothing tells the alarms that the stop waits for this readout's feeder")
		}
	})
}

func TestAStopWaitsForTheFirstFeederWhileOtherReadoutsEventsDo(t *testing.T) {
	for name, end := range map[string]func(*piped){
		"the feeder comes": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, int64(time.Hour), 2))
			p.wantHead(2)
		},
		"the events wait no longer": func(p *piped) { p.server.Heed(merge.Regard{Reached: true}) },
		"the stop is forced":        func(p *piped) { p.forceStop(1) },
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				p.stopAt(1)
				p.server.Heed(merge.Regard{Awaited: true, Reached: true})
				p.runFor(2 * merge.SilentPatience)
				p.wantEnded(false)
				end(p)
				p.runFor(merge.AbsentPatience + time.Second)
				p.wantEnded(true)
			})
		})
	}
}
