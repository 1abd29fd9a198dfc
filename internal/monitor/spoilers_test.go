package monitor

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// garbling has all three farm nodes build for a second, and the named ones find board 3 damaged in every event.
func (r *rig) garbling(names ...string) func() {
	return func() {
		r.nodes["farm-1"].Counter("events_built").Add(beamRate / 2)
		r.nodes["farm-2"].Counter("events_built").Add(beamRate / 2)
		for _, name := range names {
			for _, counter := range []string{"events_incomplete", "board_incomplete/3", model.BoardGarbled + "/3"} {
				r.nodes[name].Counter(counter).Add(beamRate / 2)
			}
		}
	}
}

func TestAFaultThatFollowsAFarmNodeIsNeverBlamedOnTheBoards(t *testing.T) {
	r := newRig(t)
	r.pass(5, r.garbling())
	r.pass(6, r.garbling("farm-2"))
	r.shows("Data is being lost at farm-2: live time 75%", view.Critical, "farm_spoils_events", "incomplete")
	r.says(r.last.Alarms[1].Action, "kestrel node retire")
	for _, a := range r.Alarms() {
		for _, party := range a.Parties {
			if party.Kind == model.PartyBoard {
				t.Errorf("%s has blamed %v", a.Name, party)
			}
		}
	}
}

func TestABoardsFaultIsNeverBlamedOnTheFarm(t *testing.T) {
	r := newRig(t)
	r.pass(5, r.garbling())
	r.pass(1, r.garbling("farm-2")) // a burst that only one node met
	r.pass(20, r.garbling())
	r.recorded(model.BoardGarbled, "board 3")
	r.pass(6, r.garbling("farm-0", "farm-1", "farm-2"))
	r.shows("Data is being lost at board 3: live time 25%", view.Critical, model.BoardGarbled, "incomplete")
	r.pass(1, r.garbling("farm-2")) // which is the last to report the fault's end
	r.pass(5, r.garbling())
	if blamed := r.records("farm_spoils_events"); len(blamed) > 0 {
		t.Errorf("the history has %+v", blamed)
	}
}

func TestSlicesThatAReadoutHasNotSuppliedAreNeverBlamedOnTheirBuilders(t *testing.T) {
	r := newRig(t)
	r.pass(5, r.garbling())
	r.pass(6, func() {
		r.garbling()()
		for _, counter := range []string{"events_incomplete", "board_incomplete/3", "events_unsupplied"} {
			r.nodes["farm-2"].Counter(counter).Add(beamRate / 2)
		}
	})
	if blamed := r.records("farm_spoils_events"); len(blamed) > 0 {
		t.Errorf("the history has %+v", blamed)
	}
}

func TestANodeWithAnOutdatedSiteFileIsNamed(t *testing.T) {
	r := newRig(t)
	for _, n := range r.nodes {
		n.readoutsSum = nodeapi.SumOfReadouts(r.site.Of(site.Readout))
	}
	r.pass(1, nil)
	r.shows(takingData, view.Good)
	r.nodes["farm-1"].readoutsSum++
	r.pass(1, nil)
	r.shows(takingData, view.Warning, "site_file_outdated")
	r.says(r.last.Alarms[0].Message, "readouts: farm-1")

	// Now it is the leader whose file has a readout elsewhere.
	r.nodes["farm-1"].readoutsSum--
	r.ledger.Members[0].Node.Host = "elsewhere"
	r.nodes["control-0"].readoutsSum = nodeapi.SumOfReadouts([]site.Node{r.ledger.Members[0].Node, r.ledger.Members[1].Node})
	r.pass(1, nil)
	r.says(r.last.Alarms[0].Message, "readouts: control-0")
}

func TestAStallOfStageTwoIsNotBlamedOnAHoldThatHasEnded(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Backlog = model.Backlog{Held: true, Segments: 5}
	r.pass(5, nil)
	r.ledger.Status.Backlog.Held, r.ledger.Status.Storage.Unreachable, r.nodes["store-1"].down = false, 5, true
	r.pass(10, nil)
	r.recorded("stage2_stalled", "(at fault: store-1)")
}

func TestAPauseBetweenTasksIsNoStalledBlock(t *testing.T) {
	r := newRig(t)
	stalled := func() bool {
		return slices.ContainsFunc(r.last.Alarms, func(a model.Alarm) bool { return a.Name == "block_stalled" })
	}
	r.ledger.Status.Backlog = model.Backlog{Leases: 1, OldestOpenS: 40}
	r.pass(1, nil)
	r.ledger.Status.Backlog.Leases = 0
	r.pass(1, nil)
	if stalled() {
		t.Error("a block is called stalled a second after stage two's last task")
	}
	r.pass(2, nil)
	if !stalled() {
		t.Error("a block is not called stalled three seconds after stage two's last task")
	}
}

func TestASpareMakesNoSiteFileOutdated(t *testing.T) {
	r := newRig(t)
	for _, n := range r.nodes {
		n.readoutsSum = nodeapi.SumOfReadouts(r.site.Of(site.Readout))
	}
	m := &r.ledger.Members[0]
	m.Entry = m.Node
	m.Node.Host, r.site.Nodes[0].Host = "spare", "spare"
	r.pass(1, nil)
	r.shows(takingData, view.Good)
}

func TestAFarmNodeThatSpoilsFewOfItsEventsIsToldFromABoard(t *testing.T) {
	for party, finders := range map[string][]string{"farm-2": {"farm-2"}, "board 3": {"farm-0", "farm-1", "farm-2"}} {
		r := newRig(t)
		r.pass(25, func() {
			r.garbling()()
			for _, name := range finders {
				for _, counter := range []string{"events_incomplete", "board_incomplete/3", model.BoardGarbled + "/3"} {
					r.nodes[name].Counter(counter).Add(beamRate / 40)
				}
			}
		})
		r.says(view.BannerOf(r.last).Headline, "Data is being lost at "+party+":")
	}
}

// finding has a farm node find board 3 damaged in so many events.
func (r *rig) finding(name string, events int64) {
	for _, counter := range []string{"events_incomplete", "board_incomplete/3", model.BoardGarbled + "/3"} {
		r.nodes[name].Counter(counter).Add(events)
	}
}

func TestAFarmNodeThatSpoilsFewOfItsEventsIsNeverTakenForABoard(t *testing.T) {
	r := newRig(t)
	r.pass(5, r.garbling())
	for second := range 25 {
		r.pass(1, func() { r.garbling()(); r.finding("farm-2", beamRate/40) })
		r.says(view.BannerOf(r.last).Headline, "Data is being lost")
		for _, a := range r.last.Alarms {
			if slices.ContainsFunc(a.Parties, func(p model.Party) bool { return p.Kind == model.PartyBoard }) {
				t.Fatalf("after %d s, %s blames %v", second, a.Name, a.Parties)
			}
		}
	}
	r.says(view.BannerOf(r.last).Headline, "Data is being lost at farm-2:")
}

func TestABoardThatSpoilsFewEventsIsNamedWithinSeconds(t *testing.T) {
	farm := []string{"farm-0", "farm-1", "farm-2"}
	for name, fault := range map[string]func(r *rig, second int){
		"evenly": func(r *rig, _ int) {
			r.garbling()()
			for _, name := range farm {
				r.finding(name, beamRate/40)
			}
		},
		"in bursts that one node after another meets": func(r *rig, second int) { r.garbling()(); r.finding(farm[second%3], beamRate/25) },
		"where one node builds nearly all events": func(r *rig, _ int) {
			r.nodes["farm-1"].Counter("events_built").Add(2)
			r.finding("farm-0", beamRate/25)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for second := range 30 {
				if r.pass(1, func() { fault(r, second) }); second >= 4 {
					r.says(view.BannerOf(r.last).Headline, "Data is being lost at board 3:")
				}
			}
		})
	}
}

// Board 3 garbles a burst of events now and then. Each burst lies in one slice, which goes to any farm node.
func TestABoardThatFailsInBurstsIsNamed(t *testing.T) {
	for _, c := range []struct{ farm, every, burst int }{{3, 5, 40}, {3, 10, 40}, {3, 20, 40}, {8, 1, 60}, {8, 5, 60}, {20, 1, 80}} {
		r, rnd := newRig(t), rand.New(rand.NewPCG(1, 2))
		for i := 3; i < c.farm; i++ {
			n := site.Node{Role: site.Farm, Index: i}
			r.site.Nodes, r.nodes[n.Name()] = append(r.site.Nodes, n), &rigNode{Set: telemetry.NewSet()}
			r.ledger.Members = append(r.ledger.Members, Member{Node: n, Standing: model.Present})
		}
		r.elect()
		raised, named := 0, 0
		for second := range 120 {
			r.pass(1, func() {
				for i := 1; i < c.farm; i++ {
					r.nodes["farm-"+strconv.Itoa(i)].Counter("events_built").Add(beamRate)
				}
				if name := "farm-" + strconv.Itoa(rnd.IntN(c.farm)); second%c.every == 0 {
					r.finding(name, int64(c.burst))
				}
			})
			for _, a := range r.last.Alarms {
				if a.Name == "incomplete" {
					if raised++; slices.ContainsFunc(a.Parties, func(p model.Party) bool { return p.Kind == model.PartyBoard }) {
						named++
					}
				}
			}
		}
		if named < raised-3 { // until a second node has met a burst, the first may be at fault
			t.Errorf("%+v: the alarm was raised for %d s, and named the board for %d s", c, raised, named)
		}
	}
}
