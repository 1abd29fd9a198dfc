package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// blockKey names a block by its fill's number and its own.
type blockKey [2]uint64

func keyOf(fill ids.Fill, block uint64) blockKey { return blockKey{uint64(fill), block} }

func (k blockKey) fill() ids.Fill { return ids.Fill(k[0]) }

func (k blockKey) block() uint64 { return k[1] }

func (k blockKey) compare(o blockKey) int {
	return cmp.Or(cmp.Compare(k[0], o[0]), cmp.Compare(k[1], o[1]))
}

// block is the stored record of a block whose range of IDs is known.
type block struct {
	model.BlockCut
	Closed   time.Time     `json:"closed,omitzero"`
	Counts   parcel.Counts `json:"counts,omitzero"`
	Shares   []model.Share `json:"shares,omitempty"`
	Archive  *segment.ID   `json:"archive,omitempty"`
	Gone     packedSet     `json:"gone,omitzero"`             // the IDs that it closed with no result for
	Dead     packedSet     `json:"provisional_dead,omitzero"` // its dead time, which is part of Gone once it has closed
	Revision uint32        `json:"revision,omitempty"`        // how often it has opened again
	Freed    *model.Freed  `json:"freed,omitempty"`
	// LostResults means that it has closed without some results of stage two, which may yet return.
	LostResults bool `json:"lost_results,omitempty"`
}

func (b *block) closed() bool { return !b.Closed.IsZero() }

// whole reports whether every ID of a closed block got a decision.
func (b *block) whole() bool { return b.Counts.DeadTime == 0 && len(b.Gone.Set) == 0 }

// decided is the IDs whose verdicts are in a closed block's archive.
func (b *block) decided() ids.Set { return b.Gone.Missing(b.Range()) }

// closedSum adds up closed blocks.
type closedSum struct {
	Totals     model.Totals `json:"totals"`
	LastClosed time.Time    `json:"last_closed"`
}

func (sum *closedSum) noteClosed(at time.Time) {
	if at.After(sum.LastClosed) {
		sum.LastClosed = at
	}
}

// work lists the segments that an open block has so far. It is derived from the segments' records, and is not stored.
type work struct {
	segments []*seg  // buffer segments that won IDs here, and results
	covered  ids.Set // the IDs that have a verdict in a readable result
	parked   ids.Set // IDs that are known to have been won by those of segments that are parked (losers.go)
	hasTask  bool    // an archive task is waiting or leased

	unforeseen []string // the menus that nodes have found in those segments (twomenus.go)
}

// sources lists the block's readable segments that wanted accepts. A reopened block's old archive may repeat verdicts
// of results that were kept for other blocks. Such IDs are marked as lost in the later source, so that each counts
// once.
func (w *work) sources(k blockKey, wanted func(*seg) bool) (segments []*seg, sources []model.Source) {
	reopened := slices.ContainsFunc(w.segments, func(s *seg) bool { return s.id.Kind == segment.Archive })
	var given ids.Set
	for _, s := range w.segments {
		if s.Gone || !wanted(s) {
			continue
		}
		source := s.source()
		if reopened && len(s.IDs) > 0 {
			own := s.readable(slices.Index(s.Blocks, k))
			if twice := own.Intersect(given); len(twice) > 0 {
				twice.AddSet(source.Lost[k.fill()])
				source.Lost = map[ids.Fill]ids.Set{k.fill(): twice}
			}
			given.AddSet(own)
		}
		segments, sources = append(segments, s), append(sources, source)
	}
	return segments, sources
}

// hasLostSources reports whether an open block, which has the IDs in span, may lack verdicts because every copy of a
// segment or a page has been destroyed.
func (f *fill) hasLostSources(number uint64, span ids.Range) bool {
	w := cmp.Or(f.open[number], &work{})
	lost := slices.ContainsFunc(w.segments, (*seg).destroyed) || slices.ContainsFunc(f.pagesOf(number), func(p *page) bool { return p.destroyed })
	return lost && !w.covered.Covers(span)
}

func (s *seg) destroyed() bool { return s.Gone }

// takes reports whether a block can still accept verdicts: it is open, or its fill may yet reach it.
func (f *fill) takes(number uint64) bool {
	if number < f.count() {
		return f.blocks[number] != nil && !f.blocks[number].closed()
	}
	return !f.final()
}

func (f *fill) work(number uint64) *work {
	if f.open[number] == nil {
		f.open[number] = &work{}
	}
	return f.open[number]
}

// archivable reports whether a block has all the results that it will ever get, and returns the IDs that they lack. It
// compares sets, because with counts a duplicate could hide a loss.
func (f *fill) archivable(number uint64) (gone ids.Set, ok bool) {
	if number >= f.count() || f.awaitingPages.Has(number) || !f.takes(number) {
		return nil, false
	}
	w, span := cmp.Or(f.open[number], &work{}), f.block(number).Range()
	if w.covered.Covers(span) {
		return nil, true
	}
	if f.expects(number) && len(f.unanswered(f.block(number))) > 0 {
		return nil, false
	}
	destroyed := !f.expects(number) || f.paged.Has(number) // its only pages are destroyed ones
	for _, s := range w.segments {
		if s.awaitsJudging() {
			return nil, false
		}
		destroyed = destroyed || s.Gone || s.Salvage != nil
	}
	gone = w.covered.Missing(span)
	return gone, destroyed || len(gone.Minus(f.deadIn(number))) == 0
}

// skipClosed advances firstOpen to the first block that is not closed.
func (f *fill) skipClosed() {
	for f.firstOpen < f.count() && !f.takes(f.firstOpen) {
		if v := f.volumeOf(f.firstOpen); v != nil {
			f.firstOpen = v.Blocks.End
		} else {
			f.firstOpen++
		}
	}
}

// isFreed reports whether the events of an unfiled block were transferred and freed. Such a block can never be
// reopened.
func (f *fill) isFreed(number uint64) bool {
	return f.blocks[number] != nil && f.blocks[number].Freed != nil
}
