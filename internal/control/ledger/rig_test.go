package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/pagelists"
)

// blockIDs is the number of IDs in a test's block.
const blockIDs = 100

// rig is a ledger among model stores and farm nodes that follow package api.
type rig struct {
	testing.TB
	*Ledger
	config   Config
	stored   map[string][]byte
	clock    time.Time
	disks    []*disk
	names    uint64
	archived map[persist.BlockKey][]model.Part // the verdicts that went into each block's last archive, with their ranks
	reads    int                               // of manifests
	parked   ids.Set                           // of run 1
	endsAt   uint64                            // the blocks after which the readouts end run 1, once all their IDs are parked
	// readoutsUnheard means that the readouts do not say by themselves which fills they know to have ended.
	readoutsUnheard bool
	readoutCutOff   bool // readout-1 alone does not
	tooLargeToCheck bool // the invariants are not checked at every commit
	pageSegments    int  // in a page of an inventory; 0 for all
}

// disk is a model store.
type disk struct {
	node        site.Node
	id          string
	files       map[segment.ID]*file
	mirror      *mirrortest.Memory
	replica     *mirror.Replica
	next        nodeapi.StoreSync
	lists       pagelists.Lists
	unconfirmed []uint64 // pages of the backlog, in that inventory
	inventory   uint64
	unlisted    []segment.ID // of that inventory
	silent      bool
	unsealed    bool // it has an open file, and so finishes no round
	failing     bool // its disk takes no copy
}

type file struct {
	parts              []model.Part
	text               []byte // of a manifest
	described, beside  bool
	unsettled, damaged bool
	verified           bool    // the store has just written or checked it
	rotten             bool    // damaged, and the store does not know yet
	spoiled            ids.Set // if it is rotten only in the records of these events of run 1
}

// newRig has six stores, store n in rack n mod 3, and a run under way. It files all it can.
func newRig(t testing.TB, farms int) *rig {
	r := &rig{TB: t, stored: map[string][]byte{}, archived: map[persist.BlockKey][]model.Part{}, clock: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	r.config = Config{NewID: "test", VolumeBlocks: 1}
	for role, count := range map[site.Role]int{site.Readout: 2, site.Farm: farms, site.Store: 6} {
		for i := range count {
			r.config.Nodes = append(r.config.Nodes, site.Node{Role: role, Index: i, Host: "h", Rack: i % 3})
		}
	}
	for i := range 6 {
		r.addDisk(site.Node{Role: site.Store, Index: i, Host: "h", Rack: i % 3})
	}
	r.elect()
	r.PutMenu("op", model.Menu{Version: "v1", Name: "first", Text: []byte("name: first"), Streams: []string{"charm", "muons"}, Levels: 12}, r.clock)
	r.pass(time.Second)
	r.start("one")
	r.pass(time.Second)
	return r
}

func (r *rig) read(key string) ([]byte, error) {
	return r.stored[key], nil
}

func (r *rig) addDisk(node site.Node) {
	d := &disk{node: node, id: fmt.Sprint("disk-", len(r.disks)), files: map[segment.ID]*file{}, mirror: &mirrortest.Memory{}, next: nodeapi.StoreSync{Boot: 1, Room: model.Room{BufferBytes: 1000}}}
	d.replica, r.disks = d.mirror.Open(), append(r.disks, d)
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) start(token string) model.Fill {
	r.Helper()
	run, err := r.StartRun("op", userapi.StartRun{Token: token, Menu: "v1", Rate: blockIDs, Block: time.Second}, nil, r.clock)
	r.must(err)
	return model.Fill{Number: ids.Fill(run.Number), Period: run.Period}
}

func (r *rig) flush() {
	puts, deletes := r.Changes()
	Batch{puts, deletes}.Apply(r.stored)
	r.checkWayBack(puts)
	if _, timed := r.TB.(*testing.B); len(puts)+len(deletes) > 0 && !timed && !r.tooLargeToCheck {
		r.must(r.CheckInvariants())
	}
}

// elect replaces the ledger with one built from what was stored.
func (r *rig) elect() {
	r.Helper()
	if r.Ledger != nil {
		r.flush()
	}
	batches, err := Upgrade(r.stored, r.read)
	r.must(err)
	for _, batch := range batches {
		batch.Apply(r.stored)
	}
	r.Ledger, err = Open(r.config, r.stored, r.clock)
	r.must(err)
}

// Lease first gives a new leader the time that it needs to mirror its term.
func (r *rig) Lease(node string, _ time.Time) *nodeapi.Task {
	for i := 0; i < 5 && !r.commits.Established(); i++ {
		r.pass(TickPeriod)
	}
	return r.Ledger.Lease(nodeapi.LeaseRequest{Node: node}, r.clock)
}

// pass lets time go by, with the stores calling.
func (r *rig) pass(d time.Duration) {
	for end := r.clock.Add(d); r.clock.Before(end); {
		r.clock = r.clock.Add(TickPeriod)
		if r.endsAt > 0 && r.parked.Covers(ids.Range{End: r.endsAt * blockIDs}) {
			r.end(r.endsAt)
		}
		if ended := r.Orders().Epoch().Ended; !r.readoutsUnheard {
			r.orders.Beats.FillsEnded = map[int]ids.Fill{0: ended, 1: ended}
			if r.readoutCutOff {
				delete(r.orders.Beats.FillsEnded, 1)
			}
		}
		for _, key := range r.WantedRolls() {
			r.TakeRoll(key, r.stored[key])
		}
		r.Tick(r.clock)
		r.flush()
		for _, d := range r.disks {
			if !d.silent {
				r.obey(d, r.call(d))
			}
		}
	}
}

func (d *disk) count(kinds ...segment.Kind) int {
	return len(slices.DeleteFunc(d.sorted(), func(id segment.ID) bool { return !slices.Contains(kinds, id.Kind) }))
}

func (d *disk) has(id segment.ID) bool { return d.files[id] != nil }

func (d *disk) sorted() []segment.ID {
	return slices.SortedFunc(maps.Keys(d.files), segment.ID.Compare)
}

// call sends a store's report. The reply is lost unless it is passed to obey.
func (r *rig) call(d *disk) nodeapi.StoreOrders {
	d.next.Seq++
	sync := d.next
	sync.Node, sync.Disk, sync.Mirror = d.node, d.id, d.replica.Report()
	for _, id := range d.sorted() {
		if f := d.files[id]; f.damaged {
			sync.Damaged = append(sync.Damaged, id)
		} else if f.unsettled {
			sync.Offers = append(sync.Offers, nodeapi.Offer{Segment: id, Described: f.described, Verified: f.verified})
			if id.Kind == segment.Buffer || f.described {
				sync.Offers[len(sync.Offers)-1].Parts = f.parts
			}
		}
	}
	sync.Pages = d.lists.Report(d.has, sync.Damaged)
	orders, err := r.StoreSync(sync, r.clock)
	r.must(err)
	r.flush()
	return orders
}

func (r *rig) obey(d *disk, orders nodeapi.StoreOrders) {
	if r.must(d.replica.Apply(orders.Mirror)); orders.Held {
		return
	}
	sent := d.next.Inventory
	if sent != nil {
		for _, id := range sent.Segments {
			d.files[id].unsettled = true
		}
	}
	d.next.Ledger, d.next.Inventory, d.next.Deleted, d.next.Failed = orders.Ledger, nil, orders.Delete, nil
	for _, id := range orders.Accepted {
		d.files[id].unsettled, d.files[id].verified = false, false
	}
	for _, id := range orders.Delete {
		delete(d.files, id)
	}
	r.obeyRarely(d, orders)
	for _, order := range orders.Copy {
		r.copyTo(d, order)
	}
	if orders.Inventory != 0 && orders.Inventory != d.inventory {
		var paged map[segment.ID]bool
		paged, d.unconfirmed = d.lists.Confirm(orders.Pages.Held, d.has, orders.Pages.Recall...)
		d.inventory, d.unlisted = orders.Inventory, slices.DeleteFunc(d.sorted(), func(id segment.ID) bool { return paged[id] })
		r.nextPage(d, 0)
	} else if sent != nil && !sent.Last {
		r.nextPage(d, sent.Page+1)
	} else if orders.Round != 0 && !d.unsealed {
		d.next.Offered = orders.Round
	}
	if orders.Scrub != 0 {
		d.next.Scrubbed = orders.Scrub
		for _, f := range d.files {
			f.damaged = f.rotten
		}
	}
}

func (r *rig) obeyRarely(d *disk, orders nodeapi.StoreOrders) {
	d.next.Refusing, d.next.Manifests = orders.Retired, nil
	for _, id := range orders.Describe {
		if f := d.files[id]; f == nil {
			d.next.Deleted = append(slices.Clip(d.next.Deleted), id)
		} else {
			f.unsettled, f.described = true, true
		}
	}
	if m := orders.WriteManifest; m != nil && !d.failing {
		d.files[segment.ID{Kind: segment.Manifest, Name: m.Name, Bytes: 1}] = &file{text: m.Text, unsettled: true}
	}
	if m := orders.Pages.Write; m != nil && !d.failing {
		d.files[segment.ID{Kind: segment.Page, Name: m.Name, Bytes: 1}] = &file{text: m.Text, unsettled: true}
	}
	d.lists.Apply(orders.Pages)
	for _, id := range orders.ReadManifests {
		if f := d.files[id]; f != nil && f.rotten {
			f.damaged = true
		} else if f != nil {
			d.next.Manifests = append(d.next.Manifests, nodeapi.Manifest{Name: id.Name, Text: f.text})
			r.reads++
		}
	}
}

func (r *rig) nextPage(d *disk, number int) {
	d.unlisted = slices.DeleteFunc(d.unlisted, func(id segment.ID) bool { return d.files[id] == nil })
	size := min(cmp.Or(r.pageSegments, len(d.unlisted)), len(d.unlisted))
	d.next.Inventory = &nodeapi.InventoryPage{Number: d.inventory, Page: number, Segments: d.unlisted[:size], Last: size == len(d.unlisted), Unconfirmed: d.unconfirmed}
	d.unlisted = d.unlisted[size:]
}

func (r *rig) copyTo(d *disk, order model.CopyOrder) {
	if d.failing || d.next.Room.Full && order.Segment.Kind == segment.Buffer && !order.Unblocks && !order.Beside {
		d.next.Failed = append(d.next.Failed, nodeapi.CopyFailure{Segment: order.Segment})
		return
	}
	if order.StripAs != 0 {
		for _, node := range append(order.From, d.node) {
			if from := r.disks[node.Index]; !from.silent && from.files[order.Segment] != nil && !from.files[order.Segment].rotten {
				d.files[segment.ID{Kind: segment.Archive, Name: order.StripAs, Bytes: 1}] = &file{parts: from.files[order.Segment].parts, unsettled: true}
			}
		}
		return
	}
	failure := nodeapi.CopyFailure{Segment: order.Segment, Unmendable: true}
	for _, node := range append(order.From, d.node) {
		from := r.disks[node.Index]
		switch f := from.files[order.Segment]; {
		case from.silent || f == nil:
			failure.Unmendable = failure.Unmendable && from == d
		case f.rotten:
			if f.damaged = true; f.spoiled != nil {
				failure.Salvage = &nodeapi.Salvage{}
				for _, r := range f.spoiled {
					failure.Salvage.Spoiled = append(failure.Salvage.Spoiled, span(r.First, r.End)...)
				}
			}
		default:
			d.files[order.Segment] = &file{parts: f.parts, text: f.text, unsettled: true, verified: true, beside: order.Beside}
			return
		}
	}
	d.next.Failed = append(d.next.Failed, failure)
}

// restart starts a store's process again, which remembers nothing but its files.
func (d *disk) restart() {
	d.next = nodeapi.StoreSync{Boot: d.next.Boot + 1, Ledger: d.next.Ledger, Room: d.next.Room}
	d.inventory, d.silent, d.replica = 0, false, d.mirror.Open()
	for _, f := range d.files {
		f.verified = false
		f.unsettled, f.damaged = false, false
	}
}

func (d *disk) wipe() {
	clear(d.files)
	d.id += "+"
	d.lists = pagelists.Lists{}
	d.mirror, d.next.Ledger = &mirrortest.Memory{}, ""
	d.restart()
}

// span is the IDs from first to end of run 1, by block.
func span(first, end uint64) []model.Part {
	var parts []model.Part
	for b := first / blockIDs; b*blockIDs < end; b++ {
		parts = append(parts, model.Part{Fill: 1, Block: b, IDs: ids.Of(ids.Range{First: max(first, b*blockIDs), End: min(end, (b+1)*blockIDs)})})
	}
	return parts
}

func provisional(parts []model.Part) []model.Part { return graded(parcel.ProvisionalDead, parts) }

func graded(grade parcel.Grade, parts []model.Part) []model.Part {
	for i := range parts {
		parts[i].Grade = grade
	}
	return parts
}

// park writes a buffer segment to some stores, as a builder does.
func (r *rig) park(parts []model.Part, stores ...int) segment.ID {
	r.names++
	id := segment.ID{Kind: segment.Buffer, Name: r.names, Bytes: 1}
	r.write(id, parts, stores...)
	for _, p := range parts {
		if p.Fill == 1 {
			r.parked.AddSet(p.IDs)
		}
	}
	return id
}

func (r *rig) write(id segment.ID, parts []model.Part, stores ...int) (names []string) {
	for _, i := range stores {
		r.disks[i].files[id] = &file{parts: parts, verified: true, unsettled: true}
		names = append(names, r.disks[i].node.Name())
	}
	return names
}

// end has the readouts end run 1 now.
func (r *rig) end(blocks uint64) {
	r.Helper()
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Ended: true, Total: blocks, Front: model.Front{NextID: blocks * blockIDs}}, r.clock)
	r.must(err)
	r.endsAt = 0
}

// cut reports the first blocks of run 1, and perhaps that they are all.
func (r *rig) cut(blocks uint64, ended bool) {
	r.Helper()
	if ended {
		r.endsAt = blocks
	}
	report := nodeapi.BlockReport{Fill: 1, Total: blocks}
	for b := range blocks {
		report.Blocks = append(report.Blocks, model.BlockCut{Block: b, First: b * blockIDs, End: (b + 1) * blockIDs, Menu: "v1"})
	}
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
}

func (f *file) yields(source model.Source) bool {
	return !f.rotten || f.spoiled != nil && len(f.spoiled.Minus(source.Lost[1])) == 0
}

// counted reads from the stores the IDs that count in a source.
func (r *rig) counted(source model.Source) (parts []model.Part, ok bool) {
	for _, d := range r.disks {
		if f := d.files[source.Segment]; f != nil && f.yields(source) && !d.silent && slices.Contains(source.Stores, d.node.Name()) {
			for _, p := range f.parts {
				parts = append(parts, model.Part{Fill: p.Fill, Block: p.Block, Grade: p.Grade, Missing: p.Missing, IDs: p.IDs.Minus(source.Lost[p.Fill])})
			}
			return parts, true
		}
	}
	return nil, false
}

// perform does a task as a farm node would, up to its commit.
func (r *rig) perform(task *nodeapi.Task, stores ...int) (commit nodeapi.Commit, ok bool) {
	if task.Kind == nodeapi.Compare {
		return r.compare(task)
	}
	commit = nodeapi.Commit{Lease: task.Lease, Segment: segment.ID{Kind: segment.Result, Name: task.Lease, Bytes: 1}}
	for _, input := range task.Inputs {
		parts, ok := r.counted(input)
		if !ok {
			return commit, false
		}
		commit.Parts = append(commit.Parts, parts...)
	}
	if task.Kind == nodeapi.Archive {
		commit.Segment.Kind = segment.Archive
		commit.Counts = parcel.Counts{DeadTime: task.Gone.Len()}
		k, dead := persist.KeyOf(task.Fill, task.Block), model.Part{Grade: parcel.ProvisionalDead, IDs: task.Gone}
		earlier := slices.DeleteFunc(r.archived[k], func(p model.Part) bool { return p.Grade == dead.Grade })
		r.archived[k] = slices.Concat(earlier, commit.Parts, []model.Part{dead})
		all := task.Gone.Clone()
		for _, p := range commit.Parts {
			if p.Fill == task.Fill {
				all.AddSet(p.IDs.Within(task.Cut.Range()))
				commit.Counts.Rejected += p.IDs.Within(task.Cut.Range()).Len() // a double would show here
			}
		}
		commit.Parts = []model.Part{{Fill: task.Fill, Block: task.Block, IDs: all}}
	}
	commit.Stores = r.write(commit.Segment, commit.Parts, stores...)
	return commit, true
}

// compare does a comparison as a farm node would, with ranks in the place of lists of boards.
func (r *rig) compare(task *nodeapi.Task) (commit nodeapi.Commit, ok bool) {
	commit.Lease = task.Lease
	losers, ok := r.counted(task.Inputs[0])
	for i, p := range task.Contested {
		winners := r.archived[persist.BlockOf(p)]
		if source := task.Inputs[i+1]; source.Segment.Kind == segment.Result {
			winners, _ = r.counted(source)
		}
		var better ids.Set
		for _, loser := range losers {
			for _, winner := range winners {
				if loser.Rank().Compare(winner.Rank()) < 0 {
					better.AddSet(loser.IDs.Intersect(winner.IDs))
				}
			}
		}
		commit.Better = append(commit.Better, model.Part{Fill: p.Fill, Block: p.Block, IDs: better.Intersect(p.IDs)})
	}
	return commit, ok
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
				r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Reason: "unreadable"}, r.clock)
			}
		}
	}
}

// page asks for blocks, and lets time pass if their manifest must be fetched.
func (r *rig) page(query userapi.BlockQuery) (userapi.BlockPage, error) {
	for range 50 {
		if page, err := r.Blocks(query); !errors.Is(err, catalog.ErrAgain) {
			return page, err
		}
		r.pass(TickPeriod)
	}
	return r.Blocks(query)
}

func (r *rig) blocks(run ids.Run) (blocks []model.Block) {
	r.Helper()
	for {
		page, err := r.page(userapi.BlockQuery{Run: run, From: uint64(len(blocks)), Sources: true})
		r.must(err)
		if blocks = append(blocks, page.Blocks...); uint64(len(blocks)) == page.Total {
			return blocks
		}
	}
}

func (r *rig) wantStates(want ...model.BlockState) {
	r.Helper()
	var got []model.BlockState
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
		files += d.count(segment.Buffer, segment.Result, segment.Archive)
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
	r.pass(2 * time.Second) // a new leader first has the stores offer all
	if storage := r.Status(r.clock).Storage; files != 0 || !storage.Sound(0) {
		r.Fatalf("%d files are left over, in %v; storage is %+v", files, r.files(), storage)
	}
}
