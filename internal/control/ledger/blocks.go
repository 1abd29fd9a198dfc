package ledger

import (
	"cmp"
	"fmt"
	"maps"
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
func (k blockKey) run() uint32                { return uint32(k[0]) }
func (k blockKey) block() uint64              { return k[1] }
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
}

func (b *block) closed() bool { return !b.Closed.IsZero() }

// whole reports whether every ID of a closed block got a decision.
func (b *block) whole() bool { return b.Counts.DeadTime == 0 && len(b.Gone.Set) == 0 }

// work is what an open block has gathered. It follows from the segments' records.
type work struct {
	segments []*seg  // buffer segments that won IDs here, and results
	covered  ids.Set // by those results that are not gone
	hasTask  bool    // an archive task is waiting or leased
}

// takes reports whether a block can still use verdicts.
func (r *run) takes(number uint64) bool {
	if number < r.count() {
		return number >= r.firstOpen && !r.block(number).closed()
	}
	return !r.Ended
}

func (r *run) work(number uint64) *work {
	if r.open[number] == nil {
		r.open[number] = &work{}
	}
	return r.open[number]
}

// ReportBlocks takes the ranges of blocks from the readout, and returns the first
// block that it lacks.
func (l *Ledger) ReportBlocks(report api.BlockReport, now time.Time) (uint64, error) {
	l.now = now
	r, err := l.findRun(report.Run)
	if err != nil {
		return 0, err
	}
	limit := r.count() + api.MaxBlockCuts
	for _, cut := range l.noteFront(r, report) {
		if r.Ended || cut.Block != r.count() || r.count() == limit {
			continue
		}
		if cut.End < cut.First || cut.Block > 0 && cut.First != r.span().End {
			return 0, api.ErrInvalid.With("block %d of run %d has IDs %v, which do not follow %v", cut.Block, r.Number, cut.Range(), r.span())
		}
		l.addBlock(r, cut)
	}
	if report.Ended && !r.Ended && report.Total <= r.count() {
		l.endRun(r)
	}
	return r.count(), nil
}

func (l *Ledger) addBlock(r *run, cut api.BlockCut) {
	b := &block{BlockCut: cut}
	r.blocks = append(r.blocks, b)
	l.saveBlock(r, b)
	if cut.Range().Empty() {
		l.closeBlock(r, b)
	} else {
		l.considerArchive(r, cut.Block)
	}
}

// endRun ends a run, and lets go of anything claimed in blocks that never came.
func (l *Ledger) endRun(r *run) {
	r.Ended = true
	l.saveRun(r)
	for _, number := range slices.Sorted(maps.Keys(r.open)) {
		if !r.takes(number) {
			l.dropWork(r, number)
		}
	}
	l.record("readout", "run end", fmt.Sprintf("run %d, %d blocks, %d events", r.Number, r.count(), r.span().Len()))
	l.reviseOrders()
}

// archivable reports whether a block's results are all that it will ever get, and
// which IDs they lack. It compares sets: a count would let a double hide a loss.
func (r *run) archivable(number uint64) (gone ids.Set, ok bool) {
	w := r.open[number]
	if w == nil || number >= r.count() {
		return nil, false
	}
	span := r.block(number).Range()
	if w.covered.Covers(span) {
		return nil, true
	}
	if !r.claimed.Covers(span) {
		return nil, false
	}
	destroyed := false
	for _, s := range w.segments {
		if s.id.Kind == segment.Buffer && !s.Gone {
			return nil, false
		}
		destroyed = destroyed || s.Gone
	}
	return w.covered.Missing(span), destroyed
}

// closeBlock makes a block final, with whatever its record now says.
func (l *Ledger) closeBlock(r *run, b *block) {
	b.Closed = l.now.UTC()
	l.saveBlock(r, b)
	l.tally(r, b)
	l.dropWork(r, b.Block)
}

// tally counts a closed block into its run.
func (l *Ledger) tally(r *run, b *block) {
	if b.whole() {
		r.complete++
	} else {
		r.damaged++
	}
	l.addClosed(&r.closedSum, b)
	for r.firstOpen < r.count() && r.block(r.firstOpen).closed() {
		r.firstOpen++
	}
}

// count adds a closed block to totals.
func (l *Ledger) count(totals *api.Totals, b *block) {
	for _, share := range (api.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		totals.Add(share.Counts, l.menu(share.Menu).Streams)
	}
}

// dropWork forgets a block that takes no more, and the results that only it needed.
func (l *Ledger) dropWork(r *run, number uint64) {
	w := r.open[number]
	if w == nil {
		return
	}
	delete(r.open, number)
	for _, s := range w.segments {
		l.dropIfSpent(s)
	}
}

// dropIfSpent deletes a result once none of its blocks is open.
func (l *Ledger) dropIfSpent(s *seg) {
	needed := slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return l.run(k.run()).open[k.block()] != nil })
	if s.id.Kind == segment.Result && !needed && !s.Gone {
		l.discard(s)
	}
}
