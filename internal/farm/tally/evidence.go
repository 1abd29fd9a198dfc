package tally

import (
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// mostRecords bounds the evidence that waits for control, to about half an hour's. The oldest is dropped first.
	mostRecords = 8192
	// recordsPerBeat bounds a heartbeat.
	recordsPerBeat = 64
	// keptAfterDelivery is how long a record is kept for a next leader, in case this one dies before it has used it.
	keptAfterDelivery = 20 * time.Second
)

// evidence keeps a node's samples, by their place in the beam, until control has had them.
type evidence struct {
	mu sync.Mutex
	// open is the record that is being added to, if it has Samples. Its counts are in the two maps until it is closed.
	open              nodeapi.BoardSamples
	unchanged, unseen map[int]int64

	records []record
	first   uint64 // the number of records[0]
	// The last heartbeat had the records with the numbers from sentFrom up to sentTo.
	sentFrom, sentTo uint64
	orders           uint64 // the version of the orders at that time
}

type record struct {
	nodeapi.BoardSamples
	delivered time.Time
}

// add takes one sample, which at places in the beam.
func (e *evidence) add(at nodeapi.BoardSamples, unchanged, unseen map[int]int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if o := &e.open; o.Samples == 0 || o.Fill != at.Fill || o.Block != at.Block || o.Step != at.Step || o.Masked != at.Masked {
		e.close()
		e.open, e.unchanged, e.unseen = at, map[int]int64{}, map[int]int64{}
	}
	e.open.Samples++
	e.open.Since, e.open.SinceStep = min(e.open.Since, at.Since), min(e.open.SinceStep, at.SinceStep)
	for board := range unchanged {
		e.unchanged[board]++
	}
	for board := range unseen {
		if !at.Masked.Has(board) {
			e.unseen[board]++
		}
	}
}

func (e *evidence) close() {
	if e.open.Samples == 0 {
		return
	}
	e.open.Unchanged, e.open.Unseen = tallyOf(e.unchanged), tallyOf(e.unseen)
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

// amend adds to a heartbeat the records that control's leader may lack.
func (e *evidence) amend(beat *nodeapi.Heartbeat, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.close()
	next := max(e.sentTo, e.first)
	switch from := max(e.sentFrom, e.first); {
	case beat.Seen != e.orders: // each new leader gives new orders
		next, e.orders = e.first, beat.Seen
	case beat.AfterFailure:
		next = from
	default:
		for i := range e.records[:next-e.first] {
			if r := &e.records[i]; r.delivered.IsZero() {
				r.delivered = now
			}
		}
		for e.first < next && now.Sub(e.records[0].delivered) > keptAfterDelivery {
			e.records, e.first = e.records[1:], e.first+1
		}
	}
	waiting := e.records[next-e.first:]
	beat.Samples = nodeapi.SampleReport{First: next, More: len(waiting) > recordsPerBeat}
	for _, r := range waiting[:min(len(waiting), recordsPerBeat)] {
		beat.Samples.Records = append(beat.Samples.Records, r.BoardSamples)
	}
	e.sentFrom, e.sentTo = next, next+uint64(len(beat.Samples.Records))
}
