package quorum

// Beside the records, etcd keeps a few entries of its own, which no sum covers and on some of which it panics. Control
// uses no leases or users and removes no member, so each entry that may exist is known, with its form.

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"valmont.example/kestrel/internal/site"
)

// knownVersion matches the version with which a cluster begins, and those of the etcd in each release.
var knownVersion = regexp.MustCompile(`^(3\.0|3\.7|` + regexp.QuoteMeta(version.Cluster(version.Version)) + `)\.0$`)

// verifyBookkeeping checks etcd's own entries, and returns the IDs of the members.
func verifyBookkeeping(tx *bolt.Tx) (map[string]uint64, error) {
	members, err := readMembers(tx.Bucket(schema.Members.Name()))
	if err != nil {
		return nil, err
	}
	return members, tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		switch {
		case !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return b.String() == string(name) }):
			return fmt.Errorf("%q is the name of no bucket", name)
		case string(name) == schema.Key.String() || string(name) == schema.Members.String() || string(name) == schema.Alarm.String():
			return nil
		}
		return bucket.ForEach(func(key, value []byte) error {
			if !wellFormed(string(name)+"/"+string(key), value, members) {
				return fmt.Errorf("etcd's entry %q in %s is %.100q", key, name, value)
			}
			return nil
		})
	})
}

func readMembers(bucket *bolt.Bucket) (map[string]uint64, error) {
	members := map[string]uint64{}
	err := bucket.ForEach(func(key, record []byte) error {
		var member membership.Member
		err := json.Unmarshal(record, &member)
		if _, twice := members[member.Name]; err != nil || twice || member.ID.String() != string(key) {
			return fmt.Errorf("etcd's entry for member %q is %.100q", key, record)
		}
		members[member.Name] = uint64(member.ID)
		return nil
	})
	for index := range len(members) {
		if name := (site.Node{Role: site.Control, Index: index}).Name(); members[name] == 0 && err == nil {
			err = fmt.Errorf("etcd has no entry for %s", name)
		}
	}
	return members, err
}

func wellFormed(entry string, value []byte, members map[string]uint64) bool {
	const numberBytes, revisionBytes = 8, 17
	switch entry {
	case "meta/consistent_index", "meta/term", "auth/authRevision":
		return len(value) == numberBytes
	case "meta/scheduledCompactRev", "meta/finishedCompactRev":
		return len(value) == revisionBytes && value[numberBytes] == '_'
	case "meta/storageVersion", "cluster/clusterVersion":
		return knownVersion.Match(value)
	case "meta/confState":
		var state struct{ Voters []uint64 }
		return json.Unmarshal(value, &state) == nil && slices.Equal(slices.Sorted(slices.Values(state.Voters)), slices.Sorted(maps.Values(members)))
	}
	return false
}
