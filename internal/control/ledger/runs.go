package ledger

// Boards know fills, and control knows runs. The readouts cut a fill into blocks, and the ledger
// claims and archives those blocks by the fill's number. A run is only a label: it begins at one of
// a fill's blocks, and reaches to the next run of that fill, or else to the fill's end.
//
// Every block is thus in exactly one run. A run begins at a block that the ledger does not have
// yet, so no block ever changes its run, and a run that has ended never grows.

import (
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// origin is who started a run, and the readouts that some of it was built without.
type origin struct {
	Token     string `json:"token"`
	StartedBy string `json:"started_by"`
	Absent    []int  `json:"absent,omitempty"`
	// Unused counts the numbers just below the run's that were passed over, because its caller chose its number.
	Unused ids.Run `json:"unused,omitempty"`
}

// runRecord is a run as it is stored. A fill's first run is derived from the fill's record, and gets a record of its
// own only when it changes.
type runRecord struct {
	Number ids.Run  `json:"run"`
	Fill   ids.Fill `json:"fill"`
	// First is the fill's block, as the ledger numbers it, that is the run's block 0.
	First uint64 `json:"first"`
	// Marked is the number that the boards' marks give to that block. It differs from First only in
	// a late run (late.go), and in an empty run whose fill ended before it could begin.
	Marked uint64 `json:"marked"`
	Menu   string `json:"menu"` // of its first block
	Late   bool   `json:"late,omitempty"`
	// Tail means that the run has the blocks that the boards took after the stop (stop.go).
	Tail bool `json:"tail,omitempty"`
	// Lacking is the readouts that had nothing of some of its events, by their own word.
	Lacking []int `json:"lacking,omitempty"`
	// Revisions is the sum of its blocks' revisions.
	Revisions uint64 `json:"revisions,omitempty"`
	// Flags leaves it to the fill's BoardCheck to say how far the check has got.
	Flags model.BoardFlags `json:"board_flags,omitzero"`
	origin
	moveRecord // unless it is its fill's first run
}

type run struct {
	runRecord
	fill *fill
	next *run // in the same fill

	// These fields add up the run's closed blocks.
	complete, damaged uint64
	closedSum
}

// blocks is the run's blocks so far, by their numbers in the fill.
func (r *run) blocks() ids.Range {
	end := r.fill.count()
	if r.next != nil {
		end = min(end, r.next.First)
	}
	return ids.Range{First: r.First, End: max(r.First, end)}
}

// span is the IDs of the run's blocks so far.
func (r *run) span() ids.Range {
	return ids.Range{First: r.fill.firstID(r.First), End: r.fill.firstID(r.blocks().End)}
}

// ended reports whether the ledger has the range of the run's last block. A stopped run also waits for the readouts to
// end its fill, because users take its end to mean that the next fill can start.
func (r *run) ended() bool {
	if r.next == nil {
		return r.fill.final()
	}
	return r.next.First <= r.fill.count() && (!r.next.Tail || r.fill.Ended)
}

// unasked reports whether control opened the run by itself. Users see each such run as a late run.
func (r *run) unasked() bool { return r.Late || r.Tail }

// followedByNext reports whether `run next` has put another run after this one.
func (r *run) followedByNext() bool { return r.next != nil && !r.next.unasked() }

func (r *run) openBlocks() uint64 { return r.blocks().Len() - r.complete - r.damaged }

func (r *run) drained() bool { return r.ended() && r.openBlocks() == 0 }

// offset is the fill's beam time at the run's start.
func (r *run) offset() time.Duration { return time.Duration(r.Marked) * r.fill.Block }

// describe returns the run as users see it, with the detector and beam of its fill.
func (r *run) describe() model.Run {
	run := model.Run{Number: r.Number, Period: r.fill.Period}
	run.Start, run.Menu = run.Start.Add(r.offset()), r.Menu
	run.Stop, run.Ended = run.Stop || r.followedByNext(), r.ended()
	return run
}

// firstID is the first ID of a block with which a run begins. For a block that is not known yet, it is the end of the known ones.
func (f *fill) firstID(number uint64) uint64 {
	if number >= f.count() {
		return f.span().End
	} else if v := f.volumeOf(number); v != nil {
		return v.IDs.First // no volume has blocks of two runs
	}
	return f.blocks[number].First
}

func (f *fill) lastRun() *run { return f.runs[len(f.runs)-1] }

// runOfBlock returns the run that has one of the fill's blocks, or that will have it.
func (f *fill) runOfBlock(number uint64) *run {
	return f.runs[sort.Search(len(f.runs), func(i int) bool { return f.runs[i].First > number })-1]
}

// runOfID returns the run that has an ID. For an ID past the known blocks, that is the run of the next block.
func (f *fill) runOfID(id uint64) *run {
	if id >= f.span().End {
		return f.runOfBlock(f.count())
	}
	return f.runs[max(sort.Search(len(f.runs), func(i int) bool { return f.firstID(f.runs[i].First) > id }), 1)-1]
}

// marked is the number that the boards' marks give to one of the fill's blocks.
func (f *fill) marked(number uint64) uint64 {
	r := f.runOfBlock(number)
	return r.Marked + number - r.First
}

// place converts a fill's block number into the run and block number that users see.
func (f *fill) place(number uint64) (run ids.Run, block uint64) {
	r := f.runOfBlock(number)
	return r.Number, number - r.First
}

// addRun puts a run after its fill's others.
func (fs *fills) addRun(record runRecord) *run {
	r := &run{runRecord: record, fill: fs.get(record.Fill)}
	if len(r.fill.runs) > 0 {
		r.fill.lastRun().next = r
	}
	r.fill.runs = append(r.fill.runs, r)
	at, _ := fs.findRun(r.Number) // only a load adds runs out of order
	fs.runs = slices.Insert(fs.runs, at, r)
	return r
}

// beginRun adds a further run to a fill. Users hear of it once its commit is safe, and nodes never do.
func (fs *fills) beginRun(record runRecord) *run {
	record.Number = fs.nextNumber() + record.Unused
	r := fs.addRun(record)
	fs.saveRun(r)
	fs.commits.NoteDecision(commitlog.Labels, uint64(r.Number))
	return r
}

// announced lists the runs whose commits are safe, and which users may therefore be shown.
func (fs *fills) announced() []*run {
	told := fs.runs
	for _, kind := range [...]ids.Fill{0, commitlog.Labels} {
		if seq, first := fs.commits.UnsafeIn(kind); seq != 0 && first <= uint64(lastNumber(told)) {
			at, _ := fs.findRun(ids.Run(first))
			told = told[:at]
		}
	}
	return told
}

// currentOf returns the run that is meant where none is named, or nil if there is none. It follows the rule of [model.CurrentRun].
func currentOf(runs []*run) *run {
	r, _ := model.CurrentRun(runs, func(r *run) (late bool, start time.Time) { return r.unasked(), r.fill.Start })
	return r
}

func (fs *fills) saveRun(r *run) { fs.dirty[numberedKey(runPrefix, uint64(r.Number))] = &r.runRecord }
