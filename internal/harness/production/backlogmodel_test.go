package production

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Days of backlog have too many segments for model stores that keep an entry for each. So a backlog's segments are
// computed from their names, and a model store knows of a paged segment only that it holds the page's list. The ledger is
// the real one, and is offered every segment.

const (
	// Each builder seals a segment every spanBlocks blocks, with a slice of each of them.
	spanBlocks, spanSegments = 17, 2040
	// scatter and gather are inverses modulo 2^64. They make names as scattered as real ones are.
	scatter, gather = 0x9e3779b97f4a7c15, 0xf1de83e19937733d
	backlogBytes    = 1 << 30 // the size of every such segment, by which it is told from others
)

// backlogSegment identifies one segment of a backlog.
type backlogSegment struct {
	fill   ids.Fill
	number uint64 // within the fill
	// simple means that its IDs are one range, which the ledger claims several times faster. The page that lists it
	// leaves the same summary in the ledger.
	simple bool
}

func (s backlogSegment) id() segment.ID {
	n := uint64(s.fill)<<40 | s.number<<1
	if s.simple {
		n++
	}
	return segment.ID{Kind: segment.Buffer, Name: n * scatter, Bytes: backlogBytes}
}

func backlogSegmentOf(id segment.ID) backlogSegment {
	n := id.Name * gather
	return backlogSegment{fill: ids.Fill(n >> 40), number: n & (1<<40 - 1) >> 1, simple: n&1 == 1}
}

// backlogFile computes a segment's IDs and its two stores.
func (d *disks) backlogFile(s backlogSegment) *file {
	f := &file{fill: s.fill, on: d.backlogStores(s.id())}
	size, firstBlock, i := d.blockIDs, s.number/spanSegments*spanBlocks, s.number%spanSegments
	blocks := uint64(spanBlocks)
	if s.simple {
		size, blocks = size*spanBlocks, 1
	}
	for b := range blocks {
		first := (firstBlock + b) * d.blockIDs
		f.ids = append(f.ids, ids.Range{First: first + i*size/spanSegments, End: first + (i+1)*size/spanSegments})
	}
	return f
}

func (d *disks) backlogStores(id segment.ID) []*store {
	count := uint64(len(d.stores))
	a, b := id.Name>>40%count, id.Name>>20%count
	for d.stores[a].node.Rack == d.stores[b].node.Rack {
		b = (b + 1) % count
	}
	return []*store{d.stores[a], d.stores[b]}
}

// backlogImage is what a site has stored once a backlog is parked.
type backlogImage struct {
	Records map[string][]byte
	Pages   map[uint64]*pageImage // by name
}

type pageImage struct {
	ID     segment.ID
	Text   []byte
	Stores []int

	byStore map[*store][]segment.ID // once it has been read
}

// parkBacklog takes fills of twelve hours with stage two on hold.
func parkBacklog(t testing.TB, length time.Duration) backlogImage {
	const spansPerStep, spansPerFill = 2, 12 * 3600 / spanBlocks
	// Only the segments at the two ends get into a new leader's memory, so only they have production's shape.
	const trueSpans = 5 * 60 / spanBlocks
	f := newFills(t, production, time.Minute)
	f.settle()
	f.ledger.HoldStageTwo("operator", true, f.clock())
	spans := uint64(length/time.Second+spanBlocks-1) / spanBlocks
	for done := uint64(0); done < spans; {
		fill := ids.Fill(must(f.ledger.StartRun("operator", userapi.StartRun{Token: fmt.Sprint(done), Menu: "v1", Block: time.Second}, nil, f.clock())).Number)
		inFill := min(spansPerFill, spans-done)
		for span := range inFill {
			f.parkSpan(fill, span, span+1 == inFill, done >= trueSpans && done+trueSpans < spans)
			if done++; done%spansPerStep == 0 {
				f.serve()
				f.now += time.Second
			}
		}
		for range 10 {
			f.serve()
			f.now += time.Second
		}
		t.Logf("after fill %d the backlog is %+v, and the ledger has %d records", fill, f.ledger.Status(f.clock()).Backlog, len(f.stored))
	}
	image := backlogImage{Records: f.stored, Pages: map[uint64]*pageImage{}}
	for id, file := range f.disks.files {
		page := &pageImage{ID: id, Text: file.text}
		for _, s := range file.on {
			page.Stores = append(page.Stores, s.node.Index)
		}
		image.Pages[id.Name] = page
	}
	if waiting := f.ledger.Status(f.clock()).Backlog.Segments; uint64(waiting) != spans*spanSegments {
		t.Fatalf("%d of %d segments wait", waiting, spans*spanSegments)
	}
	return image
}

func (f *fills) parkSpan(fill ids.Fill, span uint64, last, simple bool) {
	for i := range uint64(spanSegments) {
		s := backlogSegment{fill, span*spanSegments + i, simple}
		file := f.disks.backlogFile(s)
		offer := nodeapi.Offer{Segment: s.id(), Parts: f.disks.parts(file)}
		for _, holder := range file.on {
			holder.backlogOffers = append(holder.backlogOffers, offer)
		}
	}
	report := nodeapi.BlockReport{Fill: fill, Ended: last, Total: (span + 1) * spanBlocks}
	for b := span * spanBlocks; b < report.Total; b++ {
		report.Blocks = append(report.Blocks, model.BlockCut{Block: b, First: b * f.disks.blockIDs, End: (b + 1) * f.disks.blockIDs, Menu: "v1"})
	}
	report.Front.NextID = report.Total * f.disks.blockIDs
	must(f.ledger.ReportBlocks(report, f.clock()))
}

// restoreBacklog makes a site that has stored an image, with a leader in this process that has written the mirrors.
func restoreBacklog(t testing.TB, image backlogImage) *fills {
	f := newFills(t, production, time.Minute)
	d := f.disks
	d.pages = image.Pages
	for _, page := range image.Pages {
		file := &file{text: page.Text}
		for _, index := range page.Stores {
			file.on = append(file.on, d.stores[index])
			d.stores[index].syncState.Found(page.ID)
		}
		d.files[page.ID] = file
	}
	for key := range image.Records {
		if id, err := segment.ParseID(strings.TrimPrefix(key, "segment/")); err == nil && id.Kind == segment.Buffer {
			for _, s := range d.backlogStores(id) {
				s.syncState.Found(id)
			}
		}
	}
	names := slices.Sorted(maps.Keys(image.Pages))
	for _, s := range d.stores {
		s.ledger, s.pages = ledgerID, slices.Clone(names)
	}
	f.stored = image.Records
	for f.open(); f.now < 10*time.Second; f.now += time.Second {
		f.serve()
	}
	return f
}

// followPages stands in for the lists that a real store would keep of the image's pages. It takes those pages out of the
// orders, which confirms them. Once the ledger has loaded a page, it gives the store's sync state the page's segments.
func (d *disks) followPages(s *store, orders *nodeapi.StoreOrders) {
	if orders.Held {
		return
	}
	orders.Accepted, s.loaded = append(orders.Accepted, s.loaded...), nil
	ended := orders.Pages.Ended
	if len(orders.Pages.Held) > 0 {
		held := slices.Sorted(slices.Values(orders.Pages.Held.Unpack()))
		ended = slices.DeleteFunc(slices.Clone(s.pages), func(name uint64) bool { _, found := slices.BinarySearch(held, name); return found })
		orders.Pages.Held = nodeapi.PackPageNames(slices.DeleteFunc(held, func(name uint64) bool { return d.pages[name] != nil }))
	}
	for _, name := range ended {
		if at, found := slices.BinarySearch(s.pages, name); found {
			s.pages, s.loaded = slices.Delete(s.pages, at, at+1), append(s.loaded, d.segmentsIn(d.pages[name], s)...)
		}
	}
	for _, id := range s.loaded {
		s.syncState.Found(id)
	}
}

func (d *disks) segmentsIn(page *pageImage, s *store) []segment.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	if page.byStore == nil {
		page.byStore = map[*store][]segment.ID{}
		for _, entry := range must(pagefile.Decode(page.Text)) {
			for _, holder := range d.backlogStores(entry.ID) {
				page.byStore[holder] = append(page.byStore[holder], entry.ID)
			}
		}
	}
	return page.byStore[s]
}
