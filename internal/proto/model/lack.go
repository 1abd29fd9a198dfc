package model

import "valmont.example/kestrel/internal/format/ids"

// Lack says how much of a block's committed results no reader can get. Dead time that never had a result is no lack.
type Lack int

// These are the amounts that a block can lack.
const (
	LacksNothing Lack = iota
	// LacksUnknown means that the block is open, and has lost results, or may have in a recovery. Their IDs are not known.
	LacksUnknown
	LacksSome // the IDs that Block.Lacking returns
	LacksAll
)

// Lacks says whether a block is whole. Every reader asks this, and tells its user of any answer but LacksNothing.
func (b Block) Lacks() Lack {
	switch lacking := b.Lacking(); {
	case len(lacking) > 0 && lacking.Covers(b.Range()):
		return LacksAll
	case len(lacking) > 0:
		return LacksSome
	case b.SourcesDestroyed || b.HeldByRecovery:
		return LacksUnknown
	}
	return LacksNothing
}

// Lacking returns the IDs of a closed block whose results are destroyed, or may have been lost in a recovery.
func (b Block) Lacking() ids.Set {
	lacking := b.Gone.Clone()
	lacking.AddSet(b.LostInRecovery.IDs)
	return lacking
}

// LostOutcomes describes events that have no result at the site, but may have had one in commits that a recovery went on
// without. They are not live time, so the counts have them with the dead time. Yet they may have been saved, and be at a
// destination.
type LostOutcomes struct {
	IDs    ids.Set `json:"ids,omitempty"`    // in a block
	Blocks ids.Set `json:"blocks,omitempty"` // in a run
	// EndUnknown means that the recovery has lost the record of where a run ended, so it may have had more events.
	EndUnknown bool `json:"end_unknown,omitempty"`
	// Known is a sentence for people, with what the site does know, such as where the events were freed to.
	Known string `json:"known,omitempty"`
}
