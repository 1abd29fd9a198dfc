// Package membership decides who a node is. It is a pure state machine, whose records the ledger stores.
package membership
