package ledger

// The ledger records which blocks of each run have been copied to each destination of the site's transfer policy, and
// which have been freed. It has a mover's word for the copies (movers.go). It lets a mover free a block only if the block
// is complete, and is on record at every destination.

import (
	"fmt"
	"maps"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

const (
	transferPrefix = "transfer/"
	moversKey      = "movers"
)

// transferRecord is what has left the site of one run. Its sets hold the run's own block numbers. Replies share the map
// and its sets, so those are replaced and never changed.
type transferRecord struct {
	Run    ids.Run                  `json:"run"`
	Copies map[string]model.RunCopy `json:"copies,omitempty"` // by the destinations' URLs
	Freed  packedSet                `json:"freed,omitzero"`
	Empty  packedSet                `json:"empty,omitzero"` // blocks that a mover has found to have nothing to free
	// Uncounted means that a version of Kestrel which kept no such record has freed blocks of the run.
	Uncounted bool `json:"uncounted,omitempty"`
}

// moversRecord says which mover is to work, and which destinations are not trusted.
type moversRecord struct {
	Mover string `json:"mover"`
	Boot  uint64 `json:"boot"` // of that mover's process
	Turn  uint64 `json:"turn"` // a serial number
	// Losses describes the first file that each destination has lost since it was last trusted, by its URL.
	Losses map[string]string `json:"losses,omitempty"`
	// Identities is by URL too.
	Identities map[string]identity `json:"identities,omitempty"`
}

// transfers is the table of what has been copied and freed.
type transfers struct {
	*txn
	fills *fills

	policy  site.Transfer
	byRun   map[ids.Run]*transferRecord
	current moversRecord
	// adopted means that this leader has heard a mover with its own policy.
	adopted bool
	// agreedTurn is the last turn whose holder has shown this leader that it has the same policy.
	agreedTurn uint64
	// lastUnmarked is the newest run that may be a rehearsal without saying so (oldfills.go).
	lastUnmarked ids.Run
}

func (tr *transfers) load(_ string, record *transferRecord) error {
	if tr.fills.run(record.Run) == nil {
		return errOutOfPlace
	}
	tr.byRun[record.Run] = record
	return nil
}

// noteUncounted finds in the history the runs that were freed before the ledger counted freed blocks.
func (tr *transfers) noteUncounted(facts []fact) {
	for _, fact := range facts {
		if fact.action == freeAction && tr.byRun[fact.Run] == nil {
			tr.byRun[fact.Run] = &transferRecord{Run: fact.Run, Uncounted: true}
		}
	}
}

// of returns a run's record for reading.
func (tr *transfers) of(number ids.Run) transferRecord {
	if record := tr.byRun[number]; record != nil {
		return *record
	}
	return transferRecord{Run: number}
}

// change returns a run's record, which the next commit stores.
func (tr *transfers) change(number ids.Run) *transferRecord {
	if tr.byRun[number] == nil {
		tr.byRun[number] = &transferRecord{Run: number}
	}
	tr.dirty[numberedKey(transferPrefix, uint64(number))] = tr.byRun[number]
	return tr.byRun[number]
}

// setCopy records what a destination has of a run.
func (tr *transfers) setCopy(number ids.Run, url string, has model.RunCopy) {
	if known := tr.of(number).Copies; tr.fills.run(number) != nil && !known[url].Equal(has) {
		copies := map[string]model.RunCopy{}
		maps.Copy(copies, known)
		if copies[url] = has; has.Equal(model.RunCopy{}) {
			delete(copies, url)
		}
		tr.change(number).Copies = copies
	}
}

// covers reports whether the policy applies to a run. Made-up runs and real ones never share a policy.
func (tr *transfers) covers(r *run) bool {
	return len(tr.policy.To) > 0 && r.Number >= ids.Run(tr.policy.FromRun) && !r.fill.lost() &&
		tr.policy.Rehearsal == r.fill.isRehearsal()
}

// atEveryDestination returns the blocks that are in the chosen set of every destination's record.
func (tr *transfers) atEveryDestination(r *run, choose func(model.RunCopy) ids.Set) ids.Set {
	if !tr.covers(r) {
		return nil
	}
	blocks, copies := ids.Of(ids.Range{End: r.blocks().Len()}), tr.of(r.Number).Copies
	for _, d := range tr.policy.To {
		blocks = blocks.Intersect(choose(copies[d.URL]))
	}
	return blocks
}

func completeBlocks(c model.RunCopy) ids.Set { return c.Complete }

// freeable returns the blocks that the policy has yet to free, once they are old enough or their room is needed.
func (tr *transfers) freeable(r *run) ids.Set {
	if !tr.policy.Frees() {
		return nil
	}
	record := tr.of(r.Number)
	return tr.atEveryDestination(r, completeBlocks).Minus(record.Freed.Set).Minus(record.Empty.Set)
}

// describe says how much of a run has left the site.
func (tr *transfers) describe(r *run, info model.RunInfo) model.RunTransfer {
	record := tr.of(r.Number)
	out := model.RunTransfer{FreedBlocks: record.Freed.Len()}
	out.FreedUncounted = record.Uncounted && out.FreedBlocks+record.Empty.Len() < info.Blocks
	if !tr.covers(r) {
		return out
	}
	out.CopiedBlocks = new(tr.atEveryDestination(r, func(c model.RunCopy) ids.Set { return c.Current(r.Revisions) }).Len())
	out.Transferred = true
	for _, d := range tr.policy.To {
		out.Transferred = out.Transferred && record.Copies[d.URL].Done(info)
	}
	return out
}

// distrusted returns the URL of a destination that has lost a file and has not been trusted since, or "".
func (tr *transfers) distrusted() string {
	for _, d := range tr.policy.To {
		if tr.current.Losses[d.URL] != "" {
			return d.URL
		}
	}
	return ""
}

// lostAfterFreeing describes the first freed block whose file a destination has lost, or returns "". An operator's trust
// does not end such a loss. Only a mover that has read the file back does.
func (tr *transfers) lostAfterFreeing() string {
	return tr.lostAfterFreeingAt(func(string) bool { return true })
}

// lostAfterFreeingAt is lostAfterFreeing for the chosen destinations.
func (tr *transfers) lostAfterFreeingAt(chosen func(url string) bool) string {
	for _, r := range tr.fills.runs {
		record := tr.of(r.Number)
		for _, d := range tr.policy.To {
			lost := record.Copies[d.URL].Lost
			if !record.Uncounted {
				lost = lost.Intersect(record.Freed.Set)
			}
			if len(lost) > 0 && tr.covers(r) && chosen(d.URL) {
				return fmt.Sprintf("%s has lost the file of block %d of run %d, which is freed", d.URL, lost[0].First, r.Number)
			}
		}
	}
	return ""
}

// checkAnyoneFreesInto fails if a run's folder is at a destination that is not trusted, or has lost the file of a freed block.
func (tr *transfers) checkAnyoneFreesInto(folder string) error {
	hasFolder := func(url string) bool { return site.PlaceOf(url, ".") == site.PlaceOf(folder, "..") }
	if lost := tr.lostAfterFreeingAt(hasFolder); lost != "" {
		return rpc.ErrConflict.With("%s, so nothing is freed beside it. Put the file back, or choose another destination", lost)
	}
	for _, d := range tr.policy.To {
		if tr.current.Losses[d.URL] != "" && hasFolder(d.URL) {
			return rpc.ErrConflict.With("%s has lost a file, so nothing is freed into it. Give `kestrel transfer trust` once the storage is sound", d.URL)
		}
	}
	return nil
}

// checkMoverFrees fails unless the mover of this turn may free anything at all.
func (tr *transfers) checkMoverFrees(turn uint64) error {
	switch lost := tr.lostAfterFreeing(); {
	case turn != tr.current.Turn:
		return rpc.ErrConflict.With("this mover's turn has ended")
	case tr.distrusted() != "":
		return rpc.ErrConflict.With("%s has lost a file, so the site frees nothing by itself", tr.distrusted())
	case lost != "":
		return rpc.ErrConflict.With("%s, so the site frees nothing by itself", lost)
	case tr.doubt() != "":
		return rpc.ErrConflict.With("%s", tr.doubt())
	case turn != tr.agreedTurn:
		return rpc.ErrNotReady.With("control's leader has yet to hear which policy this mover has")
	}
	return nil
}

// checkPolicyFrees fails unless the policy lets a mover free a block. Lack of room changes none of this.
func (tr *transfers) checkPolicyFrees(r *run, b *block, freed model.Freed) error {
	number := b.Block - r.First
	switch {
	case b.Freed != nil && *b.Freed != freed:
		return rpc.ErrConflict.With("block %d of run %d has been freed to %s, and only an operator may move it", number, r.Number, b.Freed.URL)
	case !b.whole():
		return rpc.ErrConflict.With("block %d of run %d is not complete, so only an operator may free it", number, r.Number)
	case !tr.atEveryDestination(r, completeBlocks).Has(number):
		return rpc.ErrConflict.With("block %d of run %d is not yet at every destination", number, r.Number)
	case !tr.mayBeDue(tr.now.Sub(b.Closed)):
		return rpc.ErrConflict.With("the site's policy does not free block %d of run %d yet", number, r.Number)
	}
	return nil
}

// mayBeDue reports whether the policy can ask for a block of this age to be freed. An age is negative if the block
// closed under a leader whose clock was ahead.
func (tr *transfers) mayBeDue(age time.Duration) bool {
	return tr.policy.FreeAbove > 0 || tr.policy.FreeAfter != nil && max(age, 0) >= *tr.policy.FreeAfter
}

// checkFreedCounts checks that the count of a fill's freed blocks agrees with those of its blocks that are in memory.
func (c *invariantCheck) checkFreedCounts(f *fill) {
	for _, b := range f.blocks {
		r := f.runOfBlock(b.Block)
		record := c.ledger.transfers.byRun[r.Number]
		if record == nil {
			continue
		}
		if counted := record.Freed.Has(b.Block - r.First); counted && b.Freed == nil || !counted && b.Freed != nil && !record.Uncounted {
			c.violated("block %d of fill %d is freed: %v, but counted as freed: %v", b.Block, f.Number, b.Freed != nil, counted)
		}
	}
}
