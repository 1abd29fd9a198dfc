package feed

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func wholeEvents(events int) string { return strings.Repeat(",45", events)[1:] }

func TestWhatIsSentAgainIsTakenOnceOnAnyLaneAndInAnyPackets(t *testing.T) {
	for name, resend := range map[string]func(p *piped) (first, second []byte){
		"on the other lane": func(p *piped) (_, _ []byte) {
			return p.packet(2, 4, 4, 5), append(p.packet(0, 2, 4, 5), p.packet(4, 6, 4, 5)...)
		},
		"cut otherwise": func(p *piped) (_, _ []byte) { return p.packet(0, 5, 4, 5), p.packet(5, 6, 4, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			withPiped(t, func(p *piped) {
				p.connect(hello2(0, 0, 1, 2), mark2(3, 0, 0)) // it loses its share
				p.connect(hello2(0, 0, 0, 2), mark2(3, 0, 0), p.packet(0, 2, 4, 5), p.packet(4, 6, 4, 5), mark2(3, 10, 6))
				first, second := p.connect(hello2(0, 0, 0, 2)), p.connect(hello2(0, 0, 1, 2))
				onFirst, onSecond := resend(p)
				second.send(onSecond, mark2(3, 10, 6))
				p.wantHead(0)
				first.send(onFirst, mark2(3, 10, 6))
				p.wantHead(6)
				p.want(0, 6, wholeEvents(6), 0)
				p.read(0, 6, func(id uint64, record []byte) {
					if len(record) != 2*len(fragmentOf(id, 4)) {
						t.Errorf("event %d has %d bytes", id, len(record))
					}
				})
			})
		})
	}
}

func TestAWrongMarkOnLanesCostsNothing(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 2), mark2(3, 0, 0))
		second := p.connect(hello2(0, 0, 1, 2), mark2(3, 0, 0))
		first := p.connect(hello2(0, 0, 0, 2), p.packet(0, 2, 4, 5), mark2(3, 10, 32770))
		second.send(mark2(3, 10, 32770), p.packet(2, 4, 4, 5), mark2(3, 20, 4))
		first.send(mark2(3, 20, 4))
		p.runFor(2 * merge.DoubtPeriod)
		p.wantHead(4)
		p.want(0, 4, wholeEvents(4), 0)
	})
}

func TestACounterThatRanAheadIsTakenAgainOnceItReachesTheHead(t *testing.T) {
	for version, of := range map[string]struct {
		hello []byte
		mark  func(beamNs, id uint64) []byte
		event func(f *fed, id uint64) []byte
	}{
		"1": {hello, markAt, func(_ *fed, id uint64) []byte { return whole(id) }},
		"2": {hello2(0, 0, 0, 1), func(ns, id uint64) []byte { return mark2(3, int64(ns), id) }, func(f *fed, id uint64) []byte { return f.packet(id, id+1, 4, 5) }},
	} {
		t.Run(version, func(t *testing.T) {
			f := startFed(t)
			c := f.dial(of.hello, of.mark(0, 0), of.event(f, 19), of.mark(500, 20), of.mark(600, 3))
			c.awaitRefusal(board.CodeOrder, "goes back")
			c = f.dial(of.hello, of.mark(600, 3), of.mark(1000, 8), of.mark(2000, 16), of.event(f, 20), of.mark(2600, 21))
			c.await(board.Status{NextBlock: 3, TakenNs: 2600, TakenID: 21})
			f.want(20, 21, "45", 0, 20, 20)
		})
	}
}

func TestAFeederWhoseCounterStandsStillCostsOnlyItsBoardsUntilItCatchesUp(t *testing.T) {
	withPiped(t, func(p *piped) {
		live := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4), mark2(3, 10, 2), p.packet(2, 4, 4), mark2(3, 20, 4))
		stuck := p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 5), mark2(3, 10, 2), mark2(3, 20, 2), mark2(3, 30, 2))
		p.server.Heed(merge.Regard{Hurried: true, Reached: true})
		p.runFor(p.Depth() / 2)
		if p.wantHead(4); p.metrics.Gauge("unfed_boards").Value() != 1 || p.metrics.Counter("feeder_mistakes").Value() != 1 {
			t.Error("the board is not named, or its feeder is not told")
		}
		stuck.send(mark2(3, 40, 2))
		live.send(p.packet(4, 6, 4), mark2(3, 40, 6))
		p.wantHead(6)
		stuck.send(p.packet(6, 8, 5), mark2(3, 50, 8))
		p.wantHead(6)
		live.send(p.packet(6, 8, 4), mark2(3, 50, 8))
		p.wantHead(8)
		p.want(0, 8, "45,45,4,4,4,4,45,45", 0)
	})
}

func TestABacklogWithOneMarkIsSpilledHoweverLarge(t *testing.T) {
	const events, each = 4000, 50 // about five times the memory
	for version, send := range map[string]func(p *piped){
		"1": func(p *piped) {
			c := p.connect(hello, markAt(0, 0))
			for id := range uint64(25 * events) {
				c.send(whole(id))
			}
			c.send(markAt(1e9, 25*events))
		},
		"2": func(p *piped) {
			c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0))
			for id := uint64(0); id < events; id += each {
				c.send(p.packet(id, id+each, 4, 5))
			}
			c.send(mark2(3, 1e9, events))
		},
	} {
		t.Run(version, func(t *testing.T) {
			withSpill(t, 64<<20, func(p *piped) {
				if version == "1" { // whose packets are larger
					p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 2 << 20, Metrics: p.metrics})
					p.stopAt(0)
				}
				send(p)
				p.runFor(2 * time.Second)
				p.wantGivenUp(nil)
				if head, _ := p.Head(); head.BeamNs != 1e9 || p.boardsIn(0, head.NextID) != wholeEvents(int(head.NextID)) {
					t.Errorf("the head is %+v, or not all of its events are whole", head)
				}
			})
		})
	}
}

func TestAFeederThatSendsABacklogWaitsForAnotherThatIsLater(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.runFor(15 * time.Second)
		p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4), mark2(3, 10, 2), p.packet(2, 802, 4))
		p.runFor(4 * time.Second)
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 5), mark2(3, 10, 2))
		p.wantHead(2)
		p.want(0, 2, wholeEvents(2), 0)
	})
}

func TestTheNewerOfTwoConnectionsThatWaitedForARunKeepsTheBoards(t *testing.T) {
	for range 20 {
		f := startFed(t)
		f.server.Take(nil, nil)
		older := f.dial(hello2(0, 0, 0, 1))
		for f.metrics.Counter("feeder_connections").Value() < 1 {
			time.Sleep(time.Millisecond)
		}
		newer := f.dial(hello2(0, 0, 0, 1))
		for f.metrics.Counter("feeder_connections").Value() < 2 {
			time.Sleep(time.Millisecond)
		}
		f.stopAt(0)
		newer.await(board.Status{})
		newer.send(mark2(3, 0, 0), f.packet(0, 2, 4, 5), mark2(3, 10, 2))
		newer.await(board.Status{NextBlock: 1, TakenNs: 10, TakenID: 2})
		older.awaitRefusal(board.CodeReplaced, "newer connection")
		f.Release(ids.Of(ids.Range{End: 2}))
	}
}

func TestARestartedReadoutWelcomesNobodyToARunUntilItMayTakeMarks(t *testing.T) {
	withPiped(t, func(p *piped) {
		var informed atomic.Bool
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, StopOf: func(ids.Fill, int64) (uint64, bool) { return 0, informed.Load() }})
		p.stopAt(0)
		p.connect(hello2(0, 0, 0, 1))
		fill := p.server.feed.Fills()[0]
		if p.runFor(time.Second); fill.Fed() {
			t.Error("a feeder was welcomed to a run that only the disk names")
		}
		informed.Store(true)
		if p.runFor(tickPeriod); !fill.Fed() {
			t.Error("the feeder was not welcomed")
		}
	})
}

func TestALaneThatIsBackFirstDoesNotMeetItsSiblingsOldMarks(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 2), mark2(3, 0, 0)) // it loses its share
		p.connect(hello2(0, 0, 1, 2), mark2(3, 0, 0), p.packet(2, 4, 4, 5), mark2(3, 10, 4))
		p.connect(hello2(0, 0, 0, 2), p.packet(2, 4, 4, 5), mark2(3, 10, 4))
		p.runFor(tickPeriod)
		p.connect(hello2(0, 0, 1, 2), p.packet(0, 2, 4, 5), mark2(3, 10, 4))
		p.wantHead(4)
		p.want(0, 4, wholeEvents(4), 0)
	})
}

func TestALaneThatIsBackAloneGoesOnWithItsSiblingsMarks(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect(hello2(0, 0, 0, 2), mark2(3, 0, 0))
		p.connect(hello2(0, 0, 1, 2), mark2(3, 0, 0), p.packet(2, 4, 4, 5), mark2(3, 10, 4))
		p.connect(hello2(0, 0, 0, 2), p.packet(0, 2, 4, 5), mark2(3, 10, 4))
		p.runFor(p.Depth() / 4)
		p.wantHead(4)
		p.want(0, 4, wholeEvents(4), 0)
	})
}
