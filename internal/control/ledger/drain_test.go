package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) drainNodes(names string, lasts time.Duration) {
	r.Helper()
	r.must(r.Drain("op", strings.Fields(names), lasts, r.clock))
}

// obstacles gives the stores time to call, as control does, and returns the reasons not to stop some nodes.
func (r *rig) obstacles(names string) string {
	asked := r.clock
	r.pass(3 * TickPeriod)
	var reasons []string
	for _, o := range r.StopObstacles(strings.Fields(names), asked.Add(time.Nanosecond), r.clock) {
		reasons = append(reasons, o.Reason)
	}
	return strings.Join(reasons, "; ")
}

// eachKindOfRecord runs a test on data whose records are in memory, in pages and in manifests.
func eachKindOfRecord(t *testing.T, test func(*rig)) {
	for name, build := range map[string]func(*testing.T) *rig{
		"in memory": func(t *testing.T) *rig {
			r := newRig(t, 1)
			for i := range 6 {
				r.park(span(uint64(i)*blockIDs, uint64(i+1)*blockIDs), i, (i+1)%6)
			}
			r.cut(6, true)
			return r
		},
		"paged":                 func(t *testing.T) *rig { r, _ := newBacklog(t); return r },
		"filed":                 oldRun,
		"filed in three copies": func(t *testing.T) *rig { r := oldRun(t); r.keepCopies(3); return r },
	} {
		t.Run(name, func(t *testing.T) {
			r := build(t)
			r.pass(time.Minute)
			test(r)
		})
	}
}

func (r *rig) wantAllClear(want bool, when string) {
	r.Helper()
	if storage := r.Status(r.clock).Storage; storage.AllClear(0) != want {
		r.Fatalf("%s, storage is %+v", when, storage)
	}
}

func TestADrainedStoresRebootCopiesNothing(t *testing.T) {
	for names, stores := range map[string][]int{"store-1": {1}, "store-1 store-4": {1, 4}} {
		eachKindOfRecord(t, func(r *rig) {
			files := r.files()
			unchanged := func(when string) {
				r.Helper()
				if now := r.files(); !slices.Equal(now, files) {
					r.Fatalf("with %s %s, the files are\n%v, and were\n%v", names, when, now, files)
				}
			}
			r.drainNodes(names, time.Hour)
			if r.pass(3 * time.Second); r.Duties(strings.Fields(names)) != nil || r.obstacles(names) != "" {
				r.Fatalf("the duties are %v, and the obstacles %q", r.Duties(strings.Fields(names)), r.obstacles(names))
			}
			r.silence(stores...)
			r.pass(time.Minute)
			unchanged("down")
			r.elect()
			r.pass(time.Minute)
			unchanged("down under a new leader")
			r.wantAllClear(false, "while they are down")
			for _, i := range stores {
				r.disks[i].restart()
				r.pass(3 * time.Second)
				unchanged("coming back")
			}
			r.must(r.Resume("op", strings.Fields(names), r.clock))
			r.pass(10 * time.Second)
			unchanged("resumed")
			r.wantAllClear(true, "once they are back")
		})
	}
}

func TestRepairBeginsOnceADrainedStoreIsNoLongerExpected(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"the drain runs out":   func(r *rig) { r.pass(time.Minute); r.wantInHistory("drain expired", "store-1") },
		"the operator ends it": func(r *rig) { r.must(r.Resume("op", []string{"store-1"}, r.clock)) },
		"it returns empty":     func(r *rig) { r.disks[1].wipe() },
		"its disk is missing":  func(r *rig) { _, _ = r.callVacant(r.disks[1].node, nodeapi.DiskMissing) },
	} {
		t.Run(name, func(t *testing.T) {
			eachKindOfRecord(t, func(r *rig) {
				r.drainNodes("store-1", 70*time.Second)
				r.silence(1)
				r.pass(10 * time.Second)
				r.wantAllClear(false, "while it is expected")
				end(r)
				r.pass(45 * time.Second)
				r.wantAllClear(true, "afterwards")
			})
		})
	}
}

func TestARacksDrainDoesNotHoldUpTheRepairOfADeadDiskInIt(t *testing.T) {
	r, _ := newBacklog(t)
	for r.disks[1].silent = true; r.members.Stores[1].Live; {
		r.pass(TickPeriod)
	}
	r.drainNodes("store-1 store-4", time.Hour)
	r.pass(time.Minute)
	r.wantAllClear(true, "a minute later")
}

func TestADrainDoesNotOutlastAClockThatIsSetBack(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.Drain("op", []string{"store-1"}, 10*time.Second, r.clock.Add(time.Hour)))
	r.pass(11 * time.Second)
	r.wantInHistory("drain expired", "store-1")
}

func TestOnlyOneRackMayStopAtATime(t *testing.T) {
	eachKindOfRecord(t, func(r *rig) {
		want := func(names string, ok bool, when string) {
			r.Helper()
			if got := r.obstacles(names); (got == "") != ok {
				r.Errorf("%s, the obstacles for %s are %q", when, names, got)
			}
		}
		want("store-1 store-4 farm-0", true, "on a sound site")
		want("store-0 store-1", false, "on a sound site")
		r.drainNodes("store-1", time.Hour)
		want("store-0", false, "with store-1 drained")
		r.silence(1)
		r.pass(10 * time.Second)
		want("store-0", false, "with store-1 drained and down")
		want("store-4", true, "with its neighbour drained and down")
	})
}

// The answer is compared with the disks at every step of a loss and of its repair.
func TestAStoreWithALastCopyIsNeverOKToStop(t *testing.T) {
	for name, lose := range map[string]func(*disk){
		"silent": func(d *disk) { d.silent = true },
		"wiped":  (*disk).wipe,
		"faulty": func(d *disk) { d.setFaulty(true) },
		"old":    func(d *disk) { clear(d.files); d.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			eachKindOfRecord(t, func(r *rig) {
				for _, d := range r.disks {
					d.failing = true // repair is held up at first
				}
				lose(r.disks[1])
				var exposed int
				for step := range 200 {
					for i, d := range r.disks {
						d.failing = step < 60 || i == 1 && d.next.Room.Faulty
					}
					if obstacles := r.obstacles("store-0"); r.hasLastCopy(0) && obstacles == "" {
						r.Fatalf("at step %d store-0 has a last copy, and may stop", step)
					} else if r.hasLastCopy(0) {
						exposed++
					}
				}
				if obstacles := r.obstacles("store-0"); (exposed == 0) != (r.config.ArchiveCopies == 3) || obstacles != "" {
					r.Errorf("store-0 had a last copy in %d steps, and the obstacles after the repair are %q", exposed, obstacles)
				}
			})
		})
	}
}

// hasLastCopy reports whether a store has events or decisions that no working disk in another rack has.
func (r *rig) hasLastCopy(store int) bool {
	for id := range r.disks[store].files {
		if !slices.ContainsFunc(r.holders(id), func(i int) bool { return i%3 != store%3 && !r.disks[i].silent && !r.disks[i].next.Room.Faulty }) && !id.Kind.IsIndex() {
			return true
		}
	}
	return false
}

func TestAnUnclaimedResultKeepsItsLastStoreFromStopping(t *testing.T) {
	r := newRig(t, 1)
	r.disks[0].unsealed = true // the result is in a segment that is still open
	r.disks[1].wipe()
	if r.writeOn(10 * time.Second); r.obstacles("store-0") == "" {
		t.Error("store-0 may stop before it has offered what it holds")
	}
	r.disks[0].unsealed = false
	if r.writeOn(3 * time.Second); r.obstacles("store-0") != "" {
		t.Errorf("after the sweep the obstacles are %q", r.obstacles("store-0"))
	}
}

// withFarm lets time pass while some farm nodes send heartbeats. The first of them dispatches for them all.
func (r *rig) withFarm(d time.Duration, running ...int) {
	for range d / TickPeriod {
		r.pass(TickPeriod)
		for i, index := range running {
			beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Farm, Index: index}, Ready: true}
			for j := 0; i == 0 && j < len(running); j++ {
				beat.Builders.Add(ids.One(uint64(running[j])))
			}
			r.Heard(&beat, r.clock)
		}
	}
}

func TestADrainedFarmNodeHandsOnItsDuties(t *testing.T) {
	r, task := leased(t, 3)
	r.withFarm(time.Second, 0, 1, 2)
	r.drainNodes("farm-0", time.Hour)
	var renewal error
	for step := uint64(0); renewal == nil; step++ {
		if r.Duties([]string{"farm-0"}) == nil || step > 20 {
			t.Fatalf("after %d s it has its lease, and its duties are %v", step, r.Duties([]string{"farm-0"}))
		}
		r.withFarm(time.Second, 1, 0, 2)
		renewal = r.Renew(nodeapi.Renewal{Lease: task.Lease, Progress: step + 1}, r.clock)
	}
	if got := fmt.Sprint(r.hostIndexes(), r.Orders().Retired, r.Duties([]string{"farm-0"})); got != "[1 2] [0] []" {
		t.Errorf("the hosts, the idle nodes and the duties are %s", got)
	}
	if r.Lease("farm-0", r.clock) != nil || r.Lease("farm-1", r.clock) == nil {
		t.Error("the task did not go to another node")
	}
}

func TestDrainedFarmNodesTakeTheBeamWhileNoOthersRun(t *testing.T) {
	r := newRig(t, 2)
	r.withFarm(time.Second, 0, 1)
	r.drainNodes("farm-0", time.Hour)
	if r.withFarm(time.Second, 0); len(r.Orders().Retired) > 0 {
		t.Error("with farm-1 dead, farm-0 still gets no work")
	}
	if r.withFarm(time.Second, 0, 1); len(r.Orders().Retired) == 0 {
		t.Error("with farm-1 back, farm-0 still gets work")
	}
}

func TestDrainedFarmNodesTakeTheBeamWhileTheOthersRunAndCannotWork(t *testing.T) {
	inTwoRacks := map[string]float64{"store_unreached/store-0": 1, "store_unreached/store-1": 1, "store_unreached/store-3": 1, "store_unreached/store-4": 1}
	for name, c := range map[string]struct {
		ready    bool
		gauges   map[string]float64
		lasts    time.Duration
		recalled bool
	}{
		"unready for a moment":   {lasts: 500 * time.Millisecond},
		"unready for long":       {lasts: 2 * time.Second, recalled: true},
		"cut off from one store": {ready: true, gauges: map[string]float64{"store_unreached/store-0": 1}, lasts: 2 * time.Second},
		"cut off from two racks": {ready: true, gauges: inTwoRacks, lasts: 2 * TickPeriod, recalled: true},
		"without the menu":       {ready: true, gauges: map[string]float64{"menu_unbuildable/a": 1}, lasts: 2 * TickPeriod, recalled: true},
	} {
		r := newRig(t, 2)
		r.withFarm(time.Second, 0, 1)
		r.drainNodes("farm-0", time.Hour)
		other := nodeapi.Heartbeat{Node: site.Node{Role: site.Farm, Index: 1}, Ready: c.ready}
		other.Metrics.Gauges = c.gauges
		for range c.lasts / TickPeriod {
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Farm}}, r.clock)
			for _, d := range r.disks {
				r.Heard(&nodeapi.Heartbeat{Node: d.node, Ready: true}, r.clock)
			}
			r.Heard(&other, r.clock)
			r.pass(TickPeriod)
		}
		if recalled := len(r.Orders().Retired) == 0; recalled != c.recalled {
			t.Errorf("with farm-1 %s, farm-0 gets work: %v", name, recalled)
		}
	}
}

func TestOnlyNodesThatHaveLeftAreForgotten(t *testing.T) {
	r := finishedOnHosts(t)
	joined := site.Node{Role: site.Farm, Index: 7, Host: "joined", Port: 1}
	r.must(r.Join(joined, r.clock))
	refused := func(name string) {
		t.Helper()
		if err := r.Forget("op", []string{"farm-7", name}, r.clock); !errors.Is(err, rpc.ErrConflict) && !errors.Is(err, rpc.ErrInvalid) {
			t.Errorf("forgetting %s gives %v", name, err)
		}
	}
	refused("farm-0")
	refused("readout-0")
	r.silence(1)
	r.relist(site.Store, "a x c d e f")
	r.pass(time.Minute)
	refused("store-1")
	r.stand("store-1", model.Absent)
	r.must(r.Forget("op", []string{"farm-7", "store-1"}, r.clock))
	if got := r.relist(site.Store, "a x c d e f"); got != "0a 2c 3d 4e 5f 6x" || r.members.ByName["farm-7"] != nil {
		t.Errorf("the stores are %s, and farm-7 is %v", got, r.members.ByName["farm-7"])
	}
	if got := r.startEmpty(1, "new"); got == 1 {
		t.Error("a new disk has the number of the store that was forgotten")
	}
}

func TestALoserStaysWhileACopyOfItsWinnerIsAwayForMaintenance(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.drainNodes("store-1", time.Hour)
	r.silence(1)
	loser := r.park(span(0, 100), 2, 3)
	r.pass(time.Minute)
	r.wantOn(loser, 2, 3)
}

func TestARackWithBothCopiesAfterAMoveIsNotOKToStop(t *testing.T) {
	eachKindOfRecord(t, func(r *rig) {
		at := slices.Index(r.config.Nodes, r.disks[1].node)
		r.config.Nodes[at].Rack, r.disks[1].node.Rack = 0, 0
		r.elect()
		onlyInRack := func(id segment.ID) bool {
			return !slices.ContainsFunc(r.holders(id), func(i int) bool { return r.disks[i].node.Rack != 0 })
		}
		mayStop := func() bool {
			return len(r.StopObstacles([]string{"store-0", "store-1", "store-3"}, r.clock, r.clock)) == 0
		}
		for step := range 600 {
			if r.pass(TickPeriod); mayStop() && slices.ContainsFunc(r.disks[1].sorted(), onlyInRack) {
				r.Fatalf("at step %d the rack has last copies, and may stop", step)
			}
		}
		if !mayStop() {
			r.Error("the rack may not stop after the repair")
		}
	})
}

func TestADrainBesideADeadRackEndsWithTheAllClear(t *testing.T) {
	r := oldRun(t)
	r.keepCopies(3)
	r.pass(time.Minute)
	r.silence(2, 5)
	r.pass(time.Minute)
	r.wantAllClear(true, "on two racks")
	r.drainNodes("store-1", time.Hour)
	r.silence(1)
	r.disks[1].restart()
	r.pass(time.Minute)
	r.wantAllClear(true, "after the reboot")
}
