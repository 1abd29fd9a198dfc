package histograms

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestTheOldestRunsAreDeletedButNotAReference(t *testing.T) {
	atEachSiteVersion(t, "pt: {of: toy_particles, x: pt, bins: [1, 0, 1], reference: 2}", func(r *rig) {
		for run := ids.Run(1); run <= 60; run++ {
			r.add(r.report(run, 1))
			r.commit()
			r.keptBytes = 40*r.sizes[run] + r.sizes[run]/2
		}
		if len(r.runs) > mostLoaded {
			r.t.Errorf("%d runs are in memory", len(r.runs))
		}
		r.newLeader()
		kept, records := r.find(userapi.HistogramQuery{}).Kept, 2+40*int(r.site-2) // at version 4 each run has a page too
		if len(kept) != 40 || kept[0] != 2 || kept[1] != 22 || len(r.records) != records {
			r.t.Errorf("runs %v are kept, in %d records", kept, len(r.records))
		}
	})
}

func TestAReferenceIsKeptWhileItsHistogramHasNoCounts(t *testing.T) {
	r := newRig(t, oneBin+", rare: {of: toy_sum, x: sum, bins: [1, 0, 1], line: hard, reference: 1}")
	r.add(r.report(1, 1))
	r.commit()
	room := 5 * r.sizes[1]
	for run := ids.Run(2); run < 40; run++ {
		if r.newLeader(); run == 20 {
			r.putMenu(otherLines(0), oneBin) // as for some days of cosmics
		}
		report := r.report(run, 1)
		r.keptBytes, report.Parts[0].Counts = room, histogram.Append(nil, r.specs(r.version)[0].ID(), 1, 1, nil)
		r.add(report)
		r.commit()
	}
	if kept := r.find(userapi.HistogramQuery{}).Kept; kept[0] != 1 || kept[1] < 30 {
		t.Errorf("runs %v are kept", kept)
	}
}

func TestAChainOfReferencesCannotFillTheRoom(t *testing.T) {
	r := newRig(t, oneBin)
	r.keptBytes = 10_000
	for run := ids.Run(2); run < 100; run++ {
		r.put(fmt.Sprintf("pt: {of: toy_particles, x: pt, bins: [1, 0, 1], reference: %d}", run-1))
		r.add(r.report(run, 1))
		r.commit()
	}
	if kept := r.find(userapi.HistogramQuery{}).Kept; len(kept) > 50 || !slices.Contains(kept, 98) {
		t.Errorf("runs %v are kept", kept)
	}
}

func largeMap(high int) string {
	return fmt.Sprintf("map: {of: toy_sum, x: sum, bins: [700, 0, %d], y: highest, y_bins: [700, 0, 1]}", high)
}

func TestEveryFormOfALargeHistogramIsKeptAndFewAreInMemory(t *testing.T) {
	const forms = 20
	r := newRig(t, largeMap(1))
	first := r.version
	for form := range forms {
		if r.block++; form > 0 {
			r.putMenu(otherLines(form), largeMap(1+form))
		}
		r.add(r.report(1, uint64(1+form)))
	}
	r.commit()
	r.version, r.block = first, r.block+1
	r.add(r.report(1, 100))
	r.commit()
	numbers := 0
	for _, p := range r.runs[1].pages {
		numbers += p.numbers
	}
	if numbers > loadedNumbers+histogram.MaxCells {
		t.Errorf("%d cells are in memory", numbers)
	}
	r.newLeader()
	for name, events := range map[string]uint64{"map": 101, "map~1": forms, "map~19": 2} {
		if found := r.find(userapi.HistogramQuery{Names: []string{name}}).Histograms; len(found) != 1 || found[0].Events != events || found[0].Cells[1] != events {
			t.Errorf("%s lacks its %d events", name, events)
		}
	}
	if _, err := r.Find(userapi.HistogramQuery{}, r.now); !errors.Is(err, rpc.ErrInvalid) {
		t.Errorf("a query for all the forms gives %v", err)
	}
}

func TestARunThatOutgrowsItsRoomKeepsTheFormThatIsFilled(t *testing.T) {
	r := newRig(t, largeMap(1))
	r.keptBytes = 4000
	for form := range 20 {
		r.put(largeMap(1 + form))
		r.add(r.report(1, uint64(1+form)))
	}
	r.commit()
	r.newLeader()
	found := r.find(userapi.HistogramQuery{Limit: 1})
	if found.Histograms[0].Events != 20 || found.Matching < 5 || found.Matching > 12 || len(r.records) != 2+found.Matching {
		t.Errorf("%d forms are kept in %d records, and the newest has %d events", found.Matching, len(r.records), found.Histograms[0].Events)
	}
}

func TestASaveWritesNeitherEarlierFormsNorEachCopyOfSharedEdges(t *testing.T) {
	r := newRig(t, oneBin)
	var first int
	for edit := range 4 {
		var edges, histograms []string
		for i := range 480 {
			edges = append(edges, fmt.Sprint(100+edit+i, "e17"))
		}
		for i := range 300 {
			histograms = append(histograms, fmt.Sprintf("h%d: {of: toy_sum, x: sum, edges: *edges}", i))
		}
		histograms[0] = strings.Replace(histograms[0], "*edges", "&edges ["+strings.Join(edges, ", ")+"]", 1)
		r.put(strings.Join(histograms, ", "))
		for range 2 {
			r.add(r.report(1, 1))
			r.commit()
		}
		if edit == 0 {
			first = r.written
		}
	}
	if first > 50_000 || r.written > 3*first {
		t.Errorf("a save has %d bytes at first, and %d after three edits", first, r.written)
	}
}

func TestABacklogOfManyRunsTakesMemoryByItsCountsAndNotItsBins(t *testing.T) {
	const runs, room = 100, 100 << 20 // each run has 4 MB of cells
	atEachSiteVersion(t, strings.Replace(largeMap(1), "}", ", alarm: 5}", 1), func(r *rig) {
		before := heapBytes()
		check := func(when string) {
			if grown := heapBytes() - before; grown > room {
				r.t.Fatalf("%s, the heap has grown by %d MiB", when, grown>>20)
			}
		}
		for run := ids.Run(1); run <= runs; run++ {
			r.add(r.report(run, uint64(run)))
		}
		check("with the counts added")
		r.commit()
		check("with the counts saved")
		next := ids.Run(1)
		for batch := range r.TakeGrowth() {
			check("with the alarms' counts taken")
			for _, g := range batch {
				if g.Run != next || g.Cells[1] != uint64(next) {
					r.t.Fatalf("the alarms get %d counts of run %d, in place of run %d", g.Cells[1], g.Run, next)
				}
				next++
			}
		}
		if r.newLeader(); next != runs+1 || r.find(userapi.HistogramQuery{Run: 7}).Histograms[0].Cells[1] != 7 {
			r.t.Errorf("counts are missing, and the alarms have had those of %d runs", next-1)
		}
	})
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
