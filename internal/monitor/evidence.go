package monitor

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const (
	// provenAfter is how long the signs against a node or a role must last before it is named.
	provenAfter = 2 * time.Second
	// longBreak is how long the signs of a fault may stay away, since a node that limps is quick now and then.
	longBreak = 1500 * time.Millisecond
)

// evidence is how long there have been signs against each party. Starved nodes miss heartbeats, give up on sound peers and
// mismeasure them, so a moment's sign proves nothing.
type evidence map[model.Party]stretch

// note records a sign against a party, and returns how long there have been such signs.
func (e *evidence) note(party model.Party, now time.Time) stretch {
	if *e == nil {
		*e = evidence{}
	}
	signs := stretch{now, now}
	if last, known := (*e)[party]; known && now.Sub(last.to) <= longBreak {
		signs.from = last.from
	}
	(*e)[party] = signs
	return signs
}

// proven takes the parties against which there are signs now, and returns those that may be named. Those that are named
// already need no new proof.
func (e *evidence) proven(o *observation, found []model.Party, named suspects) (proven []model.Party) {
	maps.DeleteFunc(*e, func(_ model.Party, s stretch) bool { return o.Time.Sub(s.to) > longBreak })
	for _, party := range found {
		signs := e.note(party, o.Time)
		if _, known := named[party]; known || signs.to.Sub(signs.from) >= provenAfter || o.beyondDoubt(party) {
			proven = append(proven, party)
		}
	}
	if len(proven) > 0 { // while a proven fault explains the symptoms, the signs against another party must have no break
		maps.DeleteFunc(*e, func(_ model.Party, s stretch) bool { return s.to.Before(o.Time) })
	}
	return proven
}

// beyondDoubt reports whether a party that is found at fault cannot owe that to a moment's starvation.
func (o *observation) beyondDoubt(party model.Party) bool {
	switch party.Kind {
	case model.PartyRole: // unless it has no nodes at all
		return !slices.ContainsFunc(o.Nodes, func(n model.NodeStatus) bool { return string(n.Role) == party.Name && n.Standing == model.Present })
	case model.PartyNode:
		return slices.ContainsFunc(o.Nodes, func(n model.NodeStatus) bool { return n.Name == party.Name && o.silent(n) })
	}
	return true
}

// roleOfParty returns the role to which a party belongs. It is empty unless the party is a node or a whole role.
func (o *observation) roleOfParty(party model.Party) site.Role {
	switch party.Kind {
	case model.PartyRole:
		return site.Role(party.Name)
	case model.PartyNode:
		if at := slices.IndexFunc(o.Nodes, func(n model.NodeStatus) bool { return n.Name == party.Name }); at >= 0 {
			return o.Nodes[at].Role
		}
	}
	return ""
}
