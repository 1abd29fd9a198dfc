package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// blockKey is a run and a block in it.
type blockKey [2]uint64

func keyOf(run uint32, block uint64) blockKey { return blockKey{uint64(run), block} }

func (k blockKey) run() uint32 { return uint32(k[0]) }

func (k blockKey) block() uint64 { return k[1] }

func (k blockKey) compare(o blockKey) int {
	return cmp.Or(cmp.Compare(k[0], o[0]), cmp.Compare(k[1], o[1]))
}

// block is the lasting record of a block whose range is known.
type block struct {
	api.BlockCut
	Closed  time.Time     `json:"closed,omitzero"`
	Counts  parcel.Counts `json:"counts,omitzero"`
	Shares  []api.Share   `json:"shares,omitempty"`
	Archive *segment.ID   `json:"archive,omitempty"`
	Gone    packedSet     `json:"gone,omitzero"`
	Dead    packedSet     `json:"provisional_dead,omitzero"` // those of Gone that are dead time; a reopened block keeps them
	Freed   *api.Freed    `json:"freed,omitempty"`
}

func (b *block) closed() bool { return !b.Closed.IsZero() }

// whole reports whether every ID of a closed block got a decision.
func (b *block) whole() bool { return b.Counts.DeadTime == 0 && len(b.Gone.Set) == 0 }

// decided is the IDs whose verdicts are in a closed block's archive.
func (b *block) decided() ids.Set { return b.Gone.Missing(b.Range()) }

// closedSum adds up closed blocks.
type closedSum struct {
	Totals     api.Totals `json:"totals"`
	LastClosed time.Time  `json:"last_closed"`
}

func (sum *closedSum) noteClosed(at time.Time) {
	if at.After(sum.LastClosed) {
		sum.LastClosed = at
	}
}

// work is what an open block has gathered. It follows from the segments' records.
type work struct {
	segments []*seg  // buffer segments that won IDs here, and results
	covered  ids.Set // by those results that are not gone
	hasTask  bool    // an archive task is waiting or leased
}

// sources lists the segments that can be read, of those that are wanted. A reopened block's old archive
// may have verdicts of results that are still there for other blocks, and each must count only once.
func (w *work) sources(k blockKey, wanted func(*seg) bool) (segments []*seg, sources []api.Source) {
	reopened := slices.ContainsFunc(w.segments, func(s *seg) bool { return s.id.Kind == segment.Archive })
	var given ids.Set
	for _, s := range w.segments {
		if s.Gone || !wanted(s) {
			continue
		}
		source := s.source()
		if reopened && len(s.IDs) > 0 {
			own := s.IDs[slices.Index(s.Blocks, k)]
			if twice := own.Intersect(given); len(twice) > 0 {
				twice.AddSet(source.Lost[k.run()])
				source.Lost = map[uint32]ids.Set{k.run(): twice}
			}
			given.AddSet(own)
		}
		segments, sources = append(segments, s), append(sources, source)
	}
	return segments, sources
}

// takes reports whether a block can still use verdicts.
func (r *run) takes(number uint64) bool {
	if number < r.count() {
		return r.blocks[number] != nil && !r.blocks[number].closed()
	}
	return !r.final()
}

func (r *run) work(number uint64) *work {
	if r.open[number] == nil {
		r.open[number] = &work{}
	}
	return r.open[number]
}

// archivable reports whether a block's results are all that it will ever get, and
// which IDs they lack. It compares sets: a count would let a double hide a loss.
func (r *run) archivable(number uint64) (gone ids.Set, ok bool) {
	if number >= r.count() || !r.takes(number) {
		return nil, false
	}
	w, span := cmp.Or(r.open[number], &work{}), r.block(number).Range()
	if w.covered.Covers(span) {
		return nil, true
	}
	if r.expects(number) && len(r.unanswered(span)) > 0 {
		return nil, false
	}
	destroyed := !r.expects(number) || !r.claimed.Covers(span)
	for _, s := range w.segments {
		if s.awaitsJudging() {
			return nil, false
		}
		destroyed = destroyed || s.Gone
	}
	return w.covered.Missing(span), destroyed
}

// skipClosed moves firstOpen to where it belongs.
func (r *run) skipClosed() {
	for r.firstOpen < r.count() && !r.takes(r.firstOpen) {
		if v := r.volumeOf(r.firstOpen); v != nil {
			r.firstOpen = v.Blocks.End
		} else {
			r.firstOpen++
		}
	}
}

// isFreed reports whether a block that is not filed has handed its events on, and so can never be opened again.
func (r *run) isFreed(number uint64) bool {
	return r.blocks[number] != nil && r.blocks[number].Freed != nil
}
