package quorum

// A database is verified before it is used: a member's own at its start and before it leads, and another's before that
// replaces it. A member whose own database fails stops voting, and copies a sound one.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// verify checks a database without changing it, and returns the IDs of its members.
func (d disk) verify(path string) (members map[string]uint64, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil { // bolt panics on damaged pages
			err = fmt.Errorf("%v", p)
		}
		if err != nil && !errors.Is(err, errDamaged) {
			err = fmt.Errorf("%w: %w", errDamaged, err)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Minute})
	if err != nil {
		return nil, err
	}
	defer func() { _ = db.Close() }() // only read
	err = db.View(func(tx *bolt.Tx) (err error) {
		if revisions := tx.Bucket(schema.Key.Name()); revisions != nil {
			err = d.verifyRecords(revisions)
		}
		if err == nil {
			members, err = verifyBookkeeping(tx)
		}
		return err
	})
	return members, err
}

// verifyRecords replays etcd's revisions, as its start does, and compares the outcome with the stored sum.
func (d disk) verifyRecords(revisions *bolt.Bucket) error {
	var sum []byte
	records, spoiled := newTally(0), map[string]error{}
	err := revisions.ForEach(func(revision, value []byte) error {
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(value, &kv); err != nil {
			return err
		}
		key, isRecord := strings.CutPrefix(string(kv.Key), dataPrefix)
		deleted := mvcc.IsTombstone(revision)
		switch {
		case revisions.Get(revision) == nil || !deleted && kv.ModRevision != mvcc.BytesToRev(revision).Main:
			return fmt.Errorf("record %q is out of place", key)
		case isRecord && deleted:
			records.remove(key)
			delete(spoiled, key)
		case isRecord:
			records.put(key, kv.Value)
			if delete(spoiled, key); d.check != nil && !strings.HasPrefix(key, stagedPrefix) && !strings.HasPrefix(key, partPrefix) {
				if err := d.check(key, kv.Value); err != nil {
					spoiled[key] = err
				}
			}
		case key == sumKey:
			sum = kv.Value
		case key != fenceKey:
			return fmt.Errorf("%q is the key of no record", key)
		}
		return nil
	})
	for key, why := range spoiled {
		return fmt.Errorf("record %q: %w", key, why)
	}
	if err != nil {
		return err
	}
	newest, _ := revisions.Cursor().Last() // with a sum, the newest revision is never compacted away
	for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
		if sum != nil && bytes.Compare(revisions.Tx().Bucket(schema.Meta.Name()).Get(key), newest) > 0 {
			return fmt.Errorf("%s is past the newest revision", key)
		}
	}
	return records.matches(sum)
}

// scratch is the folder of the copies that are being verified.
func (d disk) scratch() string { return d.config.DataDir + ".checking" }

// withVerified has write make a copy of a database, and passes that to use if it is sound.
func (d disk) withVerified(write func(io.Writer) (int64, error), use func(io.Reader)) error {
	if err := os.MkdirAll(d.scratch(), 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(d.scratch(), "db")
	if err != nil {
		return err
	}
	defer func() { _ = errors.Join(f.Close(), os.Remove(f.Name())) }() // the next start clears the folder
	size, err := write(f)
	if err == nil {
		_, err = d.verify(f.Name())
	}
	if err == nil {
		use(io.NewSectionReader(f, 0, size))
	}
	return err
}

// maxEnvelopeBytes bounds the raft message in front of a database, as etcd does.
const maxEnvelopeBytes = 64 << 20

// serveSnapshot verifies the database that raft's leader sends to a member which has fallen behind.
func (m *Member) serveSnapshot(d disk, w http.ResponseWriter, r *http.Request) {
	envelope := bytes.NewBuffer(nil)
	var length uint64
	err := binary.Read(io.TeeReader(r.Body, envelope), binary.BigEndian, &length)
	if err == nil {
		_, err = io.CopyN(envelope, r.Body, int64(min(length, maxEnvelopeBytes)))
	}
	if err == nil {
		err = d.withVerified(func(to io.Writer) (int64, error) { return io.Copy(to, r.Body) }, func(database io.Reader) {
			r.Body = io.NopCloser(io.MultiReader(envelope, database))
			m.serveRaft(w, r)
		})
	}
	if err == nil {
		return
	}
	m.config.Log.Warn("refused the leader's database", "err", err)
	leader := m.Leader()
	if at := slices.IndexFunc(m.members, func(n site.Node) bool { return n.Name() == leader }); at >= 0 && errors.Is(err, errDamaged) {
		m.doubt(r.Context(), m.members[at])
	}
	http.Error(w, err.Error(), http.StatusBadRequest)
}

// doubt tells members that a copy of their database failed. They check it themselves, since the fault may be here.
func (m *Member) doubt(ctx context.Context, donors ...site.Node) {
	for _, donor := range donors {
		m.agrees(ctx, http.MethodPost, donor, doubtPath)
	}
}

// verifyEvery is how long damage can stay unnoticed on a member that neither starts nor leads, on average.
const verifyEvery = time.Hour

// doubtOften has the database verified from time to time, while there is room for its copy and a member to mend it from.
func (m *Member) doubtOften(ctx context.Context) {
	for len(m.members) > 1 && pace.Sleep(ctx, m.verifyEvery/2+rand.N(m.verifyEvery)) {
		if !m.DiskIsShort() {
			m.doubted.Ask()
		}
	}
}

// awaitDamage verifies the running database whenever it is doubted, and returns once it fails or ctx has ended.
func (m *Member) awaitDamage(ctx context.Context, d disk, server *etcdserver.EtcdServer) error {
	for m.doubted.Await(ctx) {
		server.KV().Commit()
		snapshot := server.Backend().Snapshot()
		err := d.withVerified(snapshot.WriteTo, func(io.Reader) {})
		if _ = snapshot.Close(); errors.Is(err, errDamaged) {
			return err
		}
	}
	return nil
}
