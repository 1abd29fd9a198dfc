package ledger

// The prints in a page's summary prove nothing of a segment whose groups all have destroyed members (pageguess.go). So each
// page also has a *roll*, which proves every segment. Rolls are too large for memory or the mirrors. They are stored under
// ColdPrefix, and the ledger's owner fetches one when its page is destroyed. They are written afresh after a recovery.

import (
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/siteversion"
)

const rollPrefix = ColdPrefix + "roll/"

func (pa *paging) lacksRoll(p *page) bool {
	return pa.SiteVersion() >= siteversion.Third && p.RollIn <= pa.head.RollsLostIn
}

// storeRoll stores the roll of a page whose content is in memory. The caller saves the summary.
func (pa *paging) storeRoll(p *page, whole []pagefile.Winner) {
	roll := pagefile.Roll{Whole: pagefile.PrintsOf(nil, whole)}
	for _, paged := range p.content.segments {
		if len(paged.Lost) > 0 {
			roll.Names, roll.Partial = append(roll.Names, paged.id), append(roll.Partial, paged.append(nil, paged.copies))
		}
	}
	key := numberedKey(rollPrefix, p.File.Name)
	pa.cold[key], p.RollIn = seal(key, roll.Encode()), pa.head.Term
}

// WantedRolls names the stored records that the owner is to fetch and pass to TakeRoll.
func (l *Ledger) WantedRolls() (keys []string) {
	if len(l.segments.gone) == 0 {
		return nil
	}
	for _, p := range l.pages.list {
		if p.destroyed && p.recall != nil && p.recall.roll == nil {
			keys = append(keys, numberedKey(rollPrefix, p.File.Name))
		}
	}
	return keys
}

// TakeRoll takes a record that WantedRolls has named. One that is missing or damaged proves nothing.
func (l *Ledger) TakeRoll(key string, record []byte) {
	for _, p := range l.pages.list {
		if p.recall == nil || key != numberedKey(rollPrefix, p.File.Name) {
			continue
		}
		var roll pagefile.Roll
		if text, err := unseal(key, record); err == nil {
			roll, _ = pagefile.DecodeRoll(text) // empty after an error
		}
		p.recall.roll = &roll.Whole
		p.recallRecords(roll.Names, roll.Partial)
	}
}
