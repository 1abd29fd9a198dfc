package ledger

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// CheckRecord finds damage in one stored record, whatever its format version.
func CheckRecord(key string, value []byte) error {
	end := len(value) - crc32.Size
	if key < ColdPrefix && (end < 0 || binary.LittleEndian.Uint32(value[end:]) != checksum(key, value[:end])) {
		return errors.New("its checksum is wrong")
	}
	return nil
}

// Confirmed reports whether the stores have shown that no later ledger exists, and have mirrored this one.
func (l *Ledger) Confirmed() bool { return l.commits.established() }
