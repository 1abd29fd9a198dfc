package quorum

// etcd keeps no checksum of its database. So every commit also stores the number of records and the sum of their
// hashes, by which any copy shows whether a record has changed, vanished or come back:
//
//	sum: version u8 | records u64 | sum u64, little endian

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	sumKey     = "sum"
	sumVersion = 1
)

var errDamaged = errors.New("the database is damaged")

// tally is the hashes of a database's records, and their sum.
type tally struct {
	hashes map[string]uint64
	sum    uint64
}

func newTally(records int) *tally { return &tally{hashes: make(map[string]uint64, records)} }

func (t *tally) put(key string, value []byte) {
	hash := xxh3.HashSeed(value, xxh3.HashString(key))
	t.sum += hash - t.hashes[key]
	t.hashes[key] = hash
}

func (t *tally) remove(key string) {
	t.sum -= t.hashes[key]
	delete(t.hashes, key)
}

func (t *tally) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{sumVersion}, uint64(len(t.hashes))), t.sum)
}

// matches compares the tally with the stored sum. Earlier releases stored none.
func (t *tally) matches(stored []byte) error {
	if stored != nil && !bytes.Equal(stored, t.encode()) {
		return fmt.Errorf("%w: its %d records are not those that were committed", errDamaged, len(t.hashes))
	}
	return nil
}
