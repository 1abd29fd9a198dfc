package boardwatch

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

var seven = parcel.SetOf(7)

// farm is three builders that take turns. A slice has 10 ms of beam, at 1,000 events a second.
type farm struct {
	Watch
	now    time.Time
	nextID uint64
}

// build builds some slices, each of which takes the given time. find says what each builder finds.
func (f *farm) build(slices int, each time.Duration, find func(builder int) wire.Findings) {
	for i := range slices {
		f.now, f.nextID = f.now.Add(each), f.nextID+10
		found := find(i % 3)
		found.EndID = f.nextID
		f.Hear(f.now, fmt.Sprint("farm-", i%3), found)
	}
}

func (f *farm) beam(d time.Duration, found wire.Findings) {
	f.build(int(d/(10*time.Millisecond)), 10*time.Millisecond, func(int) wire.Findings { return found })
}

func (f *farm) want(t *testing.T, when string, sick, sound time.Duration) {
	t.Helper()
	gotSick, gotSound := f.Streaks(Beam{EventsPerS: 1000, RecentID: f.nextID - min(f.nextID, 1000)})
	if (gotSick[7]-sick).Abs() > 20*time.Millisecond || (gotSound[7]-sound).Abs() > 20*time.Millisecond {
		t.Errorf("%s, the sick boards are %v and the sound ones %v", when, gotSick, gotSound)
	}
}

func TestABoardIsFollowedThroughSicknessAndRecovery(t *testing.T) {
	var f farm
	f.beam(time.Second, wire.Findings{Sick: seven})
	f.want(t, "after a second of sickness", time.Second, 0)
	f.Follow(seven, seven)
	f.beam(time.Second, wire.Findings{Unchecked: seven})
	f.want(t, "while no probe is answered", 0, 0)
	f.beam(2*time.Second, wire.Findings{})
	f.want(t, "after its recovery", 0, 2*time.Second)
	f.beam(10*time.Millisecond, wire.Findings{Sick: seven})
	f.beam(time.Second, wire.Findings{})
	f.want(t, "after one bad probe", 0, time.Second)
	f.Follow(seven, "")
	f.beam(time.Second, wire.Findings{})
	f.want(t, "once an operator has the mask", 0, 0)
}

func TestFaultyBuildersMakeNoBoardSick(t *testing.T) {
	var f farm
	f.build(302, 10*time.Millisecond, func(builder int) (found wire.Findings) {
		if builder < 2 {
			found.Sick = seven
		}
		return found
	})
	f.want(t, "while one builder of three finds it sound", 0, 0)

	f = farm{}
	for range 300 {
		f.beam(10*time.Millisecond, wire.Findings{Sick: seven})
	}
	f.want(t, "while one builder gets every slice", 0, 0)
}

func TestNeitherAGapInTheBeamNorASlowFarmLengthensAStreak(t *testing.T) {
	var f farm
	f.beam(100*time.Millisecond, wire.Findings{Sick: seven})
	f.now = f.now.Add(time.Hour)
	f.beam(100*time.Millisecond, wire.Findings{Sick: seven})
	f.want(t, "around a gap", 200*time.Millisecond, 0)
	if sick, _ := f.Streaks(Beam{EventsPerS: 1}); sick[7] > 400*time.Millisecond { // the measured rate is low just after a gap
		t.Errorf("the gap counts as sickness: %v", sick)
	}
	f.build(20, 100*time.Millisecond, func(int) wire.Findings { return wire.Findings{Sick: seven} })
	f.want(t, "on a slow farm", 400*time.Millisecond, 0)
}

func TestABacklogSaysNothingAboutThePresent(t *testing.T) {
	f := farm{nextID: 100_000}
	backlog := func(found wire.Findings) {
		live := f.nextID
		f.nextID = 0
		f.beam(5*time.Second, found)
		f.nextID = live
	}
	f.beam(time.Second, wire.Findings{})
	backlog(wire.Findings{Sick: seven})
	f.want(t, "after a backlog that lacks it", 0, 0)
	f.beam(time.Second, wire.Findings{Sick: seven})
	backlog(wire.Findings{})
	f.want(t, "after a backlog that has it", time.Second, 0)
	f.nextID += 5000
	f.want(t, "when the farm is far behind", 0, 0)
}
