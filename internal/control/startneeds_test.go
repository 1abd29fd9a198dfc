package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestAStartNeedsEnoughNodesAndNotAll(t *testing.T) {
	light, heavy := model.Demand{Rate: 1000, Farm: 2.5, Stores: 1}, model.Demand{Rate: 1000, Farm: 30, Stores: 4.2}
	for _, c := range []struct {
		dead, unready string
		q             startQuestion
		want          string
	}{
		{dead: "farm-[0-4]", want: "<nil>"},
		{dead: "farm-[0-5]", want: "4 farm nodes are ready, and until control has measured a beam, a fill needs 5"},
		{dead: "farm-[0-6]", q: startQuestion{demand: light}, want: "<nil>"},
		{dead: "farm-[0-6]", q: startQuestion{demand: light.At(2000)}, want: "2000 events/s need 6"},
		{dead: "farm-0", q: startQuestion{demand: heavy}, want: "<nil>"},
		{dead: "farm-[0-1]", q: startQuestion{demand: heavy}, want: "need 9; not ready: farm-0, farm-1"},
		{dead: "store-[0-1]", q: startQuestion{demand: heavy}, want: "4 stores are ready"},
		{dead: "store-[0-1]", q: startQuestion{demand: light}, want: "<nil>"},
		{dead: "store-[0,1,3,4]", q: startQuestion{demand: light}, want: "do not span two racks"},
		{dead: "farm-0", q: startQuestion{needs: site.StartNeeds{Farm: site.Quota{Percent: 90}}}, want: "<nil>"},
		{dead: "farm-0", q: startQuestion{needs: site.StartNeeds{Farm: site.Quota{Percent: 91}}}, want: "start_needs asks for 10"},
		{dead: "store-[0,3]", q: startQuestion{needs: site.StartNeeds{Racks: 3}}, want: "ready in 2 racks"},
		{dead: "farm-[0-8]", q: startQuestion{demand: heavy, request: userapi.StartRun{Partial: true}}, want: "<nil>"},
		{dead: "farm-[0-9]", q: startQuestion{request: userapi.StartRun{Partial: true}}, want: "no farm node"},
		{dead: "farm-0", q: startQuestion{request: userapi.StartRun{All: true}}, want: "not ready: farm-0"},
		{dead: "readout-1", q: startQuestion{request: userapi.StartRun{Partial: true}}, want: "not ready: readout-1"},
		{unready: "store-2", want: "<nil>"},
	} {
		began := time.Unix(1000, 0)
		r, dead := newRoster(18, began), must(site.Expand("node", c.dead))
		var members []ledger.Member
		for role, count := range map[site.Role]int{site.Readout: 2, site.Farm: 10, site.Store: 6} {
			for i := range count {
				n := site.Node{Role: role, Index: i, Rack: i % 3}
				members = append(members, ledger.Member{Node: n, Standing: model.Present, Listed: true})
				r.hear(nodeapi.Heartbeat{Node: n, Ready: n.Name() != c.unready}, began)
			}
		}
		if err := r.checkReady(members, c.q, began); (err != nil) != (c.unready != "") {
			t.Errorf("%+v: at first, while all nodes run, the start gives %v", c, err)
		}
		now := began.Add(time.Minute)
		for _, m := range members {
			if !slices.Contains(dead, m.Node.Name()) {
				r.hear(nodeapi.Heartbeat{Node: m.Node, Ready: m.Node.Name() != c.unready}, now)
			}
		}
		if got := fmt.Sprint(r.checkReady(members, c.q, now)); !strings.Contains(got, c.want) {
			t.Errorf("%+v: the start gives %s", c, got)
		}
	}
}

func TestAFarmThatWaitsForRoomInTheBufferHoldsUpNoStart(t *testing.T) {
	for _, c := range []struct {
		full bool
		dead string
		want string
	}{
		{want: "0 farm nodes are ready"},
		{full: true, want: "<nil>"},
		{full: true, dead: "farm-[0-2]", want: "1 farm nodes are ready"},
	} {
		began := time.Unix(1000, 0)
		now, members, dead := began.Add(time.Minute), smallSite(), must(site.Expand("node", c.dead))
		r := newRoster(len(members), began)
		for i, m := range members {
			members[i].Listed = true
			beat := nodeapi.Heartbeat{Node: m.Node, Ready: m.Node.Role != site.Farm}
			if r.hear(beat, began); !slices.Contains(dead, m.Node.Name()) {
				r.hear(beat, now)
			}
		}
		if got := fmt.Sprint(r.checkReady(members, startQuestion{bufferFull: c.full}, now)); !strings.Contains(got, c.want) {
			t.Errorf("%+v: the start gives %s", c, got)
		}
	}
}

func TestAStartCountsOnlyTheStoresThatTheFarmReaches(t *testing.T) {
	for _, c := range []struct {
		farm, unreached string
		q               startQuestion
		want            string
	}{
		{farm: "farm-[0-9]", unreached: "store-[0,3]", want: "<nil>"},
		{farm: "farm-[0-9]", unreached: "store-[0,3]", q: startQuestion{needs: site.StartNeeds{Racks: 3}}, want: "store-0 (cut off from the farm)"},
		{farm: "farm-[0-9]", unreached: "store-[0,1,3,4]", want: "cut off from the"},
		{farm: "farm-[0-9]", unreached: "store-[0-5]", q: startQuestion{request: userapi.StartRun{Partial: true}}, want: "<nil>"},
		{farm: "farm-0", unreached: "store-[0-5]", q: startQuestion{needs: site.StartNeeds{Racks: 3}}, want: "<nil>"},
		{farm: "farm-[0-5]", unreached: "store-[0-5]", want: "farm-0 (cut off from the stores)"},
	} {
		now := time.Unix(1000, 0)
		r, flags := newRoster(16, now), map[string]float64{}
		for _, name := range must(site.Expand("node", c.unreached)) {
			flags[model.StoreUnreached+"/"+name] = 1
		}
		var members []ledger.Member
		for role, count := range map[site.Role]int{site.Farm: 10, site.Store: 6} {
			for i := range count {
				beat := nodeapi.Heartbeat{Node: site.Node{Role: role, Index: i, Rack: i % 3}, Ready: true}
				if slices.Contains(must(site.Expand("node", c.farm)), beat.Node.Name()) {
					beat.Metrics.Gauges = flags
				}
				members = append(members, ledger.Member{Node: beat.Node, Standing: model.Present, Listed: true})
				r.hear(beat, now)
			}
		}
		if got := fmt.Sprint(r.checkReady(members, c.q, now)); !strings.Contains(got, c.want) {
			t.Errorf("%+v: the start gives %s", c, got)
		}
	}
}
