// Package upkeep owns what follows when a node joins, restarts, is drained or dies: write-offs, the mirrors of commits, and
// the all-clear.
package upkeep
