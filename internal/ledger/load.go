package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/api"
	"valmont.example/kestrel/internal/segment"
	"valmont.example/kestrel/internal/site"
)

// loader reads one stored record.
type loader func(l *Ledger, key string, value []byte) error

func loads[Record any](apply func(l *Ledger, key string, record *Record) error) loader {
	return func(l *Ledger, key string, value []byte) error {
		var record Record
		if err := decode(key, value, &record); err != nil {
			return err
		}
		return apply(l, key, &record)
	}
}

// recordKinds is in an order in which each kind refers only to those before it.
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
	{blockPrefix, loads((*Ledger).loadBlock)},
	{segmentPrefix, loads((*Ledger).loadSegment)},
}

var errOutOfPlace = errors.New("it does not fit the other records")

func (l *Ledger) load(stored map[string][]byte) error {
	if _, ok := stored[headKey]; !ok && len(stored) > 0 {
		return errors.New("the ledger has records but no head")
	}
	keys := map[string][]string{}
	for key := range stored {
		prefix := key
		if slash := strings.IndexByte(key, '/'); slash >= 0 {
			prefix = key[:slash+1]
		}
		keys[prefix] = append(keys[prefix], key)
	}
	for _, kind := range recordKinds {
		if kind.prefix != segmentPrefix { // the many segments can come in any order
			slices.Sort(keys[kind.prefix])
		}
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
	return l.resumeBlocks()
}

func (l *Ledger) loadMember(_ string, record *memberRecord) error {
	m := l.members[record.Node.Name()]
	if m == nil {
		if record.Node.Role == site.Farm || record.Node.Role == site.Store {
			l.addMember(*record)
		}
		return nil
	}
	m.Standing, m.Scrubbed = record.Standing, record.Scrubbed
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
	r.claimed = *claimed
	return nil
}

func (l *Ledger) loadBlock(key string, b *block) error {
	r := l.runOfKey(key, blockPrefix)
	if r == nil || b.Block != uint64(len(r.blocks)) {
		return errOutOfPlace
	}
	r.blocks = append(r.blocks, b)
	if b.closed() {
		l.tally(r, b)
	}
	return nil
}

func (l *Ledger) loadSegment(key string, record *storedSeg) error {
	id, err := segment.ParseID(key[len(segmentPrefix):])
	if err != nil {
		return err
	}
	misplaced := func(k blockKey) bool {
		r := l.run(k.run())
		return r == nil || id.Kind == segment.Archive && k.block() >= uint64(len(r.blocks))
	}
	if len(record.Blocks) == 0 || slices.ContainsFunc(record.Blocks, misplaced) || id.Kind == segment.Result && len(record.IDs) != len(record.Blocks) {
		return errOutOfPlace
	}
	s := &seg{id: id, segRecord: record.segRecord}
	for _, index := range record.Stores {
		at, ok := l.storeIndex(index)
		if !ok {
			return fmt.Errorf("it is on store-%d, which is not in the site file; put that back, and retire it first", index)
		}
		if st := l.stores[at]; st.Standing != api.Absent {
			c, _ := s.attach(st)
			c.damaged = slices.Contains(record.Damaged, index)
		}
	}
	l.admit(s)
	return nil
}

// resumeBlocks checks that closed blocks have their archives, and queues the open
// ones that are ready for theirs.
func (l *Ledger) resumeBlocks() error {
	for _, r := range l.runs {
		for _, b := range r.blocks {
			if b.Archive != nil && l.segments[*b.Archive] == nil {
				return fmt.Errorf("ledger record %s: %w", blockRecordKey(r.Number, b.Block), errOutOfPlace)
			}
			l.considerArchive(r, b.Block)
		}
	}
	return nil
}
