package filer

// Closed blocks are *filed*, so that neither the leader's memory nor etcd's database grows with finished work. A
// *volume* is a range of closed blocks of one run. Their records, and those of their archives, have moved to a
// *manifest* file on the stores. If anything in a volume has to change, the whole volume is first *unfiled* into
// ordinary records, so no other code needs to know about volumes' contents.

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// newManifest is a manifest on its way to one store in each rack.
type newManifest struct {
	nodeapi.Manifest
	fill    *timeline.Fill
	content *timeline.Manifest
	began   time.Time
	Sent    map[*tracker.Store]bool
	written *tracker.Segment // with the copies offered so far
	elder   *tracker.Store   // a store that must have a copy, if any; see hangsOnOldDisks
}

// stretch is a range of consecutive blocks of one run.
type stretch struct {
	fill *timeline.Fill
	ids.Range
}

// Filing moves closed blocks into volumes, and back.
type Filing struct {
	*persist.Txn
	commits   *commitlog.Log
	fills     *timeline.Fills
	members   *roster.Members
	segments  *catalog.Segments
	volumes   *catalog.Volumes
	blocks    *custody.Blocks
	deletions *custody.Deletions

	VolumeBlocks int
	Draft        *newManifest
	resting      map[persist.BlockKey]time.Time // by first block: the time before which a volume is not filed again
	reading      *timeline.Fetch                // of a stand-in
}

func NewFiling(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, segments *catalog.Segments, volumes *catalog.Volumes,
	blocks *custody.Blocks, volumeBlocks int, deletions *custody.Deletions,
) *Filing {
	return &Filing{
		Txn: tx, commits: commits, fills: fills, members: members, segments: segments, volumes: volumes, blocks: blocks,
		VolumeBlocks: cmp.Or(volumeBlocks, timeline.DefaultVolumeBlocks), resting: map[persist.BlockKey]time.Time{},
		deletions: deletions,
	}
}

// Step does one tick's share of filing and unfiling.
func (fi *Filing) Step() {
	if len(fi.Dirty) >= timeline.FilingPause {
		return
	}
	waiting, blocks := fi.holdBack(slices.DeleteFunc(fi.nextVolumes(), fi.isBeingFreed)), uint64(0)
	for _, next := range waiting {
		blocks += next.Len()
	}
	mayUnfile := func(v *timeline.Volume) bool {
		return !fi.Now.Before(v.WaitsUntil) && (v.IsUrgent || blocks < uint64(timeline.MaxUnfiled*fi.VolumeBlocks)) && (v.Content != nil || fi.volumes.CanFetch(v))
	}
	if at := slices.IndexFunc(fi.volumes.Due, mayUnfile); at >= 0 && fi.volumes.ManifestOf(fi.volumes.Due[at]) != nil {
		fi.unfile(fi.volumes.Due[at])
	}
	if blocks < uint64(timeline.MaxUnfiled*fi.VolumeBlocks) {
		fi.tryStandIns()
	}
	maps.DeleteFunc(fi.resting, func(_ persist.BlockKey, until time.Time) bool { return fi.Now.After(until) })
	switch {
	case fi.Draft != nil:
		fi.finishDraft()
	case fi.commits.Established() && fi.members.AllInventoried():
		fi.beginDraft(waiting)
	}
}

// nextVolumes lists the stretches of closed blocks that are to be filed, oldest first.
func (fi *Filing) nextVolumes() (stretches []stretch) {
	for _, f := range fi.fills.List {
		if len(f.Blocks) == 0 {
			continue
		}
		unfiled := ids.Of(ids.Range{End: f.Count()})
		for _, v := range f.Volumes {
			unfiled.Remove(v.Blocks)
		}
		for _, gap := range unfiled {
			for size := uint64(fi.VolumeBlocks); !gap.Empty(); {
				r := f.RunOfBlock(gap.First)
				next := gap.Clip(r.Blocks()).Clip(ids.Range{End: gap.First + size})
				if (gap.End < r.Blocks().End || r.Drained() || next.End <= f.FirstOpen && next.Len() == size) && !f.AwaitsReading(next) {
					stretches = append(stretches, stretch{f, next})
				}
				gap.First = next.End
			}
		}
	}
	return stretches
}

func (fi *Filing) isBeingFreed(s stretch) bool {
	for k := range fi.volumes.Held {
		if k.Fill() == s.fill.Number && s.Has(k.Block()) {
			return true
		}
	}
	return false
}

// hangsOnOldDisks reports whether a stretch lacks something that a disk could bring back. Its manifest must then be
// there on that day. A store that has changed its disk since the fill began may be writing on a bare mount point, and
// all that it writes there vanishes when its real disk returns. So the manifest needs a copy on an *elder*, a store that
// has kept its disk.
func (fi *Filing) hangsOnOldDisks(s stretch) bool {
	for number := s.First; number < s.End; number++ {
		b := s.fill.Blocks[number]
		if len(b.Gone.Set) > 0 || b.Archive != nil && !slices.ContainsFunc(fi.segments.ByID[*b.Archive].Copies, tracker.Copy.Usable) {
			return true
		}
	}
	return false
}

// elderFor returns an elder for a stretch, and whether the stretch needs one.
func (fi *Filing) elderFor(s stretch) (elder *tracker.Store, needed bool) {
	if !slices.ContainsFunc(fi.members.Stores, func(st *tracker.Store) bool { return st.Changed >= s.fill.Number }) || !fi.hangsOnOldDisks(s) {
		return nil, false
	}
	if at := slices.IndexFunc(fi.members.Stores, func(st *tracker.Store) bool { return st.IsElder(s.fill.Number) }); at >= 0 {
		elder = fi.members.Stores[at]
	}
	return elder, true
}

// holdBack leaves out the stretches that need an elder and have none.
func (fi *Filing) holdBack(stretches []stretch) []stretch {
	room := uint64(timeline.MaxHeldBack * timeline.DefaultVolumeBlocks)
	for i, s := range slices.Backward(stretches) {
		if elder, needed := fi.elderFor(s); needed && elder == nil && s.Len() <= room {
			stretches, room = slices.Delete(stretches, i, i+1), room-s.Len()
		}
	}
	return stretches
}

// gather makes the manifest of a range of closed blocks. It returns nil if one of their archives needs repair.
func (fi *Filing) gather(f *timeline.Fill, blocks ids.Range) *timeline.Manifest {
	m := &timeline.Manifest{Version: timeline.ManifestVersion, Fill: f.Fill}
	for number := blocks.First; number < blocks.End; number++ {
		b := timeline.FiledBlock{BlockRecord: *f.Blocks[number]}
		if !b.IsClosed() {
			return nil
		}
		if b.Archive != nil && !fi.segments.ByID[*b.Archive].Gone {
			s := fi.segments.ByID[*b.Archive]
			beyondHelp := len(s.Copies) > 0 && !slices.ContainsFunc(s.Copies, func(c tracker.Copy) bool { return c.Store.Live || c.Damaged })
			if s.Danger != tracker.Safe && !beyondHelp || s.Copier != nil || slices.ContainsFunc(s.Copies, func(c tracker.Copy) bool { return c.Damaged }) {
				return nil
			}
			for _, c := range s.Copies {
				b.Stores = append(b.Stores, c.Store.Node.Index)
			}
		}
		m.Blocks = append(m.Blocks, b)
	}
	return m
}

func (fi *Filing) beginDraft(waiting []stretch) {
	for _, next := range waiting {
		if _, rests := fi.resting[persist.KeyOf(next.fill.Number, next.First)]; rests {
			continue
		}
		if m := fi.gather(next.fill, next.fill.FirstPage(next.Range)); m != nil {
			fi.Draft = &newManifest{Manifest: nodeapi.Manifest{Name: fi.Next(), Text: m.Encode()}, fill: next.fill, content: m, began: fi.Now, Sent: map[*tracker.Store]bool{}}
			fi.Draft.elder, _ = fi.elderFor(next)
			return
		}
	}
}

// OrderDraft tells a store that keeps a mirror, or the elder, to write the manifest that is being filed.
func (fi *Filing) OrderDraft(st *tracker.Store, reply *nodeapi.StoreOrders) {
	if d := fi.Draft; d != nil && (reply.Mirror.Feed != 0 || st == d.elder) && !d.Sent[st] {
		reply.WriteManifest, d.Sent[st] = &d.Manifest, true
	}
}

// TakeDraftCopy records that a store has written the manifest that is being filed, and reports whether id is that
// manifest.
func (fi *Filing) TakeDraftCopy(st *tracker.Store, id segment.ID) bool {
	d := fi.Draft
	if d == nil || id.Kind != segment.Manifest || id.Name != d.Name {
		return false
	}
	if d.written == nil {
		d.written = tracker.NewSegment(id, tracker.Record{Order: id.Name, Blocks: []persist.BlockKey{persist.KeyOf(d.fill.Number, d.content.Blocks[0].Block)}})
	}
	if d.written.ID == id && d.written.CopyOn(st) == nil {
		d.written.SightCopy(st, st.Inventory)
	}
	return true
}

// AbandonDraft gives up the manifest that is being filed if it is this segment, of which a copy is damaged.
func (fi *Filing) AbandonDraft(id segment.ID) {
	if fi.Draft != nil && id.Kind == segment.Manifest && id.Name == fi.Draft.Name {
		fi.Draft = nil
	}
}

// AbandonDraftOn gives up the manifest that is being filed if it was sent to this store, which may have lost it.
func (fi *Filing) AbandonDraftOn(st *tracker.Store) {
	if fi.Draft != nil && fi.Draft.Sent[st] {
		fi.Draft = nil
	}
}

// finishDraft files the draft's blocks once its manifest is on two racks, unless the blocks have changed meanwhile. It
// waits for inventories to finish, since one that is under way may have been taken before the manifest was written.
func (fi *Filing) finishDraft() {
	d := fi.Draft
	waited := fi.Now.Sub(d.began)
	s := d.written
	durable := s != nil && s.DraftSafe() == tracker.Proven && (d.elder == nil || s.CopyOn(d.elder) != nil)
	if !durable || len(s.Copies) < len(d.Sent) && waited < timeline.ManifestPatience || !fi.members.AllInventoried() {
		if waited > tracker.SilentAfter {
			fi.Draft, fi.resting[persist.KeyOf(d.fill.Number, d.content.Blocks[0].Block)] = nil, fi.Now.Add(tracker.SilentAfter)
		}
		return
	}
	fi.Draft = nil
	blocks := d.content.Blocks
	numbers := ids.Range{First: blocks[0].Block, End: blocks[0].Block + uint64(len(blocks))}
	if again := fi.gather(d.fill, numbers); again == nil || !reflect.DeepEqual(again.Blocks, blocks) {
		return
	}
	fi.segments.Adopt(d.written)
	v := &timeline.Volume{Fill: d.fill, VolumeRecord: timeline.VolumeRecord{
		Manifest: d.written.ID, Blocks: numbers, IDs: ids.Range{First: blocks[0].First, End: blocks[len(blocks)-1].End}, Holdings: map[int]tracker.Holding{},
		Sum: d.content.Sum(),
	}}
	for i := range blocks {
		fi.fileBlock(v, &blocks[i])
	}
	fi.volumes.Add(v)
	fi.Dirty[catalog.VolumeKey(v)] = &v.VolumeRecord
	fi.volumes.Keep(v, d.content)
	if f := d.fill; len(f.Blocks) == 0 { // release the memory that the map and the set grew to
		f.Blocks, f.Claimed = map[uint64]*timeline.BlockRecord{}, f.Claimed.Clone()
	}
}

func (fi *Filing) fileBlock(v *timeline.Volume, b *timeline.FiledBlock) {
	delete(v.Fill.Blocks, b.Block)
	fi.Dirty[persist.BlockRecordKey(v.Fill.Number, b.Block)] = nil
	if fi.blocks.AddClosed(&v.ClosedSum, &b.BlockRecord); !b.Whole() {
		v.Damaged.Add(ids.One(b.Block))
		v.Gone.AddSet(b.Gone.Set)
	}
	if len(b.Stores) == 0 {
		return
	}
	s := fi.segments.ByID[*b.Archive]
	v.Archives, v.Names = v.Archives+1, ids.Of(v.Names, ids.One(s.ID.Name)).Span()
	if s.Danger == tracker.Unreachable {
		v.Unreachable++
	}
	for _, c := range s.Copies {
		held := v.Holdings[c.Store.Node.Index].With(s.ID)
		held.Rack = c.Store.Node.Rack
		v.Holdings[c.Store.Node.Index] = held
	}
	fi.segments.Forget(s)
}

// unfile makes ordinary records of a volume whose manifest is in memory.
func (fi *Filing) unfile(v *timeline.Volume) {
	f, blocks := v.Fill, v.Content.Blocks
	fi.volumes.Remove(v)
	fi.resting[persist.KeyOf(f.Number, v.Blocks.First)] = fi.Now.Add(timeline.FilingRest)
	fi.Dirty[catalog.VolumeKey(v)] = nil
	for _, b := range blocks {
		f.Blocks[b.Block] = &b.BlockRecord
		fi.fills.SaveBlock(f, &b.BlockRecord)
		if b.Archive != nil && fi.segments.ByID[*b.Archive] == nil {
			fi.unfileArchive(v, b)
		}
	}
	fi.segments.Discard(fi.segments.ByID[v.Manifest], tracker.InTheLedger)
	fi.attachListed(v)
}

// unfileArchive restores an archive's record, with the copies in the manifest, except on stores whose inventory differed.
func (fi *Filing) unfileArchive(v *timeline.Volume, b timeline.FiledBlock) {
	s := tracker.NewSegment(*b.Archive, tracker.Record{Order: b.Archive.Name, Blocks: []persist.BlockKey{persist.KeyOf(v.Fill.Number, b.Block)}})
	for _, index := range b.Stores {
		at, listed := fi.members.StoreIndex(index)
		if !listed { // a stand-in can name a store that has left since
			continue
		}
		st := fi.members.Stores[at]
		if _, doubted := v.Doubts[st]; !doubted && st.Standing != model.Absent {
			if s.ConfirmCopy(st); !st.Inventoried {
				s.AwaitInventory(st)
			}
		}
	}
	fi.segments.Admit(s)
	fi.segments.Save(s)
}

// attachListed adds, to a volume that was just unfiled, the copies listed by stores whose inventory differed.
func (fi *Filing) attachListed(v *timeline.Volume) {
	for _, st := range fi.members.Stores {
		for _, id := range v.Doubts[st] {
			switch s := fi.segments.ByID[id]; {
			case st.Standing == model.Absent || st.IsToDelete(id):
			case s == nil:
				st.AskAbout(id)
			case s.Blocks[0].Fill() == v.Fill.Number && v.Blocks.Has(s.Blocks[0].Block()):
				if fi.segments.SetCopy(s, st, false); !st.Inventoried {
					s.AwaitInventory(st)
				}
			}
		}
	}
}
