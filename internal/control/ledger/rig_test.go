package ledger

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// blockIDs is the number of IDs in a test's block.
const blockIDs = 100

// rig is a ledger among model stores and farm nodes that follow package api.
type rig struct {
	testing.TB
	*Ledger
	config       Config
	stored       map[string][]byte
	clock        time.Time
	disks        []*disk
	names        uint64
	reads        int // of cold records
	pageSegments int // in a page of an inventory; 0 for all
}

// disk is a model store.
type disk struct {
	node      site.Node
	files     map[segment.ID]*file
	next      api.StoreSync
	inventory uint64
	unlisted  []segment.ID // of that inventory
	silent    bool
	failing   bool // its disk takes no copy
}

type file struct {
	parts              []api.Part
	unsettled, damaged bool
	rotten             bool // damaged, and the store does not know yet
}

// newRig has six stores, store n in rack n mod 3, and a run under way. It files all it can.
func newRig(t testing.TB, farms int) *rig {
	r := &rig{TB: t, stored: map[string][]byte{}, clock: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	r.config = Config{NewID: "test", Read: r.read, VolumeBlocks: 1, PageArchives: 1}
	for role, count := range map[site.Role]int{site.Readout: 2, site.Farm: farms, site.Store: 6} {
		for i := range count {
			r.config.Nodes = append(r.config.Nodes, site.Node{Role: role, Index: i, Host: "h", Rack: i % 3})
		}
	}
	for i := range 6 {
		r.addDisk(site.Node{Role: site.Store, Index: i, Host: "h", Rack: i % 3})
	}
	r.elect()
	r.PutMenu("op", api.Menu{Version: "v1", Name: "first", Text: []byte("name: first"), Streams: []string{"charm", "muons"}, Levels: 12}, r.clock)
	r.start("one")
	r.pass(time.Second)
	return r
}

func (r *rig) read(key string) ([]byte, error) {
	r.reads++
	return r.stored[key], nil
}

func (r *rig) addDisk(node site.Node) {
	r.disks = append(r.disks, &disk{node: node, files: map[segment.ID]*file{}, next: api.StoreSync{Room: api.Room{BufferBytes: 1000}}})
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) start(token string) api.Run {
	r.Helper()
	run, err := r.StartRun("op", api.StartRun{Token: token, Menu: "v1", Rate: blockIDs, Block: time.Second}, nil, r.clock)
	r.must(err)
	return run
}

func (r *rig) flush() {
	puts, deletes := r.Changes()
	maps.Copy(r.stored, puts)
	for _, key := range deletes {
		delete(r.stored, key)
	}
}

// elect replaces the ledger with one built from what was stored.
func (r *rig) elect() {
	r.Helper()
	if r.Ledger != nil {
		r.flush()
	}
	var err error
	r.Ledger, err = Open(r.config, r.stored, r.clock)
	r.must(err)
}

// pass lets time go by, with the stores calling.
func (r *rig) pass(d time.Duration) {
	for end := r.clock.Add(d); r.clock.Before(end); {
		r.clock = r.clock.Add(TickPeriod)
		r.Tick(r.clock)
		r.flush()
		for _, d := range r.disks {
			if !d.silent {
				r.obey(d, r.call(d))
			}
		}
	}
}

func (d *disk) sorted() []segment.ID {
	return slices.SortedFunc(maps.Keys(d.files), segment.ID.Compare)
}

// call sends a store's report. The reply is lost unless it is passed to obey.
func (r *rig) call(d *disk) api.StoreOrders {
	d.next.Seq++
	sync := d.next
	sync.Node = d.node
	for _, id := range d.sorted() {
		if f := d.files[id]; f.damaged {
			sync.Damaged = append(sync.Damaged, id)
		} else if f.unsettled {
			sync.Offers = append(sync.Offers, api.Offer{Segment: id, Parts: f.parts})
		}
	}
	orders, err := r.StoreSync(sync, r.clock)
	r.must(err)
	return orders
}

func (r *rig) obey(d *disk, orders api.StoreOrders) {
	sent := d.next.Inventory
	if sent != nil {
		for _, id := range sent.Segments {
			d.files[id].unsettled = true
		}
	}
	d.next.Ledger, d.next.Inventory, d.next.Deleted, d.next.Failed = orders.Ledger, nil, orders.Delete, nil
	for _, id := range orders.Accepted {
		d.files[id].unsettled = false
	}
	for _, id := range orders.Delete {
		delete(d.files, id)
	}
	for _, order := range orders.Copy {
		r.copyTo(d, order)
	}
	if orders.Inventory != 0 && orders.Inventory != d.inventory {
		d.inventory, d.unlisted = orders.Inventory, d.sorted()
		r.nextPage(d, 0)
	} else if sent != nil && !sent.Last {
		r.nextPage(d, sent.Page+1)
	} else if orders.Round != 0 {
		d.next.Offered = orders.Round
	}
	if orders.Scrub != 0 {
		d.next.Scrubbed = orders.Scrub
		for _, f := range d.files {
			f.damaged = f.rotten
		}
	}
}

func (r *rig) nextPage(d *disk, number int) {
	d.unlisted = slices.DeleteFunc(d.unlisted, func(id segment.ID) bool { return d.files[id] == nil })
	size := min(cmp.Or(r.pageSegments, len(d.unlisted)), len(d.unlisted))
	d.next.Inventory = &api.InventoryPage{Number: d.inventory, Page: number, Segments: d.unlisted[:size], Last: size == len(d.unlisted)}
	d.unlisted = d.unlisted[size:]
}

func (r *rig) copyTo(d *disk, order api.CopyOrder) {
	if d.failing || d.next.Room.Full && !order.Unblocks {
		d.next.Failed = append(d.next.Failed, api.CopyFailure{Segment: order.Segment})
		return
	}
	failure := api.CopyFailure{Segment: order.Segment, Unmendable: true}
	for _, node := range append(order.From, d.node) {
		from := r.disks[node.Index]
		switch f := from.files[order.Segment]; {
		case from.silent || f == nil:
			failure.Unmendable = failure.Unmendable && from == d
		case f.rotten:
			f.damaged = true
		default:
			d.files[order.Segment] = &file{parts: f.parts, unsettled: true}
			return
		}
	}
	d.next.Failed = append(d.next.Failed, failure)
}

// restart starts a store's process again, which remembers nothing but its files.
func (d *disk) restart() {
	d.next = api.StoreSync{Boot: d.next.Boot + 1, Ledger: d.next.Ledger, Room: d.next.Room}
	d.inventory, d.silent = 0, false
	for _, f := range d.files {
		f.unsettled, f.damaged = false, false
	}
}

func (d *disk) wipe() {
	clear(d.files)
	d.restart()
}

// span is the IDs from first to end of run 1, by block.
func span(first, end uint64) []api.Part {
	var parts []api.Part
	for b := first / blockIDs; b*blockIDs < end; b++ {
		parts = append(parts, api.Part{Run: 1, Block: b, IDs: ids.Of(ids.Range{First: max(first, b*blockIDs), End: min(end, (b+1)*blockIDs)})})
	}
	return parts
}

func weak(parts []api.Part) []api.Part {
	for i := range parts {
		parts[i].Grade = parcel.WeakDead
	}
	return parts
}

// park writes a buffer segment to some stores, as a builder does.
func (r *rig) park(parts []api.Part, stores ...int) segment.ID {
	r.names++
	id := segment.ID{Kind: segment.Buffer, Name: r.names, Bytes: 1}
	r.write(id, parts, stores...)
	return id
}

func (r *rig) write(id segment.ID, parts []api.Part, stores ...int) (names []string) {
	for _, i := range stores {
		r.disks[i].files[id] = &file{parts: parts, unsettled: true}
		names = append(names, r.disks[i].node.Name())
	}
	return names
}

// cut reports the first blocks of run 1.
func (r *rig) cut(blocks uint64, ended bool) {
	r.Helper()
	report := api.BlockReport{Run: 1, Ended: ended, Total: blocks}
	for b := range blocks {
		report.Blocks = append(report.Blocks, api.BlockCut{Block: b, First: b * blockIDs, End: (b + 1) * blockIDs, Menu: "v1"})
	}
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
}

// counted reads from the stores the IDs that count in a source.
func (r *rig) counted(source api.Source) (parts []api.Part, ok bool) {
	for _, d := range r.disks {
		if f := d.files[source.Segment]; f != nil && !f.rotten && !d.silent && slices.Contains(source.Stores, d.node.Name()) {
			for _, p := range f.parts {
				parts = append(parts, api.Part{Run: p.Run, Block: p.Block, IDs: p.IDs.Minus(source.Lost[p.Run])})
			}
			return parts, true
		}
	}
	return nil, false
}

// perform does a task as a farm node would, up to its commit.
func (r *rig) perform(task *api.Task, stores ...int) (commit api.Commit, ok bool) {
	commit = api.Commit{Lease: task.Lease, Segment: segment.ID{Kind: segment.Result, Name: task.Lease, Bytes: 1}}
	for _, input := range task.Inputs {
		parts, ok := r.counted(input)
		if !ok {
			return commit, false
		}
		commit.Parts = append(commit.Parts, parts...)
	}
	if task.Kind == api.Archive {
		commit.Segment.Kind = segment.Archive
		commit.Counts = parcel.Counts{DeadTime: task.Gone.Len()}
		all := task.Gone.Clone()
		for _, p := range commit.Parts {
			if p.Run == task.Run {
				all.AddSet(p.IDs.Within(task.Cut.Range()))
				commit.Counts.Rejected += p.IDs.Within(task.Cut.Range()).Len() // a double would show here
			}
		}
		commit.Parts = []api.Part{{Run: task.Run, Block: task.Block, IDs: all}}
	}
	commit.Stores = r.write(commit.Segment, commit.Parts, stores...)
	return commit, true
}

// drain runs stage two for a while, writing to two stores.
func (r *rig) drain(a, b int) {
	r.Helper()
	for range 40 {
		r.pass(TickPeriod)
		for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
			if commit, ok := r.perform(task, a, b); ok {
				r.must(r.Commit(commit, r.clock))
			} else {
				r.Ledger.Fail(api.Failure{Lease: task.Lease, Reason: "unreadable"}, r.clock)
			}
		}
	}
}

func (r *rig) blocks(run uint32) []api.Block {
	r.Helper()
	page, err := r.Blocks(api.BlockQuery{Run: run, Sources: true})
	r.must(err)
	return page.Blocks
}

func (r *rig) wantStates(want ...api.BlockState) {
	r.Helper()
	var got []api.BlockState
	for _, b := range r.blocks(1) {
		got = append(got, b.State)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("blocks are %v, want %v", got, want)
	}
}

// holders lists the stores whose disks have a segment.
func (r *rig) holders(id segment.ID) (stores []int) {
	for i, d := range r.disks {
		if d.files[id] != nil {
			stores = append(stores, i)
		}
	}
	return stores
}

func (r *rig) wantOn(id segment.ID, want ...int) {
	r.Helper()
	if got := r.holders(id); !slices.Equal(got, want) {
		r.Fatalf("%v is on stores %v, want %v", id, got, want)
	}
}

// wantTwoRacks demands exactly two intact copies, in different racks.
func (r *rig) wantTwoRacks(id segment.ID) {
	r.Helper()
	on := r.holders(id)
	if len(on) != 2 || on[0]%3 == on[1]%3 || r.disks[on[0]].files[id].rotten || r.disks[on[1]].files[id].rotten {
		r.Fatalf("%v is on stores %v, want intact copies in two racks", id, on)
	}
}

// wantWinners checks the segments that count in an open block of run 1.
func (r *rig) wantWinners(block int, want ...segment.ID) {
	r.Helper()
	var got []segment.ID
	for _, source := range r.blocks(1)[block].Sources {
		got = append(got, source.Segment)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("block %d has sources %v, want %v", block, got, want)
	}
}

// wantOnlyArchives demands that the disks hold the blocks' archives and nothing else.
func (r *rig) wantOnlyArchives() {
	r.Helper()
	files := 0
	for _, d := range r.disks {
		files += len(d.files)
	}
	for _, run := range r.Runs() {
		for _, b := range r.blocks(run.Number) {
			if b.Archive == nil {
				continue
			}
			files -= 2
			r.wantTwoRacks(b.Archive.Segment)
			if parts, _ := r.counted(*b.Archive); len(parts) != 1 || !slices.Equal(parts[0].IDs, ids.Of(b.Range())) {
				r.Fatalf("block %d has IDs %v, but its archive holds %v", b.Block, b.Range(), parts)
			}
		}
	}
	if storage := r.Status(r.clock).Storage; files != 0 || !storage.Sound(0) {
		r.Fatalf("%d files are left over; storage is %+v", files, storage)
	}
}
