package rig

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// HandSite is a site whose nodes are started one by one, as on separate machines, from a site file of the test's own.
type HandSite struct {
	Scratch
	*site.Site
	Programs map[string]*Program // by the node's name
}

// StartByHand writes site.yaml with the given keys and the cluster of [Small], and starts every node. It starts no run.
func (s Scratch) StartByHand(keys string) HandSite {
	local := sitefile.Local(SmallScenario(s.T), s.Dir)
	text := keys
	for _, role := range site.Roles {
		var hosts []string
		for _, n := range local.Of(role) {
			hosts = append(hosts, n.Host)
		}
		text += fmt.Sprintf("%s: [%s]\n", role, strings.Join(hosts, ", "))
	}
	s.Write("site.yaml", text)
	s.Run("site init site.yaml", 0)
	h := HandSite{s, local.Site, map[string]*Program{}}
	for _, n := range local.Nodes {
		h.StartNode(n)
	}
	return h
}

// StartNode starts one of the site's nodes.
func (h HandSite) StartNode(n site.Node) {
	h.Programs[n.Name()] = h.Start(fmt.Sprintf("%s --index %d --site site.yaml", n.Role, n.Index))
}

// KillAll kills every program of the site.
func (h HandSite) KillAll() {
	for _, p := range h.Programs {
		_ = p.Process.Kill() // it may have been killed before
		_ = p.Wait()
	}
}

// Runs lists the site's runs, the oldest first.
func (h HandSite) Runs() (listed []model.RunInfo) {
	for line := range strings.Lines(h.Run("run list --json --site site.yaml", 0)) {
		var run model.RunInfo
		if err := json.Unmarshal([]byte(line), &run); err != nil {
			h.Fatal(err)
		}
		listed = append(listed, run)
	}
	return listed
}

// AwaitMore returns once another block is complete.
func (h HandSite) AwaitMore() {
	complete := func() (blocks uint64) {
		for _, run := range h.Runs() {
			blocks += run.Complete
		}
		return blocks
	}
	before := complete()
	h.Eventually("another complete block", func() bool { return complete() > before })
}

// AwaitCaughtUp returns once the block that run 1 is now taking is complete, or a later one. A readout that
// comes back only after a stop may be fed past it, and the others have no part of those events.
func (h HandSite) AwaitCaughtUp() {
	run := h.Runs()[0]
	now := uint64(time.Since(run.Start) / run.Block)
	h.Eventually("every readout caught up", func() bool { return h.Runs()[0].Complete > now })
}
