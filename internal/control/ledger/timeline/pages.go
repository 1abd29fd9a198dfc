package timeline

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Page is what the ledger knows of a page without reading it. The page's file also has an ordinary segment's record,
// whose Blocks are all the blocks in which the paged segments have verdicts.
type Page struct {
	pagefile.Summary
	Blocks map[ids.Fill]ids.Set // those Blocks, by fill

	Content *PageContent // if it is in memory
	UsedAt  time.Time
	Fetch   *Fetch      // set while the content is on its way
	Failure error       // why the content cannot be understood
	Recall  *PageRecall // set while its file is written off

	Gate           Gate
	Checks         map[*tracker.Store]*PageCheck
	OverdueHolders int       // holders whose copies are to be replaced now
	MovedHolder    bool      // a holder is in another rack than when the page was written
	Urgent         bool      // something waits for it to be loaded
	ReadyAt        time.Time // when it could first have been loaded, but for stores that had yet to confirm it
	Destroyed      bool      // no copy of its file can be read
	Loaded         bool      // it is no longer in the table
}

// PageContent is a page that has been read.
type PageContent struct {
	Segments []PagedSeg
	ByID     map[segment.ID]*PagedSeg
	ByStore  map[int][]segment.ID
}

type PagedSeg struct {
	ID segment.ID
	tracker.Record
	Copies []tracker.StoredCopy
}

// fillPages is a fill's part of the table of pages.
type fillPages struct {
	Pages []*Page // those with verdicts in the fill
	Paged ids.Set // the blocks in which they have verdicts
	// AwaitingPages is those of the blocks that have a page which is not destroyed, and so cannot close yet.
	AwaitingPages ids.Set
}

// ReviewPages works out afresh which of the fill's blocks have pages.
func (f *Fill) ReviewPages() {
	f.Paged, f.AwaitingPages = nil, nil
	for _, p := range f.Pages {
		f.IncludePage(p)
	}
}

func (f *Fill) IncludePage(p *Page) {
	if f.Paged.AddSet(p.Blocks[f.Number]); !p.Destroyed {
		f.AwaitingPages.AddSet(p.Blocks[f.Number])
	}
}

// PagesOf lists the pages that have verdicts in a block.
func (f *Fill) PagesOf(block uint64) (found []*Page) {
	if !f.Paged.Has(block) {
		return nil
	}
	for _, p := range f.Pages {
		if p.Blocks[f.Number].Has(block) {
			found = append(found, p)
		}
	}
	return found
}

// AwaitsJudging reports whether stage two can still get to the page's segments.
func (p *Page) AwaitsJudging() bool { return !p.Destroyed && !p.Loaded }

func (fs *Fills) AnyClosed(blocks []persist.BlockKey) bool {
	return slices.ContainsFunc(blocks, func(k persist.BlockKey) bool { return !fs.Get(k.Fill()).Takes(k.Block()) })
}

// GuessRecord returns the record of a segment that has won all its IDs, or else those for which no winner is known.
func (fs *Fills) GuessRecord(parts []model.Part, wonAll bool) tracker.Record {
	record, won := tracker.Record{}, persist.ByBlock{}
	for _, part := range parts {
		var own ids.Set
		if wonAll {
			own = part.IDs
		} else if part.Grade != parcel.ProvisionalDead {
			own = fs.Get(part.Fill).withoutWinnerIn(part.Block, part.IDs)
		}
		won.Add(persist.BlockOf(part), own)
		record.Lose(part.Fill, part.IDs.Minus(own))
	}
	record.Blocks, record.WonSum = won.Keys(), won.Sum()
	return record
}

func (p *Page) NeedsRepair() bool {
	return p.OverdueHolders > 0 || p.MovedHolder || p.AnyCheck(func(_ *tracker.Store, c *PageCheck) bool { return c.found() })
}

// Unsure reports whether a store has yet to say which of a page's segments it has.
func (p *Page) Unsure(st *tracker.Store) bool {
	c := p.OpenCheck(st)
	return st.Live && (!st.Inventoried || c != nil && c.Unconfirmed)
}

// GoesFirst reports whether a page had work of the run that goes first, when sortPages last looked.
func (p *Page) GoesFirst() bool { return p.Gate.First && !p.SetAside }

// PageRecall is what the stores have given back of a page whose file is written off.
type PageRecall struct {
	Began    time.Time
	Guessed  time.Time                 // see filer/pageguess.go
	Roll     *pagefile.Prints          // nil until it has been fetched; see filer/pagerolls.go
	Answered map[*tracker.Store]uint64 // the inventory in which each store has answered
	Found    map[segment.ID]*PagedSeg  // the records that have yet to be taken out
}

// ListFor returns a store's list for a page whose content is in memory.
func (p *Page) ListFor(st *tracker.Store) nodeapi.PageList {
	list := nodeapi.PageList{Page: p.File.Name, Segments: p.Content.ByStore[st.Node.Index]}
	for _, id := range list.Segments {
		paged := p.Content.ByID[id]
		list.Records = append(list.Records, paged.Append(nil, paged.Copies))
	}
	return list
}

// RecallRecords adds the records of some segments to a page's recall.
func (p *Page) RecallRecords(segments []segment.ID, records [][]byte) {
	for i, id := range segments {
		paged := &PagedSeg{ID: id}
		copies, err := paged.Decode(records[i], nil)
		if paged.Copies = copies; err == nil && p.MayHave(paged) {
			p.Recall.Found[id] = paged
		}
	}
}

// MayHave reports whether a record agrees with the page's summary, and has not been taken out.
func (p *Page) MayHave(paged *PagedSeg) bool {
	_, takenOut := slices.BinarySearch(p.TakenOut, paged.ID.Name)
	return !takenOut && len(paged.Blocks) > 0 &&
		!slices.ContainsFunc(paged.Blocks, func(k persist.BlockKey) bool { return !p.Blocks[k.Fill()].Has(k.Block()) }) &&
		!slices.ContainsFunc(paged.Copies, func(c tracker.StoredCopy) bool { return p.Holders.Find(c.Index()).Copies == 0 })
}
