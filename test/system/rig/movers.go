package rig

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/sitefile"
)

// NewMachines returns a site that has no file and no nodes yet.
func NewMachines(t *testing.T) *Machines {
	m := &Machines{Scratch: New(t), Net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), Programs: map[string]*Program{}}
	t.Cleanup(func() {
		for _, p := range m.Programs {
			_ = p.Wait() // the test's context has ended them
		}
	})
	return m
}

// StartSite starts every node of a site file, in which "NET." stands for the first three parts of an address.
func (m *Machines) StartSite(file, scenario string) {
	m.Write("scenario.yaml", scenario)
	m.Write("site.yaml", "dir: data\nscenario: scenario.yaml\n"+strings.ReplaceAll(file, "NET.", m.Net))
	m.Run("site init site.yaml", 0)
	s, err := sitefile.Load(m.Path("site.yaml"))
	if err != nil {
		m.Fatal(err)
	}
	for _, n := range s.Nodes {
		if s.LeadsProcess(n) {
			m.StartNode(n.Name(), "")
		}
	}
}

// AwaitMover waits until a mover that is running has the turn, other than the one named, and returns its name.
func (m *Machines) AwaitMover(otherThan string) (name string) {
	m.Helper()
	m.Eventually("a mover to take the turn", func() bool {
		name = RowsOf[model.Status](m, "status")[0].Transfer.Mover
		return name != otherThan && m.Programs[name] != nil
	})
	return name
}
