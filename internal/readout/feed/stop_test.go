package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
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
		time.Sleep(time.Second)
		p.stopAt(1)
		p.runFor(2 * merge.SilentPatience)
		p.wantEnded(false)
		if p.metrics.Gauge("unmarked_s").Value() < merge.SilentPatience.Seconds() {
			t.Error("nothing tells the alarms that the stop waits for this readout's feeder")
		}
	})
}

func TestAStopWaitsForTheFirstFeederUntilItIsOrderedNotTo(t *testing.T) {
	for name, end := range map[string]func(*piped){
		"the feeder comes": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, int64(time.Hour), 2))
			p.wantHead(2)
		},
		"the site has ended the fill": func(p *piped) { p.fill.Abandoned = true; p.stopAt(1) },
		"the stop is forced":          func(p *piped) { p.forceStop(1) },
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				p.stopAt(1)
				p.server.Heed(merge.Regard{Reached: true})
				p.runFor(2 * merge.SilentPatience)
				p.wantEnded(false)
				end(p)
				p.runFor(merge.AbsentPatience + time.Second)
				p.wantEnded(true)
			})
		})
	}
}

func TestAStopWaitsForAReadoutsSecondFeeder(t *testing.T) {
	for _, hadJoined := range []bool{false, true} {
		withPiped(t, func(p *piped) {
			if p.stopAt(1); hadJoined {
				p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
			}
			p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4), mark2(3, int64(time.Hour), 2))
			p.runFor(3 * merge.SilentPatience)
			p.wantEnded(false)
			p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 5), mark2(3, int64(time.Hour), 2))
			p.wantEnded(true)
			p.wantWhole(0, 2)
		})
	}
}

func TestAMaskOrAForcedStopEndsTheWaitForAReadoutsSecondFeeder(t *testing.T) {
	wait := map[string]time.Duration{"a forced stop": merge.SilentPatience, "a mask from an ID past the stop": time.Second}
	for name, end := range map[string]func(*piped){
		"a forced stop": func(p *piped) { p.forceStop(1) },
		"a mask from an ID past the stop": func(p *piped) {
			p.server.MasksOf = func(ids.Fill) []model.MaskChange { return []model.MaskChange{{Boards: parcel.SetOf(5), FromID: 1000}} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				p.stopAt(1)
				p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4), mark2(3, int64(time.Hour), 2))
				p.runFor(merge.SilentPatience / 2)
				end(p)
				p.runFor(wait[name])
				p.wantEnded(true)
				p.wantHead(2)
			})
		})
	}
}

// The readout has no spill, and the backlog is larger than its memory.
func TestAfterTheBeamABacklogWaitsForRoom(t *testing.T) {
	withPiped(t, func(p *piped) {
		const events, each = 2000, 10
		p.stopAt(1)
		time.Sleep(time.Hour + time.Minute)
		c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0))
		go func() {
			for id := uint64(0); id < events; id += each {
				c.send(p.packet(id, id+each, 4, 5), mark2(3, int64(id+each)*1000, id+each))
			}
		}()
		for built := uint64(0); built < events; {
			p.runFor(time.Second)
			head := p.Newest().NextID
			if dead := p.metrics.Counter("dead_time_events").Value(); dead > 0 || head == built || head == events && built == 0 || !p.Paced() {
				t.Fatalf("with %d events built and %d taken, %d are dead time, and the memory is no pressure: %v", built, head, dead, p.Paced())
			}
			p.wantWhole(built, head)
			p.Release(ids.Of(ids.Range{End: head}))
			built = head
		}
	})
}
