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
	Dead    packedSet     `json:"provisional_dead,omitzero"` // those of Gone that are dead time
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

// ReportBlocks takes the ranges of blocks from the readout, and returns the first
// block that it lacks.
func (l *Ledger) ReportBlocks(report api.BlockReport, now time.Time) (uint64, error) {
	l.now = now
	r, err := l.findRun(report.Run)
	if err != nil {
		l.mirror.used = true
		return 0, err
	}
	limit := r.count() + api.MaxBlockCuts
	var last *api.BlockCut
	for _, cut := range l.noteFront(r, report) {
		if r.Ended || cut.Block != r.count() || r.count() == limit {
			continue
		}
		if cut.End < cut.First || cut.Block > 0 && cut.First != r.span().End {
			return 0, api.ErrInvalid.With("block %d of run %d has IDs %v, which do not follow %v", cut.Block, r.Number, cut.Range(), r.span())
		}
		if report.Ended && cut.Block+1 == report.Total {
			last = &cut // the stores may have results past its end
		} else {
			l.addBlock(r, cut)
		}
	}
	if report.Ended && !r.Ended && (report.Total <= r.count() || last != nil) {
		l.endRun(r, last, report.Front.NextID)
	}
	if r.Last != nil {
		return r.count() + 1, nil
	}
	return r.count(), nil
}

func (l *Ledger) addBlock(r *run, cut api.BlockCut) {
	b := &block{BlockCut: cut}
	r.blocks[cut.Block] = b
	r.include(ids.One(cut.Block), cut.Range())
	l.noteDecision(keyOf(r.Number, cut.Block))
	l.saveBlock(r, b)
	if _, claimed := r.reach[cut.Block]; claimed {
		delete(r.reach, cut.Block)
		l.dirty[runRecordKey(reachPrefix, r.Number, cut.Block)] = nil
	}
	if cut.Range().Empty() {
		l.closeBlock(r, b)
	} else {
		l.considerArchive(r, cut.Block)
	}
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

// closeBlock makes a block final, with whatever its record now says.
func (l *Ledger) closeBlock(r *run, b *block) {
	b.Closed = l.now.UTC()
	l.closeDead(r, b)
	l.saveBlock(r, b)
	if r.GivenUp.Has(b.Block) {
		r.GivenUp.Remove(ids.One(b.Block))
		l.saveRun(r)
	}
	l.tally(r, b)
	r.skipClosed()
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

// recount adds up a run's closed blocks afresh.
func (l *Ledger) recount(r *run) {
	r.firstOpen, r.complete, r.damaged, r.closedSum, r.recountDue = 0, 0, 0, closedSum{}, false
	for _, v := range r.volumes {
		r.complete, r.damaged = r.complete+v.Blocks.Len()-v.Damaged.Len(), r.damaged+v.Damaged.Len()
		r.Totals.Merge(v.Totals)
		r.noteClosed(v.LastClosed)
	}
	for _, b := range r.blocks {
		if b.closed() {
			l.tally(r, b)
		}
	}
	r.skipClosed()
}

// addClosed counts a block as its readers see it: if its archive is destroyed, all of it is lost.
func (l *Ledger) addClosed(sum *closedSum, b *block) {
	sum.noteClosed(b.Closed)
	if b.Archive != nil && b.Freed == nil && l.segments[*b.Archive].Gone {
		sum.Totals.DeadTime += b.Range().Len()
		return
	}
	for _, share := range (api.Block{BlockCut: b.BlockCut, Counts: b.Counts, Shares: b.Shares}).EveryShare() {
		sum.Totals.Add(share.Counts, l.menu(share.Menu).Streams)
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
