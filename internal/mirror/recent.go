package mirror

// The mirrors are always a few commits behind control's own database. A new leader can bring them up to date with one
// frame, in place of a snapshot of all records, if it knows which keys those commits changed. So each commit also stores
// the list of its keys, which is deleted once all mirrors have the commit. These lists are not mirrored themselves.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

const (
	// maxRecentKeys and maxRecentBytes bound what is remembered for mirrors that have stalled. Such a mirror needs a
	// snapshot after a change of leader.
	maxRecentKeys, maxRecentBytes = 1 << 16, maxCommitBytes
	// idleKeys is how many keys may stay listed, although all mirrors have them, without causing a further commit.
	idleKeys = 64
)

// RecentCommit is the stored list of the keys that one commit has changed.
type RecentCommit struct {
	Number uint64 `json:"number"` // counts all commits, including those without a position
	// At is zero if the leader did not yet know whether its ledger was current. No mirror ends at such a commit.
	At   mirrorwire.Position `json:"at,omitzero"`
	Keys []string            `json:"keys,omitempty"`
	// TooLarge means that Keys is left out, so no mirror can be continued across this commit.
	TooLarge bool `json:"too_large,omitempty"`

	values [][]byte // for each key, its value at this commit or a later one, or nil if it is deleted
	bytes  int
}

// Recent is an unbroken run of commits that ends with the latest one. The zero value is empty.
type Recent struct {
	commits     []RecentCommit
	keys, bytes int
}

// Load adds a stored commit. Commits must be loaded in order, and stored must have all of the ledger's records.
func (r *Recent) Load(c RecentCommit, stored map[string][]byte) {
	for _, key := range c.Keys {
		c.values, c.bytes = append(c.values, stored[key]), c.bytes+len(key)+len(stored[key])
	}
	c.TooLarge = c.TooLarge || c.Number != r.nextNumber() // nothing is known of a commit whose list is missing
	r.commits, r.keys, r.bytes = append(r.commits, c), r.keys+len(c.Keys), r.bytes+c.bytes
}

func (r *Recent) nextNumber() uint64 {
	if len(r.commits) == 0 {
		return 0
	}
	return r.commits[len(r.commits)-1].Number + 1
}

// Add adds a new commit, and returns what must be stored with it.
func (r *Recent) Add(at mirrorwire.Position, puts map[string][]byte, deletes []string) RecentCommit {
	c := RecentCommit{Number: r.nextNumber(), At: at, TooLarge: len(puts)+len(deletes) > maxRecentKeys}
	if !c.TooLarge {
		c.Keys = append(slices.Sorted(maps.Keys(puts)), deletes...)
	}
	r.Load(c, puts)
	return c
}

// find returns the index of the commit at a position, or -1.
func (r *Recent) find(at mirrorwire.Position) int {
	return slices.IndexFunc(r.commits, func(c RecentCommit) bool { return at.Era != 0 && c.At.Compare(at) == 0 })
}

// Trim forgets the commits before the one that all mirrors have, and the oldest of the others if there are too many. It
// returns their numbers.
func (r *Recent) Trim(mirrored mirrorwire.Position) (spent ids.Range) {
	spent.First = r.commits[0].Number
	for needless := r.find(mirrored); len(r.commits) > 1 && (needless > 0 || r.keys > maxRecentKeys || r.bytes > maxRecentBytes); needless-- {
		r.keys, r.bytes = r.keys-len(r.commits[0].Keys), r.bytes-r.commits[0].bytes
		r.commits[0], r.commits = RecentCommit{}, r.commits[1:]
	}
	spent.End = r.commits[0].Number
	return spent
}

// WorthTrimming reports whether so many keys are listed for commits that all mirrors have, that a leader with nothing
// else to commit should make a commit to delete those lists.
func (r *Recent) WorthTrimming(mirrored mirrorwire.Position) bool {
	return r.keys > idleKeys && r.endsAt(mirrored)
}

func (r *Recent) endsAt(at mirrorwire.Position) bool {
	return len(r.commits) > 0 && r.find(at) == len(r.commits)-1
}

// leadsOn reports whether all changes since a position are known, and fit into one frame.
func (r *Recent) leadsOn(from mirrorwire.Position) bool {
	if r == nil {
		return false
	}
	at := r.find(from)
	return at >= 0 && r.bytes <= maxRecentBytes && !slices.ContainsFunc(r.commits[at+1:], func(c RecentCommit) bool { return c.TooLarge })
}

// changesSince encodes the changes that lead from a position to the latest commit. leadsOn must hold for the position.
func (r *Recent) changesSince(from mirrorwire.Position) (changes []byte) {
	for _, c := range r.commits[r.find(from)+1:] {
		for i, key := range c.Keys {
			changes = appendChange(changes, key, c.values[i])
		}
	}
	return changes
}
