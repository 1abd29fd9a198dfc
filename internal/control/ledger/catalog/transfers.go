package catalog

// The ledger records which blocks of each run have been copied to each destination of the site's transfer policy, and
// which have been freed. It has a mover's word for the copies (ledger/movers.go). It lets a mover free a block only if the block
// is complete, and is on record at every destination.

import (
	"fmt"
	"maps"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

const (
	TransferPrefix = "transfer/"
	MoversKey      = "movers"
)

// transferRecord is what has left the site of one run. Its sets hold the run's own block numbers. Replies share the map
// and its sets, so those are replaced and never changed.
type transferRecord struct {
	Run    ids.Run                  `json:"run"`
	Copies map[string]model.RunCopy `json:"copies,omitempty"` // by the destinations' URLs
	Freed  persist.PackedSet        `json:"freed,omitzero"`
	Empty  persist.PackedSet        `json:"empty,omitzero"` // blocks that a mover has found to have nothing to free
	// Uncounted means that a version of Kestrel which kept no such record has freed blocks of the run.
	Uncounted bool `json:"uncounted,omitempty"`
}

// MoversRecord says which mover is to work, and which destinations are not trusted.
type MoversRecord struct {
	Mover string `json:"mover"`
	Boot  uint64 `json:"boot"` // of that mover's process
	Turn  uint64 `json:"turn"` // a serial number
	// Losses describes the first file that each destination has lost since it was last trusted, by its URL.
	Losses map[string]string `json:"losses,omitempty"`
	// Identities is by URL too.
	Identities map[string]identity `json:"identities,omitempty"`
}

// Transfers is the table of what has been copied and freed.
type Transfers struct {
	*persist.Txn
	fills *timeline.Fills

	Policy  site.Transfer
	ByRun   map[ids.Run]*transferRecord
	Current MoversRecord
	// adopted means that this leader has heard a mover with its own policy.
	adopted bool
	// AgreedTurn is the last turn whose holder has shown this leader that it has the same policy.
	AgreedTurn uint64
	// LastUnmarked is the newest run that may be a rehearsal without saying so (timeline/fill.go).
	LastUnmarked ids.Run
}

func NewTransfers(tx *persist.Txn, fills *timeline.Fills, transfer site.Transfer) *Transfers {
	return &Transfers{Txn: tx, fills: fills, Policy: transfer, ByRun: map[ids.Run]*transferRecord{}}
}

func (tr *Transfers) Load(_ string, record *transferRecord) error {
	if tr.fills.Run(record.Run) == nil {
		return timeline.ErrOutOfPlace
	}
	tr.ByRun[record.Run] = record
	return nil
}

// NoteUncounted finds in the history the runs that were freed before the ledger counted freed blocks.
func (tr *Transfers) NoteUncounted(facts []timeline.Fact) {
	for _, fact := range facts {
		if fact.Action == bulletin.FreeAction && tr.ByRun[fact.Run] == nil {
			tr.ByRun[fact.Run] = &transferRecord{Run: fact.Run, Uncounted: true}
		}
	}
}

// Of returns a run's record for reading.
func (tr *Transfers) Of(number ids.Run) transferRecord {
	if record := tr.ByRun[number]; record != nil {
		return *record
	}
	return transferRecord{Run: number}
}

// Change returns a run's record, which the next commit stores.
func (tr *Transfers) Change(number ids.Run) *transferRecord {
	if tr.ByRun[number] == nil {
		tr.ByRun[number] = &transferRecord{Run: number}
	}
	tr.Dirty[persist.NumberedKey(TransferPrefix, uint64(number))] = tr.ByRun[number]
	return tr.ByRun[number]
}

// SetCopy records what a destination has of a run.
func (tr *Transfers) SetCopy(number ids.Run, url string, has model.RunCopy) {
	if known := tr.Of(number).Copies; tr.fills.Run(number) != nil && !known[url].Equal(has) {
		copies := map[string]model.RunCopy{}
		maps.Copy(copies, known)
		if copies[url] = has; has.Equal(model.RunCopy{}) {
			delete(copies, url)
		}
		tr.Change(number).Copies = copies
	}
}

// Covers reports whether the policy applies to a run. Made-up runs and real ones never share a policy.
func (tr *Transfers) Covers(r *timeline.Run) bool {
	return len(tr.Policy.To) > 0 && r.Number >= ids.Run(tr.Policy.FromRun) && !r.OwnFill.Lost() &&
		tr.Policy.Rehearsal == r.OwnFill.IsRehearsal()
}

// atEveryDestination returns the blocks that are in the chosen set of every destination's record.
func (tr *Transfers) atEveryDestination(r *timeline.Run, choose func(model.RunCopy) ids.Set) ids.Set {
	if !tr.Covers(r) {
		return nil
	}
	blocks, copies := ids.Of(ids.Range{End: r.Blocks().Len()}), tr.Of(r.Number).Copies
	for _, d := range tr.Policy.To {
		blocks = blocks.Intersect(choose(copies[d.URL]))
	}
	return blocks
}

func completeBlocks(c model.RunCopy) ids.Set { return c.Complete }

// Freeable returns the blocks that the policy has yet to free, once they are old enough or their room is needed.
func (tr *Transfers) Freeable(r *timeline.Run) ids.Set {
	if !tr.Policy.Frees() {
		return nil
	}
	record := tr.Of(r.Number)
	return tr.atEveryDestination(r, completeBlocks).Minus(record.Freed.Set).Minus(record.Empty.Set)
}

// Describe says how much of a run has left the site.
func (tr *Transfers) Describe(r *timeline.Run, info model.RunInfo) model.RunTransfer {
	record := tr.Of(r.Number)
	out := model.RunTransfer{FreedBlocks: record.Freed.Len()}
	out.FreedUncounted = record.Uncounted && out.FreedBlocks+record.Empty.Len() < info.Blocks
	if !tr.Covers(r) {
		return out
	}
	out.CopiedBlocks = new(tr.atEveryDestination(r, func(c model.RunCopy) ids.Set { return c.Current(r.Revisions) }).Len())
	out.Transferred = true
	for _, d := range tr.Policy.To {
		out.Transferred = out.Transferred && record.Copies[d.URL].Done(info)
	}
	return out
}

// distrusted returns the URL of a destination that has lost a file and has not been trusted since, or "".
func (tr *Transfers) distrusted() string {
	for _, d := range tr.Policy.To {
		if tr.Current.Losses[d.URL] != "" {
			return d.URL
		}
	}
	return ""
}

// LostAfterFreeing describes the first freed block whose file a destination has lost, or returns "". An operator's trust
// does not end such a loss. Only a mover that has read the file back does.
func (tr *Transfers) LostAfterFreeing() string {
	return tr.lostAfterFreeingAt(func(string) bool { return true })
}

// lostAfterFreeingAt is LostAfterFreeing for the chosen destinations.
func (tr *Transfers) lostAfterFreeingAt(chosen func(url string) bool) string {
	for _, r := range tr.fills.Runs {
		record := tr.Of(r.Number)
		for _, d := range tr.Policy.To {
			lost := record.Copies[d.URL].Lost
			if !record.Uncounted {
				lost = lost.Intersect(record.Freed.Set)
			}
			if len(lost) > 0 && tr.Covers(r) && chosen(d.URL) {
				return fmt.Sprintf("%s has lost the file of block %d of run %d, which is freed", d.URL, lost[0].First, r.Number)
			}
		}
	}
	return ""
}

// CheckAnyoneFreesInto fails if a run's folder is at a destination that is not trusted, or has lost the file of a freed block.
func (tr *Transfers) CheckAnyoneFreesInto(folder string) error {
	hasFolder := func(url string) bool { return site.PlaceOf(url, ".") == site.PlaceOf(folder, "..") }
	if lost := tr.lostAfterFreeingAt(hasFolder); lost != "" {
		return rpc.ErrConflict.With("%s, so nothing is freed beside it. Put the file back, or choose another destination", lost)
	}
	for _, d := range tr.Policy.To {
		if tr.Current.Losses[d.URL] != "" && hasFolder(d.URL) {
			return rpc.ErrConflict.With("%s has lost a file, so nothing is freed into it. Give `kestrel transfer trust` once the storage is sound", d.URL)
		}
	}
	return nil
}

// CheckMoverFrees fails unless the mover of this turn may free anything at all.
func (tr *Transfers) CheckMoverFrees(turn uint64) error {
	switch lost := tr.LostAfterFreeing(); {
	case turn != tr.Current.Turn:
		return rpc.ErrConflict.With("this mover's turn has ended")
	case tr.distrusted() != "":
		return rpc.ErrConflict.With("%s has lost a file, so the site frees nothing by itself", tr.distrusted())
	case lost != "":
		return rpc.ErrConflict.With("%s, so the site frees nothing by itself", lost)
	case tr.Doubt() != "":
		return rpc.ErrConflict.With("%s", tr.Doubt())
	case turn != tr.AgreedTurn:
		return rpc.ErrNotReady.With("control's leader has yet to hear which policy this mover has")
	}
	return nil
}

// CheckPolicyFrees fails unless the policy lets a mover free a block. Lack of room changes none of this.
func (tr *Transfers) CheckPolicyFrees(r *timeline.Run, b *timeline.BlockRecord, freed model.Freed) error {
	number := b.Block - r.First
	switch {
	case b.Freed != nil && *b.Freed != freed:
		return rpc.ErrConflict.With("block %d of run %d has been freed to %s, and only an operator may move it", number, r.Number, b.Freed.URL)
	case !b.Whole():
		return rpc.ErrConflict.With("block %d of run %d is not complete, so only an operator may free it", number, r.Number)
	case !tr.atEveryDestination(r, completeBlocks).Has(number):
		return rpc.ErrConflict.With("block %d of run %d is not yet at every destination", number, r.Number)
	case !tr.mayBeDue(tr.Now.Sub(b.Closed)):
		return rpc.ErrConflict.With("the site's policy does not free block %d of run %d yet", number, r.Number)
	}
	return nil
}

// mayBeDue reports whether the policy can ask for a block of this age to be freed. An age is negative if the block
// closed under a leader whose clock was ahead.
func (tr *Transfers) mayBeDue(age time.Duration) bool {
	return tr.Policy.FreeAbove > 0 || tr.Policy.FreeAfter != nil && max(age, 0) >= *tr.Policy.FreeAfter
}

// FreedBlocks returns the blocks that a run is known to have freed, numbered as in its fill.
func (tr *Transfers) FreedBlocks(r *timeline.Run) (blocks ids.Set) {
	for _, freed := range tr.Of(r.Number).Freed.Set {
		blocks.Add(ids.Range{First: r.First + freed.First, End: r.First + freed.End})
	}
	return blocks
}

// InDoubt reports whether the policy covers a run that may be a rehearsal, without the operator having said that it should.
func (tr *Transfers) InDoubt(r *timeline.Run) bool {
	return tr.Policy.FromRun == 0 && r.OwnFill.Number.FirstRun() <= tr.LastUnmarked && !r.OwnFill.External && !r.OwnFill.IsRehearsal() && tr.Covers(r)
}

// Doubt asks the operator about the newest run that is in doubt. It is empty if there is none.
func (tr *Transfers) Doubt() (question string) {
	for _, r := range tr.fills.Runs {
		if tr.InDoubt(r) {
			question = fmt.Sprintf("run %d is of the synthetic detector, and too old to say whether it was a rehearsal, so the site copies no such run and frees nothing. "+
				"Check the destinations, and set `transfer.from_run` to %d to leave such runs out, or to 1 to copy them", r.Number, r.Number+1)
		}
	}
	return question
}
