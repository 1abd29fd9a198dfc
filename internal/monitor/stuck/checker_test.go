package stuck_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/stuck"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

const (
	tick      = 25 * time.Millisecond // each farm node builds one slice in it
	beatEvery = 10                    // ticks
	second    = time.Second
)

// rig is the real samplers of two farm nodes and the real checker, in made-up time, with a stand-in for the ledger.
type rig struct {
	*testing.T
	random *rand.Rand
	// occupancy is the share of events in which each board has a hit. In the others its payload is empty.
	occupancy []float64
	faulty    func(board int, at time.Duration) bool
	masked    parcel.Set
	ratesLost bool // with a leader whose monitor had not stored them

	unfetched   parcel.Set // in all events but the landmarks
	noLandmarks bool       // they too lack those boards
	// Each node builds one slice of so many events in each tick, or else the nodes take turns to build one in each period.
	sliceEvents int
	period      time.Duration
	phase       time.Duration // of that slice in its period

	beam    time.Duration
	spilled []time.Duration // slices that wait to be built
	spills  bool
	unbuilt []time.Duration // slices that no farm node gets
	dead    []string        // further farm nodes, which are never heard
	farm    []farmNode
	leader  *stuck.Checker // nil while control is down

	built  ids.Set
	gained ids.Range // the blocks that are to be read again
	state  model.FillToCheck
	flags  model.BoardFlags
	// everGood is the blocks that a reader could at any time have taken for good.
	everGood ids.Set
}

type farmNode struct {
	*tally.Contents
	pace *tally.Pace
	boot uint64
	kept uint64 // the number of records that it has sent and not dropped
	idle bool   // it is drained or paused, and builds nothing
	cut  bool   // from control
}

func newRig(t *testing.T, block time.Duration, occupancy ...float64) *rig {
	r := &rig{T: t, random: rand.New(rand.NewPCG(1, 2)), occupancy: occupancy, faulty: func(int, time.Duration) bool { return false }}
	r.state, r.flags.Checking = model.FillToCheck{Fill: 1, Boards: len(occupancy), Block: block}, true
	r.farm, r.sliceEvents = make([]farmNode, 2), 2
	r.restartFarm()
	r.elect()
	return r
}

func (r *rig) restartFarm() {
	for i := range r.farm {
		r.farm[i] = farmNode{Contents: new(tally.Contents), pace: new(tally.Pace), boot: r.farm[i].boot + 1}
	}
}

func (r *rig) elect() { r.leader = stuck.NewChecker(1750 * time.Millisecond) }

func (r *rig) sticks(board int, from, to time.Duration) {
	r.faulty = func(b int, at time.Duration) bool { return b == board && at >= from && at < to }
}

func (r *rig) now() time.Time { return time.Unix(1_800_000_000, 0).Add(r.beam) }

// idAt numbers the events, with one slice in each period or else two in each tick.
func (r *rig) idAt(at time.Duration) uint64 {
	if r.period > 0 {
		return uint64(r.sliceEvents * int((at+r.period-r.phase-1)/r.period))
	}
	return uint64(2 * r.sliceEvents * int(at/tick))
}

// build has a node build one slice, from the given place in a tick on.
func (r *rig) build(node int, at time.Duration, place, events int) {
	s := tally.Slice{First: r.idAt(at) + uint64(place), Boards: len(r.occupancy)}
	for n := range events {
		at := at + tick*time.Duration(place+n)/time.Duration(2*r.sliceEvents)
		for board, share := range r.occupancy {
			var payload []byte
			if r.random.Float64() < share && !r.faulty(board, at) {
				payload = binary.LittleEndian.AppendUint64(nil, r.random.Uint64())
			}
			if r.masked.Has(board) {
				s.Offsets = append(s.Offsets, event.Absent)
				continue
			}
			s.Offsets = append(s.Offsets, uint32(len(s.Data)))
			s.Data = event.AppendFragment(s.Data, uint16(board), 1, 0, int64(at), payload)
		}
	}
	s.Spacing = r.farm[node].pace.Spacing(1, s)
	landmarks := slices.Collect(s.Landmarks())
	for board := range r.unfetched.All() {
		for n := range events {
			if r.noLandmarks || !slices.Contains(landmarks, n) {
				s.Offsets[n*s.Boards+board] = event.Unfetched
			}
		}
	}
	r.built.Add(ids.Range{First: s.First, End: s.First + uint64(events)})
	r.farm[node].Sample(nil, r.now(), &parcel.Sheet{Fill: 1, Block: uint64(at / r.state.Block), Setting: parcel.Setting{Masked: r.masked}}, s)
}

func (r *rig) buildOwn(node int, at time.Duration) {
	r.build(node, at, node*r.sliceEvents, r.sliceEvents)
}

// buildBacklog builds some blocks at once, each as one slice.
func (r *rig) buildBacklog(blocks ids.Range) {
	for block := blocks.First; block < blocks.End; block++ {
		r.build(int(block)%len(r.farm), time.Duration(block)*r.state.Block, 0, int(r.idAt(r.state.Block)))
	}
}

func (r *rig) events(blocks ids.Range) map[uint64]model.BlockEvents {
	events := map[uint64]model.BlockEvents{}
	for block := blocks.First; block < blocks.End; block++ {
		span := ids.Range{First: r.idAt(time.Duration(block) * r.state.Block), End: r.idAt(time.Duration(block+1) * r.state.Block)}
		events[block] = model.BlockEvents{Range: span, Built: r.built.Within(span)}
	}
	return events
}

// until takes beam up to a beam time. Spilled slices are built in turn with live ones.
func (r *rig) until(end time.Duration) {
	for ; r.beam < end; r.beam += tick {
		for node := range r.farm {
			switch {
			case r.state.Last || r.farm[node].idle:
			case r.period > 0:
				if r.beam%r.period == r.phase && int(r.beam/r.period)%len(r.farm) == node {
					r.build(node, r.beam, 0, r.sliceEvents)
				}
			case r.spills:
				r.spilled = append(r.spilled, r.beam)
			case len(r.spilled) > 0 && r.beam/tick%2 == 0:
				r.buildOwn(node, r.spilled[0])
				r.spilled = r.spilled[1:]
			case len(r.spilled) == 0 || r.beam/tick%4 == 3:
				r.buildOwn(node, r.beam)
			}
		}
		if r.beam/tick%beatEvery == 0 {
			r.beat()
		}
	}
}

func (r *rig) beat() {
	for i := range r.farm {
		n := &r.farm[i]
		beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Farm, Index: i}, Boot: n.boot}
		if n.Amend(&beat, r.now()); r.leader == nil || n.cut {
			continue
		}
		r.leader.Hear(&beat, r.now()) // a client may repeat a call
		if next, needsReceipt := r.leader.Hear(&beat, r.now()); needsReceipt {
			n.TakeReceipt(model.SampleReceipt{Next: next, Unread: map[ids.Fill]uint64{1: r.state.Read}}, r.now())
		}
		n.kept = beat.Samples.First - beat.Samples.Oldest
	}
	if r.leader == nil {
		return
	}
	if !r.state.Last {
		r.state.Built = uint64(slices.Min(slices.Concat([]time.Duration{r.beam}, r.spilled, r.unbuilt)) / r.state.Block)
	}
	var fills []model.FillToCheck
	if r.state.Events = r.events(ids.Range{First: r.state.Read, End: r.state.Built}); r.flags.Checking {
		fills = append(fills, r.state)
	}
	if g := r.gained; !g.Empty() {
		fills = append(fills, model.FillToCheck{
			BoardCheck: model.BoardCheck{Read: g.First, Checked: g.First, Live: g.First},
			Fill:       1, Boards: r.state.Boards, Block: r.state.Block, Built: g.End, Events: r.events(g), Last: true, Again: true,
		})
	}
	for _, found := range r.leader.Check(fills, append([]string{"farm-0", "farm-1"}, r.dead...), r.usual, r.now()) {
		for _, s := range found.Stuck {
			r.flags = r.flags.With(model.BoardFlag{Boards: s.Boards, Blocks: ids.Of(s.Blocks), Cause: model.StuckBoard})
		}
		if r.flags.Unwatched.AddSet(found.Unwatched); found.Again {
			r.gained = ids.Range{}
		} else {
			r.state.BoardCheck, r.flags.Checked, r.flags.Checking = found.BoardCheck, found.Checked, !found.Finished
		}
	}
	for block := range r.state.Built {
		span := ids.Range{First: r.idAt(time.Duration(block) * r.state.Block), End: r.idAt(time.Duration(block+1) * r.state.Block)}
		if !r.flags.Unchecked(block) && r.flags.BadIn(block).Empty() && !r.gained.Has(block) && r.built.Overlaps(span) {
			r.everGood.Add(ids.One(block))
		}
	}
}

// usual stands for what the monitor has learnt from the first 2,000 samples.
func (r *rig) usual() []stuck.Board {
	boards := make([]stuck.Board, len(r.occupancy))
	for i, share := range r.occupancy {
		if !r.faulty(i, 0) && !r.ratesLost {
			boards[i].Add(2000, int64(2000*share*(2-share)))
		}
	}
	return boards
}

// ends the fill at a beam time, and demands that the check finishes.
func (r *rig) ends(at time.Duration) {
	r.Helper()
	r.until(at)
	r.state.Built, r.state.Last = uint64(at/r.state.Block), true
	if r.until(at + 20*second); r.flags.Checking {
		r.Fatalf("the check has not finished: %+v", r.state)
	}
}

// wantBad demands that only one board is flagged, in the given blocks and at most slack more on either side, and that no
// reader could ever have taken one of the given blocks for good.
func (r *rig) wantBad(board int, blocks ids.Range, slack uint64) {
	r.Helper()
	bad := r.flags.Bad
	if len(bad) != 1 || bad[0].Boards != parcel.SetOf(board) || !bad[0].Blocks.Covers(blocks) || len(r.flags.Unwatched) > 0 ||
		len(bad[0].Blocks.Minus(ids.Of(ids.Range{First: blocks.First - min(blocks.First, slack), End: blocks.End + slack}))) > 0 {
		r.Errorf("board %d was stuck in blocks %v, and the flags are %+v", board, blocks, r.flags)
	}
	if r.everGood.Overlaps(blocks) {
		r.Errorf("board %d was stuck in blocks %v, and readers were shown %v as good", board, blocks, r.everGood)
	}
}

func TestAStuckBoardIsFlaggedFromWhenItStuckWhateverHappensToControl(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig){
		"nothing": func(*rig) {},
		"a new leader just after it stuck": func(r *rig) {
			r.until(11 * second)
			r.elect()
		},
		"a new leader every four seconds": func(r *rig) {
			for at := 4 * second; at < 40*second; at += 4 * second {
				r.until(at)
				r.elect()
			}
		},
		"control is down from before it sticks until after it recovers": func(r *rig) {
			r.until(5 * second)
			r.leader = nil
			r.until(70 * second)
			r.elect()
		},
		"the farm cannot reach the leader for as long": func(r *rig) {
			r.until(5 * second)
			leader := r.leader
			r.leader = nil
			r.until(70 * second)
			r.leader = leader
		},
		"the farm restarts": func(r *rig) {
			r.until(10*second + 700*time.Millisecond)
			r.restartFarm()
		},
		"its events are spilled, and built between later ones": func(r *rig) {
			r.until(9 * second)
			r.spills = true
			r.until(22 * second)
			r.spills = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, second, 1, 1, 1, 1)
			r.sticks(2, 10500*time.Millisecond, 20500*time.Millisecond)
			meanwhile(r)
			r.ends(80 * second)
			r.wantBad(2, ids.Range{First: 10, End: 21}, 0)
		})
	}
}

// The node's previous sample is from before the board stuck.
func TestAFarmNodeThatComesBackDoesNotMakeAStuckBoardSeemLive(t *testing.T) {
	for block, want := range map[time.Duration]ids.Range{second: {First: 10, End: 21}, 19 * second: {End: 2}} {
		r := newRig(t, block, 1, 1, 1, 1)
		r.sticks(2, 10500*time.Millisecond, 20500*time.Millisecond)
		r.until(10 * second)
		r.farm[1].idle = true
		r.until(15 * second)
		r.elect()
		r.until(18 * second)
		r.farm[1].idle = false
		r.ends(57 * second)
		r.wantBad(2, want, 0)
	}
}

func TestAStuckBoardThatChangesForAMomentIsSoonFoundAgain(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.faulty = func(board int, at time.Duration) bool {
		return board == 2 && at >= 10500*time.Millisecond && at < 19500*time.Millisecond && at != 15*second+8*tick
	}
	r.ends(40 * second)
	r.wantBad(2, ids.Range{First: 10, End: 20}, 0)
}

func TestAQuietBoardHoldsBackItsBlocksUntilItIsFoundStuck(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 0.03)
	r.sticks(3, 20*second, 60*second)
	r.until(24 * second)
	if len(r.flags.Bad) > 0 {
		t.Fatal("the board is not quiet enough for this test")
	}
	r.elect()
	r.ends(80 * second)
	r.wantBad(3, ids.Range{First: 20, End: 60}, 4)
}

func TestABoardThatIsDeadForAWholeFillIsFlaggedInAllOfIt(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.sticks(0, 0, time.Hour)
	r.ends(10 * second)
	r.wantBad(0, ids.Range{End: 10}, 0)
}

func TestAShortFaultFlagsALongBlock(t *testing.T) {
	r := newRig(t, 23*second, 1, 1, 1, 1)
	r.sticks(1, 30*second, 33*second)
	r.ends(69 * second)
	r.wantBad(1, ids.One(1), 0)
}

func TestAMaskEndsTheFlagAndABoardThatIsPutBackStuckGetsAnother(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.sticks(1, 5500*time.Millisecond, time.Hour)
	r.until(10 * second)
	r.masked = parcel.SetOf(1)
	r.until(20 * second)
	r.masked = ""
	r.ends(25 * second)
	if want := ids.Of(ids.Range{First: 5, End: 10}, ids.Range{First: 20, End: 25}); len(r.flags.Bad) != 1 || !slices.Equal(r.flags.Bad[0].Blocks, want) {
		t.Errorf("the flags are %+v", r.flags)
	}
}

// Readers may allow masks, and would then take that block for good.
func TestABoardThatIsPutBackStuckIsFlaggedInTheRestOfThatBlock(t *testing.T) {
	r := newRig(t, 23*second, 1, 1, 1, 1)
	r.sticks(1, 5*second, 46*second)
	r.masked = parcel.SetOf(1)
	r.until(25 * second)
	r.masked = ""
	r.ends(69 * second)
	if bad := r.flags.BadIn; !bad(0).Empty() || bad(1) != parcel.SetOf(1) {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestBlocksWhoseSamplesAreLostAreNeverGood(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(10 * second)
	r.leader = nil
	r.until(20 * second)
	r.restartFarm()
	r.elect()
	r.ends(40 * second)
	lost := ids.Range{First: 10, End: 20}
	if !r.flags.Unwatched.Covers(lost) || r.flags.Unwatched.Len() > lost.Len()+1 || r.everGood.Overlaps(lost) || len(r.flags.Bad) > 0 {
		t.Errorf("the flags are %+v, and readers were shown %v as good", r.flags, r.everGood)
	}
}

func TestASoundSparseDetectorIsNeverFlaggedAndItsBlocksAreSoonGood(t *testing.T) {
	r := newRig(t, second, slices.Concat(slices.Repeat([]float64{0.05}, 40), slices.Repeat([]float64{0.001}, 10))...)
	for at := 35 * second; at < 300*second; at += 35 * second {
		if r.until(at); !r.everGood.Covers(ids.Range{End: uint64(at/second) - 10}) {
			t.Errorf("after %v the good blocks are %v", at, r.everGood)
		}
		r.elect()
	}
	if r.ends(300 * second); len(r.flags.Bad)+len(r.flags.Unwatched) > 0 {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestNoSampleIsLostWhileLeadersComeAndGoTooFastToReadIt(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.dead = []string{"farm-2"} // for which each leader waits at first
	for at := 5 * second; at < 65*second; at += 3 * second {
		r.until(at)
		r.elect()
	}
	if r.ends(80 * second); len(r.flags.Unwatched) > 0 {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestANewLeaderGetsTheSamplesThatWaitedForASpilledBlock(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(5 * second)
	r.unbuilt = []time.Duration{5 * second}
	r.until(65 * second)
	r.elect()
	r.unbuilt = nil
	if r.ends(80 * second); len(r.flags.Unwatched) > 0 {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestTheBlocksBetweenTwoPowerCutsAreChecked(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(10 * second)
	r.leader = nil
	for _, at := range []time.Duration{15 * second, 24 * second} {
		r.until(at)
		r.restartFarm()
		r.elect()
	}
	if r.ends(40 * second); r.flags.Unwatched.Overlaps(ids.Range{First: 15, End: 40}) {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestBlocksWaitForTheOnlyFarmNodeThatHasTheirSamples(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.farm[0].idle = true
	r.until(10 * second)
	r.farm[1].cut = true
	r.until(12 * second)
	r.elect()
	r.until(18 * second)
	r.farm[1].cut = false
	if r.ends(40 * second); len(r.flags.Unwatched) > 0 {
		t.Errorf("the flags are %+v", r.flags)
	}
}

func TestAFarmNodeDropsTheSamplesThatHaveBeenRead(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(300 * second)
	const mostPerS = 6 // one for each heartbeat and each step
	if kept := r.farm[0].kept; kept > 35*mostPerS {
		t.Errorf("it keeps %d records", kept)
	}
}

func TestANewLeaderThatLacksTheUsualRatesStillFindsABoardThatHasJustStuck(t *testing.T) {
	for elected := 4 * second; elected < 5*second; elected += second / 4 {
		r := newRig(t, second/2, 0.9, 0.9, 0.9, 0.9)
		r.sticks(1, 4*second, 16*second)
		r.until(elected)
		r.leader, r.ratesLost = nil, true
		r.until(6 * second)
		r.elect()
		r.ends(20 * second)
		r.wantBad(1, ids.Range{First: 8, End: 32}, 2)
	}
}
