package quorum

// One identity can have two histories. Releases up to 6bf5b62 gave every founding the same, and members whose disks
// were all restored go on under theirs. Raft would take the longer log for the newer, or join the two. So each disk also
// tells the *era* of its state, which grows along one history and across a recovery (Config.Era).

import (
	"strings"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// age is the era that a database had once it had applied the log up to an index. Both are 0 if it is not known.
type age struct {
	Applied uint64 `json:"applied,omitempty"`
	Era     int64  `json:"era,omitempty"`
}

// readAge reads a database that has been verified.
func (d disk) readAge(path string) (found age, err error) {
	a, err := readApplied(path)
	if err != nil || d.era == nil {
		return found, err
	}
	found.Applied = a.Index
	found.Era, _, err = d.readEra(path)
	return found, err
}

// readEra returns a verified database's era, and the record that tells it.
func (d disk) readEra(path string) (era int64, record []byte, err error) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = db.Close() }() // only read
	err = db.View(func(tx *bolt.Tx) error {
		if tx.Bucket(schema.Key.Name()) == nil {
			return nil
		}
		revisions, tells := tx.Bucket(schema.Key.Name()).Cursor(), false
		for key, value := revisions.Last(); key != nil && !tells; key, value = revisions.Prev() {
			var kv mvccpb.KeyValue
			if err := proto.Unmarshal(value, &kv); err != nil {
				return err
			}
			if era, tells = d.era(strings.TrimPrefix(string(kv.Key), dataPrefix), kv.Value); tells {
				record = kv.Value
			}
		}
		return nil
	})
	return era, record, err
}

// supersedes reports whether another member's disk is of an earlier history than this one's, and is not merely behind.
// Its era is earlier, although it has applied as much, or although its log is the newer and ends short of what this one
// has applied.
func (r report) supersedes(o report) bool {
	return o.Log != (position{}) && o.Applied > 0 && o.Era < r.Era && !r.Identity.differs(o.Identity) &&
		(o.Applied >= r.Applied || o.Log.compare(r.Log) > 0 && o.Log.Index < r.Applied)
}

// superseded says of each member whether it is to take no part, since its disk is of an earlier history. None is left out
// if the rest could not elect a leader. The stores then stop a ledger that is too old, and the later disks are set aside.
func superseded(reports []report) []bool {
	out, rest := make([]bool, len(reports)), 0
	for i, r := range reports {
		for _, o := range reports {
			out[i] = out[i] || o.supersedes(r)
		}
		if !out[i] && r.State != damaged {
			rest++
		}
	}
	if rest <= len(reports)/2 {
		clear(out)
	}
	return out
}
