package pagefile

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/uvarint"
)

// Summary is all that the ledger stores of a page. It is enough to tell which blocks must wait for the page, and which
// stores' faults concern it. It is stored as JSON.
type Summary struct {
	File     segment.ID `json:"file"`
	Segments int        `json:"segments"`
	// Turn is the page's place in the queue for stage two. It is a serial number of the ledger, normally the one at
	// which the page's oldest segment arrived.
	Turn uint64 `json:"turn"`
	// SetAside means that the farm kept failing or refusing its segments, so it has gone to the end of the queue.
	SetAside bool    `json:"set_aside,omitempty"`
	Holders  Holders `json:"holders"`
	// TakenOut names the segments that got ordinary records while the file was destroyed, in rising order. Segments
	// does not count them, Holders may, and their entries are void if the file returns.
	TakenOut []uint64 `json:"taken_out,omitempty"`
	// Prints is nil for a page that was written at site version 1.
	Prints *Prints `json:"prints,omitempty"`
	// RollIn is the leader's term in which the page's Roll was stored, or 0 if it has none.
	RollIn uint64 `json:"roll_in,omitempty"`
}

// Holder is a store that has copies of some of a page's segments.
type Holder struct {
	Store, Rack, Copies int32
}

// Holders is sorted by store. A page can have thousands of holders, so the list is stored as uvarints in base 64: for
// each holder how far its index is past the one before, then its rack, and then its number of copies.
type Holders []Holder

// Find returns a store's entry, which is zero if the store has no copies.
func (hs Holders) Find(store int) Holder {
	if at, found := hs.search(store); found {
		return hs[at]
	}
	return Holder{}
}

func (hs Holders) search(store int) (int, bool) {
	return slices.BinarySearchFunc(hs, store, func(h Holder, store int) int { return cmp.Compare(int(h.Store), store) })
}

// Add counts one more copy on a store.
func (hs *Holders) Add(store, rack int) {
	at, found := hs.search(store)
	if !found {
		*hs = slices.Insert(*hs, at, Holder{Store: int32(store), Rack: int32(rack)})
	}
	(*hs)[at].Copies++
}

// Remove counts one copy fewer on a store.
func (hs Holders) Remove(store int) {
	if at, found := hs.search(store); found {
		hs[at].Copies--
	}
}

// MarshalText implements encoding.TextMarshaler.
func (hs Holders) MarshalText() ([]byte, error) {
	var packed []byte
	var last int32
	for _, h := range hs {
		for _, n := range [...]int32{h.Store - last, h.Rack, h.Copies} {
			packed = binary.AppendUvarint(packed, uint64(uint32(n)))
		}
		last = h.Store
	}
	return base64.RawStdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (hs *Holders) UnmarshalText(text []byte) error {
	packed, err := base64.RawStdEncoding.AppendDecode(nil, text)
	in := uvarint.Reader{Rest: packed, Bad: err != nil}
	number := func() int32 { return int32(in.UpTo(math.MaxUint32)) }
	*hs = make(Holders, 0, len(packed)/3)
	for last := int32(0); len(in.Rest) > 0 && !in.Bad; {
		last += number()
		*hs = append(*hs, Holder{Store: last, Rack: number(), Copies: number()})
	}
	if in.Bad {
		return errors.New("its list of stores is malformed")
	}
	return nil
}
