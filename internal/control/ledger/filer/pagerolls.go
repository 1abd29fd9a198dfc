package filer

// The prints in a page's summary prove nothing of a segment whose groups all have destroyed members (pageguess.go). So each
// page also has a *roll*, which proves every segment. Rolls are too large for memory or the mirrors. They are stored under
// ColdPrefix, and the ledger's owner fetches one when its page is destroyed. They are written afresh after a recovery.

import (
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/siteversion"
)

func (pa *Paging) lacksRoll(p *timeline.Page) bool {
	return pa.SiteVersion() >= siteversion.Third && p.RollIn <= pa.Head.RollsLostIn
}

// storeRoll stores the roll of a page whose content is in memory. The caller saves the summary.
func (pa *Paging) storeRoll(p *timeline.Page, whole []pagefile.Winner) {
	roll := pagefile.Roll{Whole: pagefile.PrintsOf(nil, whole)}
	for _, paged := range p.Content.Segments {
		if len(paged.Lost) > 0 {
			roll.Names, roll.Partial = append(roll.Names, paged.ID), append(roll.Partial, paged.Append(nil, paged.Copies))
		}
	}
	key := persist.NumberedKey(catalog.RollPrefix, p.File.Name)
	pa.Cold[key], p.RollIn = persist.Seal(key, roll.Encode()), pa.Head.Term
}
