package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// unheardTerms is how many leaders the commits that a recovery goes on without may have had.
const unheardTerms = 4096

// recovery rebuilds a stale ledger. It reads the newest mirror on the stores, and adopts it if it passes the same check
// for staleness as any new leader's ledger.
type recovery struct {
	*persist.Txn
	commits    *commitlog.Log
	fills      *timeline.Fills
	members    *roster.Members
	staleCheck *roster.StaleCheck
	answers    *bulletin.Answers
	history    *bulletin.History
	orders     *bulletin.Orders
	mirrors    *upkeep.Mirrors
	segments   *catalog.Segments
	gates      *gating.Gates
	transfers  *catalog.Transfers

	config   Config
	known    knownRuns
	who      string
	loseData bool
	askedBy  []string                              // the tokens of the commands that wait for this recovery
	readFrom map[*tracker.Store]roster.StoreReport // what each store reported when the reading of its mirror began
	readable map[int]mirrorwire.Position           // how far mirrors could really be read, by store
	lacking  map[*tracker.Store][]string           // the stores that know of commits which a mirror lacks
	unusable error                                 // set once a mirror has turned out to need another program; no older one may take its place

	from    *tracker.Store
	reader  mirror.Reader
	found   *Ledger // once the mirror is read
	awaited []string
	failure error
	records map[string][]byte // the recovered records, which are to replace the stored ones
	// storedAt is the site version that the recovered records had, before this program raised it.
	storedAt siteversion.Version

	returned   map[*tracker.Store]*returnedMirror // foundruns.go
	lastReturn time.Time
	exhausted  mirrorwire.Position // of the newest returned mirror that had nothing to give; older disks do not count as back
}

// Recover starts or continues a recovery, if the ledger is stale. When Recovered has
// records, the owner must store them and open the ledger anew.
func (r *recovery) Recover(who string, request userapi.Recover, now time.Time) (userapi.Recovery, error) {
	r.Now = now
	if request.LookOnly {
		return r.describe(), nil
	}
	if r.commits.Stale == "" {
		racks := r.members.Racks((*tracker.Store).TakesWrites)
		if request.LoseData || request.NewSite && r.commits.New && racks >= 2 { // the operator vouches that the ledger is current
			unheard := r.staleCheck.Unchecked()
			for _, name := range unheard {
				if r.members.ByName[name].Silent = true; request.LoseData {
					r.goOnWithout(name)
				}
				r.history.Record(who, bulletin.RecoverAction, "goes on without a word from "+name)
			}
			if len(unheard) > 0 {
				r.history.SkipUnknownRuns()
			}
			if len(unheard) > 0 && request.LoseData {
				r.gates.HoldAfterLoss(r.fills.List)
			}
		}
		if request.LoseData {
			r.vouchForReturned(who)
		}
		if r.commits.Current() && !request.NewSite && r.known.beyond(r.fills) != "" {
			return userapi.Recovery{Stale: true}, r.catchUp(request.LoseData)
		}
		return r.describe(), nil
	}
	if request.NewSite {
		return userapi.Recovery{Stale: true}, nil
	}
	r.who, r.loseData = who, request.LoseData
	r.advance()
	progress := userapi.Recovery{Stale: true, Awaited: r.awaited, Bytes: r.reader.Bytes}
	if r.from != nil {
		progress.From = r.from.Node.Name()
	}
	return progress, r.failure
}

// describe says how the ledger stands.
func (r *recovery) describe() userapi.Recovery {
	if r.commits.Stale != "" {
		return userapi.Recovery{Stale: true}
	}
	state := userapi.Recovery{Awaited: r.staleCheck.Unchecked(), Runs: len(r.fills.Runs), Lost: r.fills.LostRuns(), Held: r.fills.RunsHeldByRecovery()}
	tooFewRacks := r.members.Racks((*tracker.Store).TakesWrites) < r.members.MirrorRacks() // then there is no more to wait for
	state.Done = (r.commits.Established() || r.commits.Current() && tooFewRacks) && !r.takingBack()
	if next := r.fills.NextNumber(); next > timeline.LastNumber(r.fills.Runs)+1 {
		state.NextRun = next
	}
	for _, change := range slices.Backward(r.history.Entries) {
		if change.Action == bulletin.RecoverAction {
			state.Last = change
			break
		}
	}
	state.MayHaveLost = r.history.MayLackCommits()
	return state
}

// Recovered returns the records that must replace all of the ledger's, or nil until the recovery has succeeded.
func (r *recovery) Recovered() map[string][]byte {
	return r.records
}

// RecoveredFromVersion is the site version of the mirror that Recovered comes from.
func (l *Ledger) RecoveredFromVersion() siteversion.Version { return l.recovery.storedAt }

// ownReports returns the stores' reports, leaving out the stores that belong to another ledger than most do.
func (r *recovery) ownReports() map[int]roster.StoreReport {
	stores := map[string]int{}
	for _, word := range r.staleCheck.Reports {
		if word.Ledger != "" {
			stores[word.Ledger]++
		}
	}
	own := ""
	for _, id := range slices.Sorted(maps.Keys(stores)) {
		if stores[id] > stores[own] {
			own = id
		}
	}
	reports := maps.Clone(r.staleCheck.Reports)
	maps.DeleteFunc(reports, func(_ int, word roster.StoreReport) bool { return word.Ledger != "" && word.Ledger != own })
	for index, at := range r.readable {
		if word, ok := reports[index]; ok {
			word.Copy = at
			reports[index] = word
		}
	}
	return reports
}

// forgetChangedDisks drops what was learned from the mirrors of stores that have since restarted, or report another
// mirror. Such a store may be on another disk.
func (r *recovery) forgetChangedDisks() {
	unchanged := map[*tracker.Store]roster.StoreReport{}
	for st, then := range r.readFrom {
		if word := r.staleCheck.Reports[st.Node.Index]; word.Boot == then.Boot && word.Copy == then.Copy {
			unchanged[st] = then
			continue
		}
		delete(r.readable, st.Node.Index)
		if delete(r.lacking, st); st == r.from {
			r.from, r.found = nil, nil
		}
	}
	r.readFrom = unchanged
}

func (r *recovery) advance() {
	if r.records != nil {
		return
	}
	r.awaited, r.failure = nil, r.unusable
	if r.unusable != nil {
		return
	}
	r.forgetChangedDisks()
	reports := r.ownReports()
	usable := func(st *tracker.Store) bool {
		return st != nil && reports[st.Node.Index].Copy.Era != 0 && (st.Live || st == r.from && r.found != nil) && (r.lacking[st] == nil || r.loseData)
	}
	var best *tracker.Store
	var unanswered []*tracker.Store
	for _, st := range slices.Concat([]*tracker.Store{r.from}, r.members.Stores) {
		if usable(st) && (best == nil || reports[st.Node.Index].Copy.Compare(reports[best.Node.Index].Copy) > 0) {
			best = st
		}
	}
	for _, st := range r.members.Stores {
		if _, answered := r.staleCheck.Reports[st.Node.Index]; (!answered || !st.Live) && st.Standing != model.Absent {
			unanswered = append(unanswered, st)
		}
	}
	if best != r.from {
		r.from, r.reader, r.found = best, mirror.Reader{Records: map[string][]byte{}}, nil
		if best != nil {
			r.readFrom[best] = r.staleCheck.Reports[best.Node.Index]
		}
	}
	switch {
	case r.found != nil:
		r.conclude(reports)
	case best != nil:
	case len(unanswered) > 0 && (!r.loseData || slices.ContainsFunc(unanswered, func(st *tracker.Store) bool { return st.Live })):
		r.awaited = tracker.NamesOf(unanswered)
	case r.commits.New && !slices.ContainsFunc(slices.Collect(maps.Values(r.staleCheck.Reports)), roster.StoreReport.KnowsLedger):
		r.records = map[string][]byte{} // the only mirror of a site's first commits is lost, and none of them was safe
	case len(r.lacking) > 0:
		later := slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(r.lacking))...))))
		r.failure = rpc.ErrConflict.With("%v know of commits that are in no mirror that can be read, or not all in the same one; "+
			"bring back any of the stores' disks that are away, or go on without those commits with --lose-data", later)
	default:
		r.failure = rpc.ErrConflict.With("no store has a mirror of the ledger that can be read; restore control's disks from a backup")
	}
}

// serve receives a piece of a store's mirror, and asks for the next piece.
func (r *recovery) serve(st *tracker.Store, piece *mirrorwire.Piece) mirrorwire.Orders {
	if r.forgetChangedDisks(); r.from != st || r.found != nil {
		return mirrorwire.Orders{}
	}
	if piece != nil && piece.Offset == r.reader.Bytes {
		if r.reader.Take(piece.Data); len(piece.Data) == 0 || r.reader.Err != nil {
			r.openMirror()
			r.advance()
			return mirrorwire.Orders{}
		}
	}
	return mirrorwire.Orders{Read: new(r.reader.Bytes)}
}

func (r *recovery) openMirror() {
	found, err := Open(r.config, r.reader.Records, r.Now)
	if errors.Is(err, persist.ErrOtherProgram) {
		r.unusable = rpc.ErrSiteVersion.With("the mirror on %s cannot be used: %v", r.from.Node.Name(), err)
		r.from = nil
		return
	}
	if r.found, r.readable[r.from.Node.Index] = found, r.reader.At; err != nil || r.reader.At.Era == 0 {
		r.history.Record("ledger", "mirror unreadable", fmt.Sprintf("%s: %v", r.from.Node.Name(), cmp.Or(err, r.reader.Err)))
		r.readable[r.from.Node.Index], r.from, r.found = mirrorwire.Position{}, nil, nil
	}
}

// conclude adopts the ledger that was found, unless a later one may yet be had. If a later one may merely have existed,
// on disks that are gone, there is nothing to wait for, but its numbers must not be used again.
func (r *recovery) conclude(reports map[int]roster.StoreReport) {
	found, newest := r.found, r.found.commits.At
	var later []string
	tied := false
	for _, st := range r.members.Stores {
		word := reports[st.Node.Index]
		for _, p := range [...]mirrorwire.Position{word.Mark, word.Copy} {
			newest.Era, newest.Term, newest.Run = max(newest.Era, p.Era), max(newest.Term, p.Term), max(newest.Run, p.Run)
		}
		tied = tied || word.Ledger != "" || word.Mark.Era != 0
		if !found.staleCheck.HasMark(word) {
			later = append(later, st.Node.Name())
		}
		if !st.Live && word.Copy.Compare(found.commits.At) > 0 {
			delete(reports, st.Node.Index) // it fell silent before its later mirror was read, so it counts as unheard
		}
	}
	r.followDisks(found, reports)
	running, own := r.counterparts(found, reports), reports
	reports = map[int]roster.StoreReport{}
	for _, st := range found.members.Stores { // only the running ledger knows which stores have been calling
		twin := running[st.Node.Index]
		if twin != nil || r.commits.Stalled(r.Now) {
			st.Live = twin != nil && twin.Live
		}
	}
	for index, twin := range running {
		if word, heard := own[twin.Node.Index]; heard {
			reports[index] = word
		}
	}
	missing, blank := found.staleCheck.Unheard(reports, true)
	if found.commits.New && !tied {
		blank = nil // the stores of a site that has only just begun are blank too
	}
	back, lostFill := r.goesBack(found), r.known.beyond(found.fills) != ""
	switch {
	case len(missing) > 0 && (!r.loseData || slices.ContainsFunc(missing, func(st *tracker.Store) bool { return st.Live })):
		r.awaited = tracker.NamesOf(missing)
		return
	case len(later) > 0 && !r.loseData:
		r.lacking[r.from] = later
		r.advance()
		return
	case back != nil && !r.loseData:
		r.failure = back
		return
	}
	records, source, forgotten := r.reader.Records, "the mirror on "+r.from.Node.Name(), r.firstForgotten(found)
	if timeline.LastNumber(r.fills.Announced()) > timeline.LastNumber(found.fills.Runs) {
		newest.Term = max(newest.Term, found.txn.Head.Term)
		if found, records, r.failure = r.reopenOwn(); r.failure != nil {
			return
		}
		source = "control's own ledger, which has more runs than " + source
	}
	for _, st := range missing {
		if m := found.members.ByName[st.Node.Name()]; m != nil {
			m.Silent = true
			found.members.Save(m)
		}
	}
	if found.txn.Now = r.Now; len(blank) > 0 {
		source += fmt.Sprintf(", without any later commits that only the lost disks of %v had", tracker.NamesOf(blank))
	}
	found.history.Record(r.who, bulletin.RecoverAction, fmt.Sprintf("from %s, at commit %d; %s", source, found.commits.At.Seq, r.commits.Stale))
	found.recovery.passKnownRuns(r.known, newest.Run)
	for _, st := range found.members.Stores {
		if _, heard := reports[st.Node.Index]; !heard && len(missing) > 0 {
			found.recovery.goOnWithout(st.Node.Name())
		}
	}
	lossy := len(later)+len(missing) > 0 || back != nil
	if found.recovery.goOnAfter(newest, tied, lossy, forgotten); lossy || len(blank) > 0 {
		found.gates.HoldAfterLoss(found.fills.List)
	}
	for _, token := range r.askedBy {
		found.history.RememberRecovery(token)
	}
	// Blank stores give nothing up, so their real disks make the ledger stale again if they return with later commits.
	if len(missing) > 0 {
		found.history.SkipUnknownRuns()
	} else if len(blank) > 0 || lostFill { // readouts know a lost fill's first run, but not its others
		found.history.OweSkip()
	}
	puts, deletes := found.Changes()
	r.records, r.storedAt = records, StoredSiteVersion(records)
	Batch{puts, deletes}.Apply(r.records)
}

// followDisks tells a ledger that was found which of its disks now run at new entries of the site file. It would
// otherwise wait for a further store at each of those.
func (r *recovery) followDisks(found *Ledger, reports map[int]roster.StoreReport) {
	for _, st := range r.members.Stores {
		if there := found.members.ListedAt(st.Node); reports[st.Node.Index].Ledger != "" && there != nil && !there.HasHadDisk() {
			found.presence.FollowDisk(st.Node)
		}
	}
}

// counterparts returns the running ledger's stores by the numbers that they have in one that was found. A disk with data
// brings its number. An empty one has only this ledger's guess, and is known by its address.
func (r *recovery) counterparts(found *Ledger, reports map[int]roster.StoreReport) map[int]*tracker.Store {
	byNumber := map[int]*tracker.Store{}
	for _, st := range r.members.Stores {
		index := st.Node.Index
		word, heard := reports[index]
		if there := found.members.ListedAt(st.Node); heard && !word.KnowsLedger() && there != nil {
			index = there.Node.Index
		}
		if byNumber[index] == nil || word.KnowsLedger() || heard && !reports[byNumber[index].Node.Index].KnowsLedger() {
			byNumber[index] = st
		}
	}
	return byNumber
}

// HasBreak reports whether a recovery has ever gone on without some commits.
func (r *recovery) HasBreak() bool { return len(r.commits.Breaks) > 0 }

// goOnAfter moves a recovered ledger past every term and commit that any store has heard of. forgotten is
// the first run that it and the stale ledger disagree on, or 0.
func (r *recovery) goOnAfter(newest mirrorwire.Position, tied, lossy bool, forgotten ids.Run) {
	if lossy {
		r.beginRecordOfReturns()
	}
	r.commits.ResumeAfter(newest, tied, lossy, r.Now)
	if r.Head.Term = max(r.Head.Term, newest.Term); lossy {
		r.Head.Term += unheardTerms
		r.commits.Breaks = append(r.commits.Breaks, commitlog.Break{Term: r.Head.Term, Fill: ids.Fill(cmp.Or(forgotten, r.fills.NextNumber()))})
	}
	if r.SiteVersion() >= siteversion.Third {
		r.Head.RollsLostIn = r.Head.Term
	}
	for _, st := range r.members.Stores {
		r.members.PutOnLists(st) // a commit that is lost may have done so, since orders do not wait for stalled mirrors
	}
	r.orders.Reissue()
}
