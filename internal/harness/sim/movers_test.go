package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"valmont.example/kestrel/internal/proto/model"
)

var moverSchedules = flag.Uint64("mover-schedules", 120, "how many schedules TestMovers plays")

// moverPaths must each be taken in a whole batch of schedules with movers.
var moverPaths = []string{"freed block", "copy harmed before it was due", "destination trusted again", "destination unmounted", "mover crashed", "recovery", "summary"}

// runWithMovers plays a seed, and plays some seeds again with summaries.
func runWithMovers(t *testing.T, seed uint64, trace io.Writer) (Outcome, error) {
	outcome, err := runInMemory(t, seed, plainMenus, trace)
	if err == nil && seed%summariesEvery == 0 {
		var again Outcome
		again, err = runInMemory(t, seed, summaryMenus, trace)
		maps.Copy(outcome.Seen, again.Seen)
	}
	return outcome, err
}

// runInMemory keeps the destinations in memory, since the movers sync every file.
func runInMemory(t *testing.T, seed uint64, menus []model.Menu, trace io.Writer) (outcome Outcome, err error) {
	dir, err := os.MkdirTemp("/dev/shm", "kestrel-sim-")
	if err != nil {
		return outcome, err
	}
	defer func() { _ = os.RemoveAll(dir) }() // what is left costs only room
	synctest.Test(t, func(*testing.T) { outcome, err = playWithMovers(seed, menus, dir, trace) })
	return outcome, err
}

func TestMovers(t *testing.T) {
	if *oneSeed != 0 {
		if _, err := runWithMovers(t, *oneSeed, os.Stdout); err != nil {
			t.Error(err)
		}
		return
	}
	var (
		next    atomic.Uint64
		failed  atomic.Int64
		workers sync.WaitGroup
		mu      sync.Mutex
		seen    = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= shortened(*moverSchedules) && failed.Load() < *failures; n = next.Add(1) {
				seed := *firstSeed + n - 1
				outcome, err := runWithMovers(t, seed, nil)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/harness/sim -run TestMovers -v -seed %d", err, seed)
				}
				mu.Lock()
				for what := range outcome.Seen {
					seen[what]++
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Logf("%7d schedules: %s", seen[what], what)
	}
	for _, what := range moverPaths {
		if seen[what] == 0 && !t.Failed() && !testing.Short() {
			t.Errorf("no schedule had: %s", what)
		}
	}
}
