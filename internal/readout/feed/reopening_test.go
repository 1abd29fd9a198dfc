package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestAFeederIsTakenBackAfterItHasSentEndWithNoStop(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect(hello, markAt(0, 0), whole(0), endAt(10, 1))
		p.runFor(time.Second)
		p.connect(hello2(0, 0, 0, 1))
		p.server.Resumable = func(ids.Fill) bool { return true } // the other readouts have gone on
		p.server.Resume = func(ids.Fill) bool { p.Reopen(); return true }
		if p.runFor(time.Second); p.server.feed.Fills()[0].Fed() {
			t.Error("a feeder that was told of the end gets no new welcome")
		}
		p.connect(hello, markAt(0, 0), whole(0), endAt(10, 1))
		p.wantEnded(true)
		p.connect(hello2(0, 0, 0, 1), p.packet(2, 3, 4, 5), mark2(3, 20, 3))
		p.wantHead(3)
		p.want(0, 3, "45,-,45", 0)
	})
}

// restartAtTheEnd ends the fill without a feeder, and then gives its buffer to a new process, which has yet to tick.
func (p *piped) restartAtTheEnd(barred *atomic.Bool) {
	time.Sleep(time.Second)
	p.End()
	p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, Barred: func(ids.Fill) bool { return barred.Load() }})
	p.stopAt(1)
}

func TestANewProcessGoesOnFromAHeadThatWasOpenedAgainBeforeItsFirstTick(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.restartAtTheEnd(new(atomic.Bool))
		p.Rewind(nil)
		p.runFor(time.Second)
		p.wantEnded(false)
		p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
		p.wantWhole(0, 2)
	})
}

func TestANewProcessWelcomesNoFeederToAnEndThatItHasYetToTakeBack(t *testing.T) {
	withPiped(t, func(p *piped) {
		var barred atomic.Bool
		barred.Store(true)
		p.restartAtTheEnd(&barred)
		c := p.connect(hello2(0, 0, 0, 1))
		if p.runFor(time.Second); p.server.feed.Fills()[0].Fed() {
			t.Error("the feeder has been welcomed to a fill that has ended")
		}
		p.Rewind(nil)
		barred.Store(false)
		p.runFor(time.Second)
		c.send(mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
		p.wantHead(2)
		p.wantWhole(0, 2)
	})
}

func TestAReadoutThatRestartsAfterTheStopWaitsUntilItsLastEventsAreBackOrReleased(t *testing.T) {
	for _, released := range []bool{false, true} {
		withPiped(t, func(p *piped) {
			files := disktest.New()
			restart := func() {
				must(t, p.Close())
				var err error
				p.Buffer, err = buffer.Open(buffer.Config{Disk: files, Fill: 3, Start: p.fill.Start, Block: p.fill.Block, Depth: 2 * time.Second, Metrics: p.metrics})
				must(t, err)
				p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics})
				p.stopAt(1)
			}
			events := [][]byte{mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, int64(time.Hour), 2)}
			restart()
			p.connect(hello2(0, 0, 0, 1)).send(events...)
			p.runFor(time.Second)
			p.wantEnded(true)
			restart()
			p.runFor(2 * merge.SilentPatience)
			if p.wantEnded(false); released {
				p.Release(ids.Of(ids.Range{End: 2}))
				p.runFor(time.Second)
				p.wantEnded(true)
				return
			}
			c := p.connect(hello2(0, 0, 0, 1))
			p.runFor(time.Second)
			p.wantEnded(false)
			c.send(events...)
			p.runFor(time.Second)
			p.wantWhole(0, 2)
		})
	}

}
