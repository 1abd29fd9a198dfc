package book

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// model follows a book event by event. Event id comes at id milliseconds.
type model struct {
	*testing.T
	book     *Book
	random   *rand.Rand
	nowNs    int64
	next     uint64
	batches  []ids.Range
	left     map[uint64]bool // released or spilled since it arrived
	writing  []Batch
	inMemory map[int]bool // by first ID, as are the next
	onDisk   map[int]bool

	wantEvents, gotEvents uint64
	wantAge, gotAge       time.Duration // summed over events
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), left: map[uint64]bool{}, inMemory: map[int]bool{}, onDisk: map[int]bool{}}
	take := func(from map[int]bool, key int) {
		if !from[key] {
			t.Fatalf("seed %d: batch %d freed twice", seed, key)
		}
		delete(from, key)
	}
	m.book = New(Marks{Block: time.Second}, nil, Hooks{
		Free:    func(s []Span) { take(m.inMemory, s[0].At) },
		Unspill: func(p Place) { take(m.onDisk, int(p.At)) },
		Residence: func(age time.Duration, n uint64) {
			m.gotEvents, m.gotAge = m.gotEvents+n, m.gotAge+age*time.Duration(n)
		},
	})
	return m
}

func (m *model) add() {
	m.next += m.random.Uint64N(3) / 2
	b := &Batch{Range: ids.Range{First: m.next, End: m.next + 1 + m.random.Uint64N(9)}, FirstNs: int64(m.next) * 1e6, Spans: []Span{{At: int(m.next)}}}
	for i := range uint32(b.Len()) {
		b.Events = append(b.Events, Event{End: 8 * (i + 1), AfterNs: i * 1e6})
		m.left[b.First+uint64(i)] = m.book.Released.Has(b.First + uint64(i))
	}
	m.next, m.nowNs = b.End, max(m.nowNs, int64(b.End)*1e6)
	m.batches, m.inMemory[int(b.First)] = append(m.batches, b.Range), true
	m.book.Add(b)
}

func (m *model) leave(r ids.Range) {
	for id := r.First; id < r.End; id++ {
		if left, arrived := m.left[id]; arrived && !left {
			m.left[id], m.wantEvents, m.wantAge = true, m.wantEvents+1, m.wantAge+time.Duration(m.nowNs-int64(id)*1e6)
		}
	}
}

func (m *model) release(r ids.Range) {
	m.leave(r)
	m.book.Release(ids.Of(r), m.nowNs)
}

// spill finishes the last write and starts the next, so that releases fall between.
func (m *model) spill() {
	for _, b := range m.writing {
		m.leave(b.Range)
		m.onDisk[int(b.First)] = true
		m.book.Spilled(b.Range, Place{File: 1, At: int64(b.First)}, m.nowNs)
	}
	m.writing = m.book.Due(m.nowNs-60e6, 0, func(*Batch) bool { return m.random.IntN(8) > 0 })
}

func TestAgainstAModel(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(t, seed)
		for range 300 {
			switch first := m.random.Uint64N(m.next + 10); m.random.IntN(5) {
			case 0, 1:
				m.add()
			case 2, 3:
				m.release(ids.Range{First: first, End: first + m.random.Uint64N(20)})
			default:
				m.spill()
			}
			for _, r := range m.batches {
				needed, key := !m.book.Released.Covers(r), int(r.First)
				if needed != (m.inMemory[key] != m.onDisk[key]) || needed != (len(m.book.Overlapping(r)) == 1) {
					t.Fatalf("seed %d: batch %v: needed %v, in memory %v, on disk %v", seed, r, needed, m.inMemory[key], m.onDisk[key])
				}
			}
		}
		m.release(ids.Range{End: m.next})
		if m.gotEvents != m.wantEvents || m.gotAge != m.wantAge || len(m.inMemory)+len(m.onDisk) > 0 || m.book.MemoryEvents() != 0 {
			t.Fatalf("seed %d: residence of %d events sums to %v, want %d and %v", seed, m.gotEvents, m.gotAge, m.wantEvents, m.wantAge)
		}
	}
}

func TestMarks(t *testing.T) {
	begun := func() Marks {
		m := Marks{Block: 10}
		m.Mark(0, 5)
		m.Mark(10, 7)
		m.Mark(20, 7)
		return m
	}
	m := begun()
	for _, bad := range [][2]int{{31, 9}, {19, 9}, {25, 6}, {20, 8}} {
		if m.Check(int64(bad[0]), uint64(bad[1])) == nil {
			t.Errorf("mark %v was accepted", bad)
		}
	}
	for name, test := range map[string]struct {
		end  func(*Marks)
		want []uint64
	}{
		"on a boundary":   {(*Marks).End, []uint64{5, 7, 7}},
		"within a block":  {func(m *Marks) { m.Mark(21, 8); m.End(); m.End() }, []uint64{5, 7, 7, 8}},
		"back at a block": {func(m *Marks) { m.Mark(21, 8); m.EndAt(1) }, []uint64{5, 7}},
		"before any mark": {func(m *Marks) { *m = Marks{Block: 10}; m.End() }, []uint64{0}},
	} {
		m := begun()
		test.end(&m)
		if !slices.Equal(m.Boundaries, test.want) || m.Head.NextID != test.want[len(test.want)-1] || m.Check(25, 9) != ErrEnded {
			t.Errorf("end %s: %+v", name, m)
		}
	}
}
