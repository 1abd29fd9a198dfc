// Package segment is the stores' file format: an append-only run of
// checksummed records, closed by an index. One format serves the buffer,
// stage two's results and the archive. The package opens no file or socket.
package segment

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Kind says what a segment is for.
type Kind uint8

// The kinds of segment.
const (
	Buffer   Kind = iota // parcels as builders wrote them
	Result               // stage two's decisions on one buffer segment
	Archive              // one complete block
	Manifest             // the ledger's records of closed blocks, in place of an event
	Release              // a part of one or more releases of physics code, in place of events
	Page                 // the ledger's records of segments that wait for stage two, in place of an event
)

var kindNames = []string{"buffer", "result", "archive", "manifest", "release", "page"}

// Valid reports whether k is one of the kinds above.
func (k Kind) Valid() bool { return int(k) < len(kindNames) }

// IsIndex reports whether the ledger writes this kind, to list other segments.
func (k Kind) IsIndex() bool { return k == Manifest || k == Page }

// String is also the name of the folder in which a store keeps this kind.
func (k Kind) String() string {
	if !k.Valid() {
		return "kind" + strconv.Itoa(int(k))
	}
	return kindNames[k]
}

// ID names a sealed segment. One writer sends the same bytes to every copy, so
// copies with the same ID hold the same records, and copies that were cut short
// at different places are different segments.
type ID struct {
	Kind  Kind
	Name  uint64 // random for Buffer; a hash for Release; a serial number of the ledger for the others
	Bytes int64  // the length of the sealed file
}

// WithStandby changes a buffer segment's random name so that it identifies one store, by its index, as the holder of
// the standby copy. The index is in the name's low eight bits, as in earlier versions, or in its low sixteen if the
// name has the mark wideStandby.
func WithStandby(name uint64, store int) uint64 {
	if store > 0xff || name&wideStandby == wideStandby {
		return name&^0xffff | wideStandby | uint64(uint16(store))
	}
	return name&^0xff | uint64(store)
}

// wideStandby marks a name that has sixteen bits of a store's index.
const wideStandby = 0xff << 16

// Standby reports whether a store holds the standby copy, which is read last. Stage two needs only one copy, so the
// standby copy is written without the page cache. Both copies hold the same records, so the choice affects only speed.
func (id ID) Standby(store int) bool {
	return id.Kind == Buffer && id.Name == WithStandby(id.Name, store)
}

// Compare orders IDs by kind, then name, then length.
func (id ID) Compare(o ID) int {
	return cmp.Or(cmp.Compare(id.Kind, o.Kind), cmp.Compare(id.Name, o.Name), cmp.Compare(id.Bytes, o.Bytes))
}

// String has the form buffer-00000000000000ff-4096.
func (id ID) String() string {
	// A new leader writes or checks this text a dozen times for each of millions of segments, so it does without package fmt.
	var name [8]byte
	binary.BigEndian.PutUint64(name[:], id.Name)
	text := append(append(make([]byte, 0, 64), id.Kind.String()...), '-')
	return string(strconv.AppendInt(append(hex.AppendEncode(text, name[:]), '-'), id.Bytes, 10))
}

// ParseID reads what String wrote, and nothing else.
func ParseID(text string) (ID, error) {
	kind, rest, _ := strings.Cut(text, "-")
	name, length, _ := strings.Cut(rest, "-")
	id := ID{Kind: Kind(slices.Index(kindNames, kind))}
	// A part that does not parse fails the comparison below.
	id.Name, _ = strconv.ParseUint(name, 16, 64)
	id.Bytes, _ = strconv.ParseInt(length, 10, 64)
	if !id.Kind.Valid() || id.Bytes < 0 || id.String() != text {
		return ID{}, fmt.Errorf("%q is not a segment ID (KIND-NAME-BYTES)", text)
	}
	return id, nil
}

// MarshalText lets an ID be a JSON string or key.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}
