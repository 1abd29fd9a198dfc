package ledger

import (
	"iter"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// runs is the table of runs, each with its blocks.
type runs struct {
	*txn
	commits *commits

	list []*run // run n is list[n-1]
}

func (rs *runs) add(record runRecord) *run {
	r := &run{runRecord: record, start: record.StartOn(rs.now), blocks: map[uint64]*block{}, reach: map[uint64]uint64{}, open: map[uint64]*work{}}
	rs.list = append(rs.list, r)
	return r
}

// get returns the run with this number, or nil.
func (rs *runs) get(number uint32) *run {
	if number == 0 || int(number) > len(rs.list) {
		return nil
	}
	return rs.list[number-1]
}

func (rs *runs) newest() *run { return rs.get(uint32(len(rs.list))) }

// open lists the runs that have not ended, oldest first. There are two while one gives way to the next.
func (rs *runs) open() []*run {
	return slices.DeleteFunc(slices.Clone(rs.list), func(r *run) bool { return r == nil || r.Ended })
}

// announced is the runs whose numbers may be told now.
func (rs *runs) announced() []*run {
	if seq, first := rs.commits.unsafe(0); seq != 0 && first != noRun {
		return rs.list[:first-1]
	}
	return rs.list
}

func (rs *runs) hasBlock(k blockKey) bool {
	r := rs.get(k.run())
	return r != nil && k.block() < r.count()
}

// allClaimed reports whether no segment can win anything, whatever it holds.
func (rs *runs) allClaimed() bool {
	return !slices.ContainsFunc(rs.list, func(r *run) bool { return !r.final() || !r.claimed.Covers(r.span()) })
}

func (rs *runs) volumes() iter.Seq[*volume] {
	return func(yield func(*volume) bool) {
		for _, r := range rs.list {
			for _, v := range r.volumes {
				if !yield(v) {
					return
				}
			}
		}
	}
}

// ahead estimates a run's beam time and next ID some time from now, from the dispatcher's last report.
// If that gives no time, or one that is past, it takes the clock's: the boards keep to it while marks or reports
// stand still. The ID never goes by the clock, so a mask covers the events that wait for a lost readout.
func (rs *runs) ahead(r *run, after time.Duration) (beamTime time.Duration, nextID uint64) {
	clock := rs.now.Sub(r.start)
	if r.front.BeamNs == 0 {
		return max(clock+after, time.Duration(r.count())*r.Block), max(r.span().End, r.claimed.Span().End)
	}
	sinceReport := min(rs.now.Sub(r.front.heard), time.Second) + after
	if beamTime = time.Duration(r.front.BeamNs) + sinceReport; beamTime < clock {
		beamTime = clock + after
	}
	return beamTime, r.front.NextID + uint64(r.front.Rate*sinceReport.Seconds())
}

// movesFor is those of the runs in a segment.
func (rs *runs) movesFor(s *seg) (moves []api.Move) {
	for i, k := range s.Blocks {
		if r := rs.get(k.run()); r != nil && (i == 0 || s.Blocks[i-1].run() != k.run()) {
			for _, from := range slices.Sorted(maps.Keys(r.Moves)) {
				moves = append(moves, api.Move{Run: r.Number, From: from, To: r.Moves[from]})
			}
		}
	}
	return moves
}

// eachWork calls fn for each open block that a segment belongs to.
func (rs *runs) eachWork(s *seg, fn func(r *run, w *work, i int)) {
	for i, k := range s.Blocks {
		r := rs.get(k.run())
		if w := r.open[k.block()]; w != nil {
			fn(r, w, i)
		}
	}
}

// joinWork makes a segment a source of its open blocks.
func (rs *runs) joinWork(s *seg) {
	for i, k := range s.Blocks {
		r := rs.get(k.run())
		if !r.takes(k.block()) {
			continue
		}
		w := r.work(k.block())
		at := len(w.segments)
		if at > 0 && w.segments[at-1].Order > s.Order {
			at, _ = slices.BinarySearchFunc(w.segments, s, byOrder)
		}
		w.segments = slices.Insert(w.segments, at, s)
		if len(s.IDs) > 0 && !s.Gone {
			w.covered.AddSet(s.IDs[i])
		}
	}
}

func (rs *runs) save(r *run) { rs.dirty[numberedKey(runPrefix, uint64(r.Number))] = &r.runRecord }

func (rs *runs) saveBlock(r *run, b *block) { rs.dirty[blockRecordKey(r.Number, b.Block)] = b }
