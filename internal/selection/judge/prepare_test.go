package judge

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestEveryChildReadsAMenuAheadOfItsEvents(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 2})
	r.menu = menutest.Parse(t, menutest.Wide())
	eventually(t, "the children wait for work", func() bool { return len(r.queue.children()) == 3 })
	children := r.queue.children()
	cpuOfEach := func(do func()) (used []time.Duration) {
		for _, w := range children {
			used = append(used, -cpuOf(w.process.Pid))
		}
		do()
		for i, w := range children {
			used[i] += cpuOf(w.process.Pid)
		}
		return used
	}
	reading := cpuOfEach(func() {
		if err := r.Prepare(t.Context(), r.menu, menutest.Boards); err != nil {
			t.Fatal(err)
		}
	})
	judging := cpuOfEach(func() { r.judge(t.Context(), r.load(toy{})) })
	if slices.Min(reading) < slices.Max(judging) {
		t.Errorf("the children took %v to read the menu, and then %v for its first event", reading, judging)
	}
}

func TestReadingAMenuDoesNotWaitForADeadChild(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	eventually(t, "the children wait for work", func() bool { return len(r.queue.children()) == 2 })
	for _, w := range r.queue.children() {
		w.kill(killed)
	}
	if err := r.Prepare(t.Context(), r.menu, menutest.Boards); err != nil {
		t.Error(err)
	}
}
