package system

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
	"valmont.example/kestrel/test/system/rig"
)

// Each machine has a folder of its own, and runs `kestrel up`.
func TestStoresKeepTheirNumbersWhenTheSiteFileChanges(t *testing.T) {
	rig.AlsoOnDisk(t)
	t.Parallel()
	m := &rig.Machines{Scratch: rig.New(t), Net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), Programs: map[string]*rig.Program{}}
	m.Write("scenario.yaml", rig.Small)
	stop := func() {
		for _, p := range m.Programs {
			m.Signal(p, syscall.SIGTERM)
			m.Finish(p, 0)
		}
		clear(m.Programs)
	}
	defer func() {
		stop()
		var boards supervise.Detached // which a site's machine leaves running
		boards.Add(m.Path("machine1/readout-0"))
		boards.Kill()
	}()
	// restart starts machine 1, which has the other roles, and a store on each of these machines.
	restart := func(want map[string]int, stores ...int) {
		t.Helper()
		stop()
		text := fmt.Sprintf("readout: [%[1]s1]\nfarm: [{hosts: %[1]s1, workers: 1}]\ncontrol: [%[1]s1]\nscenario: scenario.yaml\nstore:\n", m.Net)
		for _, host := range stores {
			text += fmt.Sprintf("  - {hosts: %s%d, rack: %d}\n", m.Net, host, host)
		}
		m.Write("site.yaml", text)
		m.Do("site init site.yaml")
		for _, host := range append(stores, 1) {
			name := fmt.Sprint("machine", host)
			m.Write(name+".yaml", text+"dir: "+name)
			m.Programs[name] = m.Start(fmt.Sprintf("up --site %s.yaml --host %s%d", name, m.Net, host))
		}
		m.Eventually(fmt.Sprint("the stores on machines ", want), func() bool {
			got := map[string]int{}
			for _, n := range rig.RowsOf[model.Status](m, "status")[0].Nodes {
				if host := 0; n.Alive && strings.HasPrefix(n.Name, "store") {
					_, _ = fmt.Sscanf(n.Host, m.Net+"%d", &host)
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
	m.Await(m.Programs["machine1"], "ready")
	m.Do("run start --wait 2m")
	m.Eventually("saved events", func() bool { return m.Runs()[0].Totals.Saved > 10 })
	m.Do("run stop --drain")
	m.Do("node retire store-0")
	before := readBack(m, 1, "before")
	check := func(step string) {
		t.Helper()
		if after := readBack(m, 1, step); len(before) < 3 || !maps.Equal(after, before) {
			t.Fatalf("%s: the run read as %v, and now as %v", step, before, after)
		}
		m.Do("scrub")
	}

	restart(map[string]int{"store-1": 3, "store-2": 4, "store-3": 5}, 3, 4, 5)
	check("removed")

	// An emptied machine gets its number back from control, and a new one whose place has a number in use gets another.
	stop()
	must(os.RemoveAll(m.Path("machine4")))
	must(os.Mkdir(m.Path("machine4"), 0o750))
	m.Run("disk format machine4/store-2", 0)
	restart(map[string]int{"store-1": 3, "store-2": 4, "store-3": 5, "store-4": 6}, 3, 4, 5, 6)
	check("added")

	// Disks that change machines keep their numbers, also before a control node that has lost its own disk.
	stop()
	must(os.Rename(m.Path("machine3/store-1"), m.Path("machine5/store-1")))
	must(os.Rename(m.Path("machine5/store-3"), m.Path("machine3/store-3")))
	must(os.RemoveAll(m.Path("machine1/control-0")))
	restart(map[string]int{"store-1": 5, "store-2": 4, "store-3": 3, "store-4": 6}, 3, 4, 5, 6)
	m.Do("recover")
	check("swapped")
	m.Do("run start --wait 2m")
	m.AwaitBlocks(2, 1)
}
