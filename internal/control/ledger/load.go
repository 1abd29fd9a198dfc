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
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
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
		text, err := persist.Unseal(key, value)
		if err == nil {
			err = persist.DecodeRecord(text, value[len(persist.Magic)], &record)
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
		{persist.HeadKey, loads(func(_ string, h *persist.Head) error { l.txn.Head = *h; return nil })},
		{persist.MirrorKey, loads(func(_ string, m *commitlog.Record) error { l.commits.Record = *m; return nil })},
		{persist.LineageKey, loads(func(_ string, eras *mirror.Lineage) error { l.commits.Lineage = *eras; return nil })},
		{persist.RecentPrefix, loads(func(_ string, c *mirror.RecentCommit) error { l.commits.Recent.Load(*c, stored); return nil })},
		{persist.MemberPrefix, loads(l.members.Load)},
		{persist.MenuPrefix, loads(func(_ string, m *model.Menu) error { l.menus.Add(*m); return nil })},
		{bulletin.HistogramsPrefix, loads(l.menus.LoadHistograms)},
		{catalog.ReleasePrefix, loads(l.releases.Load)},
		{catalog.PayloadPrefix, loads(l.releases.LoadPayload)},
		{bulletin.SetPrefix, loads(l.menus.LoadSet)},
		{gating.ValidPrefix, loads(l.payloads.Load)},
		{gating.RunOrderKey, loads(func(_ string, order *model.RunOrder) error { l.gates.Order = *order; return nil })},
		{persist.ChangePrefix, loads(l.history.Load)},
		{persist.CommandsKey, loads(func(_ string, list *[]bulletin.Obeyed) error { l.history.Commands = *list; return nil })},
		{persist.FillPrefix, loads(l.fills.Load)},
		{persist.RunPrefix, loads(l.fills.LoadRun)},
		{catalog.TransferPrefix, loads(l.transfers.Load)},
		{catalog.MoversKey, loads(func(_ string, m *catalog.MoversRecord) error { l.transfers.Current = *m; return nil })},
		{persist.ClaimedPrefix, loads(l.fills.LoadClaimed)},
		{persist.ReachPrefix, loads(l.fills.LoadReach)},
		{persist.VolumePrefix, loads(l.volumes.Load)},
		{persist.BlockPrefix, loads(l.fills.LoadBlock)},
		{timeline.RangesPrefix, loads(l.fills.LoadRanges)},
		{catalog.PagePrefix, loads(l.pages.Load)},
		{persist.LostPrefix, loads(func(_ string, id *segment.ID) error { l.deletions.ForGood[*id] = true; return nil })},
	}
}

func (l *Ledger) load(nodes []site.Node, stored map[string][]byte) error {
	if stored[persist.ReplacingKey] != nil {
		stored, l.commits.Stale = nil, "a recovery was interrupted"
	}
	if len(stored) == 0 {
		l.commits.New = true
		l.commits.Next()
	} else if stored[persist.HeadKey] == nil {
		return errors.New("the ledger has records but no head")
	}
	if err := persist.CheckSiteVersion(stored, l.txn.Speaks); err != nil {
		return err
	}
	l.mirrors.Load(stored)
	keys := map[string][]string{}
	segments := make([]storedSeg, 0, len(stored))
	for key, value := range stored {
		prefix := key
		if slash := strings.IndexByte(key, '/'); slash >= 0 {
			prefix = key[:slash+1]
		}
		if prefix == persist.SegmentPrefix {
			order, _ := binary.Uvarint(value[min(len(value), len(persist.Magic)+1):])
			segments = append(segments, storedSeg{order, key, value})
		} else if !strings.HasPrefix(key, persist.ColdPrefix) {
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
		if delete(keys, kind.prefix); kind.prefix == persist.MemberPrefix {
			l.members.List(nodes, l.members.Loaded)
		}
	}
	if len(keys) > 0 {
		return fmt.Errorf("%w: it has records of kinds %v, which only a newer Kestrel can read", persist.ErrOtherProgram, slices.Sorted(maps.Keys(keys)))
	}
	if err := l.fills.CheckNumbers(); err != nil {
		return err
	}
	// Segments are loaded in order of arrival, so that each is simply appended to its blocks' lists and to the task
	// queue.
	slices.SortFunc(segments, func(a, b storedSeg) int { return cmp.Compare(a.order, b.order) })
	for _, s := range segments {
		if err := l.segments.Load(s.key, s.value); err != nil {
			return fmt.Errorf("ledger record %s: %w", s.key, err)
		}
	}
	if err := l.pages.Resume(); err != nil {
		return err
	}
	l.claims.Inherit(stored)
	l.transfers.NoteUncounted(l.history.Facts)
	l.versions.RaiseOutgrown()
	l.transfers.LastUnmarked = bulletin.LastRunOfVersionOne(l.history.Entries)
	for _, f := range l.fills.List {
		l.claims.UpgradeDeadTime(f)
		if err := l.blocks.Resume(f); err != nil {
			return err
		}
	}
	l.deletions.ResumeKeeping()
	l.gates.FollowHolds()
	return nil
}
