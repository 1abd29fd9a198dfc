package model

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// BlockState says whether a block is finished.
type BlockState string

// The states of a block.
const (
	Open     BlockState = "open"
	Complete BlockState = "complete" // every ID has a decision, archived on two racks
	Damaged  BlockState = "damaged"  // finished, but with dead time or destroyed data
)

// Block is the ledger's record of one block whose beam time is over.
type Block struct {
	BlockCut
	Run ids.Run `json:"run"`
	// Fill and FillBlock are the run and block numbers that the block's archive carries. See [RunInfo].
	Fill      ids.Fill      `json:"fill"`
	FillBlock uint64        `json:"fill_block"`
	State     BlockState    `json:"state"`
	Counts    parcel.Counts `json:"counts"`          // zero while it is open
	Closed    time.Time     `json:"closed,omitzero"` // when it stopped being open
	// Shares is set only if a closed block's verdicts have more than one menu or level.
	// Once it is closed, its own Menu and Level are those of its first or only share.
	Shares []Share `json:"shares,omitempty"`
	// Archive holds all the block's verdicts and events. It is nil while the block
	// is open, and if it is empty. It has no Stores if every copy was destroyed.
	Archive *Source `json:"archive,omitempty"`
	// Sources are, for an open block, its committed result segments, and the buffer segments that won IDs in it and
	// await stage two. No ID counts in two of them. A source may be deleted at any time once it is replaced, and the
	// reader must then ask again.
	Sources []Source `json:"sources,omitempty"`
	// SourcesDestroyed means that an open block has lost a segment, because every copy of that segment, or of the page
	// that lists it, has been destroyed. Which IDs that costs is known only when the block closes.
	SourcesDestroyed bool `json:"sources_destroyed,omitempty"`
	// HeldByRecovery means that the block is open, and that a recovery may have lost the record of some of its results.
	// Stage two leaves it alone until an operator ends that hold.
	HeldByRecovery bool `json:"held_by_recovery,omitempty"`
	// Gone is the IDs whose verdicts were destroyed with all their copies.
	Gone ids.Set `json:"gone,omitempty"`
	// LostInRecovery has the IDs of a closed block whose outcome is not known. They may be in Gone too.
	LostInRecovery LostOutcomes `json:"lost_in_recovery,omitzero"`
	// Revision counts the times that the block has opened again after it had closed, nearly always because a late result
	// filled some of its dead time. Events and live time belong together only if they are of the same revision.
	Revision uint32 `json:"revision,omitempty"`
	// Reopenable means that the block has closed with dead time, which a result that turns up would fill. Freeing the block ends that.
	Reopenable bool `json:"reopenable,omitempty"`
	// AwaitsResults means that such results are expected, from lost stores for example. The block cannot be freed meanwhile.
	AwaitsResults bool `json:"awaits_results,omitempty"`
	// KeptEvents counts the IDs with a result that came too late to count, and has data that the archive lacks.
	// Kept is the segments with those results. Like Sources, it is filled in only on request. An ID may be in several of them.
	KeptEvents uint64   `json:"kept_events,omitempty"`
	Kept       []Source `json:"kept,omitempty"`
	// KeptDestroyed means that every copy of a further kept result has been destroyed.
	KeptDestroyed bool `json:"kept_destroyed,omitempty"`
	// Freed is set once the events have left the stores. Archive then holds the verdicts alone.
	Freed *Freed `json:"freed,omitempty"`
}

// RehearsalToken begins the token with which `kestrel fill` starts a run.
const RehearsalToken = "kestrel-rehearsal:"

// RunInfo is a run and how far it has got. A run is a range of a fill's blocks. Its own
// block numbers and beam times count from its Start, and IDs go on through the fill.
type RunInfo struct {
	Run
	// Fill is the number of the fill's first run. Fragments, sheets and prescales' hashes use it.
	Fill ids.Fill `json:"fill"`
	// OffsetNs is the fill's beam time at the run's Start.
	OffsetNs int64 `json:"offset_ns"`
	// Late marks a run that control opened for IDs that the boards took after the stop, or that turned up after
	// their fill had finished.
	Late bool `json:"late,omitempty"`
	// Lost marks a run whose records `recover --lose-data` went on without. Its counts are zero because they are not
	// known. The run may well have had events.
	Lost bool `json:"lost,omitempty"`
	// LostInRecovery is set if a recovery may have lost some of the run's records. It lists the blocks that this has cost results.
	LostInRecovery LostOutcomes `json:"lost_in_recovery,omitzero"`
	// Rehearsal marks the runs of a fill that `kestrel fill` began.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// CutShortNs is the beam time before the run's stop for which no feeder has been heard. Nobody knows how many
	// collisions it had.
	CutShortNs int64 `json:"cut_short_ns,omitempty"`
	// BeforeStop marks a late run that begins before its fill's stop, because feeders came back with those collisions.
	BeforeStop bool `json:"before_stop,omitempty"`
	// AwaitsFeeders means that the run is stopped, and that the next fill may be asked for. It stays open for feeders that
	// are away, so it may yet gain blocks. Ended is then false, except in the form of ForRunControl.
	AwaitsFeeders bool `json:"awaits_feeders,omitempty"`
	// AwaitsRoom comes with AwaitsFeeders, and means that no feeder is missing. The run stays open for spilled events that
	// wait for room in the disk buffer.
	AwaitsRoom bool `json:"awaits_room,omitempty"`

	// AsBefore means that Detector and Scenario are left out, since they equal those of the run before this one in its list.
	// Only Kestrel's own programs get such lists.
	AsBefore bool `json:"as_before,omitempty"`

	StartedBy string    `json:"started_by"`
	IDs       ids.Range `json:"ids"`      // of the blocks so far
	Blocks    uint64    `json:"blocks"`   // whose beam time is over
	Complete  uint64    `json:"complete"` // how many of those are complete
	Damaged   uint64    `json:"damaged"`
	// Revisions is the sum of its blocks' revisions. While it stays the same, no block that had closed has opened again.
	Revisions uint64 `json:"revisions,omitempty"`
	// Drained means that the run has ended and none of its blocks is open.
	Drained    bool         `json:"drained"`
	LastClosed time.Time    `json:"last_closed,omitzero"`
	Totals     Totals       `json:"totals"`            // over the blocks that are not open
	Absent     []int        `json:"absent,omitempty"`  // readouts that some of the run was built without
	Lacking    []int        `json:"lacking,omitempty"` // readouts that said they had nothing of some of its events
	Masks      []MaskChange `json:"masks,omitempty"`
	// MaskExceptions and Masks together give the mask of every decision in the closed blocks.
	MaskExceptions []MaskException `json:"mask_exceptions,omitempty"`
	// Moves are those that apply to its undecided events.
	Moves []Move `json:"moves,omitempty"`
	// ComingMenus are the menus under which it, or its tail, may yet park events.
	ComingMenus []string `json:"coming_menus,omitempty"`
	// Flags says which boards were bad in which blocks.
	Flags BoardFlags `json:"board_flags,omitzero"`
	RunTransfer
	// Step is how far the leader's clock has been set forward since the run began. Only its monitor is told.
	Step time.Duration `json:"-"`
}

// Began is the run's start by the leader's clock as it is now set.
func (r *RunInfo) Began() time.Time { return r.Start.Add(r.Step) }

// Totals are counts over blocks whose menus may differ, so streams go by name.
type Totals struct {
	Rejected     uint64            `json:"rejected"`
	Saved        uint64            `json:"saved"`
	DeadTime     uint64            `json:"dead_time"`
	Stage1Passed uint64            `json:"stage1_passed"`
	Incomplete   uint64            `json:"incomplete"`
	Debug        uint64            `json:"debug"`
	Late         uint64            `json:"late"`
	PartlyBuilt  uint64            `json:"partly_built"`
	Unexamined   map[string]uint64 `json:"unexamined,omitempty"`
	Quarantined  map[string]uint64 `json:"quarantined,omitempty"`
	Streams      map[string]uint64 `json:"streams,omitempty"`
	Prescaled    map[string]uint64 `json:"prescaled,omitempty"`

	// Summaries counts the events that have one, whether they are rejected or saved.
	Summaries       uint64            `json:"summaries,omitempty"`
	StreamSummaries map[string]uint64 `json:"stream_summaries,omitempty"`

	// Masked and Unmasked divide the events that are neither dead time nor incomplete, by whether any board was masked.
	Masked   uint64 `json:"masked"`
	Unmasked uint64 `json:"unmasked"`
	// UnexaminedEarly is the part of Unexamined that is put down to prescales, because they acted early or because no
	// line was off. The rest is put down to the lines that were off.
	UnexaminedEarly map[string]uint64 `json:"unexamined_early,omitempty"`
}

// Add counts a block in. streams are the names of its menu's streams, by bit.
func (t *Totals) Add(c parcel.Counts, streams []string) {
	t.Merge(Totals{
		Rejected: c.Rejected, Saved: c.Saved, DeadTime: c.DeadTime, Stage1Passed: c.Stage1Passed,
		Incomplete: c.Incomplete, Debug: c.Debug, Late: c.Late, PartlyBuilt: c.PartlyBuilt,
		Unexamined: byName(c.Unexamined, streams), Quarantined: byName(c.Quarantined, streams),
		Streams: byName(c.Streams, streams), Prescaled: byName(c.Prescaled, streams),
		Summaries: c.Summaries, StreamSummaries: byName(c.StreamSummaries, streams),
	})
}

// Merge adds the totals of other blocks.
func (t *Totals) Merge(o Totals) {
	t.Rejected += o.Rejected
	t.Saved += o.Saved
	t.DeadTime += o.DeadTime
	t.Stage1Passed += o.Stage1Passed
	t.Incomplete += o.Incomplete
	t.Debug += o.Debug
	t.Late += o.Late
	t.PartlyBuilt += o.PartlyBuilt
	t.Masked += o.Masked
	t.Unmasked += o.Unmasked
	t.UnexaminedEarly = sumByName(t.UnexaminedEarly, o.UnexaminedEarly)
	t.Unexamined, t.Quarantined = sumByName(t.Unexamined, o.Unexamined), sumByName(t.Quarantined, o.Quarantined)
	t.Streams, t.Prescaled = sumByName(t.Streams, o.Streams), sumByName(t.Prescaled, o.Prescaled)
	t.Summaries, t.StreamSummaries = t.Summaries+o.Summaries, sumByName(t.StreamSummaries, o.StreamSummaries)
}

// byName names the counts that are not zero.
func byName(byBit []uint64, names []string) map[string]uint64 {
	named := map[string]uint64{}
	for bit, n := range byBit[:min(len(byBit), len(names))] {
		if n != 0 {
			named[names[bit]] += n
		}
	}
	return named
}

func sumByName(sums, more map[string]uint64) map[string]uint64 {
	for name, n := range more {
		if sums == nil {
			sums = map[string]uint64{}
		}
		sums[name] += n
	}
	return sums
}

// BlockCut is what the readout fixed when a block opened and closed.
type BlockCut struct {
	Block uint64 `json:"block"`
	First uint64 `json:"first"`
	End   uint64 `json:"end"` // the next block's First; equal to First if the block is empty
	Menu  string `json:"menu"`
	Level int    `json:"prescale_level"`
	// Outage means that the feeders of all readouts were away for a part of the block, so it may lack collisions that got no ID.
	// It is also set if the block does not begin where the readouts' marks do.
	Outage bool `json:"outage,omitempty"`
}

// Range is the block's IDs.
func (c BlockCut) Range() ids.Range { return ids.Range{First: c.First, End: c.End} }

// Freed says where a block's events are, now that the stores keep only its decisions.
type Freed struct {
	URL     string     `json:"url"`     // of the run's folder; it holds no secret
	Segment segment.ID `json:"segment"` // the archive as it was, which is a file there
	SHA256  string     `json:"sha256"`
}

// Freeable reports whether a block has an archive, and expects no more results. If it has dead time, a result may still
// turn up and raise its revision, until it is freed.
func (b Block) Freeable() bool {
	return b.Archive != nil && b.Lacks() == LacksNothing && !b.AwaitsResults
}
