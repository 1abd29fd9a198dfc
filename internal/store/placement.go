package store

import (
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// briefProbation is ample for a call to control, and is well within the readouts' buffer.
	briefProbation = 500 * time.Millisecond
	// openProbation is, in effect, for ever.
	openProbation = 100 * 365 * 24 * time.Hour
)

// Placement is what a store knows of the mount that its folder lies under.
type Placement struct {
	Where        model.StorePlace // as Place in nodeapi.StoreSync
	DoubtfulNote string           // as there
	// Probation is set if only the ledger can tell the folder from an old copy. For so long, the store takes nothing unless
	// the ledger has accepted it. Accepted, if set, is then called once.
	Probation time.Duration
	Accepted  func()
}

// Settle notes that a place has a disk, and says how far its store may be trusted before the ledger has answered.
//
// An earlier program may have left an old copy under the mount point of the real disk, and the copy looks just like a sound
// folder. So a folder that an earlier program last served waits for the ledger, once. A later start waits only briefly, since
// the beam must go on while control is down.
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
		p.Probation, p.Accepted = openProbation, func() { remember(true) }
	} else if p.DoubtfulNote != "" && !place.KeepsSecondNote() {
		p.Probation = briefProbation
	}
	remember(genuine)
	return p
}
