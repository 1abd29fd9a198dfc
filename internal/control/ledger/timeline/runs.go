package timeline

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
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Origin is who started a run, and the readouts that some of it was built without.
type Origin struct {
	Token     string `json:"token"`
	StartedBy string `json:"started_by"`
	Absent    []int  `json:"absent,omitempty"`
	// Unused counts the numbers just below the run's that were passed over, because its caller chose its number.
	Unused ids.Run `json:"unused,omitempty"`
}

// RunRecord is a run as it is stored. A fill's first run is derived from the fill's record, and gets a record of its
// own only when it changes.
type RunRecord struct {
	Number ids.Run  `json:"run"`
	Fill   ids.Fill `json:"fill"`
	// First is the fill's block, as the ledger numbers it, that is the run's block 0.
	First uint64 `json:"first"`
	// Marked is the number that the boards' marks give to that block. It differs from First only in
	// a late run (custody/late.go), and in an empty run whose fill ended before it could begin.
	Marked uint64 `json:"marked"`
	Menu   string `json:"menu"` // of its first block
	Late   bool   `json:"late,omitempty"`
	// Tail means that the run has the blocks that the boards took after the stop (steering/stop.go).
	Tail bool `json:"tail,omitempty"`
	// Lacking is the readouts that had nothing of some of its events, by their own word.
	Lacking []int `json:"lacking,omitempty"`
	// Revisions is the sum of its blocks' revisions.
	Revisions uint64 `json:"revisions,omitempty"`
	// Flags leaves it to the fill's BoardCheck to say how far the check has got.
	Flags model.BoardFlags `json:"board_flags,omitzero"`
	Origin
	MoveRecord // unless it is its fill's first run
}

type Run struct {
	RunRecord
	OwnFill *Fill
	Next    *Run // in the same fill

	// These fields add up the run's closed blocks.
	Complete, Damaged uint64
	ClosedSum
}

// Blocks is the run's blocks so far, by their numbers in the fill.
func (r *Run) Blocks() ids.Range {
	end := r.OwnFill.Count()
	if r.Next != nil {
		end = min(end, r.Next.First)
	}
	return ids.Range{First: r.First, End: max(r.First, end)}
}

// Span is the IDs of the run's blocks so far.
func (r *Run) Span() ids.Range {
	return ids.Range{First: r.OwnFill.firstID(r.First), End: r.OwnFill.firstID(r.Blocks().End)}
}

// Ended reports whether the ledger has the range of the run's last block. A stopped run also waits for the readouts to
// end its fill, because users take its end to mean that the next fill can start.
func (r *Run) Ended() bool {
	if r.Next == nil {
		return r.OwnFill.Final()
	}
	return r.Next.First <= r.OwnFill.Count() && (!r.Next.Tail || r.OwnFill.Ended)
}

// Unasked reports whether control opened the run by itself. Users see each such run as a late run.
func (r *Run) Unasked() bool { return r.Late || r.Tail }

// FollowedByNext reports whether `run next` has put another run after this one.
func (r *Run) FollowedByNext() bool { return r.Next != nil && !r.Next.Unasked() }

func (r *Run) OpenBlocks() uint64 { return r.Blocks().Len() - r.Complete - r.Damaged }

func (r *Run) Drained() bool { return r.Ended() && r.OpenBlocks() == 0 }

// Offset is the fill's beam time at the run's start.
func (r *Run) Offset() time.Duration { return time.Duration(r.Marked) * r.OwnFill.Block }

// Describe returns the run as users see it, with the detector and beam of its fill.
func (r *Run) Describe() model.Run {
	run := model.Run{Number: r.Number, Period: r.OwnFill.Period}
	run.Start, run.Menu = run.Start.Add(r.Offset()), r.Menu
	run.Stop, run.Ended = run.Stop || r.FollowedByNext(), r.Ended()
	return run
}

// firstID is the first ID of a block with which a run begins. For a block that is not known yet, it is the end of the known ones.
func (f *Fill) firstID(number uint64) uint64 {
	if number >= f.Count() {
		return f.Span().End
	} else if v := f.VolumeOf(number); v != nil {
		return v.IDs.First // no volume has blocks of two runs
	}
	return f.Blocks[number].First
}

func (f *Fill) LastRun() *Run { return f.Runs[len(f.Runs)-1] }

// RunOfBlock returns the run that has one of the fill's blocks, or that will have it.
func (f *Fill) RunOfBlock(number uint64) *Run {
	return f.Runs[sort.Search(len(f.Runs), func(i int) bool { return f.Runs[i].First > number })-1]
}

// RunOfID returns the run that has an ID. For an ID past the known blocks, that is the run of the next block.
func (f *Fill) RunOfID(id uint64) *Run {
	if id >= f.Span().End {
		return f.RunOfBlock(f.Count())
	}
	return f.Runs[max(sort.Search(len(f.Runs), func(i int) bool { return f.firstID(f.Runs[i].First) > id }), 1)-1]
}

// Marked is the number that the boards' marks give to one of the fill's blocks.
func (f *Fill) Marked(number uint64) uint64 {
	r := f.RunOfBlock(number)
	return r.Marked + number - r.First
}

// Place converts a fill's block number into the run and block number that users see.
func (f *Fill) Place(number uint64) (run ids.Run, block uint64) {
	r := f.RunOfBlock(number)
	return r.Number, number - r.First
}

// addRun puts a run after its fill's others.
func (fs *Fills) addRun(record RunRecord) *Run {
	r := &Run{RunRecord: record, OwnFill: fs.Get(record.Fill)}
	if len(r.OwnFill.Runs) > 0 {
		r.OwnFill.LastRun().Next = r
	}
	r.OwnFill.Runs = append(r.OwnFill.Runs, r)
	at, _ := fs.findRun(r.Number) // only a load adds runs out of order
	fs.Runs = slices.Insert(fs.Runs, at, r)
	return r
}

// BeginRun adds a further run to a fill. Users hear of it once its commit is safe, and nodes never do.
func (fs *Fills) BeginRun(record RunRecord) *Run {
	record.Number = fs.NextNumber() + record.Unused
	r := fs.addRun(record)
	fs.SaveRun(r)
	fs.commits.NoteDecision(commitlog.Labels, uint64(r.Number))
	return r
}

// Announced lists the runs whose commits are safe, and which users may therefore be shown.
func (fs *Fills) Announced() []*Run {
	told := fs.Runs
	for _, kind := range [...]ids.Fill{0, commitlog.Labels} {
		if seq, first := fs.commits.UnsafeIn(kind); seq != 0 && first <= uint64(LastNumber(told)) {
			at, _ := fs.findRun(ids.Run(first))
			told = told[:at]
		}
	}
	return told
}

// CurrentOf returns the run that is meant where none is named, or nil if there is none. It follows the rule of [model.CurrentRun].
func CurrentOf(runs []*Run) *Run {
	r, _ := model.CurrentRun(runs, func(r *Run) (late bool, start time.Time) { return r.Unasked(), r.OwnFill.Start })
	return r
}

func (fs *Fills) SaveRun(r *Run) {
	fs.Dirty[persist.NumberedKey(persist.RunPrefix, uint64(r.Number))] = &r.RunRecord
}

// BlocksToFlag checks an operator's range. It must begin with a block that the run has or is taking, since a flag that
// missed every block would go unnoticed.
func (r *Run) BlocksToFlag(asked *ids.Range) (ids.Range, error) {
	blocks, count := ids.Range{End: model.BeyondAnyBlock}, r.Blocks().Len()
	if asked != nil {
		blocks = ids.Range{First: asked.First, End: min(asked.End, blocks.End)}
	}
	switch {
	case r.OwnFill.Lost():
		return blocks, userapi.LostRunError(r.Number)
	case r.Ended() && blocks.First >= count:
		return blocks, rpc.ErrNotFound.With("run %d has no block %d: it has %d blocks, numbered from 0", r.Number, blocks.First, count)
	case blocks.First > count:
		return blocks, rpc.ErrNotFound.With("run %d has not reached block %d: it has %d blocks so far", r.Number, blocks.First, count)
	case blocks.First >= blocks.End:
		return blocks, rpc.ErrInvalid.With("the range has no blocks")
	}
	return blocks, nil
}
