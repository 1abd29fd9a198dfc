// Package custody takes an event from its claim to its archive, and owns the leases, comparisons, repairs and deletions on
// the way.
//
// It guards the ledger's invariant: each ID has one winner, and nothing is deleted until its replacement is durable.
package custody
