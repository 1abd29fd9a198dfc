package feed

import (
	"bytes"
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

// Board 4's feeder writes a ring and is masked. Board 5's feeder lags by more than that ring can bear, so the readout
// must go on without one of them once board 4 is unmasked. It has heard of the unmask all along.
func TestALaggingFeederIsWaitedForUntilAnUnmaskBegins(t *testing.T) {
	const events, unmaskAt, ringEvents = 120, 60, 20
	for _, c := range []struct {
		lag     uint64
		hurried bool
	}{{15, false}, {15, true}, {40, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withSpill(t, 1<<24, func(p *piped) {
				p.server.MasksOf = func(ids.Fill) []model.MaskChange {
					return []model.MaskChange{{Boards: parcel.SetOf(4)}, {FromID: unmaskAt}}
				}
				prompt, lagging := p.drive(4, 1, 1<<16), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
				prompt.mark(0, 0)
				for id := range uint64(events) {
					p.server.Heed(merge.Regard{Hurried: c.hurried, Reached: true})
					packet := p.sized(id, 1<<16/ringEvents)
					if room, _ := prompt.ring.Reserve(prompt.ring.Head(), len(packet)); room != nil {
						prompt.write(packet)
					}
					if prompt.mark(int64(id+1)*int64(laggingStep), id+1); id >= c.lag {
						p.sendEvent(lagging, 5, id-c.lag)
					}
					p.runFor(laggingStep)
				}
				p.wantHead(events)
				var withBoard5 int
				p.read(0, unmaskAt, func(id uint64, record []byte) {
					if bytes.HasSuffix(record, fragmentOf(id, 5)) {
						withBoard5++
					}
				})
				if dead := p.read(0, events, func(uint64, []byte) {}); withBoard5 != unmaskAt || len(dead) > 0 {
					t.Errorf("%d of the %d events before the unmask have board 5, and the events %v are dead time", withBoard5, unmaskAt, dead)
				}
			})
		})
	}
}

// Board 5's feeder hangs, so the operator masks it and unmasks board 4 in its place.
func TestAComingUnmaskIsNotHeldUpByAFeederThatIsToBeMasked(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.server.MasksOf = func(ids.Fill) []model.MaskChange {
			return []model.MaskChange{{Boards: parcel.SetOf(4)}, {FromID: 5, Boards: parcel.SetOf(5)}}
		}
		prompt := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0))
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for id := range uint64(15) {
			p.server.Heed(merge.Regard{Hurried: true, Reached: true})
			p.sendEvent(prompt, 4, id)
			p.runFor(laggingStep)
		}
		p.wantHead(15)
	})
}

func TestAFeedersOwnFullRingIsNoReasonToGoOnWithoutIt(t *testing.T) {
	withPiped(t, func(p *piped) {
		prompt, lagging := p.drive(4, 1, 1<<20), p.drive(5, 1, 1<<16)
		prompt.mark(0, 0)
		lagging.mark(0, 0)
		prompt.write(p.packet(0, 1000, 4))
		prompt.mark(2000, 1000)
		p.runFor(5 * time.Second)
		lagging.write(p.packet(0, 2, 5), p.packet(2, 1000, 5))
		lagging.mark(1000, 2)
		p.runFor(laggingStep)
		lagging.mark(2000, 1000)
		p.wantHead(1000)
		p.wantWhole(0, 1000)
	})
}

func TestAMaskedFeederThatIsSilentIsNotReportedAsStalled(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.server.MasksOf = func(ids.Fill) []model.MaskChange { return []model.MaskChange{{Boards: parcel.SetOf(4)}} }
		p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0))
		sound := p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for id := range uint64(40) { // the readout waits for the masked feeder for 30 s, and then goes on
			p.sendEvent(sound, 5, id)
			p.runFor(time.Second)
			if unmarked, unfed := p.metrics.Gauge("unmarked_s").Value(), p.metrics.Gauge("unfed_boards").Value(); unmarked >= 2 || unfed > 0 {
				t.Fatalf("after %d s, the readout reports %v s without marks and %v unfed boards", id, unmarked, unfed)
			}
		}
		p.wantHead(40)
	})
}
