package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// loader reads one stored record.
type loader func(key string, value []byte) error

func loads[Record any](apply func(key string, record *Record) error) loader {
	return func(key string, value []byte) error {
		var record Record
		text, err := unseal(key, value)
		if err == nil {
			err = decodeRecord(text, value[len(magic)], &record)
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

// storedSeg is a segment's stored record, of which only the order of arrival has been decoded.
type storedSeg struct {
	order uint64
	key   string
	value []byte
}

// recordKinds lists the kinds of record in loading order: each kind refers only to the kinds before it. Segments are
// loaded after all of these.
func (l *Ledger) recordKinds(stored map[string][]byte) []recordKind {
	return []recordKind{
		{headKey, loads(func(_ string, h *head) error { l.head = *h; return nil })},
		{mirrorKey, loads(func(_ string, m *commitlog.Record) error { l.commits.Record = *m; return nil })},
		{lineageKey, loads(func(_ string, eras *mirror.Lineage) error { l.commits.Lineage = *eras; return nil })},
		{recentPrefix, loads(func(_ string, c *mirror.RecentCommit) error { l.commits.Recent.Load(*c, stored); return nil })},
		{memberPrefix, loads(l.members.load)},
		{menuPrefix, loads(func(_ string, m *model.Menu) error { l.menus.add(*m); return nil })},
		{releasePrefix, loads(l.releases.load)},
		{payloadPrefix, loads(l.releases.loadPayload)},
		{setPrefix, loads(l.menus.loadSet)},
		{validPrefix, loads(l.payloads.load)},
		{runOrderKey, loads(func(_ string, order *model.RunOrder) error { l.gates.order = *order; return nil })},
		{changePrefix, loads(l.history.load)},
		{commandsKey, loads(func(_ string, list *[]obeyed) error { l.history.commands = *list; return nil })},
		{fillPrefix, loads(l.fills.load)},
		{runPrefix, loads(l.fills.loadRun)},
		{transferPrefix, loads(l.transfers.load)},
		{moversKey, loads(func(_ string, m *moversRecord) error { l.transfers.current = *m; return nil })},
		{claimedPrefix, loads(l.fills.loadClaimed)},
		{reachPrefix, loads(l.fills.loadReach)},
		{volumePrefix, loads(l.volumes.load)},
		{blockPrefix, loads(l.fills.loadBlock)},
		{rangesPrefix, loads(l.fills.loadRanges)},
		{pagePrefix, loads(l.pages.load)},
		{lostPrefix, loads(func(_ string, id *segment.ID) error { l.deletions.forGood[*id] = true; return nil })},
	}
}

func (l *Ledger) load(nodes []site.Node, stored map[string][]byte) error {
	if stored[replacingKey] != nil {
		stored, l.commits.Stale = nil, "a recovery was interrupted"
	}
	if len(stored) == 0 {
		l.commits.New = true
		l.commits.Next()
	} else if stored[headKey] == nil {
		return errors.New("the ledger has records but no head")
	}
	if err := checkSiteVersion(stored, l.speaks); err != nil {
		return err
	}
	l.mirrors.load(stored)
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
	for _, kind := range l.recordKinds(stored) {
		slices.Sort(keys[kind.prefix])
		for _, key := range keys[kind.prefix] {
			if err := kind.load(key, stored[key]); err != nil {
				return fmt.Errorf("ledger record %s: %w", key, err)
			}
		}
		if delete(keys, kind.prefix); kind.prefix == memberPrefix {
			l.members.list(nodes, l.members.loaded)
		}
	}
	if len(keys) > 0 {
		return fmt.Errorf("%w: it has records of kinds %v, which only a newer Kestrel can read", errOtherProgram, slices.Sorted(maps.Keys(keys)))
	}
	if err := l.fills.checkNumbers(); err != nil {
		return err
	}
	// Segments are loaded in order of arrival, so that each is simply appended to its blocks' lists and to the task
	// queue.
	slices.SortFunc(segments, func(a, b storedSeg) int { return cmp.Compare(a.order, b.order) })
	for _, s := range segments {
		if err := l.segments.load(s.key, s.value); err != nil {
			return fmt.Errorf("ledger record %s: %w", s.key, err)
		}
	}
	if err := l.pages.resume(); err != nil {
		return err
	}
	l.claims.inherit(stored)
	l.transfers.noteUncounted(l.history.facts)
	l.transfers.lastUnmarked = lastRunOfVersionOne(l.history.entries)
	for _, f := range l.fills.list {
		l.claims.upgradeDeadTime(f)
		if err := l.blocks.resume(f); err != nil {
			return err
		}
	}
	l.deletions.resumeKeeping()
	l.gates.followHolds()
	return nil
}

// ofKey returns the fill whose number follows the key's prefix, or nil.
func (fs *fills) ofKey(key, prefix string) *fill {
	var number ids.Fill
	if _, err := fmt.Sscanf(key[len(prefix):], "%x", &number); err != nil {
		return nil
	}
	return fs.get(number)
}

func (fs *fills) load(_ string, record *fillRecord) error {
	if record.Number <= fs.newestNumber() || record.Number > maxRuns {
		return errOutOfPlace
	}
	fs.add(*record)
	return nil
}

func (fs *fills) loadRun(_ string, record *runRecord) error {
	f, known := fs.get(record.Fill), fs.run(record.Number)
	switch {
	case f == nil || record.Number > maxRuns:
		return errOutOfPlace
	case record.Number == record.Fill.FirstRun() && record.First == 0 && !record.Late:
		known.runRecord = *record
	case known != nil || record.Number < f.lastRun().Number || record.First < f.lastRun().First:
		return errOutOfPlace
	default:
		fs.addRun(*record)
	}
	return nil
}

func (fs *fills) loadClaimed(key string, claimed *packedSet) error {
	f := fs.ofKey(key, claimedPrefix)
	if f == nil {
		return errOutOfPlace
	}
	f.claimed = union(f.claimed, claimed.Set)
	f.log.keys, f.log.ranges = append(f.log.keys, key), f.log.ranges+len(claimed.Set)
	return nil
}

func (fs *fills) loadReach(key string, end *uint64) error {
	var fill ids.Fill
	var number uint64
	if _, err := fmt.Sscanf(key[len(reachPrefix):], "%x/%x", &fill, &number); err != nil || fs.get(fill) == nil {
		return errOutOfPlace
	}
	fs.get(fill).reach[number] = *end
	return nil
}

func (fs *fills) loadBlock(key string, b *block) error {
	f := fs.ofKey(key, blockPrefix)
	if f == nil || key != blockRecordKey(f.Number, b.Block) || f.volumeOf(b.Block) != nil {
		return errOutOfPlace
	}
	f.blocks[b.Block] = b
	f.include(ids.One(b.Block), b.Range())
	return nil
}

func (ms *members) load(_ string, record *memberRecord) error {
	ms.loaded = append(ms.loaded, *record)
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
	s, copies, err := decodeSeg(id, text, make([]storedCopy, 0, 4))
	if err != nil {
		return err
	}
	misplaced := func(k blockKey) bool {
		return sg.fills.get(k.fill()) == nil || id.Kind == segment.Archive && !sg.fills.hasBlock(k)
	}
	if slices.ContainsFunc(s.Deferred, func(p model.Part) bool { return misplaced(blockOf(p)) }) {
		return errOutOfPlace
	}
	if (len(s.Blocks) == 0) != (id.Kind == segment.Release) || slices.ContainsFunc(s.Blocks, misplaced) || (id.Kind == segment.Result || len(s.IDs) > 0) && len(s.IDs) != len(s.Blocks) {
		return errOutOfPlace
	}
	for _, stored := range copies {
		st, err := sg.members.storedStore(stored.index())
		if err != nil {
			return err
		}
		if st.Standing != model.Absent {
			s.setCopy(st, stored.damaged())
		}
	}
	sg.admit(s)
	return nil
}

func (vs *volumes) load(key string, record *volumeRecord) error {
	v := &volume{volumeRecord: *record, fill: vs.fills.ofKey(key, volumePrefix)}
	if v.fill == nil || v.Blocks.Empty() || v.Blocks.First < v.fill.count() {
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
	v.fill.include(v.Blocks, v.IDs)
	return nil
}

// resume checks that a loaded fill has all its blocks, manifests and archives. It then queues an archive task for each
// open block that is ready for one.
func (bl *blocks) resume(f *fill) error {
	blocks := uint64(len(f.blocks))
	for _, v := range f.volumes {
		if blocks += v.Blocks.Len(); bl.segments.byID[v.Manifest] == nil {
			return fmt.Errorf("ledger record %s: %w", volumeKey(v), errOutOfPlace)
		}
	}
	if blocks != f.count() {
		return fmt.Errorf("the ledger has records of only %d of the %d blocks of fill %d", blocks, f.count(), f.Number)
	}
	for number, b := range f.blocks {
		if b.Archive != nil && bl.segments.byID[*b.Archive] == nil {
			return fmt.Errorf("ledger record %s: %w", blockRecordKey(f.Number, number), errOutOfPlace)
		}
		bl.tasks.considerArchive(f, number)
	}
	bl.recount(f)
	return nil
}
