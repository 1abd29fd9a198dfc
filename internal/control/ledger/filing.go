package ledger

// Finished work is filed, so that neither a leader nor control's quorum grows with it.
// A volume is consecutive closed blocks whose records, and those of their archives, have
// moved to a manifest on the stores. Whenever anything may have to change in one, it is
// unfiled whole. All other code thus deals with ordinary records only.

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	// defaultVolumeBlocks makes a manifest of about 500 KB, which is read in 50 ms.
	defaultVolumeBlocks = 4096
	// keptManifests is how many stay in memory for readers.
	keptManifests = 16
	// maxUnfiled is how many volumes' worth of blocks may wait to be filed before no more are
	// unfiled for repair. It keeps the loss of a store from bringing back every run at once.
	maxUnfiled = 8
	// filingPause is the number of pending changes at which filing waits for a commit.
	filingPause = 16_384
	// filingRest lets the stores repeat whatever a volume was unfiled for.
	filingRest = 2 * time.Second
	// manifestPatience is how long a store is given to write or send a manifest.
	manifestPatience = time.Second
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

type filing struct {
	volumeBlocks int
	due          []*volume // to be unfiled, the first first
	kept         []*volume // whose manifests are in memory, the last used last
	fetches      []*fetch
	draft        *draft
	resting      map[blockKey]time.Time // until when the volumes that begin with these are not filed
}

// fetch is the wait for a manifest.
type fetch struct {
	*volume
	asked time.Time
}

// draft is a manifest on its way to one store in each rack.
type draft struct {
	api.Manifest
	run     *run
	content *manifest
	began   time.Time
	sent    map[*store]bool
	written *seg // with the copies offered so far
}

// file does one tick's share of filing and unfiling.
func (l *Ledger) file() {
	f := &l.filing
	if f.resting == nil {
		f.resting = map[blockKey]time.Time{}
	}
	if l.Pending() >= filingPause {
		return
	}
	waiting, blocks := l.nextVolumes()
	mayUnfile := func(v *volume) bool {
		return (v.isUrgent || blocks < uint64(maxUnfiled*f.volumeBlocks)) && (v.manifest != nil || l.canFetch(v))
	}
	if at := slices.IndexFunc(f.due, mayUnfile); at >= 0 && l.manifestOf(f.due[at]) != nil {
		l.unfile(f.due[at])
	}
	maps.DeleteFunc(f.resting, func(_ blockKey, until time.Time) bool { return l.now.After(until) })
	switch {
	case f.draft != nil:
		l.finishDraft()
	case l.mirror.established() && l.allInventoried():
		l.beginDraft(waiting)
	}
}

// stretch is consecutive blocks of a run.
type stretch struct {
	run *run
	ids.Range
}

// nextVolumes lists the stretches of closed blocks that are to be filed, and counts their blocks.
func (l *Ledger) nextVolumes() (stretches []stretch, blocks uint64) {
	for _, r := range l.runs {
		if len(r.blocks) == 0 {
			continue
		}
		unfiled := ids.Of(ids.Range{End: r.count()})
		for _, v := range r.volumes {
			unfiled.Remove(v.Blocks)
		}
		for _, gap := range unfiled {
			for size := uint64(l.filing.volumeBlocks); !gap.Empty(); gap.First += size {
				next := gap.Clip(ids.Range{End: gap.First + size})
				if gap.End < r.count() || next.End <= r.firstOpen && (next.Len() == size || r.drained()) {
					stretches, blocks = append(stretches, stretch{r, next}), blocks+next.Len()
				}
			}
		}
	}
	return stretches, blocks
}

// gather makes the manifest of closed blocks, or nil if one of their archives needs work.
func (l *Ledger) gather(r *run, blocks ids.Range) *manifest {
	m := &manifest{Version: manifestVersion, Run: r.Run}
	for number := blocks.First; number < blocks.End; number++ {
		b := filedBlock{block: *r.blocks[number]}
		if !b.closed() {
			return nil
		}
		if b.Archive != nil && !l.segments[*b.Archive].Gone {
			s := l.segments[*b.Archive]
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

func (l *Ledger) beginDraft(waiting []stretch) {
	for _, next := range waiting {
		if _, rests := l.filing.resting[keyOf(next.run.Number, next.First)]; rests {
			continue
		}
		if m := l.gather(next.run, next.Range); m != nil {
			l.filing.draft = &draft{Manifest: api.Manifest{Name: l.next(), Text: m.encode()}, run: next.run, content: m, began: l.now, sent: map[*store]bool{}}
			return
		}
	}
}

// takeDraftCopy takes a store's word that it has the manifest being filed.
func (f *filing) takeDraftCopy(st *store, id segment.ID) bool {
	d := f.draft
	if d == nil || id.Kind != segment.Manifest || id.Name != d.Name {
		return false
	}
	if d.written == nil {
		d.written = &seg{id: id, segRecord: segRecord{Order: id.Name, Blocks: []blockKey{keyOf(d.run.Number, d.content.Blocks[0].Block)}}}
	}
	if d.written.id == id && d.written.replicaOn(st) == nil {
		d.written.copies = append(d.written.copies, replica{store: st})
	}
	return true
}

// finishDraft files the draft's blocks once it is on two racks, unless they have changed meanwhile.
// It waits for inventories, since one that is under way may be older than a copy.
func (l *Ledger) finishDraft() {
	f, d := &l.filing, l.filing.draft
	waited := l.now.Sub(d.began)
	if s := d.written; s == nil || !s.onTwoRacks(replica.lasting) || len(s.copies) < len(d.sent) && waited < manifestPatience || !l.allInventoried() {
		if waited > SilentAfter {
			f.draft, f.resting[keyOf(d.run.Number, d.content.Blocks[0].Block)] = nil, l.now.Add(SilentAfter)
		}
		return
	}
	f.draft = nil
	blocks := d.content.Blocks
	numbers := ids.Range{First: blocks[0].Block, End: blocks[0].Block + uint64(len(blocks))}
	if again := l.gather(d.run, numbers); again == nil || !reflect.DeepEqual(again.Blocks, blocks) {
		return
	}
	copies := d.written.copies
	d.written.copies = nil
	for _, c := range copies {
		d.written.attach(c.store)
	}
	l.admit(d.written)
	l.saveSegment(d.written)
	v := &volume{run: d.run, volumeRecord: volumeRecord{
		Manifest: d.written.id, Blocks: numbers, IDs: ids.Range{First: blocks[0].First, End: blocks[len(blocks)-1].End}, Holdings: map[int]holding{},
	}}
	for i := range blocks {
		l.fileBlock(v, &blocks[i])
	}
	l.addVolume(v)
	l.dirty[volumeKey(v)] = &v.volumeRecord
	f.keep(v, d.content)
	if r := d.run; len(r.blocks) == 0 { // let go of the room that the run needed at its busiest
		r.blocks, r.claimed = map[uint64]*block{}, r.claimed.Clone()
	}
}

func (l *Ledger) fileBlock(v *volume, b *filedBlock) {
	delete(v.run.blocks, b.Block)
	l.dirty[blockRecordKey(v.run.Number, b.Block)] = nil
	if l.addClosed(&v.closedSum, &b.block); !b.whole() {
		v.Damaged.Add(ids.One(b.Block))
		v.Gone.AddSet(b.Gone.Set)
	}
	if len(b.Stores) == 0 {
		return
	}
	s := l.segments[*b.Archive]
	v.Archives, v.Names = v.Archives+1, ids.Of(v.Names, ids.One(s.id.Name)).Span()
	if s.danger == unreachable {
		v.Unreachable++
	}
	for _, c := range s.copies {
		held := v.Holdings[c.store.Node.Index].with(s.id)
		held.Rack = c.store.Node.Rack
		v.Holdings[c.store.Node.Index] = held
	}
	l.forget(s)
}

func volumeKey(v *volume) string { return runRecordKey(volumePrefix, v.run.Number, v.Blocks.First) }

func (l *Ledger) addVolume(v *volume) {
	at, _ := v.run.findVolume(v.Blocks.First)
	v.run.volumes = slices.Insert(v.run.volumes, at, v)
	l.countHoldings(v, 1)
}

func (l *Ledger) countHoldings(v *volume, sign int) {
	for index, held := range v.Holdings {
		st := l.storeAt(index)
		st.filed.Count += sign * held.Count
		st.filed.Sum += uint64(sign) * held.Sum
	}
}

// unfile makes ordinary records of a volume whose manifest is in memory.
func (l *Ledger) unfile(v *volume) {
	f, r, blocks := &l.filing, v.run, v.manifest.Blocks
	isIt := func(o *volume) bool { return o == v }
	f.due, f.kept, r.volumes = slices.DeleteFunc(f.due, isIt), slices.DeleteFunc(f.kept, isIt), slices.DeleteFunc(r.volumes, isIt)
	f.resting[keyOf(r.Number, v.Blocks.First)] = l.now.Add(filingRest)
	l.countHoldings(v, -1)
	l.dirty[volumeKey(v)] = nil
	for _, b := range blocks {
		r.blocks[b.Block] = &b.block
		l.saveBlock(r, &b.block)
		if len(b.Stores) > 0 {
			l.unfileArchive(v, b)
		}
	}
	l.discard(l.segments[v.Manifest])
	l.claimListed(v)
}

// keep holds a volume's manifest in memory, in place of the one least lately used.
func (f *filing) keep(v *volume, m *manifest) {
	v.manifest = m
	f.kept = append(slices.DeleteFunc(f.kept, func(o *volume) bool { return o == v }), v)
	if len(f.kept) > keptManifests {
		f.kept[0].manifest, f.kept = nil, f.kept[1:]
	}
}

func (l *Ledger) canFetch(v *volume) bool {
	return v.failure == nil && slices.ContainsFunc(l.segments[v.Manifest].copies, replica.usable)
}

// manifestOf returns a volume's manifest, or nil while it is being fetched.
func (l *Ledger) manifestOf(v *volume) *manifest {
	f := &l.filing
	if v.manifest != nil {
		f.keep(v, v.manifest)
	} else if !slices.ContainsFunc(f.fetches, func(o *fetch) bool { return o.volume == v }) {
		f.fetches = append(f.fetches, &fetch{volume: v})
	}
	return v.manifest
}

// orderManifests asks the first store that calls, and has a copy, for each manifest that is wanted.
func (l *Ledger) orderManifests(st *store, reply *api.StoreOrders) {
	f := &l.filing
	if d := f.draft; d != nil && reply.Mirror.Feed != 0 && !d.sent[st] {
		reply.WriteManifest, d.sent[st] = &d.Manifest, true
	}
	for _, wanted := range f.fetches {
		c := l.segments[wanted.Manifest].replicaOn(st)
		if c != nil && c.usable() && l.now.Sub(wanted.asked) > manifestPatience && len(reply.ReadManifests) < api.MaxManifests {
			reply.ReadManifests, wanted.asked = append(reply.ReadManifests, wanted.Manifest), l.now
		}
	}
}

func (l *Ledger) takeManifest(sent api.Manifest) {
	f := &l.filing
	at := slices.IndexFunc(f.fetches, func(o *fetch) bool { return o.Manifest.Name == sent.Name })
	if at < 0 {
		return
	}
	v := f.fetches[at].volume
	f.fetches = slices.Delete(f.fetches, at, at+1)
	m, err := decodeManifest(sent.Text)
	if err == nil && (uint64(len(m.Blocks)) != v.Blocks.Len() || m.Run.Number != v.run.Number || m.Blocks[0].Block != v.Blocks.First) {
		err = errOutOfPlace
	}
	if err != nil {
		v.failure = fmt.Errorf("%v cannot be read: %w", v.Manifest, err)
		l.record("ledger", "record damaged", v.failure.Error())
		return
	}
	f.keep(v, m)
}
