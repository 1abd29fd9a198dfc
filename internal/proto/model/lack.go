package model

// Lack says how much of a block's committed results no reader can get. Dead time that never had a result is no lack.
type Lack int

// These are the amounts that a block can lack.
const (
	LacksNothing Lack = iota
	// LacksUnknown means that the block is open, and has lost results, or may have in a recovery. Their IDs are not known.
	LacksUnknown
	LacksSome // the IDs in Block.Gone
	LacksAll
)

// Lacks says whether a block is whole. Every reader asks this, and tells its user of any answer but LacksNothing.
func (b Block) Lacks() Lack {
	switch {
	case len(b.Gone) > 0 && b.Gone.Covers(b.Range()):
		return LacksAll
	case len(b.Gone) > 0:
		return LacksSome
	case b.SourcesDestroyed || b.HeldByRecovery:
		return LacksUnknown
	}
	return LacksNothing
}
