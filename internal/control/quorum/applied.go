package quorum

// A database says up to which entry it has applied the log. If that index is wrong, etcd skips entries or repeats them.
// The member's revisions then differ from the others', so it fails every later fenced write, and keeps old records with
// a sum that fits them. So at a start the index is checked against the log.
//
// A crash can leave a follower's database ahead of its log. It then counts as damaged too, which cannot befall a
// majority: that has in its logs whatever any member has applied.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// applied is what a database says of its place in the log.
type applied struct {
	position
	fence, sum *mvccpb.KeyValue // the newest; nil if there is none
}

// readApplied reads a database that has been verified.
func readApplied(path string) (a applied, err error) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return a, err
	}
	defer func() { _ = db.Close() }() // only read
	err = db.View(func(tx *bolt.Tx) error {
		number := func(key []byte) uint64 {
			if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(key) != nil {
				return binary.BigEndian.Uint64(meta.Get(key))
			}
			return 0
		}
		a.Index, a.Term = number(schema.MetaConsistentIndexKeyName), number(schema.MetaTermKeyName)
		if tx.Bucket(schema.Key.Name()) == nil {
			return nil
		}
		revisions := tx.Bucket(schema.Key.Name()).Cursor()
		for key, value := revisions.Last(); key != nil && a.fence == nil; key, value = revisions.Prev() {
			kv := &mvccpb.KeyValue{}
			if err := proto.Unmarshal(value, kv); err != nil {
				return err
			} else if string(kv.Key) == fenceKey {
				a.fence = kv
			} else if string(kv.Key) == sumKey && a.sum == nil {
				a.sum = kv
			}
		}
		return nil
	})
	return a, err
}

// fencedWrite returns the fence that an entry writes behind, and the sum that it stores. Any other entry has no sum.
func fencedWrite(entry *raftpb.Entry) (fence int64, sum []byte) {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
		return 0, nil
	}
	guards, ops := request.GetTxn().GetCompare(), request.GetTxn().GetSuccess()
	if len(guards) == 0 || len(ops) == 0 || string(ops[len(ops)-1].GetRequestPut().GetKey()) != sumKey {
		return 0, nil
	}
	return guards[0].GetModRevision(), ops[len(ops)-1].GetRequestPut().GetValue()
}

// snapshotPath is where the database that came with the log's snapshot lies, until etcd has put it in place.
func (d disk) snapshotPath(log logInfo) string {
	return filepath.Join(d.config.SnapDir(), fmt.Sprintf("%016x.snap.db", log.start.GetIndex()))
}

// verifyApplied checks that a verified database has applied the log as far as it says.
func (d disk) verifyApplied(log logInfo) error {
	a, err := readApplied(d.config.BackendPath())
	if err != nil {
		return err
	}
	if a.Index < log.start.GetIndex() { // etcd then takes the database that came with the snapshot
		if _, err := os.Stat(d.snapshotPath(log)); err == nil {
			return nil
		}
	} else if a.Index <= log.end.Index && a.Term <= max(log.term, log.end.Term) && a.fits(log.entries) {
		return nil
	}
	return fmt.Errorf("%w: it does not fit the log, which it says it has applied up to entry %d of term %d", errDamaged, a.Index, a.Term)
}

// fits reports whether the database has the effect of the writes up to its index, and of no later one.
func (a applied) fits(entries []*raftpb.Entry) bool {
	fence, stored := a.fence.GetModRevision(), a.sum.GetValue()
	last, writes := stored, int64(0) // behind that fence
	for _, entry := range entries {
		behind, sum := fencedWrite(entry)
		switch done := entry.GetIndex() <= a.Index; {
		case sum == nil || behind < fence:
		case behind > fence && done:
			return false
		case behind == fence && done:
			last, writes = sum, writes+1
		case behind == fence:
			if writes++; fence+writes == a.sum.GetModRevision() && bytes.Equal(sum, stored) { // each write is one revision
				return false
			}
		}
	}
	return bytes.Equal(last, stored)
}
