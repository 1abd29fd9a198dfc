// Package tracker owns the state of each segment, of its copies, and of each store that can hold one.
//
// Any package may read a Segment, but it changes only through the methods here, which transitions.go and copytransitions.go
// list. A test in package ledger checks that.
package tracker
