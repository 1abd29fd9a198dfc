package ledger

import (
	"cmp"
	"iter"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// fills is the table of fills, each with its blocks, and of the runs that label those (runs.go).
type fills struct {
	*txn
	commits *commitlog.Log

	list []*fill // by number, which is that of the fill's first run
	runs []*run  // by number
}

// add enters a fill and its first run.
func (fs *fills) add(record fillRecord) *fill {
	f := &fill{
		fillRecord: record, start: record.StartOn(fs.now), lateHeard: fs.now, evidence: beamEvidence{since: fs.now, clock: model.HeardClock{Dated: fs.now}},
		blocks: map[uint64]*block{}, reach: map[uint64]uint64{}, open: map[uint64]*work{},
	}
	if !f.Ended {
		f.startedBy = fs.now
	}
	fs.list = append(fs.list, f)
	fs.addRun(runRecord{Number: f.Number.FirstRun(), Fill: f.Number, Menu: f.Menu, origin: f.origin})
	return f
}

// get returns the fill with this number, or nil.
func (fs *fills) get(number ids.Fill) *fill {
	if at, found := slices.BinarySearchFunc(fs.list, number, func(f *fill, number ids.Fill) int { return cmp.Compare(f.Number, number) }); found {
		return fs.list[at]
	}
	return nil
}

func (fs *fills) newest() *fill { return fs.get(fs.newestNumber()) }

// newestNumber is the number of the newest fill, or 0 if there has been none.
func (fs *fills) newestNumber() ids.Fill {
	if len(fs.list) == 0 {
		return 0
	}
	return fs.list[len(fs.list)-1].Number
}

// open lists the fills that have not ended, oldest first. There is at most one, except after an upgrade: in earlier
// releases each run was a fill, so a site stopped during `run next` has two.
func (fs *fills) open() []*fill {
	return slices.DeleteFunc(slices.Clone(fs.list), func(f *fill) bool { return f.Ended })
}

func (fs *fills) hasBlock(k blockKey) bool {
	f := fs.get(k.fill())
	return f != nil && k.block() < f.count()
}

// allClaimed reports whether every fill has ended, and expects no more results.
func (fs *fills) allClaimed() bool {
	return !slices.ContainsFunc(fs.list, func(f *fill) bool { return !f.allClaimed() })
}

// allClaimed reports whether a fill has ended and expects no more results. Its dead time expects some only while the fill
// is in doubt. Otherwise the stores had offered every result for which readouts had freed events, before it counted.
func (f *fill) allClaimed() bool {
	return f.final() && f.claimed.Covers(f.span()) && (len(f.Lacks) == 0 || !f.hasDeadTime())
}

func (fs *fills) volumes() iter.Seq[*volume] {
	return func(yield func(*volume) bool) {
		for _, f := range fs.list {
			for _, v := range f.volumes {
				if !yield(v) {
					return
				}
			}
		}
	}
}

// eachWork calls fn for each open block that a segment belongs to.
func (fs *fills) eachWork(s *seg, fn func(f *fill, w *work, i int)) {
	for i, k := range s.Blocks {
		f := fs.get(k.fill())
		if w := f.open[k.block()]; w != nil && s.Kept == nil {
			fn(f, w, i)
		}
	}
}

// joinWork adds a segment to the list of each open block that it belongs to.
func (fs *fills) joinWork(s *seg) {
	for i, k := range s.Blocks {
		f := fs.get(k.fill())
		if !f.takes(k.block()) || s.Kept != nil {
			continue
		}
		w := f.work(k.block())
		at := len(w.segments)
		if at > 0 && w.segments[at-1].Order >= s.Order {
			if at, _ = slices.BinarySearchFunc(w.segments, s, byOrder); w.segments[at] == s {
				continue // it has joined before
			}
		}
		w.segments = slices.Insert(w.segments, at, s)
		w.covered.AddSet(s.readable(i))
	}
}

func (fs *fills) save(f *fill) { fs.dirty[numberedKey(fillPrefix, uint64(f.Number))] = &f.fillRecord }

func (fs *fills) saveBlock(f *fill, b *block) { fs.dirty[blockRecordKey(f.Number, b.Block)] = b }
