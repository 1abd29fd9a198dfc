package custody

// A volume is filed anew after each repair, so a disk that was away can return with an earlier manifest of the same
// blocks. If the volume's own manifest is destroyed, that one *stands in* for it. The volume's checksum proves that no
// block has changed in between.
//
// Every manifest with no record is read once, since it may be deleted only if the ledger knows the blocks that it lists.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
)

// StandIn is a manifest with no record, which is being kept.
type StandIn struct {
	Sum   uint64    // of its blocks, once it has been read
	Tried time.Time // when it was last asked for
	// Fill and BlocksEnd are its fill and the block after its last, once it has been read.
	Fill      ids.Fill
	BlocksEnd uint64
}

// Readers lists the stores whose present processes have offered a kept segment, and so can be asked to read it.
func (k *keptSegment) Readers() []*tracker.Store {
	return slices.DeleteFunc(slices.Clone(k.Holders), func(st *tracker.Store) bool { return !st.Offers() || !st.Begun || k.OfferedIn[st] != st.Began })
}
