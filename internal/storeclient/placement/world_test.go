package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// world is stores and builders in simulated time, a millisecond a step.
type world struct {
	t       *testing.T
	seed    uint64
	now     time.Duration
	random  *rand.Rand
	stores  []*fakeStore
	writers []*fakeWriter
}

type fakeStore struct {
	Store
	paused, dead   bool
	lag            time.Duration // of each sync
	openLag        time.Duration
	used, capacity int64
	files          int
}

type fakeLeg struct {
	id      Leg
	store   *fakeStore
	need    int64
	due     time.Duration // of the reply being prepared
	open    bool
	cut     bool // its packets vanish for good
	queue   []uint64
	syncing int
	acked   int64
}

type fakeWriter struct {
	*Machine
	world     *world
	legs      []*fakeLeg
	sizes     []int64
	addedAt   []time.Duration
	racks     []map[int]bool // that have synced each parcel
	confirmed map[uint64]bool
	worst     time.Duration
	copies    map[uint64][]int64 // the lengths at which each segment was closed
	names     map[Leg]uint64
}

func newWorld(t *testing.T, seed uint64, stores, writers int) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
	var list []Store
	for i := range stores {
		list = append(list, Store{i, i % 3})
		w.stores = append(w.stores, &fakeStore{Store: list[i], lag: 8 * ms, openLag: 3 * ms, capacity: 1 << 40})
	}
	for i := range writers {
		writer := &fakeWriter{
			Machine: New(500*ms, [32]byte{byte(seed), byte(seed >> 8), byte(i)}), world: w,
			confirmed: map[uint64]bool{}, copies: map[uint64][]int64{}, names: map[Leg]uint64{},
		}
		writer.SetStores(0, list)
		writer.act()
		w.writers = append(w.writers, writer)
	}
	return w
}

// run passes time, and gives each writer a parcel of that size every 5 ms, unless it is 0.
func (w *world) run(d time.Duration, parcelBytes int64) {
	for end := w.now + d; w.now < end; w.now += ms {
		for _, writer := range w.writers {
			if parcelBytes > 0 && w.now%(5*ms) == 0 {
				writer.add(parcelBytes, parcelBytes > 100)
			}
			for _, g := range slices.Clone(writer.legs) {
				writer.serve(g)
				writer.act()
			}
			if w.now%TickPeriod == 0 {
				idle := writer.Idle()
				if writer.Tick(w.now); idle && (len(writer.actions) > 0 || !writer.Idle()) {
					w.t.Fatalf("seed %d: an idle machine needed its tick at %v", w.seed, w.now)
				}
				writer.act()
			}
		}
	}
}

func (f *fakeWriter) add(bytes int64, parks bool) uint64 {
	f.sizes, f.addedAt, f.racks = append(f.sizes, bytes), append(f.addedAt, f.world.now), append(f.racks, map[int]bool{})
	number := f.Add(f.world.now, bytes, parks)
	f.act()
	return number
}

func (f *fakeWriter) serve(g *fakeLeg) {
	now, s := f.world.now, g.store
	switch {
	case g.cut || s.paused || now < g.due:
		return
	case s.dead || !g.open && g.need > max(0, s.capacity-s.used):
		f.Broke(now, g.id)
		return
	case g.open && g.syncing == 0:
		if len(g.queue) > 0 && f.sizes[g.queue[0]] > 100 && s.used >= s.capacity {
			f.Broke(now, g.id) // the room that it last told of has gone
			return
		}
		if g.syncing = len(g.queue); g.syncing > 0 {
			g.due = now + s.lag
		}
		return
	}
	for _, number := range g.queue[:g.syncing] {
		g.acked, s.used = g.acked+f.sizes[number], s.used+f.sizes[number]
		f.racks[number][s.Rack] = true
	}
	g.open, g.queue, g.syncing = true, g.queue[g.syncing:], 0
	f.Acked(now, g.id, g.acked, s.room())
}

func (s *fakeStore) room() Room {
	return Room{min(1, float64(s.used)/float64(s.capacity)), max(0, s.capacity-s.used)}
}

func (f *fakeWriter) act() {
	w := f.world
	for _, a := range f.Take() {
		i := slices.IndexFunc(f.legs, func(g *fakeLeg) bool { return g.id == a.Leg })
		switch a.Verb {
		case Ask:
			if s := w.stores[a.Store]; !s.paused && !s.dead {
				f.Surveyed(w.now, a.Store, s.room(), s.capacity)
			}
		case Open:
			s := w.stores[a.Store]
			s.files++
			f.legs, f.names[a.Leg] = append(f.legs, &fakeLeg{id: a.Leg, store: s, need: a.Need, due: w.now + s.openLag}), a.Name
		case Send:
			if !f.legs[i].open || f.confirmed[a.Parcel] {
				w.t.Fatalf("seed %d: parcel %d was sent too early or too late", w.seed, a.Parcel)
			}
			f.legs[i].queue = append(f.legs[i].queue, a.Parcel)
		case Close:
			if acked := f.legs[i].acked; acked > 0 {
				f.copies[f.names[a.Leg]] = append(f.copies[f.names[a.Leg]], acked)
			}
			f.legs = slices.Delete(f.legs, i, i+1)
		case Confirm:
			if len(f.racks[a.Parcel]) < 2 || f.confirmed[a.Parcel] {
				w.t.Fatalf("seed %d: parcel %d was confirmed twice, or when on racks %v", w.seed, a.Parcel, f.racks[a.Parcel])
			}
			f.confirmed[a.Parcel], f.worst = true, max(f.worst, w.now-f.addedAt[a.Parcel])
		}
	}
	if len(f.legs) > 2*(maxPairs+1)+maxOpeningLegs {
		w.t.Fatalf("seed %d: %d connections", w.seed, len(f.legs))
	}
}

// inUse is a store of the first writer's current pair.
func (w *world) inUse() *fakeStore { return w.stores[w.writers[0].current.legs[0].store.Index] }

// expect lets the writers finish, and bounds the longest wait and the bytes written again.
func (w *world) expect(worst time.Duration, rewritten int64) {
	w.t.Helper()
	w.run(time.Second, 0)
	for _, f := range w.writers {
		if len(f.confirmed) != len(f.sizes) || f.worst > worst || f.RewrittenBytes > rewritten {
			w.t.Fatalf("seed %d: %d of %d parcels confirmed, after %v at worst, with %d bytes rewritten",
				w.seed, len(f.confirmed), len(f.sizes), f.worst, f.RewrittenBytes)
		}
	}
}
