// Package roster owns the table of nodes: which ones belong to the site, how healthy they are, and whether they know of a
// later ledger.
package roster
