package filer

// A page may be lost together with the stores' lists (pagerecall.go). Its segments are then offered again, look like
// losers, and are kept. This file guesses which IDs each of them had won, and restores the records that the page's prints
// or its roll (pagerolls.go) prove to be right.

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/proto/model"
)

// guessEvery spaces out the guessing, which looks at every kept segment.
const guessEvery = time.Second

// printEvery spaces out the reading of old pages, so that they do not push out those that stage two needs.
const printEvery = time.Second

// givePrints reads the pages that lack prints or a roll, and gives them those.
func (pa *Paging) givePrints() {
	if pa.Now.Sub(pa.printedAt).Abs() < printEvery {
		return
	}
	pa.printedAt = pa.Now
	for _, p := range pa.readFirst(slices.Backward(pa.pages.List), func(p *timeline.Page) bool { return p.Prints == nil || pa.lacksRoll(p) }) {
		pa.print(p)
	}
}

// print stores the prints and the roll of a page whose content is in memory.
func (pa *Paging) print(p *timeline.Page) {
	if p.Content == nil {
		return
	}
	var whole, partial []pagefile.Winner
	for _, paged := range p.Content.Segments {
		if w := (pagefile.Winner{Name: paged.ID.Name, WonSum: paged.WonSum}); len(paged.Lost) == 0 {
			whole = append(whole, w)
		} else {
			partial = append(partial, w)
		}
	}
	if p.Prints == nil {
		p.Prints = new(pagefile.PrintsOf(whole, partial))
	}
	if pa.lacksRoll(p) {
		pa.storeRoll(p, whole)
	}
	pa.Dirty[persist.NumberedKey(catalog.PagePrefix, p.File.Name)] = &p.Summary
}

// guessRecords adds to a destroyed page's recall the records that can be proved.
func (pa *Paging) guessRecords(p *timeline.Page) {
	if p.Prints == nil || pa.Now.Sub(p.Recall.Guessed).Abs() < guessEvery {
		return
	}
	p.Recall.Guessed = pa.Now
	guesses := map[pagefile.Winner]*timeline.PagedSeg{}
	for id, kept := range pa.deletions.Kept {
		if !slices.ContainsFunc(kept.Parts, func(part model.Part) bool { return p.Blocks[part.Fill].Has(part.Block) }) {
			continue
		}
		for _, wonAll := range []bool{false, true} {
			guess := &timeline.PagedSeg{ID: id, Record: pa.fills.GuessRecord(kept.Parts, wonAll)}
			for _, st := range kept.Holders {
				if p.Holders.Find(st.Node.Index).Copies > 0 {
					guess.Copies = append(guess.Copies, tracker.StoredCopy(st.Node.Index)<<1)
				}
			}
			guesses[pagefile.Winner{Name: id.Name, WonSum: guess.WonSum}] = guess
		}
	}
	all := slices.Collect(maps.Keys(guesses))
	proved := p.Prints.Proved(all)
	if p.Recall.Roll != nil {
		proved = append(proved, p.Recall.Roll.Proved(all)...)
	}
	for _, right := range proved {
		if guess := guesses[right]; p.Recall.Found[guess.ID] == nil && len(guess.Copies) > 0 && p.MayHave(guess) {
			p.Recall.Found[guess.ID] = guess
		}
	}
}
