package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// digests holds the hash of each event, with its summary, on the first store that gave it.
type digests map[uint64]xxh3.Uint128

// checkCopies reads all that each store holds of the block, and returns the
// stores on which nothing is wrong.
func (b *blockAudit) checkCopies(ctx context.Context, stores []string) (sound []string) {
	var held ids.Set
	for _, d := range b.digests {
		held.AddSet(d.Sheet.IDs())
		b.result.Summarised += d.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Summarised }).Len()
	}
	first := digests{}
	b.result.Kept = held.Len()
	if b.block.Freed != nil {
		stores = []string{b.block.Freed.URL}
	}
	for _, store := range stores {
		before := b.result.Found + b.result.Unread
		if b.checkCopy(ctx, store, held, first); b.result.Found+b.result.Unread == before {
			sound = append(sound, store)
		}
	}
	return sound
}

func (b *blockAudit) eventsOn(stores ...string) model.Source {
	return archive.EventSource(b.block, model.Source{Segment: b.block.Archive.Segment, Stores: stores})
}

func (b *blockAudit) checkCopy(ctx context.Context, store string, held ids.Set, first digests) {
	var seen ids.Set
	var savedBytes, sampleBytes int
	err := b.Reader.ScanSegment(ctx, b.eventsOn(store), nil, func(fill ids.Fill, e parcel.Stored) error {
		switch {
		case fill != b.block.Fill || !held.Has(e.ID):
			b.violate("%s holds event %d of run %d, which the sheet does not keep", store, e.ID, fill)
			return nil
		case seen.Has(e.ID):
			b.violate("%s holds event %d twice", store, e.ID)
		default:
			b.checkBytes(store, e, first)
		}
		if v, _ := b.verdict(e.ID); v.Reason == parcel.Saved {
			savedBytes += len(e.Data)
		} else if v.Reason == parcel.Incomplete && !selected(&v) {
			sampleBytes += len(e.Data)
		}
		seen.Add(ids.One(e.ID))
		return nil
	})
	if err != nil {
		b.cannotRead("events", store, err)
		return
	}
	for _, r := range held.Minus(seen) {
		b.violate("%s lacks events %v, which the sheet keeps", store, r)
	}
	if sampleBytes > savedBytes && !b.firstRules {
		b.violate("%s quarantines %d bytes that the menu did not select, and saves only %d", store, sampleBytes, savedBytes)
	}
}

func (b *blockAudit) checkBytes(store string, stored parcel.Stored, first digests) {
	sum := xxh3.Hash128Seed(stored.Data, xxh3.Hash(stored.Summary))
	other, compared := first[stored.ID]
	if compared && sum == other { // these very bytes have passed
		b.result.Copies++
		return
	}
	v, setting := b.verdict(stored.ID)
	e, _ := event.Parse((&parcel.Sheet{Fill: b.block.Fill, Verdicts: []parcel.Verdict{v}}).AsBuilt(stored).Data, uint32(b.block.Fill), stored.ID, b.detector.Boards)
	m, cutDown := b.menusOf[setting], v.CutDown()
	if !b.checkSummary(store, stored, &e, &v, m) || cutDown && !b.checkKeptBoards(store, &e, &v, setting, m) {
		return
	}
	switch missing := setting.Mask(e.Offsets); {
	case !cutDown && !slices.Equal(missing, v.Boards):
		b.violate("event %d on %s lacks boards %s, and its verdict names %s", e.ID, store, archive.BoardsText(missing), archive.BoardsText(v.Boards))
	case !b.unrecorded() && e.Outvote() != nil:
		b.violate("event %d on %s has fragments whose beam times disagree", e.ID, store)
	case !cutDown && b.Source != nil && !b.asGenerated(&e, &v, setting):
		b.violate("event %d on %s differs from the one that the beam made", e.ID, store)
	case compared:
		b.violate("event %d on %s differs from its other copy", e.ID, store)
	default:
		first[e.ID] = sum
		b.result.Copies++
	}
}

// asGenerated compares a stored event with the generator's, byte for byte.
func (b *blockAudit) asGenerated(stored *event.Event, v *parcel.Verdict, setting parcel.Setting) bool {
	sent := b.regenerate(stored.ID)
	if setting.Masked.Empty() && len(v.Boards) == 0 && len(sent) == stored.Size() && bytes.Equal(stored.Data, sent) {
		return true // nothing was sent twice or left out, as with nearly every event
	}
	made, _ := event.Parse(sent, stored.Fill, stored.ID, len(stored.Offsets))
	setting.Masked = setting.Masked.Union(parcel.SetOf(v.Boards...)) // checkBoards sees to it that they are the right ones
	setting.Mask(made.Offsets)
	if v.Reason != parcel.Incomplete {
		return bytes.Equal(stored.Data, made.AppendTo(nil))
	}
	// Quarantine may keep damaged bytes as well, but only ones that were sent.
	return bytes.Equal(stored.AppendTo(nil), made.AppendTo(nil)) && isPartOf(stored.Data, sent)
}

// isPartOf reports whether part is whole with some 8-byte words left out.
func isPartOf(part, whole []byte) bool {
	for word := range slices.Chunk(whole, 8) {
		part = bytes.TrimPrefix(part, word)
	}
	return len(part) == 0
}
