package catalog

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

func VolumeKey(v *timeline.Volume) string {
	return persist.RunRecordKey(persist.VolumePrefix, v.Fill.Number, v.Blocks.First)
}

// ErrAgain means that a call must be made again after the next commit, as when a manifest is on its way from a store.
var ErrAgain = errors.New("the ledger cannot answer yet")

// Volumes looks after the blocks that are filed: it fetches their manifests for readers, and queues them to be unfiled.
type Volumes struct {
	*persist.Txn
	fills    *timeline.Fills
	members  *roster.Members
	History  *bulletin.History
	segments *Segments

	Due     []*timeline.Volume // to be unfiled, oldest request first
	kept    []*timeline.Volume // the volumes whose manifests are in memory, least recently used first
	Fetches []*timeline.Fetch
	// Held has the blocks that are being freed, each with the time until which it is not filed again.
	Held map[persist.BlockKey]time.Time

	archives int // in all volumes
}

func NewVolumes(tx *persist.Txn, fills *timeline.Fills, members *roster.Members, history *bulletin.History, segments *Segments) *Volumes {
	return &Volumes{Txn: tx, fills: fills, members: members, History: history, segments: segments, Held: map[persist.BlockKey]time.Time{}}
}

func (vs *Volumes) Add(v *timeline.Volume) {
	at, _ := v.Fill.FindVolume(v.Blocks.First)
	v.Fill.Volumes = slices.Insert(v.Fill.Volumes, at, v)
	vs.countHoldings(v, 1)
}

func (vs *Volumes) Remove(v *timeline.Volume) {
	isIt := func(o *timeline.Volume) bool { return o == v }
	vs.Due, vs.kept, v.Fill.Volumes = slices.DeleteFunc(vs.Due, isIt), slices.DeleteFunc(vs.kept, isIt), slices.DeleteFunc(v.Fill.Volumes, isIt)
	vs.Fetches = slices.DeleteFunc(vs.Fetches, func(o *timeline.Fetch) bool { return o.Volume == v })
	vs.countHoldings(v, -1)
}

func (vs *Volumes) countHoldings(v *timeline.Volume, sign int) {
	vs.archives += sign * v.Archives
	for index, held := range v.Holdings {
		st := vs.members.StoreAt(index)
		st.Filed.Count += sign * held.Count
		st.Filed.Sum += uint64(sign) * held.Sum
	}
}

func (vs *Volumes) Queue(v *timeline.Volume) {
	if v.WaitsUntil = (time.Time{}); !v.IsDue {
		v.IsDue, vs.Due = true, append(vs.Due, v)
	}
}

// Unfiled reports whether none of the blocks is filed. Any that is filed is queued to be unfiled.
func (vs *Volumes) Unfiled(blocks ...persist.BlockKey) bool {
	all := true
	for _, k := range blocks {
		if v := vs.fills.Get(k.Fill()).VolumeOf(k.Block()); v != nil {
			vs.Queue(v)
			v.IsUrgent, all = true, false
		}
	}
	return all
}

// Keep holds a volume's manifest in memory, and evicts the least recently used one if there are too many.
func (vs *Volumes) Keep(v *timeline.Volume, m *timeline.Manifest) {
	v.Content = m
	vs.kept = append(slices.DeleteFunc(vs.kept, func(o *timeline.Volume) bool { return o == v }), v)
	if len(vs.kept) > timeline.KeptManifests {
		vs.kept[0].Content, vs.kept = nil, vs.kept[1:]
	}
}

func (vs *Volumes) CanFetch(v *timeline.Volume) bool {
	return v.Failure == nil && slices.ContainsFunc(vs.segments.ByID[v.Manifest].Copies, tracker.Copy.Usable)
}

// ManifestOf returns a volume's manifest, or nil while it is being fetched.
func (vs *Volumes) ManifestOf(v *timeline.Volume) *timeline.Manifest {
	if v.Content != nil {
		vs.Keep(v, v.Content)
	} else if !slices.ContainsFunc(vs.Fetches, func(o *timeline.Fetch) bool { return o.Volume == v }) {
		vs.Fetches = append(vs.Fetches, &timeline.Fetch{ID: v.Manifest, Volume: v})
	}
	return v.Content
}

// OrderFetches asks the first store that calls, and has a copy, for each manifest that is wanted.
func (vs *Volumes) OrderFetches(st *tracker.Store, reply *nodeapi.StoreOrders) {
	for _, wanted := range vs.Fetches {
		has := slices.Contains(wanted.Holders, st)
		if s := vs.segments.ByID[wanted.ID]; s != nil {
			has = s.CopyOn(st) != nil && s.CopyOn(st).Usable()
		}
		if has && vs.Now.Sub(wanted.Asked) > timeline.ManifestPatience && len(reply.ReadManifests) < nodeapi.MaxManifests {
			reply.ReadManifests, wanted.Asked = append(reply.ReadManifests, wanted.ID), vs.Now
			if reply.ReadFrom == nil {
				reply.ReadFrom = map[uint64]int{}
			}
			reply.ReadFrom[wanted.ID.Name] = len(wanted.Got)
		}
	}
}

func (vs *Volumes) TakeManifest(sent nodeapi.Manifest) {
	at := slices.IndexFunc(vs.Fetches, func(o *timeline.Fetch) bool { return o.ID.Name == sent.Name })
	if at < 0 || sent.Offset != len(vs.Fetches[at].Got) {
		return
	}
	wanted := vs.Fetches[at]
	v, text := wanted.Volume, append(wanted.Got, sent.Text...)
	if sent.More {
		wanted.Got, wanted.Asked = text, time.Time{} // the next piece is asked for at once
		return
	}
	vs.Fetches = slices.Delete(vs.Fetches, at, at+1)
	if wanted.Take != nil {
		wanted.Take(text)
		return
	}
	m, err := timeline.DecodeManifest(text)
	if v == nil {
		if err == nil {
			wanted.Content = m
		}
		return
	}
	if err == nil && (uint64(len(m.Blocks)) != v.Blocks.Len() || m.Fill.Number != v.Fill.Number || m.Blocks[0].Block != v.Blocks.First) {
		err = timeline.ErrOutOfPlace
	}
	if err != nil {
		v.Failure = fmt.Errorf("%v cannot be read: %w", v.Manifest, err)
		vs.History.Record("ledger", "record damaged", v.Failure.Error())
		return
	}
	vs.Keep(v, m)
}

// BlockWith returns the block that has one of a fill's IDs.
func (vs *Volumes) BlockWith(f *timeline.Fill, id uint64) (uint64, error) {
	number := f.BlockNear(id)
	v := f.VolumeOf(number)
	if v == nil {
		return number, nil
	}
	blocks, err := vs.filedBlocks(v)
	return number + uint64(sort.Search(len(blocks), func(i int) bool { return blocks[i].End > id })), err
}

func (vs *Volumes) filedBlocks(v *timeline.Volume) ([]timeline.FiledBlock, error) {
	switch {
	case v.Content == nil && v.Failure != nil:
		return nil, rpc.ErrConflict.With("%v", v.Failure)
	case v.Content == nil && vs.segments.ByID[v.Manifest].Gone && !vs.CanFetch(v):
		run, first := v.Fill.Place(v.Blocks.First)
		if v.Fill.BlocksWith(bulletin.LostFreeingAction).Overlaps(v.Blocks) { // the lost history has replaced the manifest
			return nil, rpc.ErrNotReady.ForDestroyed().With("what became of blocks %d to %d of run %d is not known here: %s",
				first, first+v.Blocks.Len()-1, run, vs.History.KnownOf(v.Fill, v.Blocks))
		}
		return nil, rpc.ErrNotReady.ForDestroyed().With("blocks %d to %d of run %d are listed in %v, of which every copy has been destroyed",
			first, first+v.Blocks.Len()-1, run, v.Manifest)
	case v.Content == nil && !vs.CanFetch(v):
		run, first := v.Fill.Place(v.Blocks.First)
		return nil, rpc.ErrNotReady.With("blocks %d to %d of run %d are listed in %v, and no store that has it answers: %v",
			first, first+v.Blocks.Len()-1, run, v.Manifest, vs.segments.ByID[v.Manifest].Source().Stores)
	case vs.ManifestOf(v) == nil:
		at, _ := v.Fill.FindVolume(v.Blocks.First)
		for _, next := range v.Fill.Volumes[at:min(at+nodeapi.MaxManifests, len(v.Fill.Volumes))] { // read ahead, since most readers go on to the next blocks
			if vs.CanFetch(next) {
				vs.ManifestOf(next)
			}
		}
		return nil, ErrAgain
	}
	return v.Content.Blocks, nil
}

// FindBlock returns a block and its archive. For a block that is filed in a volume they are only copies, so changing
// them does not change the ledger.
func (vs *Volumes) FindBlock(f *timeline.Fill, number uint64) (b *timeline.BlockRecord, archive *tracker.Segment, _ error) {
	var stores []int
	if v := f.VolumeOf(number); v == nil {
		b = f.Blocks[number]
	} else if blocks, err := vs.filedBlocks(v); err != nil {
		return nil, nil, err
	} else {
		b, stores = &blocks[number-v.Blocks.First].BlockRecord, blocks[number-v.Blocks.First].Stores
	}
	if b.Archive == nil {
		return b, nil, nil
	}
	if len(stores) == 0 {
		return b, vs.segments.ByID[*b.Archive], nil
	}
	archive = tracker.NewSegment(*b.Archive, tracker.Record{})
	for _, index := range stores {
		if st := vs.members.StoreAt(index); st.Standing != model.Absent {
			archive.SightCopy(st, 0)
		}
	}
	return b, archive, nil
}
