package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

// Machines is a site whose nodes are started, and killed, one by one.
type Machines struct {
	Scratch
	Net      string              // the first three parts of every address, such as "127.8.9."
	Programs map[string]*Program // by the node's name
}

// StartMachines starts three readouts, of which readout-1 is the first in line to dispatch, and the fewest other nodes.
// It returns once run 1 has a block. If fed, the boards are on machines of their own, and know of a spare readout.
func StartMachines(t *testing.T, scenario string, fed bool) *Machines {
	return startMachines(t, scenario, fed, 0)
}

// StartMachinesWithDisks is StartMachines with so many disks in each of the two store processes. Each disk is a store
// with its files in data/store-N, and Programs has a process under the name of its first.
func StartMachinesWithDisks(t *testing.T, scenario string, disks int) *Machines {
	return startMachines(t, scenario, false, disks)
}

func startMachines(t *testing.T, scenario string, fed bool, disks int) *Machines {
	stores := "[N5, N6]"
	if disks > 0 {
		stores = fmt.Sprintf(`[{hosts: N5, disks: "store-[0-%d]"}, {hosts: N6, disks: "store-[%d-%d]"}]`, disks-1, disks, 2*disks-1)
	}
	m := newMachines(t, scenario, `
readout: [N1, {hosts: N2, dispatcher: true}, N3]
farm: [{hosts: N4, workers: 1}]
store: `+stores+`
control: [N7]
`+map[bool]string{true: "board_program: []"}[fed])
	for _, name := range []string{"control-0", "store-0", fmt.Sprint("store-", max(disks, 1)), "farm-0", "readout-0", "readout-1", "readout-2"} {
		m.StartNode(name, "")
	}
	if fed {
		for i := range 3 {
			m.StartNode(fmt.Sprint("detector-", i), "--tcp 1 --spare "+m.Net+"9")
		}
		for i := range 3 { // boards have nothing of the time before they were on
			m.Await(m.Programs[fmt.Sprint("detector-", i)], "connected")
		}
	}
	m.Do("run start --wait 2m" + map[bool]string{true: " --boards"}[fed])
	m.Eventually("a block", func() bool { return m.Runs()[0].Blocks > 0 })
	return m
}

// newMachines writes the files of a site, and starts no node. In layout, N stands for the first three parts of an address.
func newMachines(t *testing.T, scenario, layout string) *Machines {
	m := NewMachines(t)
	m.Write("scenario.yaml", scenario)
	m.Write("site.yaml", "dir: data\nscenario: scenario.yaml"+strings.ReplaceAll(layout, "N", m.Net))
	m.Run("site init site.yaml", 0)
	return m
}

// StartNode starts a node such as "store-1".
func (m *Machines) StartNode(name, flags string) {
	m.Programs[name] = m.Start(strings.Replace(name, "-", " --site site.yaml --index ", 1) + " " + flags)
}

// Kill kills a node, and waits until it has gone.
func (m *Machines) Kill(name string) {
	m.Signal(m.Programs[name], syscall.SIGKILL)
	m.Finish(m.Programs[name], -1)
	delete(m.Programs, name)
}

// ReplaceDisk restarts a node on a copy of the folder backup or, if that is empty, on an empty disk.
func (m *Machines) ReplaceDisk(name, backup string) {
	m.Kill(name)
	err := os.RemoveAll(m.Path("data/" + name))
	if err == nil && backup != "" {
		err = os.CopyFS(m.Path("data/"+name), os.DirFS(m.Path(backup)))
	}
	if err != nil {
		m.Fatal(err)
	}
	m.StartNode(name, "")
}

// KillDisk takes a store's disk away while its process runs, and leaves a bare mount point. `disk format data/NAME`
// puts a new disk there.
func (m *Machines) KillDisk(name string) {
	place, away := m.Path("data/"+name), m.Path("killed-"+name)
	if err := errors.Join(os.RemoveAll(away), os.Rename(place, away), os.MkdirAll(place, 0o750)); err != nil {
		m.Fatal(err)
	}
}

// Segments lists the files of results and archives on all the stores.
func (m *Machines) Segments() []string {
	files, err := filepath.Glob(m.Path("data/store-*/[ar]*/*.seg"))
	if err != nil {
		m.Fatal(err)
	}
	return files
}

// Do runs a command against the site, and returns its output. The command must succeed.
func (m *Machines) Do(command string) string {
	m.Helper()
	return m.Run(command+" --site site.yaml", 0)
}

// RowsOf runs a command with --json, and decodes its rows.
func RowsOf[Row any](m *Machines, command string) []Row {
	m.Helper()
	return rowsIn[Row](m.Do(command + " --json"))
}

// Runs lists the site's runs, the oldest first.
func (m *Machines) Runs() []model.RunInfo { return RowsOf[model.RunInfo](m, "run list") }

// AwaitAlarm waits until an alarm names this node and no other party.
func (m *Machines) AwaitAlarm(name, node string) {
	m.Helper()
	m.Eventually(name+" for "+node, func() bool {
		return slices.ContainsFunc(RowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool {
			return a.Name == name && slices.Equal(a.Parties, model.Parties(model.PartyNode, node))
		})
	})
}

// AwaitBlocks waits until a run has so many more complete blocks.
func (m *Machines) AwaitBlocks(run int, more uint64) {
	m.Helper()
	before := m.Runs()[run-1].Blocks
	m.Eventually("more blocks", func() bool { return m.Runs()[run-1].Complete >= before+more })
}
