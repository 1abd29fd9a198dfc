package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// results accepts the output of tasks.
type results struct {
	*txn
	commits   *commitlog.Log
	fills     *fills
	members   *members
	tasks     *tasks
	segments  *segments
	leases    *leases
	deletions *deletions
	blocks    *blocks
	claims    *claims
}

// Commit accepts a task's output and frees its inputs, if its lease is alive.
// Output that is not what the task asked for fails the task.
func (re *results) Commit(commit nodeapi.Commit, now time.Time) error {
	re.now = now
	if commit.Segment.Name == commit.Lease && commit.Segment.Kind != segment.Buffer && re.segments.byID[commit.Segment] != nil {
		return nil // the node has sent the same commit again
	}
	held := re.leases.byNumber[commit.Lease]
	if held == nil || held.seg != nil && !re.segments.toJudge(held.seg) || !re.commits.Current() {
		return rpc.ErrLeaseLost
	}
	if held.comparison != nil {
		return re.commitComparison(held, commit)
	}
	// A store that has restarted, fallen silent or had a faulty disk since the lease began may have lost its copy of the
	// output, and the all-clear may have been given since. The inputs must not be deleted while the output has only one copy.
	unsure := func(name string) bool {
		m := re.members.byName[name]
		return m != nil && m.store != nil && (m.Emptied || m.store.restarted > commit.Lease || m.store.silentAt.After(held.began) ||
			m.store.faulty || m.store.faultyAt.After(held.began))
	}
	if held.seg == nil && !re.stillArchivable(held) || slices.ContainsFunc(commit.Stores, unsure) {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: "its block has had more results since, or its store has restarted, fallen silent, failed or retired"}, now)
		return rpc.ErrLeaseLost
	}
	if re.leases.gates.outdated(held) { // one of its blocks has turned out to be in another run
		re.leases.endOutdated()
		return rpc.ErrLeaseLost
	}
	written := byBlock{}
	stores, err := re.checkCommit(&commit, held, written)
	if err != nil {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: err.Error()}, now)
		return err
	}
	re.leases.end(held)
	if held.seg != nil {
		held.seg.unspoil(written)
	}
	record := segRecord{Order: re.next(), Blocks: written.keys()}
	record.Split = splitOf(held, commit)
	s := newSeg(commit.Segment, record)
	for _, k := range s.Blocks {
		re.commits.NoteDecision(k.fill(), k.block())
	}
	for _, st := range stores {
		s.confirmCopy(st)
	}
	if held.seg != nil {
		re.deletions.noteRivals(held, s)
		re.commitResult(s, held.seg, written, commit)
	} else {
		re.commitArchive(s, held, commit)
	}
	return nil
}

func (re *results) commitComparison(held *lease, commit nodeapi.Commit) error {
	c := held.comparison.(*comparison)
	err := c.check(commit)
	if err == nil && !c.readable() {
		err = rpc.ErrLeaseLost
	}
	if err != nil {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: err.Error()}, re.now)
		return err
	}
	re.leases.end(held)
	re.claims.endComparison(c, commit)
	return nil
}

// stillArchivable reports whether a block has gained no verdicts since its archive task was given out.
func (re *results) stillArchivable(held *lease) bool {
	gone, ok := re.fills.get(held.block.fill()).archivable(held.block.block())
	return ok && len(held.gone.Minus(gone)) == 0
}

// checkCommit checks that a commit has exactly its task's IDs and is on two racks, and returns its stores. It also
// gives the commit's parts the ledger's block numbers, and adds their IDs to written.
func (re *results) checkCommit(commit *nodeapi.Commit, held *lease, written byBlock) ([]*store, error) {
	kind, want := segment.Result, uint64(0)
	if held.seg != nil {
		want = held.seg.WonSum
	} else {
		span := re.fills.get(held.block.fill()).block(held.block.block()).Range()
		kind, want = segment.Archive, byBlock{held.block: ids.Of(span)}.sum()
		if commit.Counts.Undecided != 0 || commit.Counts.Events() != span.Len() {
			return nil, rpc.ErrInvalid.With("%v counts %d events, %d of them undecided, for a block of %d", commit.Segment, commit.Counts.Events(), commit.Counts.Undecided, span.Len())
		}
	}
	if commit.Segment.Kind != kind || commit.Segment.Name != commit.Lease {
		return nil, rpc.ErrInvalid.With("%v is not the %v segment of lease %x", commit.Segment, kind, commit.Lease)
	}
	if err := cmp.Or(checkParts(commit.Parts), checkParts(commit.Suspects), checkParts(commit.Selected)); err != nil {
		return nil, err
	}
	if kind == segment.Result { // an archive already has the ledger's numbers
		commit.Parts, commit.Suspects = re.fills.locate(commit.Parts), re.fills.locate(commit.Suspects)
	}
	for _, p := range commit.Parts {
		written.add(keyOf(p.Fill, p.Block), p.IDs)
	}
	accounted := written
	if held.seg != nil && held.seg.Salvage != nil {
		accounted = held.seg.spoiledWon()
		for k, set := range written {
			accounted.add(k, set)
		}
	}
	if len(written) == 0 || accounted.sum() != want {
		return nil, rpc.ErrInvalid.With("%v does not have exactly the IDs that its task was given", commit.Segment)
	}
	for _, p := range commit.Suspects {
		if held.seg == nil || held.seg.id.Kind != segment.Buffer && !held.partial || len(p.IDs.Minus(written[keyOf(p.Fill, p.Block)])) > 0 {
			return nil, rpc.ErrInvalid.With("%v may not leave %v undecided", commit.Segment, p.IDs)
		}
	}
	var stores []*store
	for _, name := range commit.Stores {
		if m := re.members.byName[name]; m != nil && m.store != nil && m.Standing != model.Absent {
			stores = append(stores, m.store)
		}
	}
	if !slices.ContainsFunc(stores, func(st *store) bool { return st.Node.Rack != stores[0].Node.Rack }) {
		return nil, rpc.ErrInvalid.With("%v is on %v, which are not stores in two racks", commit.Segment, commit.Stores)
	}
	return stores, nil
}

// commitResult frees a buffer segment, or settles the suspects of an earlier result.
func (re *results) commitResult(result, input *seg, written byBlock, commit nodeapi.Commit) {
	if result.becomeResult(input, written, groupByBlock(commit.Suspects)); result.Kept != nil {
		re.keepResult(result, commit.Selected)
	}
	re.segments.admit(result)
	re.segments.save(result)
	switch {
	case input.id.Kind == segment.Buffer && len(input.spoiledWon()) > 0:
		re.segments.writeOffRest(input, written)
	case len(input.Deferred) > 0:
		re.segments.keepDeferred(input, written)
	case re.deletions.forGood[input.id]:
		re.deletions.keepForGood(input.id, input.holders()...)
		re.segments.forget(input)
	case input.Contested:
		re.segments.offerAgain(input)
	case input.id.Kind == segment.Buffer:
		re.deletions.dropInput(input, result)
	default:
		input.settleSuspects()
		re.segments.save(input)
		re.fills.eachWork(input, func(f *fill, _ *work, i int) { re.tasks.considerArchive(f, input.Blocks[i].block()) })
	}
	re.fills.eachWork(result, func(f *fill, _ *work, i int) { re.tasks.considerArchive(f, result.Blocks[i].block()) })
	re.deletions.dropIfSpent(result)
	for _, s := range []*seg{input, result} {
		if s.Kept != nil && s.keepsNothing() {
			re.segments.discard(s, inTheLedger)
		}
	}
}

func (re *results) commitArchive(archive *seg, held *lease, commit nodeapi.Commit) {
	re.segments.admit(archive)
	re.segments.save(archive)
	f := re.fills.get(held.block.fill())
	b := f.block(held.block.block())
	b.Archive, b.Counts, b.Gone = new(archive.id), commit.Counts, packedSet{held.gone}
	if len(commit.Shares) > 0 { // the winning results decide the setting, and the dispatcher's report was only a forecast
		b.Menu, b.Level = commit.Shares[0].Menu, commit.Shares[0].Level
	}
	if len(commit.Shares) > 1 || len(commit.Shares) == 1 && commit.Shares[0].Setting != (parcel.Setting{Menu: b.Menu, Level: b.Level}) {
		b.Shares = commit.Shares
	}
	re.blocks.noteDecided(f, b, decidedShares(commit, held.gone))
	re.blocks.close(f, b)
}
