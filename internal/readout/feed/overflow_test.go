package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

func (f *fed) wantGivenUp(want ids.Set) {
	f.Helper()
	var got ids.Set
	if refusal := f.Refusal(ids.Range{End: board.MaxID}); refusal.Answer == wire.GivenUp {
		got = refusal.Gone
	}
	if counted := f.metrics.Counter("dead_time_events").Value(); !slices.Equal(got, want) || counted < int64(want.Len()) {
		f.Fatalf("%v is given up and %d events are counted, want %v", got, counted, want)
	}
}

// No dispatcher names dead time here, as in a run that waits for the one before to drain.
func TestWhatCameAndFoundNoRoomIsDeadTime(t *testing.T) {
	const fit = 600 // events of two boards; as many again do not
	wholes := func(first, end uint64) (messages []byte) {
		for id := first; id < end; id++ {
			messages = append(messages, whole(id)...)
		}
		return append(messages, markAt(end, end)...)
	}
	for name, send := range map[string]func(p *piped){
		"version 1": func(p *piped) { p.connect(hello, markAt(0, 0), wholes(0, fit)).send(wholes(fit, 2*fit)) },
		"packets": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, fit, 4, 5), p.packet(fit, 2*fit, 4, 5), mark2(3, 10, 2*fit))
		},
		"first on a new connection": func(p *piped) {
			p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, fit, 4, 5), mark2(3, 5, fit))
			p.connect(hello2(0, 0, 0, 1), p.packet(0, 2*fit, 4, 5), mark2(3, 10, 2*fit))
		},
		"of one feeder of two": func(p *piped) {
			p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2*fit, 4), mark2(3, 10, 2*fit))
			p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0), p.packet(0, fit/4, 5), p.packet(fit, 2*fit, 5), mark2(3, 10, 2*fit))
		},
	} {
		for _, outvoted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				withPiped(t, func(p *piped) {
					p.server.Heed(merge.Regard{Outvoted: outvoted})
					send(p)
					p.runFor(time.Second)
					p.wantHead(2 * fit)
					if outvoted {
						p.wantGivenUp(nil)
					} else {
						p.wantGivenUp(ids.Of(ids.Range{First: fit, End: 2 * fit}))
					}
				})
			})
		}
	}
}

func TestARingsOverflowIsDeadTimeOnlyIfTheSiteCausedIt(t *testing.T) {
	skipped := ids.Of(ids.Range{First: 2, End: 4})
	for name, c := range map[string]struct {
		regard       merge.Regard
		fill         float64
		paused, back time.Duration
		meanwhile    *merge.Regard // is heeded in place of the pause
		want         ids.Set
	}{
		"nothing takes its events":   {regard: merge.Regard{Reached: true}, fill: 0.9, want: skipped},
		"long after a pause":         {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second, back: 2 * time.Second, want: skipped},
		"in a pause":                 {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second},
		"just after a pause":         {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second, back: time.Second / 2},
		"in a change of dispatcher":  {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second / 5, meanwhile: &merge.Regard{}, want: skipped},
		"hurried for a moment":       {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second / 5, meanwhile: &merge.Regard{Reached: true, Hurried: true}, back: time.Second / 2, want: skipped},
		"just after a cut":           {regard: merge.Regard{Reached: true}, fill: 0.9, paused: time.Second, meanwhile: &merge.Regard{}, back: time.Second / 2},
		"cut off":                    {fill: 0.9},
		"skipped":                    {regard: merge.Regard{Reached: true, Hurried: true}, fill: 0.9},
		"its driver skips with room": {regard: merge.Regard{Reached: true}, fill: 0.1},
	} {
		// Board 5 has the ring that overflows. Board 4 shares it, or has a ring with room.
		for _, boards := range [][]uint16{{4, 5}, {5}} {
			t.Run(fmt.Sprint(name, boards), func(t *testing.T) {
				withPiped(t, func(p *piped) {
					d := p.drive(boards[0], uint16(len(boards)), 1<<16)
					d.mark(0, 0)
					if len(boards) == 1 {
						other := p.drive(4, 1, 1<<16)
						other.write(p.packet(0, 5, 4))
						other.mark(0, 0)
						other.mark(5, 2)
						other.mark(10, 5)
					}
					d.write(p.packet(0, 1, boards...), p.sized(1, int(c.fill*(1<<16))))
					d.mark(5, 2)
					heedFor := func(d time.Duration, regard *merge.Regard) {
						for range d / tickPeriod {
							if time.Sleep(tickPeriod); regard != nil {
								p.server.Heed(*regard)
							}
						}
					}
					heedFor(2*time.Second, &c.regard)
					heedFor(c.paused, c.meanwhile)
					heedFor(c.back, &c.regard)
					d.write(p.packet(4, 5, boards...))
					d.mark(10, 5)
					p.wantHead(5)
					p.wantGivenUp(c.want)
				})
			})
		}
	}
}

// The ring is empty when the readout is back, so it is the site that fills it.
func TestARingThatFillsOnlyAfterItsReadoutsReturnIsDeadTime(t *testing.T) {
	givenUp := func(paused time.Duration) (gone bool) {
		withPiped(t, func(p *piped) {
			heedFor := func(d time.Duration) {
				for range d / tickPeriod {
					time.Sleep(tickPeriod)
					p.server.Heed(merge.Regard{Reached: true})
				}
			}
			d := p.drive(4, 2, 1<<16)
			d.mark(0, 0)
			heedFor(2 * time.Second)
			time.Sleep(paused)
			heedFor(300 * time.Millisecond)
			d.write(p.packet(0, 1, 4, 5), p.sized(1, 9<<16/10))
			d.mark(5, 2)
			heedFor(200 * time.Millisecond)
			d.write(p.packet(4, 5, 4, 5))
			d.mark(10, 5)
			p.wantHead(5)
			gone = p.Refusal(ids.Range{End: board.MaxID}).Answer == wire.GivenUp
		})
		return gone
	}
	if !givenUp(0) {
		t.Fatal("the overflow is not dead time even with no pause")
	}
	if !givenUp(time.Second) {
		t.Error("an overload just after a readout's return is blamed on its boards")
	}
}

// Board 4's feeder is far ahead of board 5's, whose backlog is several times the readout's memory.
func TestPacketsThatWaitForALaneLeaveRoomForItsBacklog(t *testing.T) {
	const events, skipped, each = 8000, 7400, 100
	withPiped(t, func(p *piped) {
		ahead := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0))
		for id := uint64(skipped); id < events; id += each {
			ahead.send(p.packet(id, id+each, 4), mark2(3, int64(id+each), id+each))
		}
		behind := p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for id := uint64(0); id < events; id += each {
			behind.send(p.packet(id, id+each, 5), mark2(3, int64(id+each), id+each))
			p.runFor(tickPeriod)
			p.wantHead(id + each)
			want := ",5"
			if id >= skipped {
				want = ",45"
			}
			p.wantGivenUp(nil)
			p.want(id, id+each, strings.Repeat(want, each)[1:], 0)
			p.Release(ids.Of(ids.Range{End: id + each}))
		}
	})
}
