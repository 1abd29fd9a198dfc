package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func TestAFeederThatReturnsJustAsItsFillEndsIsWelcomedOnceThatIsOpenAgain(t *testing.T) {
	withPiped(t, func(p *piped) {
		time.Sleep(time.Second) // so that the next process begins in the middle of the fill
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics})
		p.stopAt(1)
		p.runFor(merge.SilentPatience + time.Second)
		p.wantEnded(true)
		c := p.connect(hello2(0, 0, 0, 1))
		if p.runFor(time.Second); p.server.feed.Fills()[0].Fed() {
			t.Error("the feeder has been welcomed to a fill that has ended")
		}
		p.server.MayEndUnfed = func(ids.Fill) (bool, bool) { return false, false } // the ledger has ended the fill
		p.Reopen()
		p.runFor(time.Second)
		c.send(mark2(3, 0, 0), p.packet(0, 2, 4, 5), mark2(3, 10, 2))
		p.wantHead(2)
		p.wantWhole(0, 2)
	})
}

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
