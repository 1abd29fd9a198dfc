package ledger

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"valmont.example/kestrel/internal/control/commitlog"
)

// CheckRecord finds damage in one stored record, whatever its format version.
func CheckRecord(key string, value []byte) error {
	end := len(value) - crc32.Size
	if key < ColdPrefix && (end < 0 || binary.LittleEndian.Uint32(value[end:]) != checksum(key, value[:end])) {
		return errors.New("its checksum is wrong")
	}
	return nil
}

// Era reads from the record that has it when the last leader that was current began. A recovery makes it later still.
func Era(key string, value []byte) (era int64, tells bool) {
	if key != mirrorKey {
		return 0, false
	}
	// A record that cannot be read has no era, and Open reports it.
	_ = loads(func(_ string, m *commitlog.Record) error { era = m.At.Era; return nil })(key, value)
	return era, true
}

// Confirmed reports whether the stores have shown that no later ledger exists, and have mirrored this one.
func (l *Ledger) Confirmed() bool { return l.commits.Established() }
