package quorum

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"valmont.example/kestrel/internal/util/durable"
)

// disk is a member's etcd folder.
type disk struct {
	config config.ServerConfig
	check  func(key string, value []byte) error         // see Config.Check
	era    func(key string, value []byte) (int64, bool) // see Config.Era
	log    *slog.Logger
}

// logInfo is what a write-ahead log says about its member.
type logInfo struct {
	end       position
	term      uint64 // the latest term in which the member may have voted
	vote      uint64 // in that term
	committed uint64
	cluster   uint64
	start     *walpb.Snapshot
	entries   []*raftpb.Entry // after start
}

// openDisk inspects the member's folder, and sets what peers are told about it.
func (m *Member) openDisk() (disk, error) {
	c, err := m.serverConfig()
	if err != nil {
		return disk{}, err
	}
	d := disk{config: c, check: m.config.Check, era: m.config.Era, log: m.config.Log}
	if _, err := os.Stat(c.DataDir); errors.Is(err, fs.ErrNotExist) {
		// Undo a replacement that was cut short, if there was one.
		if err := os.Rename(d.previous(), c.DataDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return d, err
		}
	}
	if err := os.RemoveAll(d.scratch()); err != nil {
		return d, err
	}
	own, err := m.inspect(d)
	m.tell(own)
	return d, err
}

// inspect verifies the folder of a stopped member, and returns the report with which it starts.
func (m *Member) inspect(d disk) (report, error) {
	log, err := d.read()
	own := report{State: waiting, Log: log.end, Term: log.term}
	if err == nil && log.end != (position{}) {
		own.Identity = &identity{Cluster: log.cluster}
		if own.Identity.Members, err = d.verify(d.config.BackendPath()); err == nil {
			err = d.verifyApplied(log)
		}
		if err == nil {
			own.age, err = d.readAge(d.config.BackendPath())
		}
		if err == nil {
			return own, own.Identity.fits(m.members)
		}
	}
	const wayOn = "move the folder away, start the node, and run `kestrel recover`"
	if err != nil && len(m.members) == 1 {
		return own, fmt.Errorf("%s is damaged, and there is no other member to copy; %s: %w", d.config.DataDir, wayOn, err)
	} else if err != nil {
		m.config.Log.Error("this member's folder is damaged, and will be replaced by the others' state; if most members say so, "+wayOn, "dir", d.config.DataDir, "err", err)
		own.State, own.Log = damaged, position{}
	}
	return own, nil
}

func (d disk) previous() string { return d.config.DataDir + ".previous" }

// read reads the log without changing or locking it.
func (d disk) read() (info logInfo, err error) {
	defer func() {
		if p := recover(); p != nil { // etcd panics on some damaged records
			err = fmt.Errorf("%v", p)
		}
	}()
	dir, log := d.config.WALDir(), d.config.Logger
	if !wal.Exist(dir) {
		return info, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(log, dir)
	if err != nil {
		return info, err
	}
	start := &walpb.Snapshot{}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	w, err := wal.OpenForRead(log, dir, start)
	if err != nil {
		return info, err
	}
	defer func() { _ = w.Close() }()
	header, hard, entries, err := w.ReadAll()
	var owner pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(header, &owner)); err != nil {
		return info, err
	}
	info = logInfo{end: position{start.GetTerm(), start.GetIndex()}, term: hard.GetTerm(), vote: hard.GetVote(), committed: hard.GetCommit(), cluster: owner.GetClusterID(), start: start}
	info.entries = entries
	if n := len(entries); n > 0 {
		info.end = position{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
	}
	if info.end.Term <= 1 { // only the list of members, which each member writes for itself
		info.end = position{}
	}
	return info, nil
}

// spendVote records that the member has voted in term, unless its log has a vote in that one or a later.
func (d disk) spendVote(self, term uint64) error {
	log, err := d.read()
	if err != nil || log.term >= term && log.vote != 0 {
		return err
	}
	if !wal.Repair(d.config.Logger, d.config.WALDir()) { // of a torn last write, as etcd's start would
		return fmt.Errorf("cannot repair the log in %s", d.config.WALDir())
	}
	w, err := wal.Open(d.config.Logger, d.config.WALDir(), log.start)
	if err != nil {
		return err
	}
	if _, _, _, err = w.ReadAll(); err == nil {
		err = w.Save(&raftpb.HardState{Term: new(max(term, log.term)), Vote: &self, Commit: &log.committed}, nil)
	}
	return errors.Join(err, w.Close())
}

// found gives a member with no log the state in which every member of a new cluster begins: one applied entry of term 1
// for each member. Its vote is spent up to term.
func (d disk) found(id identity, term uint64) error {
	return d.replace(func(draft config.ServerConfig) error {
		if err := os.MkdirAll(draft.SnapDir(), 0o700); err != nil {
			return err
		}
		at := position{Term: 1, Index: uint64(len(id.Members))}
		db := backend.NewDefaultBackend(draft.Logger, draft.BackendPath())
		tx := db.BatchTx()
		tx.LockOutsideApply()
		schema.UnsafeCreateMetaBucket(tx)
		schema.UnsafeUpdateConsistentIndexForce(tx, at.Index, at.Term)
		tx.Unlock()
		return errors.Join(db.Close(), durable.SyncDir(draft.SnapDir()), writeLog(draft, id, at, max(at.Term, term)))
	})
}

// install makes a database from another member this member's whole state, as raft
// itself would with a leader's snapshot. It returns the position of that state.
// The old state is set aside, unless the new one is known to follow from it.
func (d disk) install(id identity, database io.Reader) (at position, err error) {
	old, unread := d.read()
	foreign := old.end != (position{}) && old.cluster != id.Cluster
	if foreign {
		old.term = 0
	}
	err = d.replace(func(draft config.ServerConfig) error {
		if err := saveDatabase(draft.BackendPath(), database); err != nil {
			return err
		}
		if _, err := d.verify(draft.BackendPath()); err != nil {
			return err
		}
		db := backend.NewDefaultBackend(draft.Logger, draft.BackendPath())
		at.Index, at.Term = schema.ReadConsistentIndex(db.ReadTx())
		if err := db.Close(); err != nil {
			return err
		}
		follows := unread == nil && !foreign && old.committed <= at.Index && d.precedes(old, draft.BackendPath(), at)
		if err := writeLog(draft, id, at, max(at.Term, old.term)); err != nil || follows {
			return err
		}
		return d.setAside()
	})
	if err == nil {
		_ = os.RemoveAll(d.previous()) // the next replacement tries again
	}
	return at, err
}

// precedes reports whether the eras allow that a copy, at a position, has gone on from the member's own state.
func (d disk) precedes(log logInfo, copyPath string, at position) bool {
	if log.end == (position{}) || d.era == nil {
		return true
	}
	if _, err := d.verify(d.config.BackendPath()); err != nil {
		return true // its era cannot be trusted, and the log has already been compared
	}
	own, ownErr := d.readAge(d.config.BackendPath())
	copied, copyErr := d.readAge(copyPath)
	before, after := report{Log: log.end, age: own}, report{Log: at, age: copied}
	return ownErr == nil && copyErr == nil && !before.supersedes(after) && !after.supersedes(before)
}

// setAside moves the member's folder to where nothing replaces it.
func (d disk) setAside() error {
	aside := d.config.DataDir + time.Now().UTC().Format(".aside-20060102-150405.000")
	d.log.Warn("keeping this member's earlier folder, which the quorum's state does not follow from; remove it once the runs are all listed", "dir", aside)
	return errors.Join(os.RemoveAll(d.previous()), os.Rename(d.config.DataDir, aside))
}

func saveDatabase(path string, from io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, from)
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(filepath.Dir(path)))
}

// writeLog writes a log that holds a snapshot at the given position, and any entries that follow it.
// The member's vote in term is recorded as spent, since it may have been.
func writeLog(draft config.ServerConfig, id identity, at position, term uint64, entries ...*raftpb.Entry) error {
	self := id.Members[draft.Name]
	header, err := proto.Marshal(&pb.Metadata{NodeID: &self, ClusterID: &id.Cluster})
	if err != nil {
		return err
	}
	w, err := wal.Create(draft.Logger, draft.WALDir(), header)
	if err != nil {
		return err
	}
	members := &raftpb.ConfState{Voters: slices.Sorted(maps.Values(id.Members))}
	return errors.Join(
		w.SaveSnapshot(&walpb.Snapshot{Index: &at.Index, Term: &at.Term, ConfState: members}),
		w.Save(&raftpb.HardState{Term: &term, Vote: &self, Commit: &at.Index}, entries),
		w.Close())
}

// replace has fill write a new folder, and then puts that folder in place of the member's. A crash at any point leaves
// either the old state or the new one for openDisk to find.
func (d disk) replace(fill func(draft config.ServerConfig) error) error {
	dir, draft := d.config.DataDir, d.config
	draft.DataDir += ".draft"
	if err := errors.Join(os.RemoveAll(draft.DataDir), os.MkdirAll(draft.DataDir, 0o700)); err != nil {
		return err
	}
	if err := fill(draft); err != nil {
		return err
	}
	if err := errors.Join(durable.SyncDir(draft.DataDir), os.RemoveAll(d.previous())); err != nil {
		return err
	}
	if err := os.Rename(dir, d.previous()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(draft.DataDir, dir); err != nil {
		return errors.Join(err, os.Rename(d.previous(), dir))
	}
	return durable.SyncDir(filepath.Dir(dir))
}
