package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

const randomBlocks = 6

// TestRandomFaults runs the same schedule twice, so that any effect of map order
// shows as a difference in what is stored.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if !reflect.DeepEqual(randomFill(t, seed), randomFill(t, seed)) {
				t.Fatal("the same calls stored different records")
			}
		})
	}
}

// randomFill takes a run with overlapping attempts, lost replies, late commits and
// new leaders, while the stores of one rack fail in every way.
func randomFill(t *testing.T, seed uint64) map[string][]byte {
	r, random := newRig(t, 2), rand.New(rand.NewPCG(seed, 0))
	r.config.VolumeBlocks, r.pageSegments = int(seed%3), int(seed%5)
	r.elect()
	pair := func() (int, int) { a := random.IntN(6); return a, (a + 1 + random.IntN(2)) % 6 }
	var parked uint64
	var commits []nodeapi.Commit
	for range 400 {
		victim := r.disks[3*random.IntN(2)]
		switch roll := random.IntN(100); {
		case roll < 20 && parked < randomBlocks*blockIDs:
			first := parked - min(parked, random.Uint64N(30))
			parked = min(parked+1+random.Uint64N(20), randomBlocks*blockIDs)
			a, b := pair()
			r.park(span(first, parked), a, b)
			r.park(provisional(span(first, parked)), b)
			r.cut(parked/blockIDs, false)
		case roll < 35:
			if task := r.Lease("farm-0", r.clock); task != nil {
				a, b := pair()
				if commit, ok := r.perform(task, a, b); ok {
					commits = append(commits, commit)
				}
			}
		case roll < 50 && len(commits) > 0:
			commit := commits[len(commits)-1-random.IntN(min(len(commits), 3))]
			if err := r.Commit(commit, r.clock); err != rpc.ErrLeaseLost {
				r.must(err)
			}
		case roll < 58:
			r.call(r.disks[random.IntN(6)])
		case roll < 60:
			r.elect()
		case roll < 62:
			victim.wipe()
		case roll < 64:
			victim.silent = true
			r.pass(time.Duration(random.IntN(7)) * time.Second)
		case roll < 66:
			r.disks[random.IntN(6)].restart()
		case roll < 68 && len(victim.files) > 0:
			victim.files[victim.sorted()[random.IntN(len(victim.files))]].rotten = true
		default:
			r.pass(TickPeriod)
		}
		r.wantEachIDOnce()
	}
	r.disks[0].silent, r.disks[3].silent = false, false
	r.park(span(parked-min(parked, 1), randomBlocks*blockIDs), 1, 2)
	r.cut(randomBlocks, true)
	r.Scrub("op", r.clock)
	r.drain(1, 2)
	r.drain(1, 2)
	r.wantStates(slices.Repeat([]model.BlockState{model.Complete}, randomBlocks)...)
	r.wantOnlyArchives()
	r.flush()
	return maps.Clone(r.stored)
}

// wantEachIDOnce checks that no ID counts in two segments, and that all that has
// been claimed can be read.
func (r *rig) wantEachIDOnce() {
	r.Helper()
	for number := range r.fills.List[0].Count() {
		b, err := r.queries.describe(r.fills.Runs[0], number, true) // whether or not it may be told yet
		if errors.Is(err, catalog.ErrAgain) {
			continue
		}
		if r.must(err); b.Archive != nil {
			b.Sources = []model.Source{*b.Archive}
		}
		var seen ids.Set
		for _, source := range b.Sources {
			parts, _ := r.counted(source)
			for _, p := range parts {
				if twice := p.IDs.Intersect(seen); len(twice) > 0 {
					r.Fatalf("IDs %v count twice", twice)
				}
				seen.AddSet(p.IDs.Within(b.Range()))
			}
		}
		if lost := r.fills.List[0].Claimed.Within(b.Range()).Minus(seen); len(lost) > 0 {
			r.Fatalf("IDs %v were claimed, and cannot be read", lost)
		}
	}
}
