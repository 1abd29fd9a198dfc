package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// provenAfter is how long the signs against one role must last before it takes the blame from another.
const provenAfter = 2 * time.Second

// contest keeps the blame from jumping between roles. Starved nodes miss heartbeats, give up on sound peers and mismeasure
// them, so while one role is at fault, a moment's sign against another is no evidence.
type contest struct {
	blamed, rival site.Role
	// blamedAt is when the one was last found at fault, and the other has been so without a break from rivalSince.
	blamedAt, rivalSince time.Time
}

// admits takes the role that is found at fault now, which may be none, and reports whether it may be named.
func (c *contest) admits(found site.Role, now time.Time) bool {
	if found != c.rival {
		c.rival, c.rivalSince = found, now
	}
	if found == "" {
		return true
	} else if found != c.blamed && now.Sub(c.blamedAt) <= loadWindow && now.Sub(c.rivalSince) < provenAfter {
		return false
	}
	c.blamed, c.blamedAt = found, now
	return true
}

// roleAtFault returns the role to which some parties belong. It is empty unless they are nodes or a whole role.
func (o *observation) roleAtFault(parties []model.Party) site.Role {
	if len(parties) == 0 {
		return ""
	}
	switch party := parties[0]; party.Kind {
	case model.PartyRole:
		return site.Role(party.Name)
	case model.PartyNode:
		if at := slices.IndexFunc(o.Nodes, func(n model.NodeStatus) bool { return n.Name == party.Name }); at >= 0 {
			return o.Nodes[at].Role
		}
	}
	return ""
}
