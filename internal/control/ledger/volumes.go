package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

type volume struct {
	volumeRecord
	fill     *fill
	manifest *manifest // if it is in memory
	// doubts has an entry for each store whose inventory disagrees with the volume's record of what that store holds
	// (Holdings). The entry lists the archives that the store really has in the volume's range of names (Names).
	doubts   map[*store][]segment.ID
	isDue    bool
	isUrgent bool  // a block in it is to be reopened
	failure  error // why its manifest cannot be read
	// waitsUntil is set while it is due only because stores are silent. It is not unfiled before then, and not at all if
	// they return with all their archives.
	waitsUntil time.Time
}

// fetch is a pending request for a manifest or a page.
type fetch struct {
	id      segment.ID
	volume  *volume // nil for a stand-in, which has holders and gets content instead
	holders []*store
	content *manifest
	take    func(text []byte) // set for a page, which has none of the three fields above
	asked   time.Time
	got     []byte // the pieces so far
}

func volumeKey(v *volume) string { return runRecordKey(volumePrefix, v.fill.Number, v.Blocks.First) }

// ErrAgain means that a call must be made again after the next commit, as when a manifest is on its way from a store.
var ErrAgain = errors.New("the ledger cannot answer yet")

// volumes looks after the blocks that are filed: it fetches their manifests for readers, and queues them to be unfiled.
type volumes struct {
	*txn
	fills    *fills
	members  *members
	history  *history
	segments *segments

	due     []*volume // to be unfiled, oldest request first
	kept    []*volume // the volumes whose manifests are in memory, least recently used first
	fetches []*fetch

	archives int // in all volumes
}

func (vs *volumes) add(v *volume) {
	at, _ := v.fill.findVolume(v.Blocks.First)
	v.fill.volumes = slices.Insert(v.fill.volumes, at, v)
	vs.countHoldings(v, 1)
}

func (vs *volumes) remove(v *volume) {
	isIt := func(o *volume) bool { return o == v }
	vs.due, vs.kept, v.fill.volumes = slices.DeleteFunc(vs.due, isIt), slices.DeleteFunc(vs.kept, isIt), slices.DeleteFunc(v.fill.volumes, isIt)
	vs.fetches = slices.DeleteFunc(vs.fetches, func(o *fetch) bool { return o.volume == v })
	vs.countHoldings(v, -1)
}

func (vs *volumes) countHoldings(v *volume, sign int) {
	vs.archives += sign * v.Archives
	for index, held := range v.Holdings {
		st := vs.members.storeAt(index)
		st.filed.Count += sign * held.Count
		st.filed.Sum += uint64(sign) * held.Sum
	}
}

func (vs *volumes) queue(v *volume) {
	if v.waitsUntil = (time.Time{}); !v.isDue {
		v.isDue, vs.due = true, append(vs.due, v)
	}
}

// unfiled reports whether none of the blocks is filed. Any that is filed is queued to be unfiled.
func (vs *volumes) unfiled(blocks ...blockKey) bool {
	all := true
	for _, k := range blocks {
		if v := vs.fills.get(k.fill()).volumeOf(k.block()); v != nil {
			vs.queue(v)
			v.isUrgent, all = true, false
		}
	}
	return all
}

// keep holds a volume's manifest in memory, and evicts the least recently used one if there are too many.
func (vs *volumes) keep(v *volume, m *manifest) {
	v.manifest = m
	vs.kept = append(slices.DeleteFunc(vs.kept, func(o *volume) bool { return o == v }), v)
	if len(vs.kept) > keptManifests {
		vs.kept[0].manifest, vs.kept = nil, vs.kept[1:]
	}
}

func (vs *volumes) canFetch(v *volume) bool {
	return v.failure == nil && slices.ContainsFunc(vs.segments.byID[v.Manifest].copies, replica.usable)
}

// manifestOf returns a volume's manifest, or nil while it is being fetched.
func (vs *volumes) manifestOf(v *volume) *manifest {
	if v.manifest != nil {
		vs.keep(v, v.manifest)
	} else if !slices.ContainsFunc(vs.fetches, func(o *fetch) bool { return o.volume == v }) {
		vs.fetches = append(vs.fetches, &fetch{id: v.Manifest, volume: v})
	}
	return v.manifest
}

// orderFetches asks the first store that calls, and has a copy, for each manifest that is wanted.
func (vs *volumes) orderFetches(st *store, reply *nodeapi.StoreOrders) {
	for _, wanted := range vs.fetches {
		has := slices.Contains(wanted.holders, st)
		if s := vs.segments.byID[wanted.id]; s != nil {
			has = s.replicaOn(st) != nil && s.replicaOn(st).usable()
		}
		if has && vs.now.Sub(wanted.asked) > manifestPatience && len(reply.ReadManifests) < nodeapi.MaxManifests {
			reply.ReadManifests, wanted.asked = append(reply.ReadManifests, wanted.id), vs.now
			if reply.ReadFrom == nil {
				reply.ReadFrom = map[uint64]int{}
			}
			reply.ReadFrom[wanted.id.Name] = len(wanted.got)
		}
	}
}

func (vs *volumes) takeManifest(sent nodeapi.Manifest) {
	at := slices.IndexFunc(vs.fetches, func(o *fetch) bool { return o.id.Name == sent.Name })
	if at < 0 || sent.Offset != len(vs.fetches[at].got) {
		return
	}
	wanted := vs.fetches[at]
	v, text := wanted.volume, append(wanted.got, sent.Text...)
	if sent.More {
		wanted.got, wanted.asked = text, time.Time{} // the next piece is asked for at once
		return
	}
	vs.fetches = slices.Delete(vs.fetches, at, at+1)
	if wanted.take != nil {
		wanted.take(text)
		return
	}
	m, err := decodeManifest(text)
	if v == nil {
		if err == nil {
			wanted.content = m
		}
		return
	}
	if err == nil && (uint64(len(m.Blocks)) != v.Blocks.Len() || m.Fill.Number != v.fill.Number || m.Blocks[0].Block != v.Blocks.First) {
		err = errOutOfPlace
	}
	if err != nil {
		v.failure = fmt.Errorf("%v cannot be read: %w", v.Manifest, err)
		vs.history.record("ledger", "record damaged", v.failure.Error())
		return
	}
	vs.keep(v, m)
}

// blockNear returns the block that has one of a fill's IDs, or the first block of its volume if it is filed.
func (f *fill) blockNear(id uint64) uint64 {
	return uint64(sort.Search(int(f.count()), func(n int) bool {
		if v := f.volumeOf(uint64(n)); v != nil {
			return v.IDs.End > id
		}
		return f.blocks[uint64(n)].End > id
	}))
}

// blockWith returns the block that has one of a fill's IDs.
func (vs *volumes) blockWith(f *fill, id uint64) (uint64, error) {
	number := f.blockNear(id)
	v := f.volumeOf(number)
	if v == nil {
		return number, nil
	}
	blocks, err := vs.filedBlocks(v)
	return number + uint64(sort.Search(len(blocks), func(i int) bool { return blocks[i].End > id })), err
}

func (vs *volumes) filedBlocks(v *volume) ([]filedBlock, error) {
	switch {
	case v.manifest == nil && v.failure != nil:
		return nil, rpc.ErrConflict.With("%v", v.failure)
	case v.manifest == nil && vs.segments.byID[v.Manifest].Gone && !vs.canFetch(v):
		run, first := v.fill.place(v.Blocks.First)
		if v.fill.blocksWith(lostFreeingAction).Overlaps(v.Blocks) { // the lost history has replaced the manifest
			return nil, rpc.ErrNotReady.ForDestroyed().With("what became of blocks %d to %d of run %d is not known here: %s",
				first, first+v.Blocks.Len()-1, run, vs.history.knownOf(v.fill, v.Blocks))
		}
		return nil, rpc.ErrNotReady.ForDestroyed().With("blocks %d to %d of run %d are listed in %v, of which every copy has been destroyed",
			first, first+v.Blocks.Len()-1, run, v.Manifest)
	case v.manifest == nil && !vs.canFetch(v):
		run, first := v.fill.place(v.Blocks.First)
		return nil, rpc.ErrNotReady.With("blocks %d to %d of run %d are listed in %v, and no store that has it answers: %v",
			first, first+v.Blocks.Len()-1, run, v.Manifest, vs.segments.byID[v.Manifest].source().Stores)
	case vs.manifestOf(v) == nil:
		at, _ := v.fill.findVolume(v.Blocks.First)
		for _, next := range v.fill.volumes[at:min(at+nodeapi.MaxManifests, len(v.fill.volumes))] { // read ahead, since most readers go on to the next blocks
			if vs.canFetch(next) {
				vs.manifestOf(next)
			}
		}
		return nil, ErrAgain
	}
	return v.manifest.Blocks, nil
}

// findBlock returns a block and its archive. For a block that is filed in a volume they are only copies, so changing
// them does not change the ledger.
func (vs *volumes) findBlock(f *fill, number uint64) (b *block, archive *seg, _ error) {
	var stores []int
	if v := f.volumeOf(number); v == nil {
		b = f.blocks[number]
	} else if blocks, err := vs.filedBlocks(v); err != nil {
		return nil, nil, err
	} else {
		b, stores = &blocks[number-v.Blocks.First].block, blocks[number-v.Blocks.First].Stores
	}
	if b.Archive == nil {
		return b, nil, nil
	}
	if len(stores) == 0 {
		return b, vs.segments.byID[*b.Archive], nil
	}
	archive = newSeg(*b.Archive, segRecord{})
	for _, index := range stores {
		if st := vs.members.storeAt(index); st.Standing != model.Absent {
			archive.sightCopy(st, 0)
		}
	}
	return b, archive, nil
}
