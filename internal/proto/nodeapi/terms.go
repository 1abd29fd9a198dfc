package nodeapi

import (
	"valmont.example/kestrel/internal/format/ids"
)

// BlockTerms tells a judge task what to do with the undecided events of one block.
type BlockTerms struct {
	Fill ids.Fill `json:"fill"`
	// IDs is the block's range. If the ledger does not have that at hand, it is empty, and the block is the one that the
	// sheets call Block.
	IDs   ids.Range `json:"ids,omitzero"`
	Block uint64    `json:"block"`
	// Leave means that the events must stay undecided, because the block is on hold or waits for a payload.
	Leave bool `json:"leave,omitempty"`
	// Payloads has the ID of stage two's set of payloads, for each stored menu with conditions that the ledger expects in
	// the block. A task that meets another such menu fails, and names it in Failure.Unforeseen.
	Payloads map[string]string `json:"payloads,omitempty"`
}
