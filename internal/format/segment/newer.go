package segment

// A later program may write what this one cannot read. That is no damage: a damaged file is salvaged, mended or written
// off, and each of those would lose the part that was not understood. A later format shows itself in one of three ways,
// which all have an intact checksum: a higher version in the header, a new type of record, or a higher version of a sheet.

import (
	"fmt"
	"hash/crc32"
	"math"

	"valmont.example/kestrel/internal/format/parcel"
)

// ErrNewer means that the bytes are intact, and in a format that this program does not know. Such an error never wraps ErrDamaged.
var ErrNewer = parcel.ErrNewer

// CheckVersion refuses a file whose header has a later version. It passes a header that is merely damaged, since the
// records after it may be good.
func CheckVersion(file []byte) error {
	const sumAt = HeaderBytes - crc32.Size
	if len(file) >= HeaderBytes && checksum(file[:sumAt]) == le.Uint32(file[sumAt:]) && file[len(magic)] > version {
		return fmt.Errorf("%w: segment format version %d, and this program reads up to %d", ErrNewer, file[len(magic)], version)
	}
	return nil
}

// checkType refuses the record that b begins with, if its head is intact and of an unknown type.
func checkType(b []byte, stamp uint32) error {
	if len(b) < HeadBytes {
		return nil
	}
	if typ := le.Uint32(b); typ > uint32(lastRecord) && typ <= math.MaxUint8 && checksum(b[:checkAt])^stamp == le.Uint32(b[checkAt:]) {
		return fmt.Errorf("%w: a segment has a record of type %d, and this program reads up to %d", ErrNewer, typ, lastRecord)
	}
	return nil
}

// checkNewer looks at bytes that have failed their check, and refuses them if they are of a later format.
func (r *Reader) checkNewer(offset int64, b []byte) error {
	if offset == 0 {
		return CheckVersion(b)
	}
	return checkType(b, stamp(r.ID.Name, offset))
}
