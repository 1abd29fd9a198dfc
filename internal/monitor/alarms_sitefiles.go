package monitor

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// outdatedFileAlarm names the nodes whose site file has the readouts at the wrong addresses, or with the wrong boards.
// The right file is one that matches the readouts as they run. If no node has such a file, as while a spare stands in
// for a readout, the leader's file counts.
func outdatedFileAlarm(o *observation) {
	var running, listed []site.Node
	for i, m := range o.ledger.Members {
		if m.Node.Role != site.Readout {
			continue
		}
		if listed = append(listed, cmp.Or(m.Entry, m.Node)); o.Nodes[i].Alive {
			running = append(running, o.pulses[i].last.Node)
		} else if !o.silent(o.Nodes[i]) {
			return // a new leader has yet to hear where it runs
		}
	}
	right := nodeapi.SumOfReadouts(running)
	if !slices.ContainsFunc(o.pulses, func(p pulse) bool { return p.last.Alive(o.Time) && p.last.ReadoutsSum == right }) {
		right = nodeapi.SumOfReadouts(listed)
	}
	var names []string
	for _, role := range site.AllRoles {
		for n, p := range o.live(role) {
			named := func(m Misfit) bool { return m.Name == n.Name } // by node_mismatch
			if sum := p.last.ReadoutsSum; sum != 0 && sum != right && n.Standing == model.Present && !slices.ContainsFunc(o.ledger.Misfits, named) {
				names = append(names, n.Name)
			}
		}
	}
	o.blame(names, model.Alarm{
		Name: "site_file_outdated", Severity: model.Warning, Message: "The site file of these nodes has wrong addresses or boards for the readouts",
		Action: "No event is lost, but they need control to find the readouts. Give them the present site file, and restart them one at a time.",
	})
}
