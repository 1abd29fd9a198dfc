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
// only if its machine could tell the two apart. Otherwise it waits for the ledger, however long control is down.
func Settle(place disks.Place, label disks.Label, log *slog.Logger) Placement {
	remember := func(genuine bool) {
		if err := place.Remember(label, genuine); err != nil { // a full system disk must not keep a store down
			log.Warn("cannot note on this machine that the store has a disk; control remembers it", "error", err)
		}
	}
	p := Placement{Where: place.Describe(), DoubtfulNote: place.DoubtfulNote(label)}
	genuine := p.DoubtfulNote == "" || place.Guarded()
	if !genuine {
		log.Info("an earlier version of Kestrel last served this folder, so it takes no data until control has accepted it")
		p.Probation, p.Accepted = true, func() { remember(true) }
	} else if p.DoubtfulNote != "" && !place.CanTellOldCopy() {
		log.Warn("the store cannot keep a note outside its folder's file system, so after each start it takes no data until control has accepted it; " +
			"set KESTREL_NOTES to a writable folder outside the site's")
		p.Probation = true
	}
	remember(genuine)
	p.LeavesNoNote = place.LeavesNoNote()
	return p
}
