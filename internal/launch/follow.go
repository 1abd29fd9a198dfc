package launch

import (
	"fmt"
	"os"
	"slices"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// The nodes read a copy of the site file, so that an edit does not act whenever some process happens to die.
// Control's addresses are the exception: its nodes move under beam, and a node that knows none of them is lost.

// beforeRestart prepares for the restart of a node that has ended.
func (m *Machine) beforeRestart() {
	m.saving.Lock()
	defer m.saving.Unlock()
	if err := m.followControl(); err != nil {
		_, _ = fmt.Fprintf(os.Stderr, "nodes restart with control's earlier addresses: %v\n", err)
	}
}

// followControl gives the nodes' copy the addresses that the operator's file now has for other machines' control nodes.
func (m *Machine) followControl() error {
	if m.Site == nil {
		return nil
	}
	now, err := sitefile.Load(m.Site.Path)
	if err != nil {
		return err
	}
	members := now.Of(site.Control)
	if slices.Equal(members, m.followed) { // a readout has no time to lose
		return nil
	} else if len(members) != len(m.Layout.Of(site.Control)) {
		return fmt.Errorf("%s has another number of control nodes", m.Site.Path)
	}
	copied := *m.Layout
	copied.Site = new(*copied.Site)
	copied.Nodes = slices.Clone(copied.Nodes)
	for i, n := range copied.Nodes {
		if n.Role == site.Control && n.Host != m.Host {
			copied.Nodes[i].Host, copied.Nodes[i].Port = members[n.Index].Host, members[n.Index].Port
		}
	}
	if _, err := asSaved(copied); err != nil {
		return err
	}
	if err = copied.Save(m.File(m.Layout, site.FileName)); err == nil {
		m.followed = members
	}
	return err
}
