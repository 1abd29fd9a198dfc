package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/proto/model"
)

// Each machine has a folder of its own, and runs `kestrel up`.
func TestStoresKeepTheirNumbersWhenTheSiteFileChanges(t *testing.T) {
	t.Parallel()
	m := &machines{scratch: newScratch(t), net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), nodes: map[string]*program{}}
	m.write("scenario.yaml", small)
	stop := func() {
		for _, p := range m.nodes {
			m.signal(p, syscall.SIGTERM)
			m.finish(p, 0)
		}
		clear(m.nodes)
	}
	defer func() {
		stop()
		var boards supervise.Detached // which a site's machine leaves running
		boards.Add(m.path("machine1/readout-0"))
		boards.Kill()
	}()
	// restart starts machine 1, which has the other roles, and a store on each of these machines.
	restart := func(want map[string]int, stores ...int) {
		t.Helper()
		stop()
		text := fmt.Sprintf("readout: [%[1]s1]\nfarm: [{hosts: %[1]s1, workers: 1}]\ncontrol: [%[1]s1]\nscenario: scenario.yaml\nstore:\n", m.net)
		for _, host := range stores {
			text += fmt.Sprintf("  - {hosts: %s%d, rack: %d}\n", m.net, host, host)
		}
		m.write("site.yaml", text)
		m.do("site init site.yaml")
		for _, host := range append(stores, 1) {
			name := fmt.Sprint("machine", host)
			m.write(name+".yaml", text+"dir: "+name)
			m.nodes[name] = m.start(fmt.Sprintf("up --site %s.yaml --host %s%d", name, m.net, host))
		}
		m.eventually(fmt.Sprint("the stores on machines ", want), func() bool {
			got := map[string]int{}
			for _, n := range rowsOf[model.Status](m, "status")[0].Nodes {
				if host := 0; n.Alive && strings.HasPrefix(n.Name, "store") {
					_, _ = fmt.Sscanf(n.Host, m.net+"%d", &host)
					got[n.Name] = host
				}
			}
			return maps.Equal(got, want)
		})
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}

	restart(map[string]int{"store-0": 2, "store-1": 3, "store-2": 4, "store-3": 5}, 2, 3, 4, 5)
	m.await(m.nodes["machine1"], "ready")
	m.do("run start --wait 2m")
	m.eventually("saved events", func() bool { return m.runs()[0].Totals.Saved > 10 })
	m.do("run stop --drain")
	m.do("node retire store-0")
	before := m.readBack(1, "before")
	check := func(step string) {
		t.Helper()
		if after := m.readBack(1, step); len(before) < 3 || !maps.Equal(after, before) {
			t.Fatalf("%s: the run read as %v, and now as %v", step, before, after)
		}
		m.do("scrub")
	}

	restart(map[string]int{"store-1": 3, "store-2": 4, "store-3": 5}, 3, 4, 5)
	check("removed")

	// An emptied machine gets its number back from control, and a new one whose place has a number in use gets another.
	stop()
	must(os.RemoveAll(m.path("machine4")))
	restart(map[string]int{"store-1": 3, "store-2": 4, "store-3": 5, "store-4": 6}, 3, 4, 5, 6)
	check("added")

	// Disks that change machines keep their numbers, also before a control node that has lost its own disk.
	stop()
	must(os.Rename(m.path("machine3/store-1"), m.path("machine5/store-1")))
	must(os.Rename(m.path("machine5/store-3"), m.path("machine3/store-3")))
	must(os.RemoveAll(m.path("machine1/control-0")))
	restart(map[string]int{"store-1": 5, "store-2": 4, "store-3": 3, "store-4": 6}, 3, 4, 5, 6)
	m.do("recover")
	check("swapped")
	m.do("run start --wait 2m")
	m.awaitBlocks(2, 1)
}
