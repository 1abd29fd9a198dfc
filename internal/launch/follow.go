package launch

import (
	"fmt"
	"net"
	"os"
	"slices"
	"time"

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
	if tooEarly(m.Layout.Of(site.Control), copied.Of(site.Control)) {
		return fmt.Errorf("control has yet to move to the addresses in %s", m.Site.Path)
	}
	if _, err := asSaved(copied); err != nil {
		return err
	}
	if err = copied.Save(m.File(m.Layout, site.FileName)); err == nil {
		m.followed = members
	}
	return err
}

// tooEarly reports whether a node would know none of control's addresses, since all are new and control still listens at an old one.
func tooEarly(old, next []site.Node) bool {
	const patience = 100 * time.Millisecond
	if slices.ContainsFunc(old, func(n site.Node) bool { return slices.ContainsFunc(next, n.SameAddress) }) {
		return false
	}
	return slices.ContainsFunc(old, func(n site.Node) bool {
		conn, err := net.DialTimeout("tcp", n.TLSAddr(), patience)
		if err == nil {
			_ = conn.Close() // nothing was sent
		}
		return err == nil
	})
}
