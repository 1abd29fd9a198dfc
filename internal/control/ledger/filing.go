package ledger

// Closed blocks are *filed*, so that neither the leader's memory nor etcd's database grows with finished work. A
// *volume* is a range of closed blocks of one run. Their records, and those of their archives, have moved to a
// *manifest* file on the stores. If anything in a volume has to change, the whole volume is first *unfiled* into
// ordinary records, so no other code needs to know about volumes' contents.

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	// defaultVolumeBlocks makes a manifest of about 500 KB, which is read in 50 ms.
	defaultVolumeBlocks = 4096
	// keptManifests is how many manifests stay in memory for readers.
	keptManifests = 16
	// maxUnfiled is how many volumes' worth of blocks may be waiting to be filed. Beyond it no more volumes are unfiled
	// for repair, so the loss of a store does not load every run at once.
	maxUnfiled = 8
	// maxHeldBack is how many volumes' worth of blocks may stay unfiled for want of a lasting disk (see hangsOnOldDisks).
	// It is room for the manifests in memory and a day's backlog. Beyond it the oldest are filed all the same.
	maxHeldBack = 3 * keptManifests
	// filingPause is the number of pending changes at which filing waits for a commit.
	filingPause = 16_384
	// filingRest is how long a volume stays unfiled, so that the stores have time to repeat the report that made the
	// ledger unfile it.
	filingRest = 2 * time.Second
	// manifestPatience is how long a store is given to write or send a manifest.
	manifestPatience = time.Second
)

// newManifest is a manifest on its way to one store in each rack.
type newManifest struct {
	nodeapi.Manifest
	fill    *fill
	content *manifest
	began   time.Time
	sent    map[*store]bool
	written *seg   // with the copies offered so far
	elder   *store // a store that must have a copy, if any; see hangsOnOldDisks
}

// stretch is a range of consecutive blocks of one run.
type stretch struct {
	fill *fill
	ids.Range
}

// filing moves closed blocks into volumes, and back.
type filing struct {
	*txn
	commits   *commitlog.Log
	fills     *fills
	members   *members
	segments  *segments
	volumes   *volumes
	blocks    *blocks
	deletions *deletions

	volumeBlocks int
	draft        *newManifest
	resting      map[blockKey]time.Time // by first block: the time before which a volume is not filed again
	reading      *fetch                 // of a stand-in
}

// step does one tick's share of filing and unfiling.
func (fi *filing) step() {
	if len(fi.dirty) >= filingPause {
		return
	}
	waiting, blocks := fi.holdBack(fi.nextVolumes()), uint64(0)
	for _, next := range waiting {
		blocks += next.Len()
	}
	mayUnfile := func(v *volume) bool {
		return !fi.now.Before(v.waitsUntil) && (v.isUrgent || blocks < uint64(maxUnfiled*fi.volumeBlocks)) && (v.manifest != nil || fi.volumes.canFetch(v))
	}
	if at := slices.IndexFunc(fi.volumes.due, mayUnfile); at >= 0 && fi.volumes.manifestOf(fi.volumes.due[at]) != nil {
		fi.unfile(fi.volumes.due[at])
	}
	if blocks < uint64(maxUnfiled*fi.volumeBlocks) {
		fi.tryStandIns()
	}
	maps.DeleteFunc(fi.resting, func(_ blockKey, until time.Time) bool { return fi.now.After(until) })
	switch {
	case fi.draft != nil:
		fi.finishDraft()
	case fi.commits.Established() && fi.members.allInventoried():
		fi.beginDraft(waiting)
	}
}

// nextVolumes lists the stretches of closed blocks that are to be filed, oldest first.
func (fi *filing) nextVolumes() (stretches []stretch) {
	for _, f := range fi.fills.list {
		if len(f.blocks) == 0 {
			continue
		}
		unfiled := ids.Of(ids.Range{End: f.count()})
		for _, v := range f.volumes {
			unfiled.Remove(v.Blocks)
		}
		for _, gap := range unfiled {
			for size := uint64(fi.volumeBlocks); !gap.Empty(); {
				r := f.runOfBlock(gap.First)
				next := gap.Clip(r.blocks()).Clip(ids.Range{End: gap.First + size})
				if gap.End < r.blocks().End || r.drained() || next.End <= f.firstOpen && next.Len() == size {
					stretches = append(stretches, stretch{f, next})
				}
				gap.First = next.End
			}
		}
	}
	return stretches
}

// hangsOnOldDisks reports whether a stretch lacks something that a disk could bring back. Its manifest must then be
// there on that day. A store that has changed its disk since the fill began may be writing on a bare mount point, and
// all that it writes there vanishes when its real disk returns. So the manifest needs a copy on an *elder*, a store that
// has kept its disk.
func (fi *filing) hangsOnOldDisks(s stretch) bool {
	for number := s.First; number < s.End; number++ {
		b := s.fill.blocks[number]
		if len(b.Gone.Set) > 0 || b.Archive != nil && !slices.ContainsFunc(fi.segments.byID[*b.Archive].copies, replica.usable) {
			return true
		}
	}
	return false
}

func (st *store) isElder(fill ids.Fill) bool {
	return st.takesWrites() && st.inventoried && !st.room.DiskFull && !st.room.Failing && st.Changed < fill
}

// elderFor returns an elder for a stretch, and whether the stretch needs one.
func (fi *filing) elderFor(s stretch) (elder *store, needed bool) {
	if !slices.ContainsFunc(fi.members.stores, func(st *store) bool { return st.Changed >= s.fill.Number }) || !fi.hangsOnOldDisks(s) {
		return nil, false
	}
	if at := slices.IndexFunc(fi.members.stores, func(st *store) bool { return st.isElder(s.fill.Number) }); at >= 0 {
		elder = fi.members.stores[at]
	}
	return elder, true
}

// holdBack leaves out the stretches that need an elder and have none.
func (fi *filing) holdBack(stretches []stretch) []stretch {
	room := uint64(maxHeldBack * defaultVolumeBlocks)
	for i, s := range slices.Backward(stretches) {
		if elder, needed := fi.elderFor(s); needed && elder == nil && s.Len() <= room {
			stretches, room = slices.Delete(stretches, i, i+1), room-s.Len()
		}
	}
	return stretches
}

// gather makes the manifest of a range of closed blocks. It returns nil if one of their archives needs repair.
func (fi *filing) gather(f *fill, blocks ids.Range) *manifest {
	m := &manifest{Version: manifestVersion, Fill: f.Fill}
	for number := blocks.First; number < blocks.End; number++ {
		b := filedBlock{block: *f.blocks[number]}
		if !b.closed() {
			return nil
		}
		if b.Archive != nil && !fi.segments.byID[*b.Archive].Gone {
			s := fi.segments.byID[*b.Archive]
			beyondHelp := len(s.copies) > 0 && !slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.live || c.damaged })
			if s.danger != safe && !beyondHelp || s.copier != nil || slices.ContainsFunc(s.copies, func(c replica) bool { return c.damaged }) {
				return nil
			}
			for _, c := range s.copies {
				b.Stores = append(b.Stores, c.store.Node.Index)
			}
		}
		m.Blocks = append(m.Blocks, b)
	}
	return m
}

func (fi *filing) beginDraft(waiting []stretch) {
	for _, next := range waiting {
		if _, rests := fi.resting[keyOf(next.fill.Number, next.First)]; rests {
			continue
		}
		if m := fi.gather(next.fill, next.fill.firstPage(next.Range)); m != nil {
			fi.draft = &newManifest{Manifest: nodeapi.Manifest{Name: fi.next(), Text: m.encode()}, fill: next.fill, content: m, began: fi.now, sent: map[*store]bool{}}
			fi.draft.elder, _ = fi.elderFor(next)
			return
		}
	}
}

// orderDraft tells a store that keeps a mirror, or the elder, to write the manifest that is being filed.
func (fi *filing) orderDraft(st *store, reply *nodeapi.StoreOrders) {
	if d := fi.draft; d != nil && (reply.Mirror.Feed != 0 || st == d.elder) && !d.sent[st] {
		reply.WriteManifest, d.sent[st] = &d.Manifest, true
	}
}

// takeDraftCopy records that a store has written the manifest that is being filed, and reports whether id is that
// manifest.
func (fi *filing) takeDraftCopy(st *store, id segment.ID) bool {
	d := fi.draft
	if d == nil || id.Kind != segment.Manifest || id.Name != d.Name {
		return false
	}
	if d.written == nil {
		d.written = newSeg(id, segRecord{Order: id.Name, Blocks: []blockKey{keyOf(d.fill.Number, d.content.Blocks[0].Block)}})
	}
	if d.written.id == id && d.written.replicaOn(st) == nil {
		d.written.sightCopy(st, st.inventory)
	}
	return true
}

// abandonDraft gives up the manifest that is being filed if it is this segment, of which a copy is damaged.
func (fi *filing) abandonDraft(id segment.ID) {
	if fi.draft != nil && id.Kind == segment.Manifest && id.Name == fi.draft.Name {
		fi.draft = nil
	}
}

// abandonDraftOn gives up the manifest that is being filed if it was sent to this store, which may have lost it.
func (fi *filing) abandonDraftOn(st *store) {
	if fi.draft != nil && fi.draft.sent[st] {
		fi.draft = nil
	}
}

// finishDraft files the draft's blocks once its manifest is on two racks, unless the blocks have changed meanwhile. It
// waits for inventories to finish, since one that is under way may have been taken before the manifest was written.
func (fi *filing) finishDraft() {
	d := fi.draft
	waited := fi.now.Sub(d.began)
	s := d.written
	durable := s != nil && s.draftSafe() == proven && (d.elder == nil || s.replicaOn(d.elder) != nil)
	if !durable || len(s.copies) < len(d.sent) && waited < manifestPatience || !fi.members.allInventoried() {
		if waited > SilentAfter {
			fi.draft, fi.resting[keyOf(d.fill.Number, d.content.Blocks[0].Block)] = nil, fi.now.Add(SilentAfter)
		}
		return
	}
	fi.draft = nil
	blocks := d.content.Blocks
	numbers := ids.Range{First: blocks[0].Block, End: blocks[0].Block + uint64(len(blocks))}
	if again := fi.gather(d.fill, numbers); again == nil || !reflect.DeepEqual(again.Blocks, blocks) {
		return
	}
	fi.segments.adopt(d.written)
	v := &volume{fill: d.fill, volumeRecord: volumeRecord{
		Manifest: d.written.id, Blocks: numbers, IDs: ids.Range{First: blocks[0].First, End: blocks[len(blocks)-1].End}, Holdings: map[int]holding{},
		Sum: d.content.sum(),
	}}
	for i := range blocks {
		fi.fileBlock(v, &blocks[i])
	}
	fi.volumes.add(v)
	fi.dirty[volumeKey(v)] = &v.volumeRecord
	fi.volumes.keep(v, d.content)
	if f := d.fill; len(f.blocks) == 0 { // release the memory that the map and the set grew to
		f.blocks, f.claimed = map[uint64]*block{}, f.claimed.Clone()
	}
}

func (fi *filing) fileBlock(v *volume, b *filedBlock) {
	delete(v.fill.blocks, b.Block)
	fi.dirty[blockRecordKey(v.fill.Number, b.Block)] = nil
	if fi.blocks.addClosed(&v.closedSum, &b.block); !b.whole() {
		v.Damaged.Add(ids.One(b.Block))
		v.Gone.AddSet(b.Gone.Set)
	}
	if len(b.Stores) == 0 {
		return
	}
	s := fi.segments.byID[*b.Archive]
	v.Archives, v.Names = v.Archives+1, ids.Of(v.Names, ids.One(s.id.Name)).Span()
	if s.danger == unreachable {
		v.Unreachable++
	}
	for _, c := range s.copies {
		held := v.Holdings[c.store.Node.Index].with(s.id)
		held.Rack = c.store.Node.Rack
		v.Holdings[c.store.Node.Index] = held
	}
	fi.segments.forget(s)
}

// unfile makes ordinary records of a volume whose manifest is in memory.
func (fi *filing) unfile(v *volume) {
	f, blocks := v.fill, v.manifest.Blocks
	fi.volumes.remove(v)
	fi.resting[keyOf(f.Number, v.Blocks.First)] = fi.now.Add(filingRest)
	fi.dirty[volumeKey(v)] = nil
	for _, b := range blocks {
		f.blocks[b.Block] = &b.block
		fi.fills.saveBlock(f, &b.block)
		if b.Archive != nil && fi.segments.byID[*b.Archive] == nil {
			fi.unfileArchive(v, b)
		}
	}
	fi.segments.discard(fi.segments.byID[v.Manifest], inTheLedger)
	fi.attachListed(v)
}

// unfileArchive restores an archive's record, with the copies in the manifest, except on stores whose inventory differed.
func (fi *filing) unfileArchive(v *volume, b filedBlock) {
	s := newSeg(*b.Archive, segRecord{Order: b.Archive.Name, Blocks: []blockKey{keyOf(v.fill.Number, b.Block)}})
	for _, index := range b.Stores {
		at, listed := fi.members.storeIndex(index)
		if !listed { // a stand-in can name a store that has left since
			continue
		}
		st := fi.members.stores[at]
		if _, doubted := v.doubts[st]; !doubted && st.Standing != model.Absent {
			if s.confirmCopy(st); !st.inventoried {
				s.awaitInventory(st)
			}
		}
	}
	fi.segments.admit(s)
	fi.segments.save(s)
}

// attachListed adds, to a volume that was just unfiled, the copies listed by stores whose inventory differed.
func (fi *filing) attachListed(v *volume) {
	for _, st := range fi.members.stores {
		for _, id := range v.doubts[st] {
			switch s := fi.segments.byID[id]; {
			case st.Standing == model.Absent || st.isToDelete(id):
			case s == nil:
				st.askAbout(id)
			case s.Blocks[0].fill() == v.fill.Number && v.Blocks.Has(s.Blocks[0].block()):
				if fi.segments.setCopy(s, st, false); !st.inventoried {
					s.awaitInventory(st)
				}
			}
		}
	}
}
