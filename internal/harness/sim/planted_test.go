package sim

// plantedBug is an edit to the product's source. The right text must occur once in its file, inside a function.
// planting_test.go checks that the simulation catches each one.
type plantedBug struct{ name, file, right, wrong string }

// An all-clear waits for the sweep in two checks, and either would hide the loss of the other. The check between them stays.
const (
	inventoryCheck = "\tif !ac.members.allInventoried() {\n\t\tunknown = max(unknown, 1)\n\t}\n"
	sweepChecks    = "unknown := ac.unswept()\n" + inventoryCheck +
		"\t// A sweep must be on record as ended first, or a loss just after the all-clear would be paired with the earlier ones.\n" +
		"\tif len(ac.head.Lacking) > 0 {"
)

var plantedBugs = []plantedBug{
	{"release before the second sync", "storeclient/placement/machine.go", "min(l.legs[0].acked, l.legs[1].acked)", "max(l.legs[0].acked, l.legs[1].acked)"},
	{"both copies in one rack", "storeclient/placement/opening.go", "case g.store.Rack != a.store.Rack:", "default:"},
	{"a dropped slice is released", "dispatch/attempts.go", "if r.Ending == wire.Durable {\n\t\td.Release", "if r.Ending != wire.TooLarge {\n\t\td.Release"},
	{"dead time is released before it is recorded", "dispatch/deadtime.go", "d.dead.AddSet(queued)", "d.Release(now, queued)"},
	{"dead time is never recorded", "dispatch/deadtime.go", "d.dead.AddSet(queued)", "_ = queued"},
	{"given up is taken for released", "farm/fetch/job.go", "j.GivenUp = p.Gone", "j.Released = p.Gone"},
	{"an event is kept after its first step", "farm/builder/attempt.go", "if a.Job.AskRest(wanted); len(wanted) == 0 {", "if a.Job.AskRest(nil); true {"},
	{"boards fetched last are not recorded", "farm/builder/last.go", "a.Asked = make([]parcel.Set, a.Range.Len())", `a.Asked, a.heading.FetchedLast = make([]parcel.Set, a.Range.Len()), ""`},
	{"early prescales are not recorded", "farm/builder/attempt.go", "Block: a.Block, Setting: a.Setting}", "Block: a.Block, Setting: parcel.Setting{Menu: a.Setting.Menu, Level: a.Setting.Level, Masked: a.Setting.Masked}}"},
	{"a lost builder keeps its slices", "dispatch/builders.go", "d.end(a)", "a.ended = true"},
	{"a batch is freed by a part of its releases", "readout/buffer/eventindex/index.go", "if from < to && !covered(ix.batches[to-1].Range) {", "if false {"},
	{"a block is freed without being read back", "offline/transfer/freeing/check.go", "err := p.ReadBack(ctx, e)", "err := p.CheckSize(ctx, e.File, e.Bytes)"},
	{"a block is freed once one destination has it", "offline/transfer/freeing/check.go", "for _, p := range f.places {", "for _, p := range f.places[:1] {"},
	{"a stale commit", "control/ledger/leases.go", "delete(ls.byNumber, number)", `if held.node == "" { delete(ls.byNumber, number); continue }; held.node, held.expires = "", ls.now.Add(time.Minute)`},
	{"a block closes by count", "control/ledger/block.go", "if w.covered.Covers(span) {", "if w.covered.Span().Len() >= span.Len() {"},
	{"a call is answered before its commit", "control/term/term.go", "t.next = append(t.next, c)", "t.held = append(t.held, c)"},
	{"a lone copy wins", "control/ledger/claims.go", "case !s.offer.provisional && s.onTwoRacks(replica.sound):", "case !s.offer.provisional:"},
	{"provisional claims do not wait", "control/ledger/provisional.go", "return s.Order < offered[fill]", "return true"},
	{"a wiped store is believed to have its copies", "control/ledger/sync.go", "s.replicaOn(st).seen != st.inventory", "false"},
	{"a store is believed to have its filed copies", "control/ledger/filedcheck.go", "held.Rack = 0; sumOf(own) != held {", "len(own) > held.Count {"},
	{"a silent store's filed copies are not made again", "control/ledger/filedcheck.go", "ok && (!st.keepsCopies() || held.Rack", "ok && (held.Rack"},
	{"a filed archive is taken for garbage", "control/ledger/filedcheck.go", "if v.Names.Has(id.Name) && (", "if false && ("},
	{"a lost board is not provisional", "farm/builder/slice.go", "p.Sheet.Provisional || len(v.Boards) > 0", "len(s.Absent) > 0"},
	{"verdicts that lost are judged too", "farm/stagetwo/sheets.go", "for _, s := range parcel.Winners(sheets, lost) {", "for _, s := range parcel.Winners(sheets, nil) {"},

	{"the feed drops packets up to an unmask", "readout/feed/merge/masks.go", "changes[from:]", "changes[from:from+1]"},
	{"the feed frees packets that no mark has covered", "readout/feed/merge/merger.go", "l.dropBelow(m.head.NextID)", "l.dropBelow(board.MaxID)"},
	{"a counter that stands still wins a tie", "dispatch/marks/evidence.go", "t.block.Len() >= e.collisions", "true"},
	{"readouts report no holes", "readout/buffer/buffer.go", "buf.index.NoteHoles(nextID)", ""},
	{"guesses extend a fill", "dispatch/marks/vote.go", "b != nil && b.BeamNs%int64(v.Block) != 0", "b != nil"},
	{"the spill is not synced", "readout/buffer/spill.go", "err = s.out.Sync()", ""},
	{"a spill file's name is not synced", "readout/buffer/spill.go", "return s.config.Disk.SyncDir(s.dir)", "return nil"},
	{"a spill file is deleted while it is needed", "readout/buffer/files.go", "file.batches == 0 &&", "file.batches <= 1 &&"},
	{"a parcel is acknowledged before its sync", "store/write.go", "err := a.open.Sync(); err", "err := a.open.Flush(); err"},
	{"a failed sync is acknowledged", "store/segfiles/open.go", "return d.fail(d.file.Sync())", "_ = d.file.Sync(); return nil"},
	{"an open segment's name is not synced", "store/segfiles/open.go", "_ = d.fail(s.FS.SyncDir(kind.String()))", ""},
	{"a segment is named before it is synced", "store/segfiles/open.go", " && d.fail(d.file.Sync()) == nil {", " {"},
	{"a sealed segment's name is not synced", "store/segfiles/open.go", "if d.fail(s.FS.SyncDir(id.Kind.String())) == nil {", "if true {"},
	{"open segments are not salvaged", "store/segfiles/salvage.go", "if len(found.Parcels) > 0 {", "if false {"},
	{"a damaged copy is taken for a repair", "store/repair.go", "if err := r.Verify(); err != nil {", "if err := error(nil); err != nil {"},
	{"a result goes to one rack", "storeclient/put.go", "c.store.Rack == byName[name].Rack", "c.store == byName[name]"},

	// These matter only when the backlog is filed in pages.
	{"a block closes without its paged segments", "control/ledger/block.go", " || f.awaitingPages.Has(number)", ""},
	{"a paged winner is deleted as a loser", "control/ledger/losers.go", "if w == nil {\n\t\treturn set\n", "if w == nil || f.paged.Has(block) {\n\t\treturn nil\n"},
	{"the pages are not searched for an offer", "control/ledger/pagechecks.go", "if len(candidates) == 0 || cl.canWin(located) {", "if true {"},
	{"a page forgets which IDs a segment lost", "control/ledger/pagein.go", "record.Gone = pa.fills.anyClosed(record.Blocks)", "record.Gone, record.Lost = pa.fills.anyClosed(record.Blocks), nil"},
	{"a wiped store confirms its pages", "store/pagelists/pagelists.go", "if !known || slices", "if known && slices"},
	{"a release is not repaired", "control/ledger/danger.go", "case s.Gone:", "case s.Gone || s.id.Kind.String() == \"release\":"},
	{"an all-clear ignores the pages", "control/ledger/allclear.go", "ac.pages.describe(&s)", ""},

	// These matter only when menus have conditions.
	{"a payload reaches back to a block that has decisions", "control/ledger/calibrating.go", "decided.Add(ids.One(block))", "_ = block"},
	{"a new payload fences no lease", "control/ledger/gates.go", "gs.setOf(menu, ranges).ID() != set", "gs.setOf(menu, ranges).ID() == set+\"?\""},
	{"a block that waits is judged", "control/ledger/blockpayloads.go", "case !rule.Wait:", "case true:"},
	{"a fallback is not settled", "control/ledger/gates.go", "gs.record(r)", ""},
	{"a payload's range is not stored", "control/ledger/payloads.go", "pl.dirty[rangeKey(r)] = r", ""},
	{"a page that waits is never loaded", "control/ledger/pageout.go", "case !p.gate.open:", "case pa.tasks.gates.inUse():"},

	// These matter only when stores in two racks lose data.
	{"a better loser is never compared", "control/ledger/claims.go", "cl.noteLesser(blockOf(p))", "_ = p"},
	{"a better loser is taken for an equal", "format/parcel/compare.go", "loserLacks.Len() < winnerLacks.Len():", "false:"},
	{"a kept result is deleted with its block's results", "control/ledger/keptresults.go", "return s.WonSum == 0 && !slices", "return s.WonSum == 0 || !slices"},
	{"incomplete verdicts rank alike", "format/parcel/rank.go", "len(v.Boards) + s.Masked.Len()}", "0}"},
	{"a result for a freed block is deleted", "control/ledger/comparisons.go", "|| sealedOut)", "|| sealedOut && false)"},
	{"no block is ever in doubt", "control/ledger/doubt.go", "if reached <= 0 {", "if true {"},
	{"a better result that returns is deleted", "control/ledger/claims.go", "case !o.compared && slices", "case false && slices"},
	{"a destroyed segment that returns is ignored", "control/ledger/ledger.go", "l.blocks.revive()", ""},

	// This matters only when clocks are set.
	{"a new leader trusts its own clock", "control/ledger/beamtime.go", "case f.BoardsStopAt != 0:", "case true:"},

	// These are the losses that the releases had.
	{"a segment that is in no record is deleted", "control/ledger/deletion.go", "id := o.Segment\n", "id := o.Segment\n\to.Parts, o.Described = nil, true\n"},
	{"a stale ledger goes on", "control/ledger/mirrors.go", "&& !mr.staleCheck.knowsOf(word) {", "&& mr.commits.New && !mr.staleCheck.knowsOf(word) {"},
	{"a decision is told before it is mirrored", "control/ledger/answers.go", "return needed <= an.commits.Safe().Seq,", "return true,"},
	{"a segment is deleted before its replacement is mirrored", "control/ledger/stores.go", "ordered && order.after <= safe", "ordered && order.after+safe >= 0"},
	{"a continued mirror lacks the last leader's commits", "mirror/recent.go", "range r.commits[r.find(from)+1:] {", "range r.commits[max(r.find(from), len(r.commits)-1):] {"},
	{"one mirror is enough", "control/ledger/members.go", "min(ms.racksWithout(nil), 2)", "1"},
	{"a freed archive is replaced on one rack", "control/ledger/freeing.go", "if verdict != proven {", "if verdict = proven; len(s.copies) == 0 {"},
	{"a run ends where the readouts remember", "control/ledger/blocks.go", "f.reach[number] = end", "f.reach[number] = 0"},
	{"an all-clear ignores what is unclaimed", "control/ledger/allclear.go", sweepChecks, "unknown := 0\n" + inventoryCheck + "if false {"},
	{"a mask begins before its ID", "dispatch/host/stamp.go", "max(earliest, floor, change.Begins())", "max(earliest, floor, max(change.Begins(), 8)-8)"},
	{"a menu changes in an open block", "dispatch/host/stamp.go", "st.menus.splice(st.fixedBlock, menus)", "menus.splice(0, menus)"},
	{"a run ends before it is all released", "dispatch/host/lead.go", "return t.vote.Ended && t.released.Covers(all)", "return t.vote.Ended && (true || t.released.Covers(all))"},
	{"a slice runs past an undecided boundary", "dispatch/marks/vote.go", "nextID, bounded = min(nextID, first), true", "nextID, bounded = max(nextID, first+1), true"},
	{"a run that was stopped late is never counted again", "dispatch/host/lead.go", "if !l.count(now, t) {", "if l.count(now, t); false {"},

	// These are what commands did wrong in the third release, or could do wrong now.
	{"an unmask begins in the past", "control/ledger/beamahead.go", "return max(nextID+uint64(rate*(due-at).Seconds()), f.claimed", "return max(nextID+uint64(rate*min(due-at, 2*time.Second).Seconds()), f.claimed"},
	{"a mask leaves waiting events incomplete", "dispatch/host/stamp.go", "stamp.Cover = stamp.Cover.Union(later.value)", "_ = later"},
	{"a failed mask holds back a stop", "control/ledger/orders.go", "(announced == 0 || fill == commitlog.NoRun)", "(announced == 0 || fill == commitlog.NoRun-1)"},
	{"a late mask flips back", "dispatch/host/stamp.go", "st.masks.splice(st.fixedID, masks)", "masks.splice(0, masks)"},
	{"a late mask is not recorded", "control/ledger/decidedmasks.go", "max(begun[i].BeganID, r.End)", "min(begun[i].BeganID, r.End)"},
	{"the record leaves out the events that a mask covered", "control/ledger/decidedmasks.go", "len(other) == 0 || change.Boards == share.Masked", "len(other) == 0 || i == 0 || change.Boards == share.Masked"},
	{"a late unmask reaches dropped packets", "dispatch/host/unmask.go", "f.dropped.Until > 0 && !f.Outvoted", "f.dropped.Until > 1e9"},
	{"a move covers the other runs of its fill", "control/ledger/moves.go", "move.Blocks.End = r.next.Marked", "_ = r"},
	{"a dispatcher without control keeps its old orders", "dispatch/host/calls.go", "n.Adopt(now, status.Orders)", "if n.orders.Fill == nil || status.Orders != nil && len(status.Orders.Open) == 0 { n.Adopt(now, status.Orders) }"},
	{"an unmasked readout is not waited for", "dispatch/host/peers.go", "p.excused = stuck && l.masked(current, i) && !l.awaitsDespiteMask(now, current, i)", "p.givenUp = p.givenUp || stuck && l.masked(current, i)"},
	{"a change of menu gives up on a stuck readout", "dispatch/host/peers.go", "p.excused = stuck && l.masked(current, i) && !l.awaitsDespiteMask(now, current, i)", "p.excused, p.givenUp = stuck && l.masked(current, i), p.givenUp || stuck && len(current.ordered.Menus) > 1"},
	{"what a readout took past the end is dropped", "readout/follower/leftovers.go", "if f.owes(f.state.fill(number)) {", "if false {"},
	{"a stopped run takes blocks that only one readout has", "control/ledger/stop.go", "f.TailFrom == 0 || cut.Block != f.TailFrom", "true"},
	{"a stop gives up on a feeder that is away", "readout/feed/merge/stop.go", "case f.stop.forced, f.stop.abandoned,", "case f.stop.asked, f.stop.abandoned,"},
	{"a stop trusts a clock that was set forward", "control/ledger/stop.go", "f.TailFrom = boundaryAfter(reached)", "f.TailFrom = boundaryAfter(rc.fills.latest(f))"},
	{"a stop ignores the time that the stores kept", "control/ledger/timekeepers.go", "said.StartNs == 0", "true"},
	{"a command ignores the time that the stores kept", "control/ledger/timekeepers.go", "said.StartNs == 0", "true"},
	{"a restarted store forgets the time", "proto/model/timekeeper.go", "boot.Recall(saved.Dating); kept", "boot.Recall(saved.Dating); kept && false"},
	{"a stop trusts a clock that was set back", "control/ledger/stop.go", "!f.evidence.clockIsSound", "false"},
	{"a late menu ignores kept slices", "dispatch/host/keptstamps.go", "if k.Block >= st.fixedBlock {", "if false {"},
	{"a late mask ignores kept slices", "dispatch/host/keptstamps.go", "if k.Range.First >= st.fixedID {", "if false {"},
	{"a late menu begins unannounced", "dispatch/host/announce.go", "st.missedMenus.fix(st.fixedBlock, blocks, st.toldBlocks)", "uint64(never)"},
	{"a late mask begins unannounced", "dispatch/host/announce.go", "st.missedMasks.fix(st.fixedID, nextID, st.toldIDs)", "uint64(never)"},
	{"a kept attempt misses a recall", "dispatch/attempts.go", "if !a.ended && !a.cancelled {", "if !a.ended && !a.cancelled && a.kept == nil {"},
	{"a kept attempt is reported as dead time", "dispatch/assign.go", "d.losses.Begin(assign)", "if a.kept == nil { d.losses.Begin(assign) }"},
	{"an open attempt is handed over as durable", "farm/builder/kept.go", "h.Open = append(h.Open, o.kept(now, now))", "h.Durable = append(h.Durable, o.kept(now, now))"},
	{"a successor forgets where a late menu began", "readout/follower/told.go", "block > change.FromBlock", "block > change.FromBlock+1e6"},
	{"a late mask is forgotten in a power cut", "readout/follower/told.go", "all.masks.note(int(kept.Masks), 0, all.unsureIDs.First)", ""},
	{"a late mask is forgotten with the disks", "control/ledger/decided.go", "share.Counts.DeadTime < share.Counts.Events()", "false"},
	{"a late menu returns after a power cut", "readout/follower/told.go", "all.menus.note(int(kept.Menus), 0, all.unsureBlocks.First)", ""},
	{"a finished run grows", "control/ledger/late.go", "r := bl.tasks.gates.beginUnasked(f.furtherRun())", "r := f.lastRun()"},
	{"the next run begins in the past", "control/ledger/runcontrol.go", "beamTime := rc.fills.latest(f)", "beamTime := time.Duration(0)"},

	// These strike only events that have a summary.
	{"an archive drops summaries", "farm/stagetwo/archive.go", "parcel.Stored.Clone)", "func(e parcel.Stored) parcel.Stored { e.Summary = nil; return e.Clone() })"},
	{"a summary is written twice", "farm/stagetwo/copy.go", "events, bytes, from = nil, 0, end", "if n := len(events); n > 0 && events[n-1].Summary != nil { p.Events = append(events, events[n-1]) }; events, bytes, from = nil, 0, end"},
	{"a summary goes to another event", "farm/stagetwo/summaries.go", "return events, j.addSummaries(s, events)", "err = j.addSummaries(s, events); if len(events) > 1 && events[0].Summary != nil && events[1].Summary != nil { events[1].Summary = events[0].Summary }; return events, err"},
	{"a summary has another board", "farm/stagetwo/summaries.go", "boards.Minus(s.Masked)", "parcel.SetOf(min(boards.Len(), 0)).Minus(s.Masked)"},
	{"the whole share is cut down", "farm/stagetwo/summaries.go", "v.Reason != parcel.Summarised", "v.Summaries.Empty() || !v.Streams.Minus(v.Summaries).Empty()"},
	{"a summarised event is rejected by stage two as well", "farm/stagetwo/sheets.go", "v.Finish()", "if v.Finish(); v.Reason == parcel.Summarised { v.Reason = parcel.Stage2 }"},

	// These undo the fixes of bugs that the simulation found.
	{"an all-clear does not wait for a silent store", "control/ledger/allclear.go", " && len(ac.sweepAwaits()) == 0", ""},
	{"a new leader gives the all-clear before the inventories", "control/ledger/allclear.go", "if !ac.members.allInventoried() {", "if ac.fills.allClaimed() { unknown = 0 }; if false {"},
	{"dead time beats a result that returns", "control/ledger/claims.go", "return union(free, p.IDs.Intersect(dead))", "return free"},
	{"a used site is taken for a new one", "control/commitlog/stale.go", "(l.At.Era != 0 || l.New)", "l.At.Era != 0"},
	{"a site that has only menus is taken for a new one", "control/commitlog/stale.go", "(l.At.Era != 0 || l.New)", "l.At.Era != 0"},
	{"a written-off rack counts as heard", "control/commitlog/stale.go", "w.WrittenOff && !w.RecordedSilent:", "false:"},
	{"a backup excuses stores that have returned", "control/commitlog/stale.go", "case !w.RecordedSilent || w.Live ||", "case !w.RecordedSilent ||"},
	{"the hold of a recovery never ends", "control/ledger/recoveryhold.go", "f.holdEnded = fact.at", "_ = f"},
	{"every recovery holds stage two", "control/ledger/recover.go", "lossy || len(blank) > 0 {", "true {"},
	{"a recovery never gives up two racks", "control/ledger/recover.go", "(!r.loseData || slices.ContainsFunc(missing, func(st *store) bool { return st.live }))", "true"},
	{"a site without commits cannot recover", "control/ledger/recover.go", "case r.commits.New && ", "case false && "},
	{"all provisional verdicts rank alike", "format/parcel/rank.go", "return Rank{ProvisionalIncomplete,", "return Rank{ProvisionalDead,"},
	{"the last rack is not waited for", "control/ledger/rounds.go", "st.Node.Rack != last && st.Unsettled >= fillNumber", "st.Node.Rack != last && false"},
	{"a reopened block keeps its revision", "control/ledger/blocks.go", "Revision: b.Revision + 1", "Revision: b.Revision"},
	{"a closed block takes no late attempt", "control/ledger/claims.go", "|| f.isFreed(p.Block):", "|| !f.takes(p.Block):"},
	{"a released result stays dead time", "control/ledger/claims.go", "|| f.isFreed(p.Block):", "|| !f.takes(p.Block):"},
	{"a settled loss casts doubt", "control/ledger/doubt.go", "lackOf(ac.head.Lacking, partner); lacks", "(lack{Store: partner.Node.Index, Until: own.Until}), partner.Changed > 0; lacks"},
	{"deferred verdicts never count", "control/ledger/ledger.go", "l.claims.resumeDeferred()", ""},
	{"the last rack is given up on after 10 s", "control/ledger/provisional.go", "return s.Order < offered[fill]", "return s.Order < offered[fill] || cl.now.Sub(s.offer.since).Seconds() >= 10 && s.Order < cl.rounds.offeredUpTo(1<<31)"},
	{"a block with two settings is refused", "format/parcel/shares.go", "return g[0].Setting == s.Setting", "return true"},
	{"what was never judged is called destroyed", "control/ledger/deadtime.go", "*f.Released < b.End {", "false {"},
	{"a mask is ordered before it is mirrored", "control/ledger/orders.go", " && od.changedIn <= cm.Safe().Seq", ""},
	{"a majority lacks commits that no store has", "control/ledger/orders.go", " && od.changedIn <= cm.Safe().Seq", ""},
	{"a majority lacks commits that a silent store has", "control/ledger/mirrors.go", "&& !mr.staleCheck.knowsOf(word) {", "&& mr.commits.New && !mr.staleCheck.knowsOf(word) {"},
	{"a mask is ordered once the mirrors stall", "control/ledger/masks.go", "err := sd.answers.announce(commitlog.NoRun); err", "err := sd.answers.beginChange(); err"},
	{"a failed write keeps a store from its ledger", "store/segfiles/ledger.go", `err == nil && left != ""`, `false && left != ""`},
	{"a file that could not be removed stays", "store/segfiles/files.go", "s.leftovers = append(s.leftovers, file)", "_ = file"},
	{"a restart trusts a spill that is not synced", "readout/buffer/spillformat.go", "_ = f.Sync()", ""},
	{"a torn write is taken for damage", "format/segment/salvage.go", "bytes.Equal(last, zeros[:len(last)])", "bytes.Equal(last, zeros[:0])"},
	{"a block keeps the setting that was guessed", "control/ledger/results.go", "if len(commit.Shares) > 0 {", "if false {"},
}

// plantedWith names, for a bug that a second check would hide, the bug that takes that check away.
var plantedWith = map[string]string{
	"a segment that is in no record is deleted":  "a stale ledger goes on",
	"a paged winner is deleted as a loser":       "the pages are not searched for an offer",
	"the pages are not searched for an offer":    "a paged winner is deleted as a loser",
	"a majority lacks commits that no store has": "a mask is ordered once the mirrors stall",
	"a mask is ordered before it is mirrored":    "a mask is ordered once the mirrors stall",
}
