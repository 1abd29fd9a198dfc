package readout

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/pace"
)

func TestTurnsGoByDeadlineAndSpilledEventsComeLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := []deadline{{fill: 1, first: 900}, {fill: 2, first: 5}, {fill: 2, first: 6}, {true, 1, 7}, {true, 2, 0}}
		var got []deadline
		q := &turns{free: 1, yield: runtime.Gosched}
		q.take(new(turn), deadline{})
		for _, i := range []int{3, 2, 4, 0, 1} {
			go func() {
				q.take(new(turn), want[i])
				defer q.end()
				got = append(got, want[i])
			}()
			synctest.Wait()
		}
		q.end()
		if synctest.Wait(); !slices.Equal(got, want) || q.free != 1 {
			t.Errorf("the order is %v, and %d turns are free", got, q.free)
		}
	})
}

// watchedSocket is full, and tells of each offer.
type watchedSocket struct {
	fullSocket
	offered func()
}

func (s watchedSocket) Offer([][]byte) (int, error) { s.offered(); return 0, nil }

// heldEvents returns a buffer of fill 1 that has had the events below end for a second.
func heldEvents(t *testing.T, end uint64) *buffer.Buffer {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	h, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 1, Start: time.Now(), Block: time.Hour, Depth: 4 * time.Second})
	must(err)
	memory, err := ring.Private(1 << 20)
	must(err)
	t.Cleanup(func() { _, _ = h.Close(), memory.Close() })
	part := eventindex.Part{Offsets: make([]uint32, end+1)}
	part.Data, part.Lease = ring.NewReader(memory, new(atomic.Bool)).Reserve(8)
	must(h.Mark(0, 0, nil, nil))
	must(h.Mark(1, end, []*eventindex.Batch{eventindex.NewBatch(ids.Range{End: end}, 0, 0, part)}, nil))
	time.Sleep(time.Second)
	return h
}

func TestAReadoutThatIsBehindAnswersTheGrantsThatHaveArrivedOldestFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const builders, rounds = 8, 100
		h, q, random := heldEvents(t, builders), newTurns(), rand.New(rand.NewPCG(1, 0))
		// Go's scheduler now and then comes back to a goroutine before all the others have run. A bubble's clock never does.
		q.yield = func() { time.Sleep(time.Nanosecond) }
		var state atomic.Pointer[follower.State]
		fill := model.Fill{Number: 1}
		state.Store(&follower.State{Fills: []follower.Fill{{Fill: fill}}, Orders: model.Orders{Open: []model.OpenFill{{Fill: fill}}}})
		answer := func(id uint64, offered func()) {
			s := &Sender{
				Buffers: func(ids.Fill) *buffer.Buffer { return h }, Releases: new(follower.Releases), State: &state,
				Socket: watchedSocket{offered: offered}, Clock: pace.System, turns: q,
			}
			if err := s.Answer(t.Context(), &wire.Grant{Fill: 1, Events: ids.Of(ids.One(id))}); err != nil {
				t.Error(err)
			}
		}
		var ahead sync.WaitGroup
		defer ahead.Wait()
		ahead.Go(func() { answer(builders, func() {}) }) // it waits for a mark, and must hold up no other
		began := time.Now()
		for range rounds {
			var order []int
			var all sync.WaitGroup
			for _, id := range random.Perm(builders) {
				all.Go(func() { answer(uint64(id), func() { order = append(order, id) }) })
			}
			if all.Wait(); len(order) != builders || !slices.IsSorted(order) {
				t.Fatalf("the grants were answered in the order %v", order)
			}
		}
		if took := time.Since(began); took > rounds*time.Nanosecond {
			t.Errorf("the answers waited for %v", took)
		}
	})
}

func TestASenderLetsOtherGoroutinesRunBeforeItTakesItsTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	q := newTurns()
	var ran atomic.Bool
	go ran.Store(true)
	for range 10 { // the scheduler comes straight back at most once in 61 times
		q.take(new(turn), deadline{})
		q.end()
	}
	if !ran.Load() {
		t.Error("a goroutine that was ready has not run")
	}
}
