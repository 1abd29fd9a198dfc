package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// laggingStep is the beam time between two events, and between two marks, in these tests.
const laggingStep = 100 * time.Millisecond

// sendEvent sends one board's fragment of an event, and the mark after it.
func (p *piped) sendEvent(from *feeder, board uint16, id uint64) {
	from.send(p.packet(id, id+1, board), mark2(3, int64(id+1)*int64(laggingStep), id+1))
}

// Board 5's feeder falls silent while the readout is hurried, and then goes on with a constant lag.
func TestAFeederWithAConstantLagIsWaitedForAgain(t *testing.T) {
	const events, hurriedUntil = 600, 30
	for lag, wholeFrom := range map[uint64]uint64{7: hurriedUntil, 20: 450} {
		t.Run(fmt.Sprint(time.Duration(lag)*laggingStep), func(t *testing.T) {
			withSpill(t, 1<<24, func(p *piped) {
				prompt, lagging := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0)), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
				for id := range uint64(events) {
					p.server.Heed(merge.Regard{Hurried: id < hurriedUntil, Reached: true})
					if id >= hurriedUntil {
						p.sendEvent(lagging, 5, id-lag)
						p.runFor(0)
					}
					p.sendEvent(prompt, 4, id)
					p.runFor(laggingStep)
					p.Release(ids.Of(ids.Range{End: min(id, wholeFrom)}))
				}
				if got := p.boardsIn(wholeFrom, events-lag); got != wholeEvents(int(events-lag-wholeFrom)) {
					t.Errorf("the events from %d on have the boards %v", wholeFrom, got)
				}
			})
		})
	}
}

func TestMaskedFeedersDoNotMakeAReadoutGoOnWithoutItsOnlyOther(t *testing.T) {
	const events, lag = 100, 40
	withPiped(t, func(p *piped) {
		p.server.MasksOf = func(ids.Fill) []model.MaskChange { return []model.MaskChange{{Boards: parcel.SetOf(4)}} }
		masked, lagging := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0)), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for id := range uint64(events + lag) {
			p.server.Heed(merge.Regard{Hurried: true, Reached: true})
			if p.sendEvent(masked, 4, id); id >= lag {
				p.sendEvent(lagging, 5, id-lag)
			}
			p.runFor(laggingStep)
		}
		if got := p.boardsIn(0, events); strings.Count(got, "5") != events {
			t.Errorf("the events have the boards %v", got)
		}
	})
}

func TestARingThatFillsWithEventsPastTheStopIsNoReasonToGoOnWithoutAFeeder(t *testing.T) {
	withPiped(t, func(p *piped) {
		prompt, lagging := p.drive(4, 1, 1<<16), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		p.stopAt(1)
		prompt.mark(0, 0)
		prompt.write(p.packet(0, 2, 4))
		prompt.mark(int64(time.Hour), 2)
		prompt.write(p.packet(2, 1000, 4))
		prompt.mark(int64(time.Hour)+1, 1000)
		p.runFor(5 * time.Second)
		lagging.send(p.packet(0, 2, 5), mark2(3, int64(time.Hour), 2))
		p.wantHead(2)
		p.wantWhole(0, 2)
	})
}
