package ledger

// Movers carry out the site's transfer policy. One of them has the *turn* and works, while the others stand by. The turn
// passes on when its holder falls silent, is taken out of use, or says that it is stuck. Each turn has a higher number
// than the last, which fences the earlier holder twice: the ledger ignores its progress and its requests to free, and
// its successor takes its locks at the destinations.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// maxRunsForMover bounds a mover's orders. They have so many runs to free, and so many for each need of each destination.
const maxRunsForMover = 128

// movers gives out the turn, and records what its holder reports.
type movers struct {
	*persist.Txn
	fills     *timeline.Fills
	members   *roster.Members
	answers   *bulletin.Answers
	history   *bulletin.History
	transfers *catalog.Transfers
	queries   *queries

	// heard has each mover's last report to this leader, by name.
	heard map[string]moverWord
	// listeningSince is the start of the present stretch in which this leader has kept hearing movers. A leader that is new,
	// or was itself away, cannot tell that the holder has been silent.
	listeningSince, lastHeard time.Time
	closings                  map[ids.Run][]closing  // see transferlag.go
	troubles                  map[string]turnTrouble // likewise; by URL
}

type moverWord struct {
	nodeapi.MoverReport
	at time.Time
	// lastTurn is the last turn that this leader gave to the mover, or 0.
	lastTurn uint64
}

// MoverSync takes a mover's report, and returns its orders.
func (mv *movers) MoverSync(report nodeapi.MoverReport, now time.Time) (none nodeapi.MoverOrders, _ error) {
	mv.Now = now
	if m := mv.members.ByName[report.Node]; m == nil || m.Node.Role != site.Mover {
		return none, rpc.ErrNotFound.With("%s is not in control's site file", report.Node)
	}
	if err := mv.answers.RefuseInDoubt(); err != nil {
		return none, err
	}
	last := mv.heard[report.Node]
	if mv.answering(last) && cmp.Or(cmp.Compare(report.Boot, last.Boot), cmp.Compare(report.Seq, last.Seq)) < 0 {
		return none, rpc.ErrConflict.With("control has had a later report from %s; is it running twice?", report.Node)
	}
	if now.Sub(mv.lastHeard) > tracker.SilentAfter/2 {
		mv.listeningSince = now
	}
	mv.heard[report.Node], mv.lastHeard = moverWord{report, now, last.lastTurn}, now
	if report.Policy != nodeapi.SumOfPolicy(mv.transfers.Policy) {
		mv.reviewTurn()
		return none, rpc.ErrConflict.With("the site files of %s and of control's leader differ in `transfer`; restart whichever has the old one", report.Node)
	}
	mv.transfers.AdoptPolicy()
	current := &mv.transfers.Current
	inTurn := report.Turn != 0 && report.Turn == current.Turn
	if inTurn {
		mv.record(report)
	}
	if mv.recordLosses(report); !inTurn && len(report.Lost) > 0 && current.Mover != "" {
		// The holder's next report would undo that, so it must begin again from the record.
		mv.giveTurn(mv.heard[current.Mover], report.Node+" has found a loss in an earlier turn")
	}
	if mv.reviewTurn(); current.Mover != report.Node || current.Boot != report.Boot {
		return none, nil
	}
	mv.transfers.AgreedTurn = current.Turn
	return mv.orders(), nil
}

func (mv *movers) answering(word moverWord) bool { return mv.Now.Sub(word.at) < tracker.SilentAfter }

// fit reports whether a mover could be given the turn.
func (mv *movers) fit(word moverWord) bool {
	return mv.answering(word) && word.Policy == nodeapi.SumOfPolicy(mv.transfers.Policy) && mv.inUse(word.Node)
}

func (mv *movers) inUse(name string) bool {
	m := mv.members.ByName[name]
	return m != nil && m.Standing == model.Present && !m.Drain.InForce()
}

// reviewTurn passes the turn on, if its holder cannot use it.
func (mv *movers) reviewTurn() {
	current := &mv.transfers.Current
	holder, wasHeard := mv.heard[current.Mover]
	var next moverWord // the fit mover that has waited longest for a turn
	for _, name := range slices.Sorted(maps.Keys(mv.heard)) {
		if word := mv.heard[name]; name != current.Mover && mv.fit(word) && (next.Node == "" || word.lastTurn < next.lastTurn) {
			next = word
		}
	}
	switch {
	case current.Mover == "" && next.Node == "":
	case current.Mover == "":
		mv.giveTurn(next, "no mover had it")
	case !mv.inUse(current.Mover):
		mv.giveTurn(next, current.Mover+" is out of use")
	case wasHeard && mv.answering(holder) && !mv.fit(holder):
		mv.giveTurn(next, current.Mover+" has another policy than control")
	case mv.answering(holder) && holder.Boot != current.Boot:
		mv.giveTurn(holder, "it has restarted")
	case next.Node == "":
	case !mv.answering(holder) && mv.Now.Sub(mv.listeningSince) >= tracker.SilentAfter:
		mv.giveTurn(next, current.Mover+" is silent")
	case holder.Stuck && holder.Turn == current.Turn:
		mv.giveTurn(next, current.Mover+" makes no progress")
	}
}

// giveTurn begins a new turn. If to is the zero value, nobody has that turn.
func (mv *movers) giveTurn(to moverWord, why string) {
	current := &mv.transfers.Current
	current.Mover, current.Boot, current.Turn = to.Node, to.Boot, mv.Next()
	mv.Dirty[catalog.MoversKey] = current
	if to.Node != "" {
		to.lastTurn = current.Turn
		mv.heard[to.Node] = to
	}
	mv.history.Record("ledger", "transfer turn", cmp.Or(to.Node, "no mover")+" has the turn, since "+why)
}

// record stores what the holder of the turn has done.
func (mv *movers) record(report nodeapi.MoverReport) {
	tr := mv.transfers
	mv.noteTroubles(report)
	tr.TakeMarks(report.Marks)
	for _, c := range report.Copies {
		tr.SetCopy(c.Run, c.URL, c.RunCopy)
	}
	for _, spent := range report.Spent {
		if mv.fills.Run(spent.Run) == nil {
			continue
		}
		record := tr.Change(spent.Run)
		if record.Empty.AddSet(spent.Empty); record.Uncounted {
			record.Freed.AddSet(spent.Freed)
		}
	}
}

// recordLosses stores the losses that a mover has found.
func (mv *movers) recordLosses(report nodeapi.MoverReport) {
	tr := mv.transfers
	for _, lost := range report.Lost {
		tr.SetCopy(lost.Run, lost.URL, tr.Of(lost.Run).Copies[lost.URL].Losing(lost.Blocks))
	}
	for _, url := range slices.Sorted(maps.Keys(report.Losses)) {
		if tr.Current.Losses[url] != "" {
			continue
		}
		losses := map[string]string{url: report.Losses[url]}
		maps.Copy(losses, tr.Current.Losses)
		tr.Current.Losses, mv.Dirty[catalog.MoversKey] = losses, &tr.Current
		mv.history.Record(report.Node, "transfer loss", report.Losses[url])
	}
}

func (mv *movers) orders() nodeapi.MoverOrders {
	tr := mv.transfers
	orders := nodeapi.MoverOrders{Turn: tr.Current.Turn, Ledger: mv.Head.ID, Now: mv.Now.UTC(), MayFree: tr.Policy.Frees() && tr.CheckMoverFrees(tr.Current.Turn) == nil}
	tr.DescribeDestinations(&orders)
	toCopy, toFree := mv.runsToCopy(), 0
	unfinished := func(r *timeline.Run) bool {
		needsFreeing := len(tr.Freeable(r)) > 0
		if needsFreeing {
			toFree++
		}
		return toCopy[r] || needsFreeing && toFree <= maxRunsForMover
	}
	for _, info := range mv.queries.runsWhere(unfinished) {
		orders.Runs = append(orders.Runs, nodeapi.RunWork{Run: info, Copies: tr.Of(info.Number).Copies, Freeable: tr.Freeable(mv.fills.Run(info.Number))})
	}
	return orders
}

// mayNeedCopying is a cheap test that passes over the runs which are finished at every destination. Those are most runs.
func (mv *movers) mayNeedCopying(r *timeline.Run) bool {
	tr := mv.transfers
	sketch, copies := model.RunInfo{Drained: r.Drained(), Revisions: r.Revisions, Complete: r.Complete, Flags: r.CheckedFlags()}, tr.Of(r.Number).Copies
	lacks := func(d site.Destination) bool { return !copies[d.URL].Done(sketch) }
	return tr.Covers(r) && !tr.InDoubt(r) && slices.ContainsFunc(tr.Policy.To, lacks) && !mv.queries.info(r).Transferred
}

// TrustDestinations records an operator's word that the destinations which have lost files are sound again, and that
// the storage which the mover now finds at the replaced URLs is the right one. It returns the URLs of both kinds.
func (mv *movers) TrustDestinations(who string, now time.Time, replaced ...string) ([]string, error) {
	mv.Now = now
	if err := mv.answers.BeginChange(); err != nil {
		return nil, err
	}
	for _, url := range replaced {
		if !slices.ContainsFunc(mv.transfers.Policy.To, func(d site.Destination) bool { return d.URL == url }) {
			return nil, rpc.ErrNotFound.With("%s is no destination of the site's; `kestrel transfer status` lists them", url)
		}
	}
	current := &mv.transfers.Current
	urls := slices.AppendSeq([]string{}, maps.Keys(current.Losses))
	if holder := mv.heard[current.Mover]; mv.fit(holder) && holder.Turn == current.Turn && len(holder.Strange) > 0 {
		for _, url := range holder.Strange {
			if !slices.Contains(replaced, url) {
				return nil, rpc.ErrConflict.With("%s", strangeStorage(holder.Node, url))
			}
		}
		urls = append(urls, holder.Strange...)
		mv.transfers.AcceptStorage(holder.Strange)
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	for _, url := range urls {
		current.Losses, mv.Dirty[catalog.MoversKey] = nil, current
		mv.history.Record(who, "transfer trust", url)
	}
	return urls, nil
}

func strangeStorage(mover, url string) string {
	return fmt.Sprintf("%s finds other storage at %s than the site has been copying to, and writes nothing there. "+
		"If the mount is missing on its machine, mount it. Only if you have replaced the storage, give `kestrel transfer trust %[2]s`", mover, url)
}

// FinishUpgrade is as in bulletin.Versions. At the fourth site version, it also has the movers guard the manifests that
// have flags, as manifest.Manifest.Guard explains, and stores that a stop has returned.
func (l *Ledger) FinishUpgrade(who string, request userapi.FinishUpgrade, now time.Time) (siteversion.Version, error) {
	before := l.SiteVersion()
	version, err := l.versions.FinishUpgrade(who, request, now)
	if before < siteversion.Fourth && l.SiteVersion() >= siteversion.Fourth {
		l.transfers.RewriteFlaggedManifests()
		l.runControl.StoreStandstills()
	}
	return version, err
}
