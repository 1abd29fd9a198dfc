package nodeapi

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// SampleStep is the unit of BoardSamples.Step.
	SampleStep = 500 * time.Millisecond
	// DigestBytes is the size of one board's entry in BoardSamples.Digests.
	DigestBytes = 4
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

// BoardSamples sums up some consecutive samples of a block's events. Each was compared with the node's sample before it,
// if that was near it in the beam.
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
	// IDs spans the events from which the samples were drawn. The programs of site version 3 leave out this field and all later ones.
	IDs ids.Range `json:"ids,omitzero"`
	// Absent is the boards that made some sampled event incomplete.
	Absent parcel.Set `json:"absent,omitempty"`
	// Quiet is the boards that changed in none of the samples, but that the node has seen change in this fill.
	Quiet parcel.Set `json:"quiet,omitempty"`
	// By board, Searched counts further events that were compared with the samples, because the board was at rest. Found counts
	// those that differed.
	Searched telemetry.Tally `json:"searched,omitempty"`
	Found    telemetry.Tally `json:"found,omitempty"`
	// Digests has the checksum of each board's payload, in a record of one sample whose node had nothing near to compare. They are
	// little-endian and in the boards' order, with 0 for a board that was not seen. They take the place of the samples' counts,
	// which only a program of site version 3 reads.
	Digests []byte `json:"digests,omitempty"`
}
