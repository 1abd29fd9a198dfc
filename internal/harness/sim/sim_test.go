package sim

import (
	"flag"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of the batch")
	schedules = flag.Uint64("schedules", 2400, "how many schedules the batch has")
	failures  = flag.Int64("failures", 1, "how many failed schedules end the batch")
	oneFamily = flag.String("family", "", "play only the batch's seeds of this family: ordinary, two-racks or clocks; or play so many schedules in one further round: backlog, upkeep, calibration, policy or summaries")
	oneSeed   = flag.Uint64("seed", 0, "the seed whose story TestSeed prints")
)

// leastEvery is the length of the stretches of a batch, in each of which every rare path must be taken.
const leastEvery = 600

// rarePaths are each drawn in about one schedule of 25 or more, so no stretch lacks one by chance.
var rarePaths = []string{
	"block with shares", "buffer full", "check of filed archives", "commit of unknown outcome", "complete block", "damaged block",
	"deposed grant", "takeover by a farm node", "takeover by a readout node", "fed beam", "grant of released events", "overflow", "raised level",
	"manifest read", "rack lost after an all-clear", "recovery", "recovery cut short", "released event reported lost", "repair", "retry", "ring read again", "events sent again", "salvage", "spill",
	"built in two steps", "board fetched on request", "given up", "grant of events given up", "hung stage one", "parked unjudged",
	"stale commit", "store awaited", "store written off", "readout skipped", "masked slice", "run that follows on", "freed block",
	"tail", "loss compared with a twin", "mask that reached back", "moved event", "unconfirmed command",
	"command: run next", "command: run stop", "command: menu switch", "command: board mask and unmask",
	"payload given", "payload too late", "block fell back",
	"page loaded", "page read", "inventory with pages", "page unconfirmed",
	"perverse policy", "drain", "store written off by the ledger",
	"summary", "saved event with a summary",
	"failed write", "crash between two changes to a disk", "state file unsaved",
	"counter stands still", "counter jumps", "drivers guess boundaries",
	"feeder disconnected", "feeder lags", "driver restart", "all drivers away", "doubted mark", "feeder waits for room", "masked feeder's packet dropped",
	"deferred verdict", "block reopened", "exposed event shown as dead time", "closed block changed by a loss", "disk put back", "clock stepped",
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// shortened is for the race detector's pass, in which a schedule costs fifteen times as much.
func shortened(count uint64) uint64 {
	if testing.Short() {
		return count / 10
	}
	return count
}

func TestSchedules(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the heap is tiny, and all garbage
	count := shortened(*schedules)
	var (
		next      atomic.Uint64
		failed    atomic.Int64
		workers   sync.WaitGroup
		mu        sync.Mutex
		seen      = map[string]int{}
		stretches = map[string]map[uint64]bool{} // by path: those that have taken it
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1); n <= count && failed.Load() < *failures; n = next.Add(1) {
				seed := *firstSeed + n - 1
				run := Run
				if i := slices.IndexFunc(rounds, func(r round) bool { return r.name == family(*oneFamily) }); i >= 0 {
					seed, run = (*firstSeed/rounds[i].every+n)*rounds[i].every, rounds[i].play
				} else if *oneFamily != "" && familyOf(seed) != family(*oneFamily) {
					continue
				}
				outcome, err := run(seed, nil)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/harness/sim -run TestSeed -v -seed %d", err, seed)
				}
				mu.Lock()
				for what := range outcome.Seen {
					if seen[what]++; stretches[what] == nil {
						stretches[what] = map[uint64]bool{}
					}
					stretches[what][(n-1)/leastEvery] = true
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	if failed.Load() >= *failures || count < leastEvery {
		return
	}
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Logf("%7d of %d schedules: %s", seen[what], count, what)
	}
	if len(seen) == 0 {
		t.Errorf("no seed is of the family %q", *oneFamily)
	} else if *oneFamily != "" {
		return
	}
	for _, what := range rarePaths {
		for stretch := range count / leastEvery {
			if !stretches[what][stretch] {
				t.Errorf("none of the %d schedules from %d had: %s", leastEvery, *firstSeed+stretch*leastEvery, what)
			}
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := *firstSeed; seed < *firstSeed+shortened(*schedules/20); seed++ {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, nil)
		if first.Digest != second.Digest || !maps.Equal(first.Seen, second.Seen) {
			t.Errorf("seed %d took two different courses", seed)
		}
		if digests[first.Digest] {
			t.Errorf("seed %d took the course of another", seed)
		}
		digests[first.Digest] = true
	}
}

func TestSeed(t *testing.T) {
	if *oneSeed == 0 {
		t.Skip("give -seed to print one schedule's story")
	}
	if _, err := Run(*oneSeed, os.Stdout); err != nil {
		t.Fatal(err)
	}
}
