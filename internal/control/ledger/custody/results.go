package custody

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Results accepts the output of tasks.
type Results struct {
	*persist.Txn
	commits   *commitlog.Log
	fills     *timeline.Fills
	members   *roster.Members
	tasks     *gating.Tasks
	segments  *catalog.Segments
	leases    *Leases
	deletions *Deletions
	blocks    *Blocks
	claims    *Claims
}

func NewResults(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, tasks *gating.Tasks, segments *catalog.Segments,
	leases *Leases, deletions *Deletions, blocks *Blocks, claims *Claims,
) *Results {
	return &Results{
		Txn: tx, commits: commits, fills: fills, members: members, tasks: tasks, segments: segments, leases: leases,
		deletions: deletions, blocks: blocks, claims: claims,
	}
}

// Commit accepts a task's output and frees its inputs, if its lease is alive.
// Output that is not what the task asked for fails the task.
func (re *Results) Commit(commit nodeapi.Commit, now time.Time) error {
	re.Now = now
	if commit.Segment.Name == commit.Lease && commit.Segment.Kind != segment.Buffer && re.segments.ByID[commit.Segment] != nil {
		return nil // the node has sent the same commit again
	}
	held := re.leases.ByNumber[commit.Lease]
	if held == nil || held.Seg != nil && !re.segments.ToJudge(held.Seg) || !re.commits.Current() {
		return rpc.ErrLeaseLost
	}
	if held.Comparison != nil {
		return re.commitComparison(held, commit)
	}
	// A store that has restarted, fallen silent or had a faulty disk since the lease began may have lost its copy of the
	// output, and the all-clear may have been given since. The inputs must not be deleted while the output has only one copy.
	unsure := func(name string) bool {
		m := re.members.ByName[name]
		return m != nil && m.Store != nil && (m.Emptied || m.Store.Restarted > commit.Lease || m.Store.SilentAt.After(held.Began) ||
			m.Store.Faulty || m.Store.FaultyAt.After(held.Began))
	}
	if held.Seg == nil && !re.stillArchivable(held) || slices.ContainsFunc(commit.Stores, unsure) {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: "its block has had more results since, or its store has restarted, fallen silent, failed or retired"}, now)
		return rpc.ErrLeaseLost
	}
	if re.leases.gates.Outdated(held) { // one of its blocks has turned out to be in another run
		re.leases.EndOutdated()
		return rpc.ErrLeaseLost
	}
	written := persist.ByBlock{}
	stores, err := re.checkCommit(&commit, held, written)
	if err != nil {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: err.Error()}, now)
		return err
	}
	re.leases.end(held)
	if held.Seg != nil {
		held.Seg.Unspoil(written)
	}
	record := tracker.Record{Order: re.Next(), Blocks: written.Keys()}
	record.Split = gating.SplitOf(held, commit)
	s := tracker.NewSegment(commit.Segment, record)
	for _, k := range s.Blocks {
		re.commits.NoteDecision(k.Fill(), k.Block())
	}
	for _, st := range stores {
		s.ConfirmCopy(st)
	}
	if held.Seg != nil {
		re.deletions.noteRivals(held, s)
		re.commitResult(s, held.Seg, written, commit)
	} else {
		re.commitArchive(s, held, commit)
	}
	return nil
}

func (re *Results) commitComparison(held *gating.Lease, commit nodeapi.Commit) error {
	c := held.Comparison.(*comparison)
	err := c.check(commit)
	if err == nil && !c.readable() {
		err = rpc.ErrLeaseLost
	}
	if err != nil {
		re.leases.Fail(nodeapi.Failure{Lease: commit.Lease, Reason: err.Error()}, re.Now)
		return err
	}
	re.leases.end(held)
	re.claims.endComparison(c, commit)
	return nil
}

// stillArchivable reports whether a block has gained no verdicts since its archive task was given out.
func (re *Results) stillArchivable(held *gating.Lease) bool {
	gone, ok := re.fills.Get(held.Block.Fill()).Archivable(held.Block.Block())
	return ok && len(held.Gone.Minus(gone)) == 0
}

// checkCommit checks that a commit has exactly its task's IDs and is on two racks, and returns its stores. It also
// gives the commit's parts the ledger's block numbers, and adds their IDs to written.
func (re *Results) checkCommit(commit *nodeapi.Commit, held *gating.Lease, written persist.ByBlock) ([]*tracker.Store, error) {
	kind, want := segment.Result, uint64(0)
	if held.Seg != nil {
		want = held.Seg.WonSum
	} else {
		span := re.fills.Get(held.Block.Fill()).BlockAt(held.Block.Block()).Range()
		kind, want = segment.Archive, persist.ByBlock{held.Block: ids.Of(span)}.Sum()
		if commit.Counts.Undecided != 0 || commit.Counts.Events() != span.Len() {
			return nil, rpc.ErrInvalid.With("%v counts %d events, %d of them undecided, for a block of %d", commit.Segment, commit.Counts.Events(), commit.Counts.Undecided, span.Len())
		}
	}
	if commit.Segment.Kind != kind || commit.Segment.Name != commit.Lease {
		return nil, rpc.ErrInvalid.With("%v is not the %v segment of lease %x", commit.Segment, kind, commit.Lease)
	}
	if err := cmp.Or(CheckParts(commit.Parts), CheckParts(commit.Suspects), CheckParts(commit.Selected)); err != nil {
		return nil, err
	}
	if kind == segment.Result { // an archive already has the ledger's numbers
		commit.Parts, commit.Suspects = re.fills.Locate(commit.Parts), re.fills.Locate(commit.Suspects)
	}
	for _, p := range commit.Parts {
		written.Add(persist.KeyOf(p.Fill, p.Block), p.IDs)
	}
	accounted := written
	if held.Seg != nil && held.Seg.Salvage != nil {
		accounted = held.Seg.SpoiledWon()
		for k, set := range written {
			accounted.Add(k, set)
		}
	}
	if len(written) == 0 || accounted.Sum() != want {
		return nil, rpc.ErrInvalid.With("%v does not have exactly the IDs that its task was given", commit.Segment)
	}
	for _, p := range commit.Suspects {
		if held.Seg == nil || held.Seg.ID.Kind != segment.Buffer && !held.Partial || len(p.IDs.Minus(written[persist.KeyOf(p.Fill, p.Block)])) > 0 {
			return nil, rpc.ErrInvalid.With("%v may not leave %v undecided", commit.Segment, p.IDs)
		}
	}
	var stores []*tracker.Store
	for _, name := range commit.Stores {
		if m := re.members.ByName[name]; m != nil && m.Store != nil && m.Standing != model.Absent {
			stores = append(stores, m.Store)
		}
	}
	if !slices.ContainsFunc(stores, func(st *tracker.Store) bool { return st.Node.Rack != stores[0].Node.Rack }) {
		return nil, rpc.ErrInvalid.With("%v is on %v, which are not stores in two racks", commit.Segment, commit.Stores)
	}
	return stores, nil
}

// commitResult frees a buffer segment, or settles the suspects of an earlier result.
func (re *Results) commitResult(result, input *tracker.Segment, written persist.ByBlock, commit nodeapi.Commit) {
	if result.BecomeResult(input, written, persist.GroupByBlock(commit.Suspects)); result.Kept != nil {
		re.keepResult(result, commit.Selected)
	}
	re.segments.Admit(result)
	re.segments.Save(result)
	switch {
	case input.ID.Kind == segment.Buffer && len(input.SpoiledWon()) > 0:
		re.segments.WriteOffRest(input, written)
	case len(input.Deferred) > 0:
		re.segments.KeepDeferred(input, written)
	case re.deletions.ForGood[input.ID]:
		re.deletions.keepForGood(input.ID, input.Holders()...)
		re.segments.Forget(input)
	case input.Contested:
		re.segments.OfferAgain(input)
	case input.ID.Kind == segment.Buffer:
		re.deletions.dropInput(input, result)
	default:
		input.SettleSuspects()
		re.segments.Save(input)
		re.fills.EachWork(input, func(f *timeline.Fill, _ *timeline.Work, i int) { re.tasks.ConsiderArchive(f, input.Blocks[i].Block()) })
	}
	re.fills.EachWork(result, func(f *timeline.Fill, _ *timeline.Work, i int) { re.tasks.ConsiderArchive(f, result.Blocks[i].Block()) })
	re.deletions.dropIfSpent(result)
	for _, s := range []*tracker.Segment{input, result} {
		if s.Kept != nil && s.KeepsNothing() {
			re.segments.Discard(s, tracker.InTheLedger)
		}
	}
}

func (re *Results) commitArchive(archive *tracker.Segment, held *gating.Lease, commit nodeapi.Commit) {
	re.segments.Admit(archive)
	re.segments.Save(archive)
	f := re.fills.Get(held.Block.Fill())
	b := f.BlockAt(held.Block.Block())
	b.Archive, b.Counts, b.Gone = new(archive.ID), commit.Counts, persist.PackedSet{Set: held.Gone}
	if len(commit.Shares) > 0 { // the winning results decide the setting, and the dispatcher's report was only a forecast
		b.Menu, b.Level = commit.Shares[0].Menu, commit.Shares[0].Level
	}
	if len(commit.Shares) > 1 || len(commit.Shares) == 1 && commit.Shares[0].Setting != (parcel.Setting{Menu: b.Menu, Level: b.Level}) {
		b.Shares = commit.Shares
	}
	re.blocks.NoteDecided(f, b, decidedShares(commit, held.Gone))
	re.blocks.close(f, b)
}

// CheckParts makes sure that sets from the wire have the form that ids.Set needs.
func CheckParts(parts []model.Part) error {
	for _, p := range parts {
		if p.Grade >= parcel.Grades {
			return rpc.ErrInvalid.With("a part of run %d, block %d has the unknown grade %d", p.Fill, p.Block, p.Grade)
		}
		var last ids.Range
		for i, r := range p.IDs {
			if r.Empty() || i > 0 && r.First <= last.End {
				return rpc.ErrInvalid.With("the IDs of run %d, block %d are not sorted, separate ranges at %v", p.Fill, p.Block, r)
			}
			last = r
		}
	}
	return nil
}
