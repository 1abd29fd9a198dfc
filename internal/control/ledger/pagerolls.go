package ledger

import (
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/pagefile"
)

// WantedRolls names the stored records that the owner is to fetch and pass to TakeRoll.
func (l *Ledger) WantedRolls() (keys []string) {
	if len(l.segments.Gone) == 0 {
		return nil
	}
	for _, p := range l.pages.List {
		if p.Destroyed && p.Recall != nil && p.Recall.Roll == nil {
			keys = append(keys, persist.NumberedKey(catalog.RollPrefix, p.File.Name))
		}
	}
	return keys
}

// TakeRoll takes a record that WantedRolls has named. One that is missing or damaged proves nothing.
func (l *Ledger) TakeRoll(key string, record []byte) {
	for _, p := range l.pages.List {
		if p.Recall == nil || key != persist.NumberedKey(catalog.RollPrefix, p.File.Name) {
			continue
		}
		var roll pagefile.Roll
		if text, err := persist.Unseal(key, record); err == nil {
			roll, _ = pagefile.DecodeRoll(text) // empty after an error
		}
		p.Recall.Roll = &roll.Whole
		p.RecallRecords(roll.Names, roll.Partial)
	}
}
