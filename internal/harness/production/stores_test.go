package production

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/syncstate"
)

// disks is what all the stores hold. It is safe for concurrent use.
type disks struct {
	blockIDs    uint64
	bufferBytes int64 // of each store
	stores      []*store

	mu     sync.Mutex
	random *rand.Rand
	files  map[segment.ID]*file
	pages  map[uint64]*pageImage // of a restored backlog
}

// file is a sealed segment, with IDs in place of verdicts and events.
type file struct {
	fill ids.Fill
	ids  ids.Set
	text []byte // of a manifest
	on   []*store
}

// store is a real sync state of a model disk.
type store struct {
	node      site.Node
	syncState *syncstate.State
	mirror    *mirrortest.Memory
	replica   *mirror.Replica
	manifests []nodeapi.Manifest // read for the next call
	ledger    string
	boot      uint64
	restarted time.Duration // when it last did
	used      int64
	down      bool

	// These fields are for a modelled backlog (backlogmodel_test.go).
	backlogOffers []nodeapi.Offer // for the next call
	pages         []uint64        // the pages that it confirms without an entry for each segment, in order
	loaded        []segment.ID    // the segments of pages that have just been loaded
}

func newDisks(nodes []site.Node, blockIDs uint64, bufferBytes int64) *disks {
	d := &disks{blockIDs: blockIDs, bufferBytes: bufferBytes, random: rand.New(rand.NewPCG(3, 4)), files: map[segment.ID]*file{}}
	for _, n := range nodes {
		s := &store{node: n, syncState: syncstate.New(), mirror: &mirrortest.Memory{}}
		s.replica, d.stores = s.mirror.Open(), append(d.stores, s)
	}
	return d
}

func (d *disks) parts(f *file) (parts []model.Part) {
	for rest := f.ids.Span(); !rest.Empty(); {
		block := rest.First / d.blockIDs
		rest.First = (block + 1) * d.blockIDs
		if in := f.ids.Within(ids.Range{First: block * d.blockIDs, End: rest.First}); len(in) > 0 {
			parts = append(parts, model.Part{Fill: f.fill, Block: block, IDs: in})
		}
	}
	return parts
}

func bufferBytes(id segment.ID) int64 {
	if id.Kind != segment.Buffer {
		return 0
	}
	return id.Bytes
}

// pair draws two running stores in different racks.
func (d *disks) pair() []*store {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		a, b := d.stores[d.random.IntN(len(d.stores))], d.stores[d.random.IntN(len(d.stores))]
		if !a.down && !b.down && a.node.Rack != b.node.Rack {
			return []*store{a, b}
		}
	}
}

// write seals a segment on those of the stores that still run, and names them.
func (d *disks) write(id segment.ID, f *file, stores ...*store) (names []string) {
	var parts []model.Part
	if id.Kind == segment.Buffer {
		parts = d.parts(f)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[id] = f
	for _, s := range stores {
		if s.down {
			continue
		}
		if !slices.Contains(f.on, s) {
			f.on, s.used = append(f.on, s), s.used+bufferBytes(id)
		}
		s.syncState.Sealed(id, parts)
		names = append(names, s.node.Name())
	}
	return names
}

// read returns a segment that some running store has, or nil.
func (d *disks) read(id segment.ID) *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[id]; f != nil && slices.ContainsFunc(f.on, func(s *store) bool { return !s.down }) {
		return f
	}
	if id.Kind == segment.Buffer && id.Bytes == backlogBytes {
		return d.backlogFile(backlogSegmentOf(id))
	}
	return nil
}

func (d *disks) remove(id segment.ID, s *store) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[id]; f != nil && slices.Contains(f.on, s) {
		f.on, s.used = slices.DeleteFunc(f.on, func(o *store) bool { return o == s }), s.used-bufferBytes(id)
		if len(f.on) == 0 {
			delete(d.files, id)
		}
	}
}

// restart brings a store back, with its disk or an empty one.
func (d *disks) restart(s *store, wiped bool) {
	if wiped {
		s.mirror, s.ledger = &mirrortest.Memory{}, ""
	}
	s.syncState, s.replica, s.down = syncstate.New(), s.mirror.Open(), false
	s.boot++
	for id, f := range d.files {
		switch {
		case !slices.Contains(f.on, s):
		case wiped:
			d.remove(id, s)
		default:
			s.syncState.Found(id)
		}
	}
}

// sync makes one call to the ledger, and carries out its orders, with at most one copy.
// It reports whether the ledger waits for the next.
func (d *disks) sync(s *store, call func(nodeapi.StoreSync) (nodeapi.StoreOrders, error)) (urgent bool, _ error) {
	request := s.syncState.Request()
	request.Offers, s.backlogOffers = append(request.Offers, s.backlogOffers...), nil
	request.Mirror, request.Manifests, request.Ledger = s.replica.Report(), s.manifests, s.ledger
	d.mu.Lock()
	request.Node, request.Boot, request.Room = s.node, s.boot, model.Room{BufferBytes: d.bufferBytes, UsedBytes: s.used}
	d.mu.Unlock()
	orders, err := call(request)
	if err != nil {
		return false, err
	}
	if d.pages != nil {
		d.followPages(s, &orders)
	}
	for i, list := range orders.Pages.Lists {
		if d.pages == nil && list.Segments[0].Bytes == backlogBytes { // they are being parked, and have no entries
			orders.Pages.Lists[i].Segments = nil
		}
	}
	s.syncState.Apply(request, orders)
	s.ledger, s.manifests = cmp.Or(s.ledger, orders.Ledger), nil
	d.writeIndex(s, segment.Manifest, orders.WriteManifest)
	d.writeIndex(s, segment.Page, orders.Pages.Write)
	for _, id := range orders.ReadManifests {
		s.manifests = append(s.manifests, nodeapi.Manifest{Name: id.Name, Text: d.read(id).text})
	}
	for _, id := range s.syncState.ToDelete() {
		d.remove(id, s)
		s.syncState.Deleted(id)
	}
	for _, id := range s.syncState.ToDescribe() {
		s.syncState.Described(id, d.parts(d.read(id)))
	}
	if order, ok := s.syncState.NextCopy(); ok {
		failure := &nodeapi.CopyFailure{Segment: order.Segment}
		if f := d.read(order.Segment); f != nil {
			d.write(order.Segment, f, s)
			failure = nil
		}
		s.syncState.CopyEnded(order.Segment, failure)
	}
	return len(orders.Mirror.Frame)+len(s.manifests) > 0 || orders.Mirror.Read != nil, s.replica.Apply(orders.Mirror)
}

func (d *disks) writeIndex(s *store, kind segment.Kind, m *nodeapi.Manifest) {
	if m != nil {
		id := segment.ID{Kind: kind, Name: m.Name, Bytes: int64(len(m.Text))}
		d.write(id, cmp.Or(d.read(id), &file{text: m.Text}), s)
	}
}

// perform does a task as a farm node would, up to its commit. An archive counts
// every ID of every input, so an event that was decided twice spoils it.
func (d *disks) perform(task *nodeapi.Task) (nodeapi.Commit, error) {
	commit := nodeapi.Commit{Lease: task.Lease, Segment: segment.ID{Kind: segment.Result, Name: task.Lease, Bytes: 1}}
	out := &file{}
	for _, input := range task.Inputs {
		in := d.read(input.Segment)
		if in == nil {
			return commit, fmt.Errorf("no store serves %v", input.Segment)
		}
		if out.fill = in.fill; task.Kind == nodeapi.Judge {
			out.ids = in.ids.Minus(input.Lost[in.fill])
		} else {
			out.ids = append(out.ids, in.ids.Within(task.Cut.Range())...)
		}
	}
	if task.Kind == nodeapi.Archive {
		commit.Segment.Kind, commit.Counts = segment.Archive, parcel.Counts{Rejected: out.ids.Len()}
		slices.SortFunc(out.ids, func(a, b ids.Range) int { return cmp.Compare(a.First, b.First) })
		out.ids = ids.Of(out.ids...)
		addUsualCounts(&commit)
	}
	commit.Parts, commit.Stores = d.parts(out), d.write(commit.Segment, out, d.pair()...)
	return commit, nil
}

// addUsualCounts gives a block's record its size under a menu of 8 streams and 32 lines.
// They scatter as real counts do, since a manifest is compressed.
func addUsualCounts(commit *nodeapi.Commit) {
	random, c := rand.New(rand.NewPCG(commit.Lease, 0)), &commit.Counts
	about := func(mean uint64) uint64 {
		return uint64(max(0, float64(mean)+random.NormFloat64()*math.Sqrt(float64(mean))))
	}
	c.Stage1Passed, c.Saved = about(c.Rejected/30), about(c.Rejected/10_000)
	c.Rejected -= c.Saved
	commit.Segment.Bytes += int64(c.Saved) * dispatchtest.EventBytes
	for range 8 {
		c.Streams = append(c.Streams, about(c.Saved/8))
	}
	for range 32 {
		c.Lines = append(c.Lines, about(c.Saved/32))
	}
}
