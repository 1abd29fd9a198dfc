package tally

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// mostRecords bounds the evidence that waits for control, to about half an hour's. The oldest is dropped first.
	mostRecords = 8192
	// recordsPerBeat bounds a heartbeat.
	recordsPerBeat = 64
	// leastKept is how long a record is kept even if control has read it, since a recovery can take the last commits back.
	leastKept = 20 * time.Second
	// askEvery is how often a node that has older records asks which it can drop.
	askEvery = 10 * time.Second
)

// evidence keeps a node's samples, by their place in the beam, until control has committed what they show.
type evidence struct {
	mu sync.Mutex
	// open is the record that is being added to, if it has Samples. Its counts are in the maps until it is closed.
	open                     nodeapi.BoardSamples
	unchanged, unseen, quiet map[int]int64
	searched, found          map[int]int64

	records []record
	first   uint64 // the number of records[0]
	next    uint64 // the number of the first record that has yet to be sent
	asked   time.Time
}

type record struct {
	nodeapi.BoardSamples
	sent time.Time // for the first time
}

// sample is one sampled event. It lists the boards that are to count as Unchanged, Unseen and Absent, and those that may be Quiet.
type sample struct {
	nodeapi.BoardSamples
	unchanged, unseen, absent, quiet []int
	// searched and found are the results of searchResting.
	searched []int64
	found    []int
}

// add takes one sample. One that has digests gets a record of its own.
func (e *evidence) add(s sample) {
	e.mu.Lock()
	defer e.mu.Unlock()
	o := &e.open
	if o.Samples == 0 || o.Fill != s.Fill || o.Block != s.Block || o.Step != s.Step || o.Masked != s.Masked || o.Digests != nil || s.Digests != nil {
		e.close()
		e.open, e.unchanged, e.unseen, e.quiet = s.BoardSamples, map[int]int64{}, map[int]int64{}, map[int]int64{}
		e.searched, e.found = map[int]int64{}, map[int]int64{}
	}
	o.Samples++
	o.Since, o.SinceStep = min(o.Since, s.Since), min(o.SinceStep, s.SinceStep)
	o.IDs, o.Absent = ids.Of(o.IDs, s.IDs).Span(), o.Absent.Union(parcel.SetOf(s.absent...))
	for _, board := range s.unchanged {
		e.unchanged[board]++
	}
	for _, board := range s.unseen {
		if !s.Masked.Has(board) {
			e.unseen[board]++
		}
	}
	for _, board := range s.quiet {
		e.quiet[board]++
	}
	for board, n := range s.searched {
		if n > 0 {
			e.searched[board] += n
		}
	}
	for _, board := range s.found {
		e.found[board]++
	}
}

func (e *evidence) close() {
	if e.open.Samples == 0 {
		return
	}
	maps.DeleteFunc(e.quiet, func(board int, _ int64) bool { return e.unchanged[board]+e.unseen[board] < e.open.Samples })
	e.open.Unchanged, e.open.Unseen, e.open.Quiet = tallyOf(e.unchanged), tallyOf(e.unseen), parcel.SetOf(slices.Collect(maps.Keys(e.quiet))...)
	e.open.Searched, e.open.Found = tallyOf(e.searched), tallyOf(e.found)
	e.records, e.open = append(e.records, record{BoardSamples: e.open}), nodeapi.BoardSamples{}
	if len(e.records) > mostRecords {
		e.records, e.first = e.records[1:], e.first+1
	}
}

func tallyOf(counts map[int]int64) (t telemetry.Tally) {
	for _, board := range slices.Sorted(maps.Keys(counts)) {
		t = append(t, int64(board), counts[board])
	}
	return t
}

// amend adds the next records to a heartbeat. If that is lost, or the leader changes, a receipt asks for them again.
func (e *evidence) amend(beat *nodeapi.Heartbeat, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.close()
	e.next = max(e.next, e.first)
	waiting := e.records[e.next-e.first:]
	beat.Samples = nodeapi.SampleReport{Oldest: e.first, First: e.next, More: len(waiting) > recordsPerBeat}
	for i := range min(len(waiting), recordsPerBeat) {
		waiting[i].sent = cmp.Or(waiting[i].sent, now)
		beat.Samples.Records = append(beat.Samples.Records, waiting[i].BoardSamples)
		e.next++
	}
	if e.oldestIsDue(now) && now.Sub(e.asked) >= askEvery {
		beat.Samples.Asks, e.asked = true, now
	}
}

func (e *evidence) oldestIsDue(now time.Time) bool {
	return e.first < e.next && now.Sub(e.records[0].sent) > leastKept
}

// takeReceipt drops the old records that no leader will need, and goes back to the first of the others that this one lacks.
func (e *evidence) takeReceipt(receipt model.SampleReceipt, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.oldestIsDue(now) && !receipt.Needs(e.records[0].Fill, e.records[0].Block) {
		e.records, e.first = e.records[1:], e.first+1
	}
	e.next = min(e.next, receipt.Next)
}
