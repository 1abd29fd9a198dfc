package fetch

import (
	"cmp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const orderedReadouts = 480

func arranged(o *Order, attempt uint64) Queue[int] {
	readouts := make([]int, orderedReadouts)
	for i := range readouts {
		readouts[i] = i
	}
	return Arrange(o, attempt, readouts, func(readout int) int { return readout })
}

// A release reaches a readout with the first grant of a newer slice.
func TestAFewSlicesReachEveryReadoutEarly(t *testing.T) {
	const slicesGiven = 8
	o := NewOrder(orderedReadouts)
	for first := range uint64(100) {
		reached := map[int]bool{}
		for attempt := first; attempt < first+slicesGiven; attempt++ {
			for _, readout := range arranged(&o, attempt).others[:orderedReadouts/6] {
				reached[readout] = true
			}
		}
		if len(reached) < orderedReadouts {
			t.Fatalf("the first sixth of the grants of %d slices from attempt %d reach only %d readouts", slicesGiven, first, len(reached))
		}
	}
}

// noteRounds has every readout answer a few times. Those that are not listed take 10 ms.
func noteRounds(o *Order, takes map[int]time.Duration) {
	for range 5 {
		for readout := range orderedReadouts {
			o.Note(readout, cmp.Or(takes[readout], 10*time.Millisecond))
		}
	}
}

func TestTheSlowestReadoutsAreAskedFirstUntilTheyRecover(t *testing.T) {
	o := NewOrder(orderedReadouts)
	noteRounds(&o, map[int]time.Duration{77: 50 * time.Millisecond, 300: 100 * time.Millisecond})
	if q := arranged(&o, 1); !slices.Equal(q.slow, []int{300, 77}) || q.Len() != orderedReadouts {
		t.Errorf("%v come first, of %d", q.slow, q.Len())
	}
	noteRounds(&o, nil)
	if q := arranged(&o, 2); len(q.slow) > 0 {
		t.Errorf("%v still come first", q.slow)
	}
}

func TestAWaitForASlowReadoutCountsOnlyOnceTheOthersHaveBeenAsked(t *testing.T) {
	q := Queue[int]{slow: []int{0}, others: []int{1}}
	q.Granted(0, true)
	q.Granted(70, false)
	if slow, other := q.Waited(100, 100, true), q.Waited(100, 30, false); slow != 30 || other != 30 {
		t.Errorf("the slow readout held the step up for %d, and the other for %d", slow, other)
	}
}

// Ten readouts are known to be slow, and answer only once all the others have. Together they could fill the window.
func TestSlowReadoutsLeaveRoomInTheWindowForTheOthers(t *testing.T) {
	const readouts, slow = 60, 10
	var (
		othersAsked atomic.Int64
		allAsked    = make(chan struct{})
	)
	r := startRig(t, readouts, ids.Range{}, func(e *exchange) {
		if e.grant.Events[0].First != 0 {
			return
		}
		if e.readout < slow {
			select {
			case <-allAsked:
			case <-t.Context().Done():
			}
		} else if othersAsked.Add(1) == readouts-slow {
			close(allAsked)
		}
	})
	r.change(func() {
		for readout := range slow {
			r.order.Note(readout, time.Hour)
		}
	})
	r.build(r.job(0, 40), nil)
	r.recovers()
	r.change(func() {
		if r.slowBytes > r.window.taken {
			t.Errorf("slow readouts hold %d bytes of the window's %d", r.slowBytes, r.window.taken)
		}
	})
}
