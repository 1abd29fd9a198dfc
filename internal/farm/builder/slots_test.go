package builder

import (
	"context"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestALentSlotStaysAsItIsAndCostsNoSliceItsPlace(t *testing.T) {
	s, err := newSlots(1<<20, 1<<10, usualSlots, 1, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.arena.Close() })
	w := &work{Builder: &Builder{slots: s}, Attempt: &Attempt{Partly: true}}
	w.slot, _ = s.take(t.Context())
	lent, table := w.slot, s.room(w.slot).Table(2)
	table[0], w.Job.Offsets, w.Job.From, w.Job.To = 7, table, lent.from+64, lent.to
	giveBack := w.lendSlot()
	if w.Job.Offsets[1] = 8; table[1] != 0 || !slices.Equal(s.arena.Offsets(w.tableAt, 2), []uint32{7, 8}) || w.Job.To > w.tableAt {
		t.Errorf("the worker has the offsets %v, and the next step %v", table, w.Job.Offsets)
	}
	w.freeSlot()
	var other *slot
	for range usualSlots {
		if other, _ = s.take(t.Context()); other == lent {
			t.Fatal("another slice got the slot")
		}
	}
	giveBack()
	s.give(other)
	if next, _ := s.take(t.Context()); next != lent {
		t.Error("the slot is not used again")
	}
}

func TestEveryWorkerCanBorrowASlotAndNoLoanKeepsASliceWaiting(t *testing.T) {
	const workers = 32
	s, err := newSlots(1<<20, 1<<10, usualSlots, workers, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.arena.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for i := range 2 * workers {
		taken, err := s.take(ctx)
		if err != nil {
			t.Fatalf("after %d loans: %v", i, err)
		}
		if lent := s.lend(taken) != nil; lent != (i <= workers) {
			t.Errorf("loan %d was granted: %v", i, lent)
		}
		if i < 2*workers-usualSlots {
			s.give(taken)
		}
	}
}

func TestEveryWorkerHasABoothIfTheSlicesAreTooLargeToLend(t *testing.T) {
	const workers = 64
	s, err := newSlots(240<<20, 1<<10, usualSlots, workers, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.arena.Close() })
	if s.booths.Count <= workers || s.booths.Loans != s.reserve || s.booths.At < s.free[0].to {
		t.Errorf("it has the booths %+v, and %d reserves", s.booths, s.reserve)
	}
}

func TestSlotsThatWereNotClearedAtTheStartAreUsedLast(t *testing.T) {
	s, err := newSlots(1<<20, 1<<10, 1, 1, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.arena.Close() })
	var taken [3]*slot
	for i := range taken {
		taken[i], _ = s.take(t.Context())
	}
	for _, each := range taken {
		s.give(each)
	}
	for i, want := range taken {
		if got, _ := s.take(t.Context()); got != want {
			t.Errorf("slice %d gets the slot at %d, and not that at %d", i, got.from, want.from)
		}
	}
}

func TestABuilderClearsOnlyTheSlotsThatItsShareOfTheBeamNeeds(t *testing.T) {
	for rate, want := range map[float64]int{25_000: 1, 100_000: 2, 400_000: usualSlots} {
		sc := scenario.Default()
		sc.Rate, sc.BufferBytes, sc.Cluster.Readout, sc.Cluster.Farm = rate, 3<<30, 480, 30
		if got := BusySlots(sitefile.Local(sc, t.TempDir()).Site, 2); got != want {
			t.Errorf("at %v events/s it clears %d slots, want %d", rate, got, want)
		}
	}
}
