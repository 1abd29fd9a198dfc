package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

type volume struct {
	volumeRecord
	run      *run
	manifest *manifest // if it is in memory
	// doubts has, for each store whose inventory does not add up, its archives in Names.
	doubts   map[*store][]segment.ID
	isDue    bool
	isUrgent bool  // a block in it is to be reopened
	failure  error // why its manifest is of no use
}

// fetch is the wait for a manifest.
type fetch struct {
	*volume
	asked time.Time
}

func volumeKey(v *volume) string { return runRecordKey(volumePrefix, v.run.Number, v.Blocks.First) }

// ErrAgain means that a call must be made again after the next commit, as when a manifest is on its way from a store.
var ErrAgain = errors.New("the ledger cannot answer yet")

// volumes looks after the blocks that are filed: it fetches their manifests for readers, and queues them to be unfiled.
type volumes struct {
	*txn
	runs     *runs
	members  *members
	history  *history
	segments *segments

	due     []*volume // to be unfiled, oldest request first
	kept    []*volume // whose manifests are in memory, the last used last
	fetches []*fetch
}

func (vs *volumes) add(v *volume) {
	at, _ := v.run.findVolume(v.Blocks.First)
	v.run.volumes = slices.Insert(v.run.volumes, at, v)
	vs.countHoldings(v, 1)
}

func (vs *volumes) remove(v *volume) {
	isIt := func(o *volume) bool { return o == v }
	vs.due, vs.kept, v.run.volumes = slices.DeleteFunc(vs.due, isIt), slices.DeleteFunc(vs.kept, isIt), slices.DeleteFunc(v.run.volumes, isIt)
	vs.countHoldings(v, -1)
}

func (vs *volumes) countHoldings(v *volume, sign int) {
	for index, held := range v.Holdings {
		st := vs.members.storeAt(index)
		st.filed.Count += sign * held.Count
		st.filed.Sum += uint64(sign) * held.Sum
	}
}

func (vs *volumes) queue(v *volume) {
	if !v.isDue {
		v.isDue, vs.due = true, append(vs.due, v)
	}
}

// unfiled reports whether none of the blocks is filed. Any that is filed is queued to be unfiled.
func (vs *volumes) unfiled(blocks ...blockKey) bool {
	all := true
	for _, k := range blocks {
		if v := vs.runs.get(k.run()).volumeOf(k.block()); v != nil {
			vs.queue(v)
			v.isUrgent, all = true, false
		}
	}
	return all
}

// keep holds a volume's manifest in memory, in place of the one least lately used.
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
		vs.fetches = append(vs.fetches, &fetch{volume: v})
	}
	return v.manifest
}

// orderFetches asks the first store that calls, and has a copy, for each manifest that is wanted.
func (vs *volumes) orderFetches(st *store, reply *api.StoreOrders) {
	for _, wanted := range vs.fetches {
		c := vs.segments.byID[wanted.Manifest].replicaOn(st)
		if c != nil && c.usable() && vs.now.Sub(wanted.asked) > manifestPatience && len(reply.ReadManifests) < api.MaxManifests {
			reply.ReadManifests, wanted.asked = append(reply.ReadManifests, wanted.Manifest), vs.now
		}
	}
}

func (vs *volumes) takeManifest(sent api.Manifest) {
	at := slices.IndexFunc(vs.fetches, func(o *fetch) bool { return o.Manifest.Name == sent.Name })
	if at < 0 {
		return
	}
	v := vs.fetches[at].volume
	vs.fetches = slices.Delete(vs.fetches, at, at+1)
	m, err := decodeManifest(sent.Text)
	if err == nil && (uint64(len(m.Blocks)) != v.Blocks.Len() || m.Run.Number != v.run.Number || m.Blocks[0].Block != v.Blocks.First) {
		err = errOutOfPlace
	}
	if err != nil {
		v.failure = fmt.Errorf("%v cannot be read: %w", v.Manifest, err)
		vs.history.record("ledger", "record damaged", v.failure.Error())
		return
	}
	vs.keep(v, m)
}

// blockWith returns the block that has an ID, or else the number of blocks.
func (vs *volumes) blockWith(r *run, id uint64) (uint64, error) {
	if !r.span().Has(id) {
		return r.count(), nil
	}
	number := uint64(sort.Search(int(r.count()), func(n int) bool {
		if v := r.volumeOf(uint64(n)); v != nil {
			return v.IDs.End > id
		}
		return r.blocks[uint64(n)].End > id
	}))
	v := r.volumeOf(number)
	if v == nil {
		return number, nil
	}
	blocks, err := vs.filedBlocks(v)
	return number + uint64(sort.Search(len(blocks), func(i int) bool { return blocks[i].End > id })), err
}

func (vs *volumes) filedBlocks(v *volume) ([]filedBlock, error) {
	switch {
	case v.manifest == nil && v.failure != nil:
		return nil, api.ErrConflict.With("%v", v.failure)
	case v.manifest == nil && !vs.canFetch(v):
		return nil, api.ErrNotReady.With("blocks %d to %d of run %d are listed in %v, and no store that has it answers: %v",
			v.Blocks.First, v.Blocks.End-1, v.run.Number, v.Manifest, vs.segments.byID[v.Manifest].source().Stores)
	case vs.manifestOf(v) == nil:
		at, _ := v.run.findVolume(v.Blocks.First)
		for _, next := range v.run.volumes[at:min(at+api.MaxManifests, len(v.run.volumes))] { // most readers go on
			if vs.canFetch(next) {
				vs.manifestOf(next)
			}
		}
		return nil, ErrAgain
	}
	return v.manifest.Blocks, nil
}

// findBlock returns a block and its archive. If the block is filed, changes to them are not stored.
func (vs *volumes) findBlock(r *run, number uint64) (b *block, archive *seg, _ error) {
	var stores []int
	if v := r.volumeOf(number); v == nil {
		b = r.blocks[number]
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
	archive = &seg{id: *b.Archive}
	for _, index := range stores {
		if st := vs.members.storeAt(index); st.Standing != api.Absent {
			archive.copies = append(archive.copies, replica{store: st})
		}
	}
	return b, archive, nil
}
