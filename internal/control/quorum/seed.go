package quorum

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

// seed is the state from which the members of a new founding start: a database, and the entries of the log that it has yet
// to apply. Those may have been committed without the founder's knowing, so none is dropped.
//
// A seed is sent as one line of JSON, then the entries, and then the database.
type seed struct {
	Identity identity `json:"identity"`
	Term     uint64   `json:"term"`    // in which every member's vote counts as spent
	Applied  position `json:"applied"` // by the database
	Count    int      `json:"count"`   // of the entries

	entries  []*raftpb.Entry
	database string // its path, on the founder
}

func (s seed) end() position {
	if len(s.entries) == 0 {
		return s.Applied
	}
	last := s.entries[len(s.entries)-1]
	return position{last.GetTerm(), last.GetIndex()}
}

// readSeed reads the folder of a stopped member, which has been verified. It leaves Identity and Term to the caller.
func (d disk) readSeed() (seed, error) {
	log, err := d.read()
	if err != nil {
		return seed{}, err
	}
	s := seed{database: d.config.BackendPath()}
	a, err := readApplied(s.database)
	if err == nil && a.Index < log.start.GetIndex() {
		s.database = d.snapshotPath(log)
		a, err = readApplied(s.database)
	}
	s.entries = slices.DeleteFunc(log.entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= a.Index })
	s.Applied, s.Count = a.position, len(s.entries)
	return s, err
}

// lastCommit returns the value that the record of Config.Era has at the end of the log, or nil if that cannot be read.
func (d disk) lastCommit() []byte {
	s, err := d.readSeed()
	if err != nil || d.era == nil {
		return nil
	}
	for _, entry := range slices.Backward(s.entries) {
		var request pb.InternalRaftRequest
		if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
			continue
		}
		for _, op := range request.GetTxn().GetSuccess() {
			put := op.GetRequestPut()
			if _, tells := d.era(strings.TrimPrefix(string(put.GetKey()), dataPrefix), put.GetValue()); tells {
				return put.GetValue()
			}
		}
	}
	_, record, _ := d.readEra(s.database) // nil if it fails
	return record
}

func (s seed) withDatabase(use func(io.Reader) error) error {
	database, err := os.Open(s.database)
	if err != nil {
		return err
	}
	return errors.Join(use(database), database.Close())
}

func (s seed) send(w io.Writer) error {
	if err := json.NewEncoder(w).Encode(s); err != nil {
		return err
	}
	for _, entry := range s.entries {
		if _, err := protodelim.MarshalTo(w, entry); err != nil {
			return err
		}
	}
	return s.withDatabase(func(database io.Reader) error {
		_, err := io.Copy(w, database)
		return err
	})
}

func receiveSeed(from io.Reader) (s seed, database io.Reader, err error) {
	in := bufio.NewReader(from)
	line, err := in.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &s)
	}
	for err == nil && len(s.entries) < s.Count {
		entry := &raftpb.Entry{}
		err = protodelim.UnmarshalOptions{MaxSize: maxEnvelopeBytes}.UnmarshalFrom(in, entry)
		s.entries = append(s.entries, entry)
	}
	return s, in, err
}

// plant makes a seed the member's whole state. A damaged folder that may have had a newer log is set aside.
func (d disk) plant(s seed, database io.Reader) error {
	old, unread := d.read()
	err := d.replace(func(draft config.ServerConfig) error {
		if err := saveDatabase(draft.BackendPath(), database); err != nil {
			return err
		}
		if _, err := d.verify(draft.BackendPath()); err != nil {
			return err
		}
		if err := writeLog(draft, s.Identity, s.Applied, s.Term, s.entries...); err != nil || unread == nil && old.end.compare(s.end()) <= 0 {
			return err
		}
		return d.setAside()
	})
	if err == nil {
		_ = os.RemoveAll(d.previous()) // the next replacement tries again
	}
	return err
}
