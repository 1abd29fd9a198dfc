package persist

// The stored form is a set of keys and values:
//
//	head                  the ledger's name, term, menu, masks, hold and scrub
//	mirror, lineage       its last commit, what of it is not safe, and its leaders so far
//	recent/N              the keys of a commit that some mirror may lack; these records are not mirrored
//	node/NAME             a node that joined, or whose standing or scrub changed
//	menu/N, change/N      menus and history, in order
//	histograms/FAMILY     the histograms that a menu and its versions with lines off were last given
//	release/N             a release of physics code, and the name that it was given
//	commands              the tokens of the latest commands, and their replies
//	run/FILL              a fill, and with it its first run
//	label/RUN             a further run of a fill, or a first run that has changed
//	transfer/RUN          which of a run's blocks are at each destination, and which are freed
//	movers                the mover that has the turn, and the destinations that have lost files
//	claimed/FILL/N        some of the IDs that have been won in a fill
//	reach/FILL/N          where the claims end in a block whose range is not known
//	block/FILL/N          a block whose range is known, until it is filed
//	ranges/FILL/N         the ranges of many open blocks from the Nth on, in place of their own records
//	volume/FILL/N         the sums of filed blocks from the Nth on, and their manifest
//	segment/ID            an accepted segment, until it is deleted, filed or paged
//	page/N                the summary of a page of waiting segments
//	replacing             there only while a recovery replaces the others
//
// Numbers in keys are 16 hex digits, so that keys sort. Each value is
//
//	+-----+-----+---------+---------------+----------------------------------+
//	| 'K' | 'L' | version |    record     | CRC-32C of key and all before it |
//	+-----+-----+---------+---------------+----------------------------------+
//	   1     1       1           n                 4, little endian
//
// A record is JSON, except for a segment's (tracker/record.go). Those of versions 1 to 4
// are read as they are, but for what ledger/upgrade.go and UpgradeDeadTime convert.

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/crc64"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

var SumTable = crc64.MakeTable(crc64.ECMA)

// MustJSON encodes a record. Records hold only values that JSON can express.
func MustJSON(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err)
	}
	return text
}

const (
	Magic         = "KL"
	FormatVersion = 5

	HeadKey       = "head"
	MemberPrefix  = "node/"
	MenuPrefix    = "menu/"
	ChangePrefix  = "change/"
	FillPrefix    = "run/" // up to version 3, each run was a fill
	RunPrefix     = "label/"
	ClaimedPrefix = "claimed/"
	BlockPrefix   = "block/"
	SegmentPrefix = "segment/"
	ReachPrefix   = "reach/"
	VolumePrefix  = "volume/"
	LostPrefix    = "lost/"
	RecentPrefix  = "recent/"
	MirrorKey     = "mirror"
	LineageKey    = "lineage"
	CommandsKey   = "commands"
	ReplacingKey  = "replacing"

	// ColdPrefix begins the keys in control's database that a leader does not load: those of other packages, and the
	// pages' rolls. They sort after all other keys.
	ColdPrefix = "~"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func NumberedKey(prefix string, n uint64) string { return fmt.Sprintf("%s%016x", prefix, n) }

func SegmentKey(id segment.ID) string { return SegmentPrefix + id.String() }

func RunRecordKey(prefix string, fill ids.Fill, n uint64) string {
	return NumberedKey(NumberedKey(prefix, uint64(fill))+"/", n)
}

func BlockRecordKey(fill ids.Fill, block uint64) string {
	return RunRecordKey(BlockPrefix, fill, block)
}

func Checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}

// Seal wraps a record with the magic number, version and checksum, and unseal checks and removes them. If an intact record
// has a later version, unseal returns the record together with the error.
func Seal(key string, record []byte) []byte {
	value := slices.Concat([]byte(Magic), []byte{FormatVersion}, record)
	return binary.LittleEndian.AppendUint32(value, Checksum(key, value))
}

func Unseal(key string, value []byte) ([]byte, error) {
	end := len(value) - crc32.Size
	switch {
	case end <= len(Magic) || !bytes.HasPrefix(value, []byte(Magic)):
		return nil, errors.New("it is not a ledger record")
	case binary.LittleEndian.Uint32(value[end:]) != Checksum(key, value[:end]):
		return nil, fmt.Errorf("its checksum is wrong (it says that it has format version %d)", value[len(Magic)])
	case value[len(Magic)] == 0 || value[len(Magic)] > FormatVersion:
		return value[len(Magic)+1 : end], fmt.Errorf("%w: it has format version %d, and this program reads versions 1 to %d", ErrOtherProgram, value[len(Magic)], FormatVersion)
	}
	return value[len(Magic)+1 : end], nil
}

// firstStrictVersion is the first format version from which no field has been dropped.
const firstStrictVersion = 5

// DecodeRecord reads a record's JSON. A field that this program does not know may forbid a deletion, and would vanish
// when the record is next saved, so the record is refused. Only an earlier format version may have such fields, since
// later ones have dropped them on purpose.
func DecodeRecord(text []byte, version byte, record any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if version >= firstStrictVersion {
		decoder.DisallowUnknownFields()
	}
	err := decoder.Decode(record)
	if err != nil && json.Unmarshal(text, record) == nil {
		return fmt.Errorf("%w: %w", ErrOtherProgram, err) // its only fault is an unknown field
	}
	return err
}

// PackedSet is a set that is stored in its binary form, at a few bytes a range.
type PackedSet struct{ ids.Set }

func (p PackedSet) IsZero() bool { return len(p.Set) == 0 }

func (p PackedSet) MarshalText() ([]byte, error) {
	return base64.RawStdEncoding.AppendEncode(nil, p.Append(nil)), nil
}

func (p *PackedSet) UnmarshalText(text []byte) error {
	packed, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err == nil {
		p.Set, _, err = ids.Decode(packed)
	}
	return err
}
