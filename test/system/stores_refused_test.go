package system

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// Control takes a store that serves no disk at a new address for a new one, and gives it another number. A folder that took
// that name would lose the notes that speak against it.
func TestARefusedFolderKeepsItsNameAtANewAddress(t *testing.T) {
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
	defer stop()
	start := func(host int) {
		text := fmt.Sprintf("readout: [%[1]s1]\nfarm: [%[1]s1]\ncontrol: [%[1]s1]\nscenario: scenario.yaml\nstore: [%[1]s2, %[1]s%d]\n", m.Net, host)
		m.Write("site.yaml", text)
		m.Write("moving.yaml", text+"dir: moving")
		m.Do("site init site.yaml")
		m.Programs["control"] = m.Start("control --site site.yaml --index 0")
		m.Programs["staying"] = m.Start("store --site site.yaml --index 0")
		m.Programs["moving"] = m.Start("store --site moving.yaml --index 1")
	}
	awaitReadyAt := func(host int) {
		m.Eventually("store-1 at work", func() bool {
			return slices.ContainsFunc(statusOf(m).Nodes, func(n model.NodeStatus) bool {
				return n.Name == "store-1" && n.Ready && n.Host == fmt.Sprint(m.Net, host)
			})
		})
	}
	start(3)
	awaitReadyAt(3)
	stop()

	const secondLabel = "moving/store-1/disk-v1-0123456789abcdef"
	m.Write(secondLabel, "")
	start(4)
	m.Eventually("the alarm", func() bool {
		status := statusOf(m)
		return slices.ContainsFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == "store-2" && n.Alive }) &&
			slices.ContainsFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "store_disk_missing" })
	})
	if err := os.Remove(m.Path(secondLabel)); err != nil {
		t.Fatalf("the folder has lost its name: %v", err)
	}
	awaitReadyAt(4)
}
