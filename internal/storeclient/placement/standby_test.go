package placement

import (
	"testing"

	"valmont.example/kestrel/internal/format/segment"
)

func TestOneCopyOfEachPairIsTheStandby(t *testing.T) {
	seeds(t, func(w *world) {
		pair := w.writers[0].current
		id := segment.ID{Kind: segment.Buffer, Name: pair.name}
		if a, b := pair.legs[0].store.Index, pair.legs[1].store.Index; id.Standby(a) == id.Standby(b) {
			t.Fatalf("seed %d: %v is on stores %d and %d", w.seed, id, a, b)
		}
	})
}
