package node

import (
	"runtime"
	"slices"

	"valmont.example/kestrel/internal/site"
)

// Crowded reports whether this node's machine is [site.Crowded]. On a local site each node has a loopback address of its own.
func (e Env) Crowded() bool {
	elsewhere := func(n site.Node) bool { return n.Host != e.Node.Host && (!n.Loopback() || !e.Node.Loopback()) }
	return site.Crowded(slices.DeleteFunc(slices.Clone(e.Site.Nodes), elsewhere), runtime.NumCPU())
}
