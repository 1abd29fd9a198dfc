package audit

// This file has the rules for summaries. Whether a summary's values are right is settled by judging its event again.

import (
	"bytes"
	"context"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/menu"
)

func hasSummary(v *parcel.Verdict) bool { return !v.Summaries.Empty() }

// checkRouting makes sure that events go to the streams of the lines that fired, as summaries or whole.
func (b *shareAudit) checkRouting(v *parcel.Verdict) {
	summarised := v.Reason == parcel.Summarised
	switch {
	case v.Reason == parcel.Incomplete:
		b.checkQuarantined(v)
		return
	case !summarised && !hasSummary(v) && (!b.menu.KeepsSummaries() || v.Fired.Empty()):
		return
	case !summarised && v.Reason.Decision() != parcel.DecisionSaved:
		b.violate("events %v are rejected as %v, and yet have a summary or a line that fired", v.Range, v.Reason)
		return
	case summarised && (!v.Held || !hasSummary(v)):
		b.violate("events %v are summarised, but no summary of them is held", v.Range)
	case summarised && (!v.Streams.Empty() || !v.Failed.Empty()):
		b.violate("events %v are only summarised, though a stream or debug saves them whole", v.Range)
	}
	fired, inBlock := v.Fired.Intersect(b.menu.AllLines()), v.Clip(b.block.Range())
	for id := inBlock.First; id < inBlock.End; id++ {
		if whole, summaries := b.menu.Route(fired, b.block.Fill, id); summaries != v.Summaries {
			b.violate("event %d has a summary for streams %v, and its lines give one to %v", id, b.menu.StreamNames(v.Summaries), b.menu.StreamNames(summaries))
		} else if whole != v.Streams {
			b.violate("event %d is saved whole to streams %v, and its lines and the whole shares give %v", id, b.menu.StreamNames(v.Streams), b.menu.StreamNames(whole))
		}
	}
}

// checkQuarantined makes sure that an incomplete event is cut down to its summary only if a whole one would have been.
func (b *shareAudit) checkQuarantined(v *parcel.Verdict) {
	fired, inBlock := v.Fired.Intersect(b.menu.AllLines()), v.Clip(b.block.Range())
	for id := inBlock.First; id < inBlock.End && hasSummary(v); id++ {
		if whole, summaries := b.menu.Route(fired, b.block.Fill, id); !whole.Empty() || !v.Failed.Empty() && !v.OnlyKeptTablesFailed() || summaries != v.Summaries {
			b.violate("quarantine has only a summary of event %d, for streams %v, which is not what its lines keep", id, b.menu.StreamNames(v.Summaries))
		}
	}
}

// checkSummary reports whether a record has the summary that its verdict calls for, if any. e is its fragments.
func (b *blockAudit) checkSummary(store string, stored parcel.Stored, e *event.Event, v *parcel.Verdict, m *menu.Menu) bool {
	var s summary.Summary
	switch {
	case !hasSummary(v) && len(stored.Summary) == 0, m == nil: // without a menu, the ledger lacks the share
		return true
	case !hasSummary(v):
		b.violate("event %d on %s has a summary, which no stream keeps", e.ID, store)
	case len(stored.Summary) == 0:
		b.violate("event %d on %s lacks its summary", e.ID, store)
	case s.Decode(stored.Summary) != nil:
		b.violate("the summary of event %d on %s is malformed", e.ID, store)
	case !hasTables(&s, v, m):
		b.violate("the summary of event %d on %s does not have the tables that its streams keep", e.ID, store)
	case len(stored.Data) > 0 && s.BeamNs != e.BeamTime():
		b.violate("the summary of event %d on %s has another beam time than its fragments", e.ID, store)
	default:
		return true
	}
	return false
}

// hasTables reports whether a summary has its streams' tables. Only in debug or quarantine may one have failed, and only
// a disputed event may have more.
func hasTables(s *summary.Summary, v *parcel.Verdict, m *menu.Menu) bool {
	var has parcel.Set
	mayFail := v.Reason == parcel.Debug || v.Reason == parcel.Incomplete && v.OnlyKeptTablesFailed()
	for _, t := range s.Tables {
		if t.Number >= len(m.KeptTables) || t.Width != len(m.KeptTables[t.Number].Columns) || t.Failed && !mayFail {
			return false
		}
		has = has.Union(parcel.SetOf(t.Number))
	}
	want, _ := m.Kept(v.Summaries)
	return has == want || v.Disputed && want.Minus(has).Empty()
}

// checkKeptBoards reports whether a summarised event has the fragments of the boards that its streams keep, and no more.
func (b *blockAudit) checkKeptBoards(store string, e *event.Event, v *parcel.Verdict, setting parcel.Setting, m *menu.Menu) bool {
	if m == nil {
		return true
	}
	_, want := m.Kept(v.Summaries)
	want = want.Minus(setting.Masked).Minus(parcel.SetOf(v.Boards...))
	has := parcel.SetBelow(b.detector.Boards).Minus(parcel.SetOf(e.Missing()...))
	if has != want || e.Size() != len(e.Data) {
		b.violate("the summary of event %d on %s has boards %s in %d bytes, and its streams keep %s", e.ID, store, archive.BoardSetText(has), len(e.Data), archive.BoardSetText(want))
		return false
	}
	if b.Source != nil && !want.Empty() {
		if made, _ := event.Parse(b.regenerate(e.ID), e.Fill, e.ID, b.detector.Boards); !bytes.Equal(e.Data, parcel.AppendFragments(nil, &made, want)) {
			b.violate("the kept boards of event %d on %s differ from those that the beam made", e.ID, store)
			return false
		}
	}
	return true
}

// withSummaries gives the events that have a summary, each made again from the seed but with its stored summary. An
// event whose summary cannot be read is given without one, since checkCopies reports that.
func (b *shareAudit) withSummaries(ctx context.Context, stores []string, add func(parcel.Stored) error) (err error) {
	wanted := b.sheet.Select(hasSummary).Intersect(ids.Of(b.block.Range()))
	var given ids.Set
	if len(wanted) > 0 && len(stores) > 0 {
		_ = b.Reader.ScanSegment(ctx, b.eventsOn(stores...), slices.Clone(wanted), func(_ ids.Fill, e parcel.Stored) error {
			given.Add(ids.One(e.ID))
			v, _ := b.sheet.Find(e.ID)
			err = add(parcel.Stored{ID: e.ID, Data: b.asBuilt(e.ID, v.Boards), Summary: e.Summary})
			return err
		})
	}
	for _, r := range wanted.Minus(given) {
		for id := r.First; id < r.End && err == nil; id++ {
			v, _ := b.sheet.Find(id)
			err = add(parcel.Stored{ID: id, Data: b.asBuilt(id, v.Boards)})
		}
	}
	return err
}
