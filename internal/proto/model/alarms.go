package model

import (
	"fmt"
	"time"
)

// Severity says how soon an alarm needs a person.
type Severity string

// The severities.
const (
	Critical Severity = "critical" // data is being lost, or soon will be
	Warning  Severity = "warning"
)

// Alarm is something wrong, who is at fault, and what to do about it.
type Alarm struct {
	Name     string   `json:"name"` // stable, such as "dead_time"
	Severity Severity `json:"severity"`
	Message  string   `json:"message"` // names the parties, and gives the amount
	Action   string   `json:"action"`
	Parties  []Party  `json:"parties,omitempty"` // those at fault, never those that only suffer from the fault
	// Losing means that this fault costs physics now, so the banner names it.
	Losing bool `json:"losing,omitempty"`
	// Size says how bad the fault is, in a unit that each alarm chooses. EventsPerS is the rate of events that it
	// costs. Either is 0 if unknown. The record keeps the message of the worst moment, judged by Severity, Size,
	// EventsPerS and the number of Parties, in that order.
	Size       float64 `json:"size,omitempty"`
	EventsPerS float64 `json:"events_per_s,omitempty"`
	// Lost is the events that the fault has cost since the alarm was raised, and Unexamined those that prescales kept
	// from some stream's lines. Both are corrected when their blocks close, even after the alarm has ended.
	Lost       uint64 `json:"lost,omitempty"`
	Unexamined uint64 `json:"unexamined,omitempty"`
	// Masked is likewise the events that were judged without some boards.
	Masked uint64 `json:"masked,omitempty"`

	Since          time.Time `json:"since,omitzero"`
	AcknowledgedBy string    `json:"acknowledged_by,omitempty"`
}

// PartyKind is a sort of thing that can be at fault.
type PartyKind string

// The kinds of party.
const (
	PartyNode      PartyKind = "node"   // such as "store-2"
	PartyRole      PartyKind = "role"   // all the nodes of one, such as "farm"
	PartyBoard     PartyKind = "board"  // by number
	PartyFeeder    PartyKind = "feeder" // by the name of the readout that it feeds
	PartyLine      PartyKind = "line"
	PartyAlgorithm PartyKind = "algorithm"
	PartyMenu      PartyKind = "menu"     // by version
	PartyOperator  PartyKind = "operator" // an order that is in force, in words
)

// Party is one thing at fault.
type Party struct {
	Kind PartyKind `json:"kind"`
	Name string    `json:"name"`
}

// Parties makes one party of each name or number.
func Parties[Name any](kind PartyKind, names ...Name) []Party {
	parties := make([]Party, len(names))
	for i, name := range names {
		parties[i] = Party{kind, fmt.Sprint(name)}
	}
	return parties
}

// String names the party as a shifter would.
func (p Party) String() string {
	switch p.Kind {
	case PartyNode, PartyOperator:
		return p.Name
	case PartyRole:
		return "the " + p.Name + " nodes"
	case PartyFeeder:
		return "the feeder of " + p.Name
	case PartyMenu:
		return fmt.Sprintf("menu %.12s", p.Name)
	}
	return string(p.Kind) + " " + p.Name
}

// These are the ways in which a board can make events incomplete. Each is the name of an alarm, and of a family of
// counters on the farm nodes that is labelled by board.
const (
	BoardSilent    = "board_silent"
	BoardGarbled   = "board_garbled"
	BoardOutOfStep = "board_out_of_step"
)
