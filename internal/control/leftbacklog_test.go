package control

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// inFill calls test with a door to the ledger of a site that has a fill open, and with two machines for readout-0.
func inFill(t *testing.T, test func(d *door, old, spare *nodeapi.Heartbeat)) {
	c := newCluster(t)
	c.startRun()
	running := c.servers[2].leader.Load()
	running.apply(func(lg *ledger.Ledger, now time.Time) {
		s := *running.site
		s.SpillBytes = 1 << 30
		d := &door{&leader{site: &s, layout: running.layout, roster: newRoster(len(s.Nodes), now)}, lg, now}
		old, spare := &nodeapi.Heartbeat{Node: s.Nodes[0]}, &nodeapi.Heartbeat{Node: s.Nodes[0], Spare: true, Fed: true}
		spare.Node.Host = "spare"
		test(d, old, spare)
	})
}

// miss has a spare call until the holder has lost the place, while the dispatcher waits for that holder, whose process has died.
func (d *door) miss(spare *nodeapi.Heartbeat) string { return d.missWith(spare, 1) }

func (d *door) missWith(spare *nodeapi.Heartbeat, halted float64) string {
	dispatcher := &nodeapi.Heartbeat{Node: d.site.Nodes[1], Loads: []model.Load{{}}}
	dispatcher.Metrics.Gauges = map[string]float64{"dispatching": 1, telemetry.Labelled("readout_awaited", "readout-0"): 1}
	dispatcher.Metrics.Gauges[telemetry.Labelled("readout_halted", "readout-0")] = halted
	return d.knock(2*time.Second, dispatcher, spare)
}

func TestAHolderWithABacklogKeepsItsPlaceThroughARestart(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		old.Backlog, old.Fed = time.Hour, true
		d.knock(2*time.Second, old, spare)
		for range 2 {
			if at := d.miss(spare); at == "spare" {
				t.Error("the place moved, so nobody reads what the boards have written to the holder's rings")
			}
		}
	})
}

func TestAHolderThatRebootsBesideASpareIsAskedForItsBacklog(t *testing.T) {
	for backlog, asked := range map[time.Duration]bool{time.Hour: true, 100 * time.Millisecond: false} {
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			old.Backlog, old.Fed = backlog, true
			d.knock(2*time.Second, old, spare)
			if asked {
				d.knock(longestWaitForBacklog, spare)
			}
			at, left := d.miss(spare), d.lg.Orders().LeftBacklogFor(spare.Node)
			if at != "spare" || (left != nil) != asked {
				t.Errorf("with a backlog of %v, the readout is at %s, and has left %+v", backlog, at, left)
			}
			if left == nil {
				return
			}
			if fill := d.lg.Orders().Fill; !left.At.SameAddress(old.Node) || left.Fill != fill.Number || time.Duration(left.Blocks)*fill.Block < d.now.Sub(fill.Start) {
				t.Errorf("after %v of the fill, the orders have %+v", d.now.Sub(fill.Start), left)
			}
			if err := d.lg.MoveReadout("op", spare.Node, d.roster.Began); err != nil || !d.lg.Orders().LeftBacklogFor(spare.Node).GivenUp {
				t.Errorf("an operator cannot end the wait: %v", err)
			}
		})
	}
}

func TestAHolderThatMayOnlyBeCutOffIsAskedForWhatItHasSpilledSince(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		old.Backlog, old.Fed = 100*time.Millisecond, true
		d.knock(2*time.Second, old, spare)
		if at, left := d.missWith(spare, 0), d.lg.Orders().LeftBacklogFor(spare.Node); at != "spare" || left == nil || !left.At.SameAddress(old.Node) {
			t.Errorf("the readout is at %s, and has left %+v", at, left)
		}
	})
}

// cutOff has a fed holder with no spill fall silent beside another machine. It reports whether that is told to ask the holder.
func (d *door) cutOff(t *testing.T, holder, next *nodeapi.Heartbeat) (asked bool) {
	holder.Backlog, holder.Fed, next.Fed = 100*time.Millisecond, true, false
	d.knock(2*time.Second, holder, next)
	if next.Fed = true; d.missWith(next, 0) != next.Node.Host {
		t.Errorf("the place has not moved to %s", next.Node.Host)
	}
	left := d.lg.Orders().LeftBacklogFor(next.Node)
	return left != nil && left.At.SameAddress(holder.Node)
}

func TestEachHolderThatIsCutOffInAFillIsAskedWhenThePlaceGoesBackAndForth(t *testing.T) {
	inFill(t, func(d *door, holder, next *nodeapi.Heartbeat) {
		for cut := range 3 {
			if !d.cutOff(t, holder, next) {
				t.Errorf("after %d earlier cuts, the orders have %+v", cut, d.lg.Orders().LeftBacklogs)
			}
			holder, next = next, holder
		}
	})
}

func TestABacklogThatIsGivenUpMakesWayForThatOfAHolderWhichIsCutOff(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		second := *spare
		second.Node.Host = "second"
		d.cutOff(t, old, spare)
		if err := d.lg.MoveReadout("op", spare.Node, d.now); err != nil || !d.cutOff(t, spare, &second) {
			t.Errorf("the move returned %v, and the orders have %+v", err, d.lg.Orders().LeftBacklogs)
		}
	})
}

func TestOpenBugASecondSpareDoesNotAskAHolderThatIsCutOff(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		second := *spare
		second.Node.Host = "second"
		d.cutOff(t, old, spare)
		openbug.Expect(t, !d.cutOff(t, spare, &second), "a place remembers only one former holder with a backlog")
	})
}

func TestABacklogThatWaitsForAnotherReadoutsMachineHoldsUpNoMove(t *testing.T) {
	for _, running := range []bool{false, true} {
		for _, waits := range []float64{0, 1} {
			inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
				neighbour := &nodeapi.Heartbeat{Node: d.site.Nodes[1], Loads: []model.Load{{}}} // it also speaks for the dispatcher
				neighbour.Metrics.Gauges = map[string]float64{"backlog_elsewhere": waits, "dispatching": 1, telemetry.Labelled("readout_awaited", "readout-0"): 1}
				old.Backlog, old.Fed, spare.Spare = time.Hour, true, !running // one that stands by follows only a silent holder
				d.knock(2*time.Second, neighbour, old, spare)
				callers := []*nodeapi.Heartbeat{neighbour, spare}
				if old.Fed = false; running {
					callers = append(callers, old)
				}
				moved := d.knock(2*time.Second, callers...) == "spare"
				if left := d.lg.Orders().LeftBacklogFor(spare.Node); moved != (waits > 0) || moved && left == nil {
					t.Errorf("with backlog_elsewhere at %v, the place has left a holder that runs (%v): %v, with %+v", waits, running, moved, left)
				}
			})
		}
	}
}

func TestANewLeaderThatHearsNoReadoutTakesTheHolderToHaveABacklog(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		spare.Refused = true
		at := d.knock(time.Minute, spare)
		if left := d.lg.Orders().LeftBacklogFor(spare.Node); at != "spare" || left == nil || !left.At.SameAddress(old.Node) {
			t.Errorf("the readout is at %s, and has left %+v", at, left)
		}
	})
}

func TestAPlaceThatFollowsARestartedFeederLeavesAShortBacklogOnRecord(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		old.Backlog = time.Hour
		d.knock(2*time.Second, old, spare)
		d.knock(longestWaitForBacklog, spare)
		d.miss(spare)
		spare.Backlog, spare.Fed, old.Fed = d.site.ReadoutBuffer*2/5, false, true
		at := d.knock(time.Second, spare, old)
		if left := d.lg.Orders().LeftBacklogFor(old.Node); at == "spare" || left == nil || !left.At.SameAddress(spare.Node) {
			t.Errorf("the readout is at %s, and the spare has left %+v", at, left)
		}
	})
}

func TestAFormerHolderAddsNothingToAFillThatEndedWithoutIt(t *testing.T) {
	for _, cabled := range []bool{true, false} {
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			spare.Fed = cabled
			d.knock(2*time.Second, old, spare)
			d.miss(spare)
			fill := d.lg.Orders().Fill.Number
			if _, err := d.lg.ReportBlocks(nodeapi.BlockReport{Fill: fill, Ended: true}, d.now); err != nil {
				t.Error(err)
			}
			spare.Fed, old.Fed, old.Leftovers = false, true, []ids.Fill{fill}
			d.knock(time.Second, spare, old)
			d.lg.Heard(old, d.now)
			if late := d.lg.Orders().LateFill(fill); late == nil || slices.Contains(late.Outvoted, 0) != cabled {
				t.Errorf("after a spare that had the beam (%v), the late fill is %+v", cabled, late)
			}
		})
	}
}

// endForTheNextFill has the next start end the fill, most of which is in the spills.
func (d *door) endForTheNextFill(t *testing.T) ids.Fill {
	fill := d.lg.Orders().Fill.Number
	report := nodeapi.BlockReport{Fill: fill, Total: 1, Front: model.Front{NextID: 100}}
	report.Spilled = &nodeapi.SpilledEnd{Released: 10, AwaitRoom: true, Last: []model.BlockCut{{End: 100}}}
	if _, err := d.lg.StopRun("op", 0, d.now); err != nil {
		t.Error(err)
	}
	for range 2 { // the start is refused until the second report has ended the fill
		if _, err := d.lg.ReportBlocks(report, d.now); err != nil {
			t.Error(err)
		}
		if len(d.lg.Orders().Open) > 0 {
			_, _ = d.lg.StartRun("op", userapi.StartRun{Menu: d.lg.Orders().Open[0].Schedule.Menus[0].Menu}, nil, d.now)
		}
	}
	return fill
}

// endWithBacklog does that, and has the holder tell of its backlog.
func (d *door) endWithBacklog(t *testing.T, old, spare *nodeapi.Heartbeat) ids.Fill {
	fill := d.endForTheNextFill(t)
	old.Backlog, old.Fed, old.Leftovers = time.Hour, true, []ids.Fill{fill}
	d.knock(2*time.Second, old, spare)
	d.lg.Heard(old, d.now)
	return fill
}

func TestAHolderThatRebootsBesideASpareIsAskedForTheBacklogOfAnEndedFill(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		fill := d.endWithBacklog(t, old, spare)
		if at, left := d.knock(time.Minute, spare), d.lg.Orders().LeftBacklogFor(spare.Node); at != "spare" || left == nil || left.Fill != fill {
			t.Errorf("the readout is at %s, and has left %+v", at, left)
		}
	})
}

func TestASitesOnlyReadoutGetsItsPlaceBackFromAnUncabledSpareForAnEndedFill(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		d.site.Nodes = slices.DeleteFunc(slices.Clone(d.site.Nodes), func(n site.Node) bool { return n.Role == site.Readout && n.Index > 0 })
		spare.Fed = false
		d.endWithBacklog(t, old, spare)
		old.Fed = false
		if away, back := d.knock(2*time.Minute, spare), d.knock(time.Minute, spare, old); away != "spare" || back != old.Node.Host {
			t.Errorf("the readout was at %s, and is at %s", away, back)
		}
	})
}

func TestASitesOnlyReadoutKeepsTheBacklogOfAnEndedFillBesideASpare(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			for _, n := range d.site.Of(site.Readout)[1:] {
				if err := d.lg.SetStanding("op", userapi.SetStanding{Node: n.Name(), Standing: model.Absent}, d.now); err != nil {
					t.Error(err)
				}
			}
			fill := d.endWithBacklog(t, old, spare)
			if newLeader { // which hears only the spare
				old.Leftovers, spare.Refused = nil, true
				d.lg.Heard(old, d.now)
				d.roster = newRoster(len(d.site.Nodes), d.now)
			}
			moved := d.knock(time.Minute, spare) == "spare"
			d.lg.Heard(spare, d.now)
			orders := d.lg.Orders()
			if late := orders.LateFill(fill); !moved || orders.LeftBacklogFor(spare.Node) == nil || late == nil || !slices.Equal(late.Unbuilt, []model.BlockIDs{{End: 100}}) {
				t.Errorf("the place has moved (%v), and the orders have %+v and %+v", moved, orders.LeftBacklogs, orders.Late)
				return
			}
			if err := d.lg.MoveReadout("op", spare.Node, d.now); err != nil || !d.lg.Orders().Finished(fill) {
				t.Errorf("an operator cannot end the wait: %v", err)
			}
		})
	}
}

func TestTheBacklogOfAnEndedFillIsKeptBesideASpareIfTheOtherReadoutIsMasked(t *testing.T) {
	for _, holds := range []bool{false, true} {
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			other := d.site.Nodes[1]
			mask := userapi.MaskBoards{Boards: slices.Collect(model.BoardsOf(other).All()), Masked: true}
			if _, err := d.lg.MaskBoards("op", mask, other.FirstBoard+other.Boards, d.now); err != nil {
				t.Error(err)
			}
			fill := d.endWithBacklog(t, old, spare)
			if holds { // its marks then serve
				d.lg.Heard(&nodeapi.Heartbeat{Node: other, Leftovers: []ids.Fill{fill}}, d.now)
			}
			moved := d.knock(time.Minute, spare) == "spare"
			d.lg.Heard(spare, d.now)
			if late := d.lg.Orders().LateFill(fill); !moved || late == nil || (len(late.Unbuilt) == 0) != holds {
				t.Errorf("the place has moved (%v), the other readout holds the fill (%v), and the orders have %+v", moved, holds, late)
			}
		})
	}
}

func TestOpenBugASecondSpareDisplacesTheFirstHoldersBacklog(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		second := *spare
		second.Node.Host = "second"
		old.Backlog, old.Fed = time.Hour, true
		d.knock(2*time.Second, old, spare)
		d.knock(longestWaitForBacklog, spare)
		d.miss(spare)
		spare.Backlog = time.Hour
		d.knock(2*time.Second, spare, &second)
		d.knock(longestWaitForBacklog, &second)
		moved := d.miss(&second) == "second"
		named := slices.ContainsFunc(d.lg.Orders().LeftBacklogs, func(left model.LeftBacklog) bool { return left.At.SameAddress(old.Node) })
		openbug.Expect(t, moved && !named, "a place remembers only one former holder with a backlog")
	})
}

func TestTheMoveThatConfirmsASparesCablesGivesUpNoBacklog(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		old.Backlog, spare.Fed = time.Hour, false
		d.knock(2*time.Second, old, spare)
		d.knock(longestWaitForBacklog, spare)
		d.miss(spare)
		for _, givenUp := range []bool{false, true} {
			if err := d.lg.MoveReadout("op", spare.Node, d.now); err != nil || d.lg.Orders().LeftBacklogFor(spare.Node).GivenUp != givenUp {
				t.Errorf("after the move, which returned %v, the backlog is given up: %v", err, !givenUp)
			}
		}
	})
}

func TestASitesOnlyReadoutFindsTheMachineWithTheCables(t *testing.T) {
	for _, cabled := range []int{0, 1} {
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			d.site.Nodes = slices.DeleteFunc(slices.Clone(d.site.Nodes), func(n site.Node) bool { return n.Role == site.Readout && n.Index > 0 })
			spare.Fed = false
			d.knock(2*time.Second, old, spare)
			d.knock(time.Minute, spare)
			var hosts []string
			for range time.Minute / (200 * time.Millisecond) { // there is no beam yet
				hosts = slices.Compact(append(hosts, d.knock(200*time.Millisecond, spare, old)))
			}
			if most := int(time.Minute/trialTakes) + 2; len(hosts) < 3 || len(hosts) > most {
				t.Errorf("in a minute without beam, the readout was at %v", hosts)
			}
			want, at := []*nodeapi.Heartbeat{old, spare}[cabled], hosts[len(hosts)-1]
			for step := range 2 * time.Minute / (200 * time.Millisecond) {
				if at == want.Node.Host { // only the holder takes fragments
					want.Metrics.Counters = map[string]int64{"bytes_in": 1}
				}
				if at = d.knock(200*time.Millisecond, spare, old); at != want.Node.Host && step*200*time.Millisecond > trialTakes+time.Second {
					t.Errorf("the cables lead to %s, and the readout is at %s", want.Node.Host, at)
					return
				}
			}
		})
	}
}

func TestANewLeaderThatHearsNoReadoutWaitsForTheHolderOfAnOpenFill(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	running, began := c.servers[2].leader.Load(), time.Now()
	l := &leader{site: running.site, roster: newRoster(len(c.site.Nodes), began)}
	running.apply(func(lg *ledger.Ledger, _ time.Time) {
		for wait, leaves := range map[time.Duration]bool{longestWaitForBacklog - time.Second: false, longestWaitForBacklog: true} {
			if err := l.checkLeaving(lg, c.site.Nodes[0], false, began.Add(l.roster.LateAfter+wait)); (err == nil) != leaves {
				t.Errorf("once the holder is %v late: %v", wait, err)
			}
		}
	})
}

// The dispatcher's marks are a minute further than control's wall clock allows, which has been set back.
func TestALeftBacklogReachesAsFarAsTheBeamWhateverTheWallClockSays(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		fill := d.lg.Orders().Fill
		front := model.Front{NextID: 100, BeamNs: int64(time.Minute), ClockNs: int64(time.Minute)}
		if _, err := d.lg.ReportBlocks(nodeapi.BlockReport{Fill: fill.Number, Front: front}, d.now); err != nil {
			t.Error(err)
		}
		old.Backlog, old.Fed = time.Hour, true
		d.knock(2*time.Second, old, spare)
		d.knock(longestWaitForBacklog, spare)
		d.miss(spare)
		if left := d.lg.Orders().LeftBacklogFor(spare.Node); left == nil || time.Duration(left.Blocks)*fill.Block < time.Minute+2*time.Second {
			t.Errorf("in blocks of %v, the holder has left %+v", fill.Block, left)
		}
	})
}

// beam has another readout take fragments for some seconds, while the machines of readout-0 call.
func (d *door) beam(machines ...*nodeapi.Heartbeat) (at string) {
	for bytes := range int64(20) {
		neighbour := &nodeapi.Heartbeat{Node: d.site.Nodes[1], Metrics: telemetry.Snapshot{Counters: map[string]int64{"bytes_in": bytes}}}
		at = d.knock(300*time.Millisecond, append([]*nodeapi.Heartbeat{neighbour}, machines...)...)
	}
	return at
}

func TestTheBeamTakesThePlaceFromAnUncabledSpareAfterTheClockIsSetBack(t *testing.T) {
	d, old, spare := lendPlace(t)
	stored, _ := d.lg.Changes()
	d.now = d.now.Add(-time.Hour)
	d.lg, d.roster = must(ledger.Open(ledger.Config{Nodes: d.site.Nodes}, stored, d.now)), newRoster(len(d.site.Nodes), d.now)
	d.knock(time.Minute, spare)
	if at := d.beam(spare, old); at != old.Node.Host {
		t.Errorf("the readout is at %s, which gets no fragment", at)
	}
}

// returnAfterTheStop has a holder with a backlog come back long after an uncabled spare has borrowed its place in a stopped fill.
func (d *door) returnAfterTheStop(t *testing.T, old, spare *nodeapi.Heartbeat) (at string) {
	old.Backlog, spare.Fed = time.Hour, false
	d.knock(2*time.Second, old, spare)
	if _, err := d.lg.StopRun("op", 0, d.now); err != nil {
		t.Error(err)
	}
	d.knock(longestWaitForBacklog, spare)
	if d.miss(spare); d.knock(time.Minute, spare) != "spare" {
		t.Error("the spare has not got the place")
	}
	return d.knock(time.Second, spare, old)
}

func TestAHolderThatReturnsAfterTheStopGetsItsPlaceBackFromAnUncabledSpare(t *testing.T) {
	inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
		at := d.returnAfterTheStop(t, old, spare)
		for i := 0; i < 300 && at == old.Node.Host; i++ {
			at = d.knock(200*time.Millisecond, spare, old)
		}
		if at != old.Node.Host {
			t.Errorf("the readout is at %s, which has neither the events nor their marks", at)
		}
	})
}

func TestCablesThatWereMovedAfterTheStopGetTheNextFill(t *testing.T) {
	for _, bytes := range []int64{0, 1000} { // a holder that was only cut off has counted fragments before
		inFill(t, func(d *door, old, spare *nodeapi.Heartbeat) {
			old.Metrics.Counters = map[string]int64{"bytes_in": bytes}
			if d.returnAfterTheStop(t, old, spare) != old.Node.Host {
				t.Error("the holder has not got the place back")
			}
			if at := d.beam(spare, old); at != old.Node.Host {
				t.Error("other readouts' late feeders have taken the place from it")
			}
			old.Leftovers = []ids.Fill{d.endForTheNextFill(t)}
			d.lg.Heard(old, d.now)
			if at := d.beam(spare, old); at != "spare" {
				t.Errorf("under beam, the readout stays at %s, which gets no fragment", at)
			}
			if left := d.lg.Orders().LeftBacklogFor(spare.Node); left == nil || !left.At.SameAddress(old.Node) {
				t.Errorf("it has left %+v", left)
			}
		})
	}
}
