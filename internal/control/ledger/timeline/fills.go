package timeline

import (
	"cmp"
	"iter"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Fills is the table of fills, each with its blocks, and of the runs that label those (runs.go).
type Fills struct {
	*persist.Txn
	commits *commitlog.Log

	List []*Fill // by number, which is that of the fill's first run
	Runs []*Run  // by number

	// ChecksBoards means that the leader checks the boards (boardcheck.go).
	ChecksBoards bool
}

func NewFills(tx *persist.Txn, commits *commitlog.Log) *Fills {
	return &Fills{Txn: tx, commits: commits}
}

// Add enters a fill and its first run.
func (fs *Fills) Add(record FillRecord) *Fill {
	f := &Fill{
		FillRecord: record, Started: record.StartOn(fs.Now), LateHeard: fs.Now, Evidence: beamEvidence{Since: fs.Now, Clock: model.HeardClock{Dated: fs.Now}},
		Blocks: map[uint64]*BlockRecord{}, Reach: map[uint64]uint64{}, Open: map[uint64]*Work{},
	}
	if !f.Ended {
		f.BegunBy = fs.Now
	}
	fs.List = append(fs.List, f)
	fs.addRun(RunRecord{Number: f.Number.FirstRun(), Fill: f.Number, Menu: f.Menu, Origin: f.Origin})
	return f
}

// Get returns the fill with this number, or nil.
func (fs *Fills) Get(number ids.Fill) *Fill {
	if at, found := slices.BinarySearchFunc(fs.List, number, func(f *Fill, number ids.Fill) int { return cmp.Compare(f.Number, number) }); found {
		return fs.List[at]
	}
	return nil
}

func (fs *Fills) Newest() *Fill { return fs.Get(fs.NewestNumber()) }

// NewestNumber is the number of the newest fill, or 0 if there has been none.
func (fs *Fills) NewestNumber() ids.Fill {
	if len(fs.List) == 0 {
		return 0
	}
	return fs.List[len(fs.List)-1].Number
}

// Open lists the fills that have not ended, oldest first. There is at most one, except after an upgrade: in earlier
// releases each run was a fill, so a site stopped during `run next` has two.
func (fs *Fills) Open() []*Fill {
	return slices.DeleteFunc(slices.Clone(fs.List), func(f *Fill) bool { return f.Ended })
}

func (fs *Fills) HasBlock(k persist.BlockKey) bool {
	f := fs.Get(k.Fill())
	return f != nil && k.Block() < f.Count()
}

// AllClaimed reports whether every fill has ended, and expects no more results.
func (fs *Fills) AllClaimed() bool {
	return !slices.ContainsFunc(fs.List, func(f *Fill) bool { return !f.AllClaimed() })
}

// AllClaimed reports whether a fill has ended and expects no more results. Its dead time expects some only while the fill
// is in doubt. Otherwise the stores had offered every result for which readouts had freed events, before it counted.
func (f *Fill) AllClaimed() bool {
	return f.Final() && f.Claimed.Covers(f.Span()) && (len(f.Lacks) == 0 || !f.hasDeadTime())
}

func (fs *Fills) Volumes() iter.Seq[*Volume] {
	return func(yield func(*Volume) bool) {
		for _, f := range fs.List {
			for _, v := range f.Volumes {
				if !yield(v) {
					return
				}
			}
		}
	}
}

// EachWork calls fn for each open block that a segment belongs to.
func (fs *Fills) EachWork(s *tracker.Segment, fn func(f *Fill, w *Work, i int)) {
	for i, k := range s.Blocks {
		f := fs.Get(k.Fill())
		if w := f.Open[k.Block()]; w != nil && s.Kept == nil {
			fn(f, w, i)
		}
	}
}

// JoinWork adds a segment to the list of each open block that it belongs to.
func (fs *Fills) JoinWork(s *tracker.Segment) {
	for i, k := range s.Blocks {
		f := fs.Get(k.Fill())
		if !f.Takes(k.Block()) || s.Kept != nil {
			continue
		}
		w := f.Work(k.Block())
		at := len(w.Segments)
		if at > 0 && w.Segments[at-1].Order >= s.Order {
			if at, _ = slices.BinarySearchFunc(w.Segments, s, tracker.ByOrder); w.Segments[at] == s {
				continue // it has joined before
			}
		}
		w.Segments = slices.Insert(w.Segments, at, s)
		w.Covered.AddSet(s.Readable(i))
	}
}

func (fs *Fills) Save(f *Fill) {
	fs.Dirty[persist.NumberedKey(persist.FillPrefix, uint64(f.Number))] = &f.FillRecord
}

func (fs *Fills) SaveBlock(f *Fill, b *BlockRecord) {
	fs.Dirty[persist.BlockRecordKey(f.Number, b.Block)] = b
}
