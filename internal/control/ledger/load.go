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

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror"
	"valmont.example/kestrel/internal/site"
)

// loader reads one stored record.
type loader func(key string, value []byte) error

func loads[Record any](apply func(key string, record *Record) error) loader {
	return func(key string, value []byte) error {
		var record Record
		text, err := unseal(key, value)
		if err == nil {
			err = json.Unmarshal(text, &record)
		}
		if err != nil {
			return err
		}
		return apply(key, &record)
	}
}

type recordKind struct {
	prefix string
	load   loader
}

var errOutOfPlace = errors.New("it does not fit the other records")

// storedSeg is a segment's record, still unread but for its first number.
type storedSeg struct {
	order uint64
	key   string
	value []byte
}

// recordKinds is in an order in which each kind refers only to those before it.
// Segments come last.
func (l *Ledger) recordKinds() []recordKind {
	return []recordKind{
		{headKey, loads(func(_ string, h *head) error { l.head = *h; return nil })},
		{mirrorKey, loads(func(_ string, m *mirrorRecord) error { l.commits.mirrorRecord = *m; return nil })},
		{lineageKey, loads(func(_ string, eras *mirror.Lineage) error { l.commits.lineage = *eras; return nil })},
		{memberPrefix, loads(l.members.load)},
		{menuPrefix, loads(func(_ string, m *api.Menu) error { l.menus.list = append(l.menus.list, *m); return nil })},
		{changePrefix, loads(func(_ string, c *api.Change) error { l.history.entries = append(l.history.entries, *c); return nil })},
		{runPrefix, loads(l.runs.load)},
		{claimedPrefix, loads(l.runs.loadClaimed)},
		{reachPrefix, loads(l.runs.loadReach)},
		{volumePrefix, loads(l.volumes.load)},
		{blockPrefix, loads(l.runs.loadBlock)},
	}
}

func (l *Ledger) load(stored map[string][]byte) error {
	if stored[replacingKey] != nil {
		stored, l.commits.Stale = nil, "a recovery was interrupted"
	}
	if len(stored) == 0 {
		l.commits.New = true
		l.commits.nextCommit()
	} else if stored[headKey] == nil {
		return errors.New("the ledger has records but no head")
	}
	l.commits.keep(stored)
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
	for _, kind := range l.recordKinds() {
		slices.Sort(keys[kind.prefix])
		for _, key := range keys[kind.prefix] {
			if err := kind.load(key, stored[key]); err != nil {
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
		if err := l.segments.load(s.key, s.value); err != nil {
			return fmt.Errorf("ledger record %s: %w", s.key, err)
		}
	}
	for _, r := range l.runs.list {
		if err := l.blocks.resume(r); err != nil {
			return err
		}
	}
	return nil
}

// ofKey returns the run whose number follows the key's prefix, or nil.
func (rs *runs) ofKey(key, prefix string) *run {
	var number uint32
	if _, err := fmt.Sscanf(key[len(prefix):], "%x", &number); err != nil {
		return nil
	}
	return rs.get(number)
}

func (rs *runs) load(_ string, record *runRecord) error {
	if int(record.Number) != len(rs.list)+1 {
		return errOutOfPlace
	}
	rs.add(*record)
	return nil
}

func (rs *runs) loadClaimed(key string, claimed *packedSet) error {
	r := rs.ofKey(key, claimedPrefix)
	if r == nil {
		return errOutOfPlace
	}
	r.claimed = union(r.claimed, claimed.Set)
	r.log.keys, r.log.ranges = append(r.log.keys, key), r.log.ranges+len(claimed.Set)
	return nil
}

func (rs *runs) loadReach(key string, end *uint64) error {
	var run uint32
	var number uint64
	if _, err := fmt.Sscanf(key[len(reachPrefix):], "%x/%x", &run, &number); err != nil || rs.get(run) == nil {
		return errOutOfPlace
	}
	rs.get(run).reach[number] = *end
	return nil
}

func (rs *runs) loadBlock(key string, b *block) error {
	r := rs.ofKey(key, blockPrefix)
	if r == nil || key != blockRecordKey(r.Number, b.Block) || r.volumeOf(b.Block) != nil {
		return errOutOfPlace
	}
	r.blocks[b.Block] = b
	r.include(ids.One(b.Block), b.Range())
	return nil
}

func (ms *members) load(_ string, record *memberRecord) error {
	m := ms.byName[record.Node.Name()]
	if m == nil {
		if record.Node.Role == site.Farm || record.Node.Role == site.Store {
			ms.add(*record)
		}
		return nil
	}
	record.Node = m.Node
	m.memberRecord = *record
	if m.store != nil {
		m.store.live = m.Standing != api.Absent
	}
	return nil
}

// storedStore returns a store that a record names.
func (ms *members) storedStore(index int) (*store, error) {
	at, ok := ms.storeIndex(index)
	if !ok {
		return nil, fmt.Errorf("it is on store-%d, which is not in the site file; put that back, and retire it first", index)
	}
	return ms.stores[at], nil
}

func (sg *segments) load(key string, value []byte) error {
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
		return sg.runs.get(k.run()) == nil || id.Kind == segment.Archive && !sg.runs.hasBlock(k)
	}
	if len(s.Blocks) == 0 || slices.ContainsFunc(s.Blocks, misplaced) || (id.Kind == segment.Result || len(s.IDs) > 0) && len(s.IDs) != len(s.Blocks) {
		return errOutOfPlace
	}
	for _, stored := range copies {
		st, err := sg.members.storedStore(stored.index())
		if err != nil {
			return err
		}
		if st.Standing != api.Absent {
			c, _ := s.attach(st)
			c.damaged = stored.damaged()
		}
	}
	sg.admit(s)
	return nil
}

func (vs *volumes) load(key string, record *volumeRecord) error {
	v := &volume{volumeRecord: *record, run: vs.runs.ofKey(key, volumePrefix)}
	if v.run == nil || v.Blocks.Empty() || v.Blocks.First < v.run.count() {
		return errOutOfPlace
	}
	for _, index := range slices.Sorted(maps.Keys(v.Holdings)) {
		st, err := vs.members.storedStore(index)
		if err != nil {
			return err
		}
		vs.reviewHolding(v, st)
	}
	vs.add(v)
	v.run.include(v.Blocks, v.IDs)
	return nil
}

// resume checks that a run has all its blocks, manifests and archives, and queues
// the open blocks that are ready for theirs.
func (bl *blocks) resume(r *run) error {
	blocks := uint64(len(r.blocks))
	for _, v := range r.volumes {
		if blocks += v.Blocks.Len(); bl.segments.byID[v.Manifest] == nil {
			return fmt.Errorf("ledger record %s: %w", volumeKey(v), errOutOfPlace)
		}
	}
	if blocks != r.count() {
		return fmt.Errorf("the ledger has records of only %d of the %d blocks of run %d", blocks, r.count(), r.Number)
	}
	for number, b := range r.blocks {
		if b.Archive != nil && bl.segments.byID[*b.Archive] == nil {
			return fmt.Errorf("ledger record %s: %w", blockRecordKey(r.Number, number), errOutOfPlace)
		}
		bl.tasks.considerArchive(r, number)
	}
	bl.recount(r)
	return nil
}
