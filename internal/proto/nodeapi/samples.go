package nodeapi

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/util/telemetry"
)

// SampleReport brings control a farm node's evidence that the boards were live. A node's process numbers its records, and
// sends each once, and again if a model.SampleReceipt asks for it.
type SampleReport struct {
	Oldest  uint64         `json:"oldest,omitempty"` // the number of the oldest record that the node keeps
	First   uint64         `json:"first,omitempty"`  // the number of the first of Records, even if there are none
	Records []BoardSamples `json:"records,omitempty"`
	// More means that later records are waiting.
	More bool `json:"more,omitempty"`
	// Asks means that the node wants a receipt, to learn which records it can drop.
	Asks bool `json:"asks,omitempty"`
}

// BoardSamples sums up some consecutive samples of a block's events. Each was compared with the node's sample before it.
type BoardSamples struct {
	Fill  ids.Fill `json:"fill"`
	Block uint64   `json:"block"`
	// Step is the samples' beam time in half seconds. It keeps a short fault from being lost in a long block.
	Step int64 `json:"step"`
	// Since and SinceStep are the earliest block and step of the events that were compared.
	Since     uint64 `json:"since"`
	SinceStep int64  `json:"since_step"`
	Samples   int64  `json:"samples"`
	// By board, Unchanged counts the samples whose payload was the same as before, and Unseen those with nothing to compare.
	Unchanged telemetry.Tally `json:"unchanged,omitempty"`
	Unseen    telemetry.Tally `json:"unseen,omitempty"`
	// Masked is the boards that were masked in all the samples. Unseen leaves them out.
	Masked parcel.Set `json:"masked,omitempty"`
}
