package ledger

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
)

// CheckRecord finds damage in one stored record, whatever its format version.
func CheckRecord(key string, value []byte) error {
	end := len(value) - crc32.Size
	if key < persist.ColdPrefix && (end < 0 || binary.LittleEndian.Uint32(value[end:]) != persist.Checksum(key, value[:end])) {
		return errors.New("its checksum is wrong")
	}
	return nil
}

// Era reads from the record that has it when the last leader that was current began. A recovery makes it later still.
func Era(key string, value []byte) (era int64, tells bool) {
	if key != persist.MirrorKey {
		return 0, false
	}
	return LastCommit(value).At.Era, true
}

// LastCommit reads how far a ledger reaches, from the same record as Era. It is zero if the record cannot be read, which Open reports.
func LastCommit(value []byte) (last commitlog.Record) {
	_ = loads(func(_ string, m *commitlog.Record) error { last = *m; return nil })(persist.MirrorKey, value)
	return last
}

// Confirmed reports whether the stores have shown that no later ledger exists, and have mirrored this one.
func (l *Ledger) Confirmed() bool { return l.commits.Established() }
