package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestAWrongAppliedIndexIsFound(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	write := func(ctx context.Context, store Store) {
		for i := range byte(4) {
			must(t, store.Commit(ctx, map[string][]byte{"segment": {i}}, nil))
		}
	}
	terms(t, newLoneMember(t, s.Site), write, write)
	d, err := newLoneMember(t, s.Site).openDisk()
	must(t, err)
	log, err := d.read()
	must(t, err)
	sound, err := readApplied(d.config.BackendPath())
	must(t, err)
	var writes []uint64
	for _, entry := range log.entries {
		if _, sum := fencedWrite(entry); sum != nil {
			writes = append(writes, entry.GetIndex())
		}
	}
	if len(writes) != 8 {
		t.Fatalf("the log has writes at %v", writes)
	}
	for _, wrong := range []uint64{0, writes[1], writes[4] - 1, writes[6], log.end.Index + 1, sound.Index | 1<<40} {
		db, err := bolt.Open(d.config.BackendPath(), 0o600, nil)
		must(t, err)
		must(t, errors.Join(db.Update(func(tx *bolt.Tx) error {
			return tx.Bucket(schema.Meta.Name()).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, wrong))
		}), db.Close()))
		if _, err := newLoneMember(t, s.Site).openDisk(); !errors.Is(err, errDamaged) {
			t.Errorf("index %d in place of %d gave %v", wrong, sound.Index, err)
		}
	}

	// A crash leaves the database some writes behind its log. Its index must then not pass them.
	_, sum := fencedWrite(log.entries[writes[5]-log.entries[0].GetIndex()])
	behind := sound
	behind.Index, behind.sum.Value, behind.sum.ModRevision = writes[5], sum, sound.sum.ModRevision-2
	if !behind.fits(log.entries) {
		t.Error("a database that is merely behind does not fit")
	}
	if behind.Index = writes[6]; behind.fits(log.entries) {
		t.Error("a database that would skip a write fits")
	}
}
