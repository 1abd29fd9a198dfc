package ledger

// A page may be lost together with the stores' lists (pagerecall.go). Its segments are then offered again, look like
// losers, and are kept. This file guesses which IDs each of them had won, and restores the records that the page's prints
// or its roll (pagerolls.go) prove to be right.

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// guessEvery spaces out the guessing, which looks at every kept segment.
const guessEvery = time.Second

// printEvery spaces out the reading of old pages, so that they do not push out those that stage two needs.
const printEvery = time.Second

// givePrints reads the pages that lack prints or a roll, and gives them those.
func (pa *paging) givePrints() {
	if pa.now.Sub(pa.printedAt).Abs() < printEvery {
		return
	}
	pa.printedAt = pa.now
	for _, p := range pa.readFirst(slices.Backward(pa.pages.list), func(p *page) bool { return p.Prints == nil || pa.lacksRoll(p) }) {
		pa.print(p)
	}
}

// print stores the prints and the roll of a page whose content is in memory.
func (pa *paging) print(p *page) {
	if p.content == nil {
		return
	}
	var whole, partial []pagefile.Winner
	for _, paged := range p.content.segments {
		if w := (pagefile.Winner{Name: paged.id.Name, WonSum: paged.WonSum}); len(paged.Lost) == 0 {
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
	pa.dirty[numberedKey(pagePrefix, p.File.Name)] = &p.Summary
}

// guessRecords adds to a destroyed page's recall the records that can be proved.
func (pa *paging) guessRecords(p *page) {
	if p.Prints == nil || pa.now.Sub(p.recall.guessed).Abs() < guessEvery {
		return
	}
	p.recall.guessed = pa.now
	guesses := map[pagefile.Winner]*pagedSeg{}
	for id, kept := range pa.deletions.kept {
		if !slices.ContainsFunc(kept.parts, func(part model.Part) bool { return p.blocks[part.Fill].Has(part.Block) }) {
			continue
		}
		for _, wonAll := range []bool{false, true} {
			guess := &pagedSeg{id: id, segRecord: pa.fills.guessRecord(kept.parts, wonAll)}
			for _, st := range kept.holders {
				if p.Holders.Find(st.Node.Index).Copies > 0 {
					guess.copies = append(guess.copies, storedCopy(st.Node.Index)<<1)
				}
			}
			guesses[pagefile.Winner{Name: id.Name, WonSum: guess.WonSum}] = guess
		}
	}
	all := slices.Collect(maps.Keys(guesses))
	proved := p.Prints.Proved(all)
	if p.recall.roll != nil {
		proved = append(proved, p.recall.roll.Proved(all)...)
	}
	for _, right := range proved {
		if guess := guesses[right]; p.recall.found[guess.id] == nil && len(guess.copies) > 0 && p.mayHave(guess) {
			p.recall.found[guess.id] = guess
		}
	}
}

// guessRecord returns the record of a segment that has won all its IDs, or else those for which no winner is known.
func (fs *fills) guessRecord(parts []model.Part, wonAll bool) segRecord {
	record, won := segRecord{}, byBlock{}
	for _, part := range parts {
		var own ids.Set
		if wonAll {
			own = part.IDs
		} else if part.Grade != parcel.ProvisionalDead {
			own = fs.get(part.Fill).withoutWinnerIn(part.Block, part.IDs)
		}
		won.add(blockOf(part), own)
		record.lose(part.Fill, part.IDs.Minus(own))
	}
	record.Blocks, record.WonSum = won.keys(), won.sum()
	return record
}
