package timeline

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// BlockRecord is the stored record of a block whose range of IDs is known.
type BlockRecord struct {
	model.BlockCut
	Closed   time.Time         `json:"closed,omitzero"`
	Counts   parcel.Counts     `json:"counts,omitzero"`
	Shares   []model.Share     `json:"shares,omitempty"`
	Archive  *segment.ID       `json:"archive,omitempty"`
	Gone     persist.PackedSet `json:"gone,omitzero"`             // the IDs that it closed with no result for
	Dead     persist.PackedSet `json:"provisional_dead,omitzero"` // its dead time, which is part of Gone once it has closed
	Revision uint32            `json:"revision,omitempty"`        // how often it has opened again
	Freed    *model.Freed      `json:"freed,omitempty"`
	// LostResults means that it has closed without some results of stage two, which may yet return.
	LostResults bool `json:"lost_results,omitempty"`
}

func (b *BlockRecord) IsClosed() bool { return !b.Closed.IsZero() }

// Whole reports whether every ID of a closed block got a decision.
func (b *BlockRecord) Whole() bool { return b.Counts.DeadTime == 0 && len(b.Gone.Set) == 0 }

// Decided is the IDs whose verdicts are in a closed block's archive.
func (b *BlockRecord) Decided() ids.Set { return b.Gone.Missing(b.Range()) }

// ClosedSum adds up closed blocks.
type ClosedSum struct {
	Totals     model.Totals `json:"totals"`
	LastClosed time.Time    `json:"last_closed"`
}

func (sum *ClosedSum) NoteClosed(at time.Time) {
	if at.After(sum.LastClosed) {
		sum.LastClosed = at
	}
}

// Work lists the segments that an open block has so far. It is derived from the segments' records, and is not stored.
type Work struct {
	Segments []*tracker.Segment // buffer segments that won IDs here, and results
	Covered  ids.Set            // the IDs that have a verdict in a readable result
	Parked   ids.Set            // IDs that are known to have been won by those of segments that are parked (losers.go)
	HasTask  bool               // an archive task is waiting or leased

	Unforeseen []string // the menus that nodes have found in those segments (gating/twomenus.go)
}

// Sources lists the block's readable segments that wanted accepts. A reopened block's old archive may repeat verdicts
// of results that were kept for other blocks. Such IDs are marked as lost in the later source, so that each counts
// once.
func (w *Work) Sources(k persist.BlockKey, wanted func(*tracker.Segment) bool) (segments []*tracker.Segment, sources []model.Source) {
	reopened := slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.ID.Kind == segment.Archive })
	var given ids.Set
	for _, s := range w.Segments {
		if s.Gone || !wanted(s) {
			continue
		}
		source := s.Source()
		if reopened && len(s.IDs) > 0 {
			own := s.Readable(slices.Index(s.Blocks, k))
			if twice := own.Intersect(given); len(twice) > 0 {
				twice.AddSet(source.Lost[k.Fill()])
				source.Lost = map[ids.Fill]ids.Set{k.Fill(): twice}
			}
			given.AddSet(own)
		}
		segments, sources = append(segments, s), append(sources, source)
	}
	return segments, sources
}

// HasLostSources reports whether an open block, which has the IDs in span, may lack verdicts because every copy of a
// segment or a page has been destroyed.
func (f *Fill) HasLostSources(number uint64, span ids.Range) bool {
	w := cmp.Or(f.Open[number], &Work{})
	lost := slices.ContainsFunc(w.Segments, (*tracker.Segment).Destroyed) || slices.ContainsFunc(f.PagesOf(number), func(p *Page) bool { return p.Destroyed })
	return lost && !w.Covered.Covers(span)
}

// Takes reports whether a block can still accept verdicts: it is open, or its fill may yet reach it.
func (f *Fill) Takes(number uint64) bool {
	if number < f.Count() {
		return f.Blocks[number] != nil && !f.Blocks[number].IsClosed()
	}
	return !f.Final()
}

func (f *Fill) Work(number uint64) *Work {
	if f.Open[number] == nil {
		f.Open[number] = &Work{}
	}
	return f.Open[number]
}

// Archivable reports whether a block has all the results that it will ever get, and returns the IDs that they lack. It
// compares sets, because with counts a duplicate could hide a loss.
func (f *Fill) Archivable(number uint64) (gone ids.Set, ok bool) {
	if number >= f.Count() || f.AwaitingPages.Has(number) || !f.Takes(number) {
		return nil, false
	}
	w, span := cmp.Or(f.Open[number], &Work{}), f.BlockAt(number).Range()
	if w.Covered.Covers(span) {
		return nil, true
	}
	if f.Expects(number) && len(f.Unanswered(f.BlockAt(number))) > 0 {
		return nil, false
	}
	destroyed := !f.Expects(number) || f.Paged.Has(number) // its only pages are destroyed ones
	for _, s := range w.Segments {
		if s.AwaitsJudging() {
			return nil, false
		}
		destroyed = destroyed || s.Gone || s.Salvage != nil
	}
	gone = w.Covered.Missing(span)
	return gone, destroyed || len(gone.Minus(f.DeadIn(number))) == 0
}

// SkipClosed advances FirstOpen to the first block that is not closed.
func (f *Fill) SkipClosed() {
	for f.FirstOpen < f.Count() && !f.Takes(f.FirstOpen) {
		if v := f.VolumeOf(f.FirstOpen); v != nil {
			f.FirstOpen = v.Blocks.End
		} else {
			f.FirstOpen++
		}
	}
}

// IsFreed reports whether the events of an unfiled block were transferred and freed. Such a block can never be
// reopened.
func (f *Fill) IsFreed(number uint64) bool {
	return f.Blocks[number] != nil && f.Blocks[number].Freed != nil
}

func (w *Work) HasArchive() bool {
	return slices.ContainsFunc(w.Segments, func(s *tracker.Segment) bool { return s.ID.Kind == segment.Archive })
}
