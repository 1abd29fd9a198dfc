package timeline

import (
	"sort"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

type Volume struct {
	VolumeRecord
	Fill    *Fill
	Content *Manifest // if it is in memory
	// Listed has the names of the archives in the manifest. It is nil until an archive with no record has been looked up there.
	Listed ids.Set
	// Doubts has an entry for each store whose inventory disagrees with the volume's record of what that store holds
	// (Holdings). The entry lists the archives that the store really has in the volume's range of names (Names).
	Doubts   map[*tracker.Store][]segment.ID
	IsDue    bool
	IsUrgent bool  // a block in it is to be reopened
	Failure  error // why its manifest cannot be read
	// WaitsUntil is set while it is due only because stores are silent. It is not unfiled before then, and not at all if
	// they return with all their archives.
	WaitsUntil time.Time
}

// Fetch is a pending request for a manifest or a page.
type Fetch struct {
	ID      segment.ID
	Volume  *Volume // nil for a stand-in, which has holders and gets content instead
	Holders []*tracker.Store
	Content *Manifest
	Take    func(text []byte) // set for a page, which has none of the three fields above
	Asked   time.Time
	Got     []byte // the pieces so far
}

// BlockNear returns the block that has one of a fill's IDs, or the first block of its volume if it is filed.
func (f *Fill) BlockNear(id uint64) uint64 {
	return uint64(sort.Search(int(f.Count()), func(n int) bool {
		if v := f.VolumeOf(uint64(n)); v != nil {
			return v.IDs.End > id
		}
		return f.Blocks[uint64(n)].End > id
	}))
}

const (
	// DefaultVolumeBlocks makes a manifest of about 500 KB, which is read in 50 ms.
	DefaultVolumeBlocks = 4096
	// KeptManifests is how many manifests stay in memory for readers.
	KeptManifests = 16
	// MaxUnfiled is how many volumes' worth of blocks may be waiting to be filed. Beyond it no more volumes are unfiled
	// for repair, so the loss of a store does not load every run at once.
	MaxUnfiled = 8
	// MaxHeldBack is how many volumes' worth of blocks may stay unfiled for want of a lasting disk (see hangsOnOldDisks).
	// It is room for the manifests in memory and a day's backlog. Beyond it the oldest are filed all the same.
	MaxHeldBack = 3 * KeptManifests
	// FilingPause is the number of pending changes at which filing waits for a commit.
	FilingPause = 16_384
	// FilingRest is how long a volume stays unfiled, so that the stores have time to repeat the report that made the
	// ledger unfile it.
	FilingRest = 2 * time.Second
	// ManifestPatience is how long a store is given to write or send a manifest.
	ManifestPatience = time.Second
)
