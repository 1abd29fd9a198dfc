package node

import (
	"runtime"

	"valmont.example/kestrel/internal/site"
)

// Crowded reports whether this node's machine is [site.Crowded].
func (e Env) Crowded() bool { return site.Crowded(e.Site.OnHost(e.Node.Host), runtime.NumCPU()) }
