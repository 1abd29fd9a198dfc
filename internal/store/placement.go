package store

import (
	"log/slog"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
)

// Placement is what a store knows of the mount that its folder lies under.
type Placement struct {
	Where        model.StorePlace // as Place in nodeapi.StoreSync
	DoubtfulNote string           // as there
	LeavesNoNote bool             // as there
	// Probation is set if only the ledger can tell the folder from an old copy. The store then takes no data until the
	// ledger has accepted it. Accepted, if set, is then called once.
	Probation bool
	Accepted  func()
}

// Settle notes that a place has a disk, and says whether its store may take data before the ledger has answered.
//
// An old copy under the mount point of the real disk looks just like a sound folder. So a store takes data on its own word
// only if it has proof that it is none. Otherwise it waits for the ledger, however long control is down.
func Settle(place disks.Place, label disks.Label, log *slog.Logger) Placement {
	remember := func(genuine bool) {
		if err := place.Remember(label, genuine); err != nil { // a full system disk must not keep a store down
			log.Warn("cannot note on this machine that the store has a disk; control remembers it", "error", err)
		}
	}
	p := Placement{Where: place.Describe(), DoubtfulNote: place.DoubtfulNote(label)}
	if p.Probation = !place.Proven(label); p.Probation {
		log.Warn("the store has no proof that its folder is no old copy, so it takes no data until control has accepted it. " +
			"If that happens at every start, set KESTREL_NOTES to a writable folder that lasts, outside the site's")
		p.Accepted = func() { remember(true) }
	}
	remember(!p.Probation)
	p.LeavesNoNote = place.LeavesNoNote()
	return p
}
