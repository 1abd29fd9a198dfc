package ledger

// The time at which a block closed is filed on the stores with the block, so the ledger cannot cheaply look up how long
// the oldest block has waited to be copied. Instead the leader notes how many blocks each run had closed at what time.
// A destination that has N blocks of a run has been behind since the run had more than N.

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// closing says that a run's closed blocks up to this count closed at about this time.
type closing struct {
	count uint64
	at    time.Time
}

// noteClosings returns a run's closings, brought up to date. Those that follow each other within a hundredth of the
// time that the list spans are merged, which keeps the list short through a long outage.
func noteClosings(list []closing, count uint64, at time.Time) []closing {
	last := len(list) - 1
	switch {
	case last >= 0 && count <= list[last].count:
	case last >= 0 && at.Sub(list[last].at) < at.Sub(list[0].at)/100:
		list[last].count = count
	default:
		list = append(list, closing{count, at})
	}
	return list
}

// turnTrouble is an error that a destination gave in some turn.
type turnTrouble struct {
	turn uint64
	text string
}

// noteTroubles keeps a destination's trouble through a change of turn, until a mover makes progress there. A new holder
// needs some time to meet the same error. Call it before the report's copies are recorded.
func (mv *movers) noteTroubles(report nodeapi.MoverReport) {
	troubles := map[string]turnTrouble{}
	for url, trouble := range mv.troubles {
		progress := func(c nodeapi.CopyReport) bool {
			return c.URL == url && (c.Unlisted > 0 || !c.Equal(mv.transfers.Of(c.Run).Copies[url]))
		}
		if trouble.turn != report.Turn && !slices.ContainsFunc(report.Copies, progress) {
			troubles[url] = trouble
		}
	}
	for url, text := range report.Troubles {
		troubles[url] = turnTrouble{report.Turn, text}
	}
	mv.troubles = troubles
}

// TransferStatus says how the site's own transfers are getting on. It is nil if the site has no transfer policy. Call it
// every second or so, since it also notes when blocks close.
func (mv *movers) TransferStatus(now time.Time) *model.TransferStatus {
	tr := mv.transfers
	if len(tr.Policy.To) == 0 {
		return nil
	}
	mv.Now = now
	status := &model.TransferStatus{AlarmAfterS: tr.Policy.AlarmAfter.Seconds()}
	for name, word := range mv.heard {
		if mv.answering(word) && word.Policy != nodeapi.SumOfPolicy(tr.Policy) {
			status.Outdated = append(status.Outdated, name)
		}
	}
	slices.Sort(status.Outdated)
	var holder moverWord
	if word := mv.heard[tr.Current.Mover]; mv.fit(word) {
		holder = word
	}
	status.Mover, status.FreeingTrouble = holder.Node, cmp.Or(tr.Doubt(), holder.FreeingTrouble)
	if lost := tr.LostAfterFreeing(); lost != "" {
		status.FreeingTrouble = lost + ". Nothing more is freed until that file has been read back"
	}
	for _, d := range tr.Policy.To {
		loss := tr.Current.Losses[d.URL]
		if slices.Contains(holder.Strange, d.URL) {
			loss = strangeStorage(holder.Node, d.URL)
		}
		known := model.DestinationStatus{URL: d.URL, Stream: d.Stream, Trouble: holder.Troubles[d.URL], Loss: loss, Mark: tr.MarkOf(d.URL)}
		if age, checked := holder.FullCheckAgeS[d.URL]; checked {
			known.FullCheckAgeS = &age
		}
		status.Destinations = append(status.Destinations, known)
	}
	closings := map[ids.Run][]closing{}
	for _, r := range mv.fills.Runs {
		status.FreeableBlocks += tr.Freeable(r).Len()
		if mv.mayNeedCopying(r) {
			closings[r.Number] = mv.addLag(status, r, holder.Copies)
		}
	}
	for i, d := range status.Destinations {
		if d.Trouble == "" && (d.WaitingBlocks > 0 || d.WaitingRuns > 0) {
			status.Destinations[i].Trouble = mv.troubles[d.URL].text
		}
	}
	mv.closings = closings
	return status
}

// addLag adds what each destination lacks of a run to the status. It returns the run's closings that are still needed.
func (mv *movers) addLag(status *model.TransferStatus, r *timeline.Run, reported []nodeapi.CopyReport) []closing {
	info := mv.queries.info(r)
	closed := info.Complete + info.Damaged
	list := noteClosings(mv.closings[r.Number], closed, info.LastClosed)
	firstNeeded := len(list) - 1
	for i := range status.Destinations {
		d := &status.Destinations[i]
		record := mv.transfers.Of(r.Number).Copies[d.URL]
		copied := record.Current(r.Revisions).Len()
		if at := slices.IndexFunc(reported, func(c nodeapi.CopyReport) bool { return c.Run == r.Number && c.URL == d.URL }); at >= 0 {
			copied += reported[at].Unlisted
		}
		if info.Drained && !record.Done(info) {
			if d.WaitingRuns++; closed > 0 {
				// An old run that has just been flagged has waited only since then.
				d.BehindS = max(d.BehindS, min(mv.Now.Sub(info.LastClosed), mv.Now.Sub(info.Flags.Amended)).Seconds())
			}
		} else if record.LacksFlags(info) {
			d.WaitingRuns++
		}
		if copied < closed {
			oldest := slices.IndexFunc(list, func(c closing) bool { return c.count > copied })
			d.WaitingBlocks += closed - copied
			d.BehindS, firstNeeded = max(d.BehindS, mv.Now.Sub(list[oldest].at).Seconds()), min(firstNeeded, oldest)
		}
	}
	return list[firstNeeded:]
}
