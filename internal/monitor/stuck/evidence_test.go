package stuck_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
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
}

func (r *rig) widen(nodes, sliceEvents int, period time.Duration) {
	r.farm, r.sliceEvents, r.period = make([]farmNode, nodes), sliceEvents, period
	r.restartFarm()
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
