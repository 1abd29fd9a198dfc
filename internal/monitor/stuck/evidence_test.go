package stuck_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/stuck"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func (r *rig) wantNeverGood(blocks ids.Range) {
	r.Helper()
	if r.everGood.Overlaps(blocks) {
		r.Errorf("readers were shown %v as good, which must leave out %v; the flags are %+v", r.everGood, blocks, r.flags)
	}
}

func (r *rig) wantAllGood() {
	r.Helper()
	if len(r.flags.Bad)+len(r.flags.Unwatched) > 0 {
		r.Errorf("the boards were live, and the flags are %+v", r.flags)
	}
}

// shapes are ways in which a farm gets the beam.
var shapes = map[string]func(r *rig){
	"two nodes":                func(*rig) {},
	"ten events a second":      func(r *rig) { r.widen(64, 1, 100*time.Millisecond) },
	"a wide farm":              func(r *rig) { r.widen(200, 8, tick) },
	"two steps":                func(r *rig) { r.unfetched = parcel.SetOf(2, 3) },
	"two steps on a wide farm": func(r *rig) { r.widen(200, 8, tick); r.unfetched = parcel.SetOf(2, 3) },
	"trains":                   func(r *rig) { r.trains(second) },
	"trains in two steps":      func(r *rig) { r.trains(400 * time.Millisecond); r.unfetched = parcel.SetOf(2, 3) },
}

func (r *rig) widen(nodes, sliceEvents int, period time.Duration) {
	r.farm, r.sliceEvents, r.period = make([]farmNode, nodes), sliceEvents, period
	r.restartFarm()
}

// trains has the beam come as 50 events within 13 ms of each period, away from any round time.
func (r *rig) trains(period time.Duration) {
	r.widen(3, 50, period)
	r.phase = 13 * tick
}

func TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, second, 1, 1, 1, 1)
			shape(r)
			r.sticks(2, 15*second, 19*second)
			if r.until(30 * second); !r.everGood.Covers(ids.Range{First: 21, End: 27}) {
				t.Errorf("after 30 s the good blocks are %v", r.everGood)
			}
			r.ends(30 * second)
			r.wantBad(2, ids.Range{First: 15, End: 19}, 1)
		})
	}
}

func TestFaultsOfTheSiteSpoilNoBlockOfLiveBoards(t *testing.T) {
	for name, shape := range shapes {
		for _, block := range []time.Duration{second / 5, second, 20 * second} {
			t.Run(fmt.Sprint(name, ", blocks of ", block), func(t *testing.T) {
				r := newRig(t, block, 1, 0.9, 0.5, 0.2)
				shape(r)
				for at := 7 * second; at < 40*second; at += 7*second + 3*tick {
					r.until(at)
					kept := slices.Clone(r.farm)
					if r.restartFarm(); block > 3*second { // a block's samples are lost if the leader and all nodes die before it is read
						for node := 0; node < len(kept); node += 2 {
							r.farm[node] = kept[node]
						}
					}
					r.until(at + 3*second)
					r.elect()
				}
				r.ends(40 * second)
				r.wantAllGood()
			})
		}
	}
}

func TestABlockInWhichABusyBoardNeverChangedIsNotGoodInTheThinnestBeam(t *testing.T) {
	r := newRig(t, 4*second, 1, 1, 1, 1)
	r.widen(8, 1, 4*second)
	r.sticks(2, 20*second, 68*second) // which is too few events to call it stuck
	r.ends(100 * second)
	if r.wantNeverGood(ids.Range{First: 6, End: 17}); !r.everGood.Covers(ids.Range{First: 18, End: 25}) {
		t.Errorf("the good blocks are %v", r.everGood)
	}
}

func (r *rig) idleUntil(end time.Duration) {
	r.farm[0].idle, r.farm[1].idle = true, true
	r.until(end)
	r.farm[0].idle, r.farm[1].idle = false, false
}

func TestABacklogThatIsBuiltAtOnceIsSampledLikeLiveBeam(t *testing.T) {
	for _, unfetched := range []parcel.Set{"", parcel.SetOf(2)} {
		r := newRig(t, second, 1, 1, 1, 1)
		r.sticks(2, 12*second, 16*second)
		r.until(10 * second)
		r.unbuilt, r.unfetched = []time.Duration{10 * second}, unfetched
		r.idleUntil(20 * second)
		r.buildBacklog(ids.Range{First: 10, End: 20})
		r.unbuilt = nil
		r.ends(30 * second)
		r.wantBad(2, ids.Range{First: 12, End: 16}, 1)
	}
}

func TestBlocksThatGainTheirEventsAfterTheFillAreCheckedThen(t *testing.T) {
	revived := func(meanwhile func(r *rig)) *rig {
		r := newRig(t, second, 1, 1, 1, 1)
		r.sticks(2, 12*second, 16*second)
		r.until(10 * second)
		r.idleUntil(20 * second)
		r.ends(20 * second)
		r.until(200 * second)
		r.buildBacklog(ids.Range{First: 10, End: 20})
		meanwhile(r)
		r.gained = ids.Range{First: 10, End: 20}
		if r.until(r.beam + 15*second); !r.gained.Empty() {
			t.Fatal("the blocks are never read again")
		}
		return r
	}
	revived(func(r *rig) { r.gained = ids.Range{First: 10, End: 20} }).wantBad(2, ids.Range{First: 12, End: 16}, 1)
	revived(func(r *rig) {
		r.gained = ids.Range{First: 10, End: 20}
		r.until(r.beam + second/2)
		r.elect()
	}).wantBad(2, ids.Range{First: 12, End: 16}, 1)
	revived((*rig).restartFarm).wantNeverGood(ids.Range{First: 10, End: 20})
}

func TestSamplesThatAreLostWithinALongBlockLeaveItUnchecked(t *testing.T) {
	for _, lost := range [][2]time.Duration{{23 * second, 27 * second}, {20 * second, 23 * second}, {37 * second, 40 * second}, {38500 * time.Millisecond, 41500 * time.Millisecond}} {
		r := newRig(t, 20*second, 1, 1, 1, 1)
		r.until(lost[0])
		r.farm[0].cut, r.farm[1].cut = true, true
		r.until(lost[1])
		r.restartFarm()
		r.ends(80 * second)
		if r.wantNeverGood(ids.One(1)); !r.everGood.Has(3) {
			t.Errorf("the good blocks are %v", r.everGood)
		}
	}
}

func TestAGapInTheBeamIsNoLossOfSamples(t *testing.T) {
	r := newRig(t, 20*second, 1, 1, 1, 1)
	r.until(23 * second)
	r.idleUntil(75 * second)
	r.until(85 * second)
	r.idleUntil(100 * second)
	r.ends(100 * second)
	r.wantAllGood()
}

func TestABoardThatNoSampleHasLeavesItsBlocksUnchecked(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(10 * second)
	r.unfetched, r.noLandmarks = parcel.SetOf(3), true
	r.until(20 * second)
	r.unfetched = ""
	r.ends(30 * second)
	r.wantNeverGood(ids.Range{First: 10, End: 20})
}

func TestBoardsThatAreDeadFromTheStartAreNeverGoodHoweverMany(t *testing.T) {
	for _, dead := range []int{1, 6, 9, 12} {
		for _, until := range []time.Duration{second, 5 * second, 45 * second, time.Hour} {
			t.Run(fmt.Sprint(dead, " boards until ", until), func(t *testing.T) {
				r := newRig(t, second, append(slices.Repeat([]float64{1}, 11), 0.01)...)
				r.ratesLost, r.faulty = true, func(board int, at time.Duration) bool { return board < dead && at < until }
				r.ends(60 * second)
				end := uint64(min(until, 60*second) / second)
				if r.wantNeverGood(ids.Range{End: end}); end < 60 && !r.everGood.Covers(ids.Range{First: end + 3, End: 60}) {
					t.Errorf("the good blocks are %v", r.everGood)
				}
			})
		}
	}
}

func TestQuietBoardsAreSoonSeenLiveInAFirstFill(t *testing.T) {
	r := newRig(t, second, 1, 1, 0.001, 0.001, 0.001, 0.001, 0.001)
	r.ratesLost, r.sliceEvents = true, 25 // which is 2,000 events a second
	if r.until(8 * second); !r.everGood.Covers(ids.Range{End: 5}) {
		t.Errorf("after 8 s the good blocks are %v", r.everGood)
	}
	r.elect()
	r.ends(30 * second)
	r.wantAllGood()
}

func TestASparseBoardThatSticksInABacklogIsFoundAsInLiveBeam(t *testing.T) {
	r := newRig(t, second, 1, 1, 0.05, 1)
	r.sliceEvents = 12 // which is about 1,000 events a second
	r.sticks(2, 32*second, 38*second)
	r.until(30 * second)
	r.unbuilt = []time.Duration{30 * second}
	r.idleUntil(50 * second)
	r.restartFarm()
	r.buildBacklog(ids.Range{First: 30, End: 50})
	r.unbuilt = nil
	r.ends(60 * second)
	r.wantBad(2, ids.Range{First: 32, End: 38}, 2)
}

// unwatchedWith checks 20 blocks of two busy boards and 1,000 events each, and returns those that stay unchecked. Each step has
// one record of 20 changes, which is altered in some blocks. The record is left out if it then has no samples.
func unwatchedWith(altered ids.Range, alter func(*nodeapi.BoardSamples)) ids.Set {
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Farm}}
	state := model.FillToCheck{Fill: 1, Boards: 2, Block: second, Built: 20, Last: true, Events: map[uint64]model.BlockEvents{}}
	for step := range uint64(40) {
		events := ids.Range{First: step / 2 * 1000, End: (step/2 + 1) * 1000}
		state.Events[step/2] = model.BlockEvents{Range: events, Built: ids.Of(events)}
		r := nodeapi.BoardSamples{
			Fill: 1, Block: step / 2, Step: int64(step), Since: step / 2, SinceStep: int64(step), Samples: 20, IDs: ids.Range{First: 500 * step, End: 500 * (step + 1)},
		}
		if altered.Has(r.Block) {
			alter(&r)
		}
		if r.Samples > 0 {
			beat.Samples.Records = append(beat.Samples.Records, r)
		}
	}
	c, usual := stuck.NewChecker(second), make([]stuck.Board, 2)
	usual[0].Add(2000, 2000)
	usual[1].Add(2000, 2000)
	for now := time.Unix(100, 0); ; now = now.Add(second / 2) {
		c.Hear(&beat, now)
		for _, found := range c.Check([]model.FillToCheck{state}, []string{"farm-0"}, func() []stuck.Board { return usual }, now) {
			if found.Finished {
				return found.Unwatched
			}
		}
	}
}

func TestSamplesVouchOnlyForTheBoardsThatTheyCompare(t *testing.T) {
	long, short := ids.Range{First: 10, End: 14}, ids.One(10)
	older := func(r *nodeapi.BoardSamples) { r.IDs, r.Samples = ids.Range{}, 1-r.Step%2 } // as site version 3 samples a backlog
	standing := func(r *nodeapi.BoardSamples) { older(r); r.Unchanged = telemetry.Tally{1, 1} }
	for name, c := range map[string]struct {
		blocks    ids.Range
		alter     func(*nodeapi.BoardSamples)
		unchecked bool
	}{
		"a board is never compared":           {long, func(r *nodeapi.BoardSamples) { r.Unseen = telemetry.Tally{1, 20} }, true},
		"it makes the events incomplete":      {long, func(r *nodeapi.BoardSamples) { r.Unseen, r.Absent = telemetry.Tally{1, 20}, parcel.SetOf(1) }, false},
		"few samples, which change":           {long, older, false},
		"few samples, which do not":           {long, standing, true},
		"the same in a single block":          {short, standing, true},
		"changes since three seconds earlier": {long, func(r *nodeapi.BoardSamples) { older(r); r.Since, r.SinceStep = r.Block-3, r.Step-6 }, true},
	} {
		if got := unwatchedWith(c.blocks, c.alter); c.unchecked != got.Covers(c.blocks) || got.Len() > c.blocks.Len()+2 || !c.unchecked && len(got) > 0 {
			t.Errorf("%s in blocks %v, and %v stay unchecked", name, c.blocks, got)
		}
	}
}

func TestLostSamplesAddUpAcrossTheGapsBetweenTrains(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.trains(2 * second)
	r.until(10 * second)
	r.leader = nil
	r.until(20 * second)
	r.restartFarm()
	r.elect()
	r.ends(40 * second)
	r.wantNeverGood(ids.Range{First: 10, End: 20})
}

// The board misses 200 hits, of which the samples would have had 8.
func TestASparseBoardIsJudgedByMoreThanTheSamples(t *testing.T) {
	r := newRig(t, second, 1, 1, 0.05, 1)
	r.widen(1, 25, tick)
	r.sticks(2, 20*second, 24*second)
	r.ends(40 * second)
	r.wantBad(2, ids.Range{First: 20, End: 24}, 1)
}

func TestChanceMakesNoSearchedBoardStuck(t *testing.T) {
	r := newRig(t, second, slices.Repeat([]float64{0.002, 0.01, 0.05, 0.2, 0.5}, 8)...)
	r.sliceEvents = 12
	for at := 20 * second; at < 120*second; at += 20 * second {
		if r.until(at); !r.everGood.Covers(ids.Range{End: uint64(at/second) - 10}) {
			t.Errorf("after %v the good blocks are %v", at, r.everGood)
		}
		r.elect()
	}
	r.ends(120 * second)
	r.wantAllGood()
}
