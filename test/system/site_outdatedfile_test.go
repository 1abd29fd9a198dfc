package system

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// The only farm node both dispatches and builds, and its site file has the two readouts in each other's places.
func TestAFarmNodeWithAnOutdatedSiteFileCostsNoEventAndIsNamed(t *testing.T) {
	t.Parallel()
	m := &rig.Machines{Scratch: rig.New(t), Net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), Programs: map[string]*rig.Program{}}
	m.Write("scenario.yaml", rig.Small)
	const layout = `readout: [%[1]s%[2]d, %[1]s%[3]d]
farm: [{hosts: %[1]s3, workers: 1}]
store: [%[1]s1, %[1]s2]
control: [%[1]s1]
scenario: scenario.yaml
dir: data
`
	m.Write("site.yaml", fmt.Sprintf(layout, m.Net, 1, 2))
	m.Write("old.yaml", fmt.Sprintf(layout, m.Net, 2, 1))
	m.Do("site init site.yaml")
	defer func() {
		for _, p := range m.Programs {
			m.Signal(p, syscall.SIGTERM)
			m.Finish(p, 0)
		}
		var boards supervise.Detached // which a site's machine leaves running
		boards.Add(m.Path("data/readout-0"))
		boards.Add(m.Path("data/readout-1"))
		boards.Kill()
	}()
	for host, file := range map[string]string{"1": "site.yaml", "2": "site.yaml", "3": "old.yaml"} {
		m.Programs[host] = m.Start("up --site " + file + " --host " + m.Net + host)
	}
	m.Await(m.Programs["1"], "ready")
	m.Do("run start --wait 2m")
	m.AwaitBlocks(1, 3)
	m.Eventually("an alarm that names the farm node", func() bool {
		return slices.ContainsFunc(rig.RowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool {
			return a.Name == "site_file_outdated" && slices.Equal(a.Parties, model.Parties(model.PartyNode, "farm-0"))
		})
	})
	m.Do("run stop --drain")
	if totals := m.Runs()[0].Totals; totals.Incomplete+totals.DeadTime > 0 || totals.Saved == 0 {
		t.Errorf("the run has %+v", totals)
	}
}
