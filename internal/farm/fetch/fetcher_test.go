package fetch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

var noneBusy ids.Range

func TestDamageInTransitIsFetchedAgain(t *testing.T) {
	// The second and third tries come with a hash, and are damaged after their hash is taken.
	var tries atomic.Int32
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout == 1 && e.grant.Events.Has(40) && tries.Add(1) <= 3 {
			e.damage(40)
		}
	})
	r.build(r.job(0, 100), nil)
	if tries.Load() != 4 {
		t.Errorf("%d tries, want 4", tries.Load())
	}
}

func TestPackedPiecesAreRestoredWhicheverByteIsDamagedOnTheWay(t *testing.T) {
	var damageAt atomic.Int64
	r := startRig(t, 2, ids.Range{First: 3, End: 4}, func(e *exchange) {
		if e.grant.WantHash {
			return
		}
		if e.pack(); e.readout == 1 && damageAt.Load() < int64(len(e.data)) {
			e.data[damageAt.Load()] ^= 0x81
		}
	})
	for at := range int64(500) { // which reaches into the second record
		damageAt.Store(at)
		r.build(r.job(0, 5), nil)
	}
	damageAt.Store(1 << 30)
	r.build(r.job(0, 2000), nil)
	r.recovers()
}

func TestTheWindowCountsOnPackingOnlyWhileAReadoutPacks(t *testing.T) {
	var s source
	for range 10 {
		s.notePacking(&wire.Piece{Bytes: 1000, PackedBytes: 700})
	}
	if share := s.sentShareOf(&Request{}); share < 0.7 || share > 0.71 || s.sentShareOf(&Request{wantHash: true}) != 1 {
		t.Errorf("after packed pieces, %v of the bytes are expected", share)
	}
	if s.notePacking(&wire.Piece{Bytes: 1000}); s.sentShareOf(&Request{}) != 1 {
		t.Errorf("after a plain piece, %v of the bytes are expected", s.sentShareOf(&Request{}))
	}
}

func TestOnlyAHashedFlawCounts(t *testing.T) {
	var hashed atomic.Bool
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout != 1 {
			return
		}
		if e.damage(40) && e.grant.WantHash {
			hashed.Store(true)
		}
		e.hash()
		if !e.grant.WantHash {
			e.damage(42) // in transit, and in the same piece
		}
	})
	j := r.job(0, 100)
	r.build(j, func(board int, id uint64) bool { return board == boardsEach && id == 40 })
	if len(j.Flaws) != 1 || j.Flaws[0].ID != 40 || j.Flaws[0].Readout != 1 || len(j.Flaws[0].Record) != boardsEach*fragmentBytes || !hashed.Load() {
		t.Errorf("flaws %+v, hashed %v", j.Flaws, hashed.Load())
	}
}

func TestTheIndexIsTheReadoutsWord(t *testing.T) {
	for _, entry := range []uint32{0, wire.Lost, wire.Overflow} {
		r := startRig(t, 2, noneBusy, func(e *exchange) {
			if e.readout == 1 {
				e.refuse(wire.Piece{Index: []uint32{entry}})
			}
		})
		j := r.job(5, 6)
		r.build(j, func(board int, _ uint64) bool { return board >= boardsEach })
		if len(j.Flaws) != 1 || j.Flaws[0].Entry != entry {
			t.Errorf("entry %d gave flaws %+v", entry, j.Flaws)
		}
	}
}

func TestAnAbsentReadoutIsNotAsked(t *testing.T) {
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout == 2 {
			t.Error("it was asked")
		}
	})
	j := r.job(0, 100)
	j.Absent = []int{2}
	r.build(j, func(board int, _ uint64) bool { return board >= 2*boardsEach })
}

func TestWhatEndsAnAttempt(t *testing.T) {
	released := ids.Set{{First: 0, End: 50}}
	for name, c := range map[string]struct {
		tamper func(*exchange)
		want   error
	}{
		"already released":    {func(e *exchange) { e.refuse(wire.Piece{Answer: wire.Released, Gone: released}) }, ErrReleased},
		"deposed":             {func(e *exchange) { e.refuse(wire.Piece{Answer: wire.Deposed}) }, ErrDeposed},
		"a hang-up":           {func(e *exchange) { e.midway = func() bool { return false } }, ErrSourceLost},
		"a wrong length":      {func(e *exchange) { e.piece.Bytes++ }, ErrSourceLost},
		"no events":           {func(e *exchange) { e.refuse(wire.Piece{}) }, ErrSourceLost},
		"more than was asked": {func(e *exchange) { e.piece.Index = append(e.piece.Index, make([]uint32, 100)...) }, ErrSourceLost},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, 3, noneBusy, func(e *exchange) {
				if e.readout == 1 && e.grant.Events.Has(0) {
					c.tamper(e)
				}
			})
			j := r.job(0, 100)
			if err := r.fetchWhole(t.Context(), j); !errors.Is(err, c.want) || len(j.Flaws) > 0 {
				t.Errorf("got %v with %d flaws, want %v", err, len(j.Flaws), c.want)
			}
			if errors.Is(c.want, ErrReleased) && !slices.Equal(j.Released, released) {
				t.Errorf("released %v", j.Released)
			}
			r.recovers()
		})
	}
}

func TestASliceMustFitItsMemory(t *testing.T) {
	r := startRig(t, 3, noneBusy, nil)
	j := r.job(0, 100)
	j.To = 50_000
	if err := r.fetchWhole(t.Context(), j); !errors.Is(err, ErrTooLarge) {
		t.Error(err)
	}
	r.recovers()
	if slices.ContainsFunc(j.Data[j.To:], func(b byte) bool { return b != 0 }) {
		t.Error("bytes were written past the end")
	}
}

func TestNotYetIsAskedAgainAndHoldsUpNoOtherSlice(t *testing.T) {
	var arrived atomic.Bool
	var refusals atomic.Int32
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout == 1 && e.grant.Events.Span().First >= 500 && !arrived.Load() {
			refusals.Add(1)
			e.refuse(wire.Piece{Answer: wire.NotYet})
		}
	})
	var early sync.WaitGroup
	defer early.Wait()
	early.Go(func() { r.build(r.job(500, 510), nil) })
	r.await("the readout is asked twice", func() bool { return refusals.Load() >= 2 })
	r.build(r.job(0, 100), nil)
	arrived.Store(true)
}

func TestAStalledReadoutIsDialledAgain(t *testing.T) {
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout == 1 && e.grant.Events.Has(0) {
			e.midway = func() bool { <-t.Context().Done(); return false }
		}
	})
	j := r.job(0, 100)
	if err := r.fetchWhole(t.Context(), j); !errors.Is(err, ErrSourceLost) || len(j.Flaws) > 0 {
		t.Errorf("got %v with %d flaws", err, len(j.Flaws))
	}
	r.recovers()
}

func TestCancelWhileReceiving(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var r *rig
	var ready sync.WaitGroup
	ready.Add(1)
	// jobsHold polls from the readout's goroutine, and so cannot fail the test.
	jobsHold := func(holds func([]*Job) bool) {
		for ok := false; !ok && t.Context().Err() == nil; {
			r.change(func() { ok = holds(r.jobs) })
		}
	}
	r = startRig(t, 1, noneBusy, func(e *exchange) {
		if ready.Wait(); e.grant.Events.Has(0) {
			e.midway = func() bool {
				jobsHold(func(jobs []*Job) bool { return jobs[0].From > 0 }) // the piece has its place
				cancel()
				jobsHold(func(jobs []*Job) bool { return len(jobs) == 0 })
				return true
			}
		}
	})
	ready.Done()
	j := r.job(0, 400)
	if err := r.fetchWhole(ctx, j); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	// The memory is the caller's again.
	clear(j.Data)
	clear(j.Offsets)
	r.recovers()
	if slices.Max(j.Data) != 0 || slices.Max(j.Offsets) != 0 {
		t.Error("the job's memory was written after Fetch returned")
	}
}

// The port's load is counted here from what is really sent and read, not from the fetcher's estimates.
func TestBytesUnderWayStayWithinTheWindow(t *testing.T) {
	var r *rig
	var ready sync.WaitGroup
	var underWay, cutShort atomic.Int64
	hold := func(bytes int) {
		ready.Wait()
		now := underWay.Add(int64(bytes))
		for range 20 { // lets the others pile up
			r.change(func() {})
		}
		if w := r.windowNow(); w.taken > w.limit() || now > int64(w.limit())*3/2 {
			t.Errorf("%d bytes granted and %d under way, with a limit of %d", w.taken, now, w.limit())
		}
		underWay.Add(int64(-bytes))
	}
	ready.Add(1)
	r = startRig(t, 24, ids.Range{First: 100, End: 130}, func(e *exchange) {
		if uint64(len(e.piece.Index)) < e.grant.Events.Len() {
			cutShort.Add(1)
		}
		hold(len(e.data))
	})
	ready.Done()
	var work sync.WaitGroup
	for first := uint64(0); first < 300; first += 100 {
		work.Go(func() { r.build(r.job(first, first+100), nil) })
		work.Go(func() {
			for range 20 {
				bytes := r.PieceBytes()
				done, err := r.Admit(t.Context(), bytes)
				if err != nil {
					t.Error(err)
					return
				}
				hold(bytes)
				done()
			}
		})
	}
	work.Wait()
	if cutShort.Load() == 0 {
		t.Error("the busy events never met a grant's limit")
	}
	r.recovers()
}

func TestReadsLeaveHalfTheWindowToTheBeam(t *testing.T) {
	r := startRig(t, 3, noneBusy, nil)
	w := r.windowNow()
	done, err := r.Admit(t.Context(), w.limit()/2)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.Admit(ctx, w.pieceBytes()); err == nil {
		t.Error("a read took more than half")
	}
	r.build(r.job(0, 100), nil) // while that store hangs
	done()
	r.recovers()
}

func TestEachReleaseIsToldOnce(t *testing.T) {
	var told [3]atomic.Int32
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.grant.Release.Serial != 0 {
			told[e.readout].Add(1)
		}
	})
	for i, serial := range []uint64{1, 1, 2} {
		j := r.job(uint64(i)*100, uint64(i+1)*100)
		j.Release = wire.Release{Serial: serial, Set: ids.Set{}.Append(nil)}
		r.build(j, nil)
	}
	for i := range told {
		if told[i].Load() != 2 {
			t.Errorf("readout %d was told %d times", i, told[i].Load())
		}
	}
}

func TestASecondStepBringsOnlyTheEventsAndReadoutsThatAreLacking(t *testing.T) {
	r := startRig(t, 3, noneBusy, nil)
	j := r.job(0, 400)
	if !j.AskFor(parcel.SetOf(3, 4, 5)) {
		t.Fatal("half of the boards were said to be all")
	}
	if err := r.Fetch(t.Context(), j); err != nil || j.Bytes != 400*3*fragmentBytes {
		t.Fatalf("the first step brought %d bytes; %v", j.Bytes, err)
	}
	var wanted ids.Set
	for id := uint64(0); id < 400; id += 4 {
		wanted.Add(ids.One(id))
	}
	j.AskRest(wanted)
	if err := r.Fetch(t.Context(), j); err != nil || j.Bytes != (400*3+100*4)*fragmentBytes {
		t.Fatalf("both steps brought %d bytes; %v", j.Bytes, err)
	}
	for i, at := range j.Offsets {
		id, board := uint64(i/6), i%6
		if want := r.fragment(board, id); wanted.Has(id) || board >= 3 {
			if !bytes.Equal(j.Data[at:][:len(want)], want) {
				t.Fatalf("event %d has the wrong fragment for board %d", id, board)
			}
		} else if at != event.Unfetched {
			t.Fatalf("board %d of event %d is at %d", board, id, at)
		}
	}
}
