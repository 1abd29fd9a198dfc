package ledger

// This file puts lost fills from a returned mirror (foundruns.go) among the ledger's records. A fill's records refer only
// to each other, to its files, and to menus, releases and payloads by their hashes, so they fit into either history.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// withFills returns the ledger's records together with some fills of the ledger that was found in a store's mirror.
// last means that no other disk can have later commits of that ledger.
func (r *recovery) withFills(mirrored map[string][]byte, found *Ledger, taken []*timeline.Fill, store string, last bool) (map[string][]byte, error) {
	_, records, err := r.reopenOwn()
	if err != nil {
		return nil, err
	}
	shared := slices.DeleteFunc(slices.Clone(taken), r.fills.HasPlaceFor)
	taken = slices.DeleteFunc(slices.Clone(taken), func(f *timeline.Fill) bool { return slices.Contains(shared, f) })
	r.copyFills(records, mirrored, found, taken)
	merged, err := Open(r.config, records, r.Now)
	if err != nil {
		return nil, err
	} else if merged.contradiction != "" {
		return nil, errors.New(merged.contradiction)
	}
	merged.releases.TakeBack(found.releases.Records)
	noteOutcomesIn(merged.history, found, merged.transfers, taken)
	for _, f := range shared {
		merged.admit(found, f, r.toAdmit(found, f), r.resultsToAdmit(f))
	}
	holdDecided(merged.gates, found)
	var doubted []*timeline.Fill
	for _, f := range taken {
		merged.fills.EndWhereItWasLost(merged.fills.Get(f.Number))
		if !f.Drained() && (!last || f.Doubts(f.FirstOpen) || !f.AwaitingConsent(f.Unconsented.Span()).Empty()) {
			doubted = append(doubted, merged.fills.Get(f.Number))
		}
		for _, run := range f.Runs {
			detail := fmt.Sprintf("run %d is in the mirror that has returned on %s", run.Number, store)
			if order := merged.gates.Order; !run.Drained() && found.gates.Held(run.Number) {
				gating.SetHold(&order, run.Number, true, false)
				merged.gates.SaveOrder(order)
				detail += fmt.Sprintf("; it was on hold, and stays so until `kestrel stage2 resume --run %d`", run.Number)
			}
			merged.history.RecordFact("ledger", bulletin.RunFoundAction, timeline.Subject{Run: run.Number}, detail)
		}
	}
	if len(doubted) > 0 {
		merged.gates.HoldAfterLoss(doubted)
	}
	merged.recovery.goOnAfter(merged.commits.At, true, false, 0)
	puts, deletes := merged.Changes()
	Batch{puts, deletes}.Apply(records)
	return records, nil
}

// copyFills puts some fills of a ledger that was found, with their files, menus and payloads, in place of the lost runs in records.
func (r *recovery) copyFills(records, mirrored map[string][]byte, found *Ledger, taken []*timeline.Fill) {
	wanted := map[string]bool{bulletin.SetPrefix: true, catalog.PayloadPrefix: true} // keys, and the prefixes of keys up to their last slash
	for _, f := range taken {
		for _, own := range r.fills.List {
			if f.Spans(own.Number.FirstRun()) {
				delete(records, persist.NumberedKey(persist.FillPrefix, uint64(own.Number)))
				delete(records, persist.NumberedKey(persist.RunPrefix, uint64(own.Number)))
			}
		}
		wanted[persist.NumberedKey(persist.FillPrefix, uint64(f.Number))] = true
		for _, prefix := range []string{persist.ClaimedPrefix, persist.ReachPrefix, persist.BlockPrefix, timeline.RangesPrefix, persist.VolumePrefix} {
			wanted[persist.NumberedKey(prefix, uint64(f.Number))+"/"] = true
		}
		for _, run := range f.Runs {
			wanted[persist.NumberedKey(persist.RunPrefix, uint64(run.Number))], wanted[persist.NumberedKey(catalog.TransferPrefix, uint64(run.Number))] = true, true
			ranges := gating.RangesOfRun(run.Number)
			maps.DeleteFunc(records, func(key string, _ []byte) bool { return strings.HasPrefix(key, ranges) })
			for name := range found.payloads.Table {
				wanted[ranges+name+"/"] = true
			}
		}
	}
	for _, st := range found.members.Stores { // the records may name stores that joined in the lost time
		known := slices.ContainsFunc(r.members.Stores, func(own *tracker.Store) bool {
			return own.Node.Index == st.Node.Index || st.Disk != "" && own.Disk == st.Disk
		})
		wanted[persist.MemberPrefix+st.Node.Name()] = !known
	}
	for key, value := range mirrored {
		if wanted[key] || wanted[key[:strings.LastIndexByte(key, '/')+1]] {
			records[key] = value
		}
	}
	copySegments(records, mirrored, found, func(k persist.BlockKey) bool {
		return !wanted[persist.NumberedKey(persist.FillPrefix, uint64(k.Fill()))]
	})
	maps.Copy(records, r.orders.Menus.RecordsFor(found.menus))
}

// copySegments copies the records of the segments and pages that have no block elsewhere. A page that has some is copied
// without those blocks, which voids its entries for them (dropForeign).
func copySegments(records, mirrored map[string][]byte, found *Ledger, elsewhere func(persist.BlockKey) bool) {
	for id, s := range found.segments.ByID {
		own := s.Record
		own.Blocks = slices.DeleteFunc(slices.Clone(s.Blocks), elsewhere)
		if len(own.Blocks) == 0 || len(own.Blocks) < len(s.Blocks) && id.Kind != segment.Page {
			continue
		}
		records[persist.SegmentKey(id)] = persist.Seal(persist.SegmentKey(id), s.AppendAs(nil, &own))
		if key := persist.NumberedKey(catalog.PagePrefix, id.Name); id.Kind == segment.Page {
			records[key] = mirrored[key]
		}
		if !found.deletions.ForGood[id] {
			delete(records, persist.LostPrefix+id.String())
		}
	}
}
