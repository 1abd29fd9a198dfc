package tracker

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Offer is a store's request that a buffer segment should win the IDs on which it has verdicts.
type Offer struct {
	Sent        []model.Part // with the block numbers in the segment's sheets
	Parts       []model.Part // with the ledger's block numbers, which differ in a late run
	Since       time.Time
	Provisional bool         // some part has provisional verdicts
	Compared    bool         // it has lost, and adds nothing to the winners; see custody/comparisons.go
	Deferred    []model.Part // see custody/deferred.go
	Pages       []listing    // those that may list the segment; see AwaitsPages
	FirstFill   ids.Fill     // the oldest fill among its parts; set only if it is provisional
}

// listing is what an offer knows of a page that may list its segment.
type listing interface {
	Summon() bool
	IsDestroyed() bool
}

// AwaitsPages reports whether an offered segment may still turn out to be paged, and has those pages loaded.
func (o *Offer) AwaitsPages() (waits bool) {
	for _, p := range o.Pages {
		waits = p.Summon() || waits
	}
	return waits
}

// MayBeInDestroyedPage reports whether nobody can tell any more if the segment is paged. It must then not be deleted
// merely because the IDs that it wins now have been judged.
func (o *Offer) MayBeInDestroyedPage() bool {
	return slices.ContainsFunc(o.Pages, listing.IsDestroyed)
}
