package ledger

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
)

// Batch is one atomic change of the stored records.
type Batch struct {
	Puts    map[string][]byte
	Deletes []string
}

// Apply makes the change to records in memory.
func (b Batch) Apply(records map[string][]byte) {
	maps.Copy(records, b.Puts)
	for _, key := range b.Deletes {
		delete(records, key)
	}
}

// batchBytes keeps a batch well within what the quorum takes at once.
const batchBytes = 4 << 20

// batches cuts a set of changes, in which a nil value deletes its key, into batches. The keys are sorted, which is the
// order that etcd stores fastest.
func batches(changes map[string][]byte) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		batch, size := Batch{Puts: map[string][]byte{}}, 0
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			if changes[key] == nil {
				batch.Deletes = append(batch.Deletes, key)
			} else {
				batch.Puts[key] = changes[key]
			}
			if size += len(key) + len(changes[key]); size >= batchBytes {
				if !yield(batch) {
					return
				}
				batch, size = Batch{Puts: map[string][]byte{}}, 0
			}
		}
		if size > 0 {
			yield(batch)
		}
	}
}

// Replace gives the batches that turn the stored records into the recovered ones.
// Until the last is stored, the ledger opens as a stale one with no records.
func Replace(stored, recovered map[string][]byte) []Batch {
	changes := map[string][]byte{}
	for key := range stored {
		if recovered[key] == nil && key != persist.ReplacingKey {
			changes[key] = nil
		}
	}
	for key, value := range recovered {
		if !bytes.Equal(stored[key], value) {
			changes[key] = value
		}
	}
	begin := Batch{Puts: map[string][]byte{persist.ReplacingKey: persist.Seal(persist.ReplacingKey, nil)}}
	return append(slices.AppendSeq([]Batch{begin}, batches(changes)), Batch{Deletes: []string{persist.ReplacingKey}})
}
