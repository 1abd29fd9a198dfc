package ledger

// This file puts lost fills from a returned mirror (foundruns.go) among the ledger's records. A fill's records refer only
// to each other, to its files, and to menus, releases and payloads by their hashes, so they fit into either history.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// withFills returns the ledger's records together with some fills of the ledger that was found in a store's mirror.
// last means that no other disk can have later commits of that ledger.
func (r *recovery) withFills(mirrored map[string][]byte, found *Ledger, taken []*fill, store string, last bool) (map[string][]byte, error) {
	_, records, err := r.reopenOwn()
	if err != nil {
		return nil, err
	}
	shared := slices.DeleteFunc(slices.Clone(taken), r.fills.hasPlaceFor)
	taken = slices.DeleteFunc(slices.Clone(taken), func(f *fill) bool { return slices.Contains(shared, f) })
	r.copyFills(records, mirrored, found, taken)
	merged, err := Open(r.config, records, r.now)
	if err != nil {
		return nil, err
	} else if merged.contradiction != "" {
		return nil, errors.New(merged.contradiction)
	}
	merged.releases.takeBack(found.releases.records)
	merged.history.noteOutcomesIn(found, merged.transfers, taken)
	for _, f := range shared {
		merged.admit(found, f, r.toAdmit(found, f), r.resultsToAdmit(f))
	}
	merged.gates.holdDecided(found)
	var doubted []*fill
	for _, f := range taken {
		merged.fills.endWhereItWasLost(merged.fills.get(f.Number))
		if !f.drained() && (!last || f.doubts(f.firstOpen) || !f.awaitingConsent(f.unconsented.Span()).Empty()) {
			doubted = append(doubted, merged.fills.get(f.Number))
		}
		for _, run := range f.runs {
			detail := fmt.Sprintf("run %d is in the mirror that has returned on %s", run.Number, store)
			if order := merged.gates.order; !run.drained() && found.gates.held(run.Number) {
				setHold(&order, run.Number, true, false)
				merged.gates.saveOrder(order)
				detail += fmt.Sprintf("; it was on hold, and stays so until `kestrel stage2 resume --run %d`", run.Number)
			}
			merged.history.recordFact("ledger", runFoundAction, subject{Run: run.Number}, detail)
		}
	}
	if len(doubted) > 0 {
		merged.gates.holdAfterLoss(doubted)
	}
	merged.recovery.goOnAfter(merged.commits.At, true, false, 0)
	puts, deletes := merged.Changes()
	Batch{puts, deletes}.Apply(records)
	return records, nil
}

// wasTakenBack reports whether a fill was lost, and has returned.
func (hi *history) wasTakenBack(number ids.Fill) bool {
	return slices.ContainsFunc(hi.facts, func(f fact) bool { return f.action == runFoundAction && f.Run == number.FirstRun() })
}

// endWhereItWasLost ends a fill that was lost under beam. The readouts have left it, so the stores show how far it went.
func (fs *fills) endWhereItWasLost(f *fill) {
	if !f.Ended {
		f.Stop, f.Ended = true, true
		f.reopenEnd()
		fs.save(f)
	}
}

// spans reports whether a number is that of one of the fill's runs, or one that they have passed over.
func (f *fill) spans(number ids.Run) bool {
	return slices.ContainsFunc(f.runs, func(r *run) bool { return r.Number-r.Unused <= number && number <= r.Number })
}

// hasPlaceFor reports whether another ledger's fill is one that this ledger has lost.
func (fs *fills) hasPlaceFor(other *fill) bool {
	return other.runs[0].Number-other.runs[0].Unused <= fs.nextNumber() && !slices.ContainsFunc(fs.runs, func(r *run) bool {
		// A lost fill with another start is yet another that a readout has taken under that number.
		return other.spans(r.Number) && (!r.fill.lost() || !r.fill.Start.IsZero() && !r.fill.Start.Equal(other.Start))
	})
}

// copyFills puts some fills of a ledger that was found, with their files, menus and payloads, in place of the lost runs in records.
func (r *recovery) copyFills(records, mirrored map[string][]byte, found *Ledger, taken []*fill) {
	wanted := map[string]bool{setPrefix: true, payloadPrefix: true} // keys, and the prefixes of keys up to their last slash
	for _, f := range taken {
		for _, own := range r.fills.list {
			if f.spans(own.Number.FirstRun()) {
				delete(records, numberedKey(fillPrefix, uint64(own.Number)))
				delete(records, numberedKey(runPrefix, uint64(own.Number)))
			}
		}
		wanted[numberedKey(fillPrefix, uint64(f.Number))] = true
		for _, prefix := range []string{claimedPrefix, reachPrefix, blockPrefix, rangesPrefix, volumePrefix} {
			wanted[numberedKey(prefix, uint64(f.Number))+"/"] = true
		}
		for _, run := range f.runs {
			wanted[numberedKey(runPrefix, uint64(run.Number))], wanted[numberedKey(transferPrefix, uint64(run.Number))] = true, true
			ranges := rangesOfRun(run.Number)
			maps.DeleteFunc(records, func(key string, _ []byte) bool { return strings.HasPrefix(key, ranges) })
			for name := range found.payloads.table {
				wanted[ranges+name+"/"] = true
			}
		}
	}
	for _, st := range found.members.stores { // the records may name stores that joined in the lost time
		known := slices.ContainsFunc(r.members.stores, func(own *store) bool { return own.Node.Index == st.Node.Index || st.Disk != "" && own.Disk == st.Disk })
		wanted[memberPrefix+st.Node.Name()] = !known
	}
	for key, value := range mirrored {
		if wanted[key] || wanted[key[:strings.LastIndexByte(key, '/')+1]] {
			records[key] = value
		}
	}
	copySegments(records, mirrored, found, func(k blockKey) bool { return !wanted[numberedKey(fillPrefix, uint64(k.fill()))] })
	maps.Copy(records, r.orders.menus.recordsFor(found.menus))
}

// copySegments copies the records of the segments and pages that have no block elsewhere. A page that has some is copied
// without those blocks, which voids its entries for them (dropForeign).
func copySegments(records, mirrored map[string][]byte, found *Ledger, elsewhere func(blockKey) bool) {
	for id, s := range found.segments.byID {
		own := s.segRecord
		own.Blocks = slices.DeleteFunc(slices.Clone(s.Blocks), elsewhere)
		if len(own.Blocks) == 0 || len(own.Blocks) < len(s.Blocks) && id.Kind != segment.Page {
			continue
		}
		records[segmentKey(id)] = seal(segmentKey(id), s.appendAs(nil, &own))
		if key := numberedKey(pagePrefix, id.Name); id.Kind == segment.Page {
			records[key] = mirrored[key]
		}
		if !found.deletions.forGood[id] {
			delete(records, lostPrefix+id.String())
		}
	}
}

// dropForeign takes the segments of other fills out of a page that was taken back. The ledger has its own records of those.
func (pg *pages) dropForeign(p *page, content *pageContent) (dropped bool) {
	for _, paged := range content.segments {
		if !slices.ContainsFunc(paged.Blocks, func(k blockKey) bool { return p.blocks[k.fill()] == nil }) {
			continue
		}
		pg.countSegments(p, -1)
		p.Segments, p.TakenOut, dropped = p.Segments-1, append(p.TakenOut, paged.id.Name), true
		pg.countSegments(p, 1)
	}
	slices.Sort(p.TakenOut)
	return dropped
}

// takeBack adds the releases that only a lost history had. They go first, so that no name changes its meaning.
func (rs *releases) takeBack(others []model.Release) {
	lost := slices.DeleteFunc(slices.Clone(others), func(other model.Release) bool {
		return slices.ContainsFunc(rs.records, func(own model.Release) bool { return own.Hash == other.Hash })
	})
	rs.records = append(lost, rs.records...)
	for i, release := range rs.records {
		rs.dirty[numberedKey(releasePrefix, uint64(i))] = release
	}
}

// recordsFor returns the records that would add those menus of another ledger which are not stored.
func (me *menus) recordsFor(other *menus) map[string][]byte {
	records := map[string][]byte{}
	for at, menu := range other.list {
		if key := numberedKey(menuPrefix, uint64(len(me.list)+len(records))); me.get(menu.Version).Version == "" {
			records[key] = seal(key, mustJSON(other.record(at)))
		}
	}
	return records
}
