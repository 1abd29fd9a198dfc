package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
)

// digests holds the hash of each event on the first store that gave it.
type digests map[uint64][sha256.Size]byte

// checkCopies reads all that each store holds of the block, and returns the
// stores on which nothing is wrong.
func (b *blockAudit) checkCopies(ctx context.Context, stores []string) (sound []string) {
	var held ids.Set
	for _, s := range b.sheets {
		held.AddSet(s.Held())
	}
	first := digests{}
	b.result.Kept = held.Len()
	for _, store := range stores {
		before := b.result.Found
		if b.checkCopy(ctx, store, held, first); b.result.Found == before {
			sound = append(sound, store)
		}
	}
	return sound
}

func (b *blockAudit) checkCopy(ctx context.Context, store string, held ids.Set, first digests) {
	var seen ids.Set
	err := b.Reader.Stores.Scan(ctx, b.block.Archive.Segment, []string{store}, nil, func(run uint32, e parcel.Stored) error {
		switch {
		case run != b.block.Run || !held.Has(e.ID):
			b.violate("%s holds event %d of run %d, which the sheet does not keep", store, e.ID, run)
			return nil
		case seen.Has(e.ID):
			b.violate("%s holds event %d twice", store, e.ID)
		default:
			b.checkBytes(store, e, first)
		}
		seen.Add(ids.One(e.ID))
		return nil
	})
	if err != nil {
		b.violate("the events on %s: %v", store, err)
		return
	}
	for _, r := range held.Minus(seen) {
		b.violate("%s lacks events %v, which the sheet keeps", store, r)
	}
}

func (b *blockAudit) checkBytes(store string, stored parcel.Stored, first digests) {
	v := b.verdict(stored.ID)
	e, _ := event.Parse(stored.Data, b.block.Run, stored.ID, b.Reader.Boards())
	sum := sha256.Sum256(stored.Data)
	other, compared := first[e.ID]
	switch missing := e.Missing(); {
	case !slices.Equal(missing, v.Boards):
		b.violate("event %d on %s lacks boards %s, and its verdict names %s", e.ID, store, archive.BoardsText(missing), archive.BoardsText(v.Boards))
	case b.Source != nil && !b.asGenerated(&e, &v):
		b.violate("event %d on %s differs from the one that the beam made", e.ID, store)
	case compared && sum != other:
		b.violate("event %d on %s differs from its other copy", e.ID, store)
	default:
		first[e.ID] = sum
		b.result.Copies++
	}
}

// asGenerated compares a stored event with the generator's, byte for byte.
func (b *blockAudit) asGenerated(stored *event.Event, v *parcel.Verdict) bool {
	sent := b.regenerate(stored.ID)
	if bytes.Equal(stored.Data, sent) && v.Reason == parcel.Incomplete {
		return true // quarantine keeps what arrived, damage included
	}
	made, _ := event.Parse(sent, stored.Run, stored.ID, len(stored.Offsets))
	if v.Reason != parcel.Incomplete {
		return bytes.Equal(stored.Data, made.AppendTo(nil))
	}
	lost := b.lostBoards(v)
	for _, board := range lost {
		made.Offsets[board] = event.Absent
	}
	// A loss that is not allowed is reported once, by checkIncomplete.
	return (b.ReadoutLost && len(lost) > 0 || b.beyondSpoiling(stored.ID, lost)) && bytes.Equal(stored.AppendTo(nil), made.AppendTo(nil))
}
