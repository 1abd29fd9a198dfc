package host

import (
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Builders returns the indexes of the farm nodes that have lately spoken to this node, if it is the dispatcher that the
// readouts follow. Control learns from that whether a farm node that it cannot hear is dead, or only cut off from it.
// none means that it is that dispatcher, and no farm node has spoken.
func (n *Node) Builders(now time.Time) (farm ids.Set, none bool) {
	if n.lead == nil || !n.turn.Leading(now) || !n.lead.hearsMost(now) {
		return nil, false
	}
	s := n.lead.session
	for b, spoke := range s.spoke {
		index, err := strconv.ParseUint(strings.TrimPrefix(s.names[b], string(site.Farm)+"-"), 10, 32)
		if err == nil && now.Sub(spoke) < model.SilentAfter {
			farm.Add(ids.One(index))
		}
	}
	return farm, len(farm) == 0
}
