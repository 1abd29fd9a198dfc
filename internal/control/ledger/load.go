package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// loader reads one stored record.
type loader func(l *Ledger, key string, value []byte) error

func loads[Record any](apply func(l *Ledger, key string, record *Record) error) loader {
	return func(l *Ledger, key string, value []byte) error {
		var record Record
		text, err := unseal(key, value)
		if err == nil {
			err = json.Unmarshal(text, &record)
		}
		if err != nil {
			return err
		}
		return apply(l, key, &record)
	}
}

// recordKinds is in an order in which each kind refers only to those before it.
// Segments come last.
var recordKinds = []struct {
	prefix string
	load   loader
}{
	{headKey, loads(func(l *Ledger, _ string, h *head) error { l.head = *h; return nil })},
	{memberPrefix, loads((*Ledger).loadMember)},
	{menuPrefix, loads(func(l *Ledger, _ string, m *api.Menu) error { l.menus = append(l.menus, *m); return nil })},
	{changePrefix, loads(func(l *Ledger, _ string, c *api.Change) error { l.history = append(l.history, *c); return nil })},
	{runPrefix, loads((*Ledger).loadRun)},
	{claimedPrefix, loads((*Ledger).loadClaimed)},
	{filedPrefix, loads((*Ledger).loadFiled)},
	{blockPrefix, loads((*Ledger).loadBlock)},
	{catalogPrefix, (*Ledger).loadSummary},
}

var errOutOfPlace = errors.New("it does not fit the other records")

func (l *Ledger) load(stored map[string][]byte) error {
	if _, ok := stored[headKey]; !ok && len(stored) > 0 {
		return errors.New("the ledger has records but no head")
	}
	keys := map[string][]string{}
	segments := make([]storedSeg, 0, len(stored))
	for key, value := range stored {
		prefix := key
		if slash := strings.IndexByte(key, '/'); slash >= 0 {
			prefix = key[:slash+1]
		}
		if prefix == segmentPrefix {
			order, _ := binary.Uvarint(value[min(len(value), len(magic)+1):])
			segments = append(segments, storedSeg{order, key, value})
		} else if !strings.HasPrefix(key, ColdPrefix) {
			keys[prefix] = append(keys[prefix], key)
		}
	}
	for _, kind := range recordKinds {
		slices.Sort(keys[kind.prefix])
		for _, key := range keys[kind.prefix] {
			if err := kind.load(l, key, stored[key]); err != nil {
				return fmt.Errorf("ledger record %s: %w", key, err)
			}
		}
		delete(keys, kind.prefix)
	}
	if len(keys) > 0 {
		return fmt.Errorf("the ledger has records of kinds %v, which only a newer Kestrel can read", slices.Sorted(maps.Keys(keys)))
	}
	// In order of arrival, each segment goes to the end of its blocks' lists and of the queue.
	slices.SortFunc(segments, func(a, b storedSeg) int { return cmp.Compare(a.order, b.order) })
	for _, s := range segments {
		if err := l.loadSegment(s.key, s.value); err != nil {
			return fmt.Errorf("ledger record %s: %w", s.key, err)
		}
	}
	return l.resumeBlocks()
}

// storedSeg is a segment's record, still unread but for its first number.
type storedSeg struct {
	order uint64
	key   string
	value []byte
}

func (l *Ledger) loadMember(_ string, record *memberRecord) error {
	m := l.members[record.Node.Name()]
	if m == nil {
		if record.Node.Role == site.Farm || record.Node.Role == site.Store {
			l.addMember(*record)
		}
		return nil
	}
	m.Standing, m.Scrubbed, m.Boot, m.Unsettled = record.Standing, record.Scrubbed, record.Boot, record.Unsettled
	if m.store != nil {
		m.store.live = m.Standing != api.Absent
	}
	return nil
}

func (l *Ledger) loadRun(_ string, record *runRecord) error {
	if int(record.Number) != len(l.runs)+1 {
		return errOutOfPlace
	}
	l.addRun(*record)
	return nil
}

// runOfKey returns the run whose number follows the key's prefix, or nil.
func (l *Ledger) runOfKey(key, prefix string) *run {
	var number uint32
	if _, err := fmt.Sscanf(key[len(prefix):], "%x", &number); err != nil {
		return nil
	}
	return l.run(number)
}

func (l *Ledger) loadClaimed(key string, claimed *packedSet) error {
	r := l.runOfKey(key, claimedPrefix)
	if r == nil {
		return errOutOfPlace
	}
	r.claimed = union(r.claimed, claimed.Set)
	r.log.keys, r.log.ranges = append(r.log.keys, key), r.log.ranges+len(claimed.Set)
	return nil
}

func (l *Ledger) loadBlock(key string, b *block) error {
	r := l.runOfKey(key, blockPrefix)
	if r == nil || b.Block != r.count() {
		return errOutOfPlace
	}
	r.blocks = append(r.blocks, b)
	if b.closed() {
		l.tally(r, b)
	}
	return nil
}

func (l *Ledger) loadSegment(key string, value []byte) error {
	id, err := segment.ParseID(key[len(segmentPrefix):])
	if err != nil {
		return err
	}
	text, err := unseal(key, value)
	if err != nil {
		return err
	}
	s := &seg{id: id}
	copies, err := s.decode(text, make([]storedCopy, 0, 4))
	if err != nil {
		return err
	}
	misplaced := func(k blockKey) bool {
		return l.run(k.run()) == nil || id.Kind == segment.Archive && !l.hasBlock(k)
	}
	if len(s.Blocks) == 0 || slices.ContainsFunc(s.Blocks, misplaced) || id.Kind == segment.Result && len(s.IDs) != len(s.Blocks) {
		return errOutOfPlace
	}
	for _, stored := range copies {
		st, err := l.storedStore(stored.index())
		if err != nil {
			return err
		}
		if st.Standing != api.Absent {
			c, _ := s.attach(st)
			c.damaged = stored.damaged()
		}
	}
	l.admit(s)
	return nil
}

// storedStore returns a store that a record names.
func (l *Ledger) storedStore(index int) (*store, error) {
	at, ok := l.storeIndex(index)
	if !ok {
		return nil, fmt.Errorf("it is on store-%d, which is not in the site file; put that back, and retire it first", index)
	}
	return l.stores[at], nil
}

// resumeBlocks checks that closed blocks have their archives, and queues the open
// ones that are ready for theirs.
func (l *Ledger) resumeBlocks() error {
	for _, r := range l.runs {
		for _, b := range r.blocks {
			if b.Archive != nil && l.segments[*b.Archive] == nil && l.catalog.pageOf(*b.Archive) == nil {
				return fmt.Errorf("ledger record %s: %w", blockRecordKey(r.Number, b.Block), errOutOfPlace)
			}
			l.considerArchive(r, b.Block)
		}
	}
	return nil
}
