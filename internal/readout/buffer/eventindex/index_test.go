package eventindex

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
)

// model follows an index event by event. Event id comes at id milliseconds.
type model struct {
	*testing.T
	index   *Index
	random  *rand.Rand
	nowNs   int64
	next    uint64
	batches []ids.Range
	left    map[uint64]bool // released or spilled since it arrived
	writing []Batch
	ring    *ring.Reader
	memory  *ring.Ring
	onDisk  map[int]bool   // by first ID
	ends    map[int]uint64 // where each batch ends in the ring

	wantEvents, gotEvents uint64
	wantAge, gotAge       time.Duration // summed over events
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), left: map[uint64]bool{}, ends: map[int]uint64{}, onDisk: map[int]bool{}}
	var err error
	if m.memory, err = ring.Private(1 << 20); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = m.memory.Close() })
	m.ring = ring.NewReader(m.memory, new(atomic.Bool))
	take := func(from map[int]bool, key int) {
		if !from[key] {
			t.Fatalf("seed %d: batch %d freed twice", seed, key)
		}
		delete(from, key)
	}
	m.index = New(Marks{Block: time.Second}, nil, Hooks{
		Unspill: func(p Place) { take(m.onDisk, int(p.At)) },
		Residence: func(age time.Duration, n uint64) {
			m.gotEvents, m.gotAge = m.gotEvents+n, m.gotAge+age*time.Duration(n)
		},
	})
	return m
}

func (m *model) add() {
	m.next += m.random.Uint64N(3) / 2
	b := &Batch{Range: ids.Range{First: m.next, End: m.next + 1 + m.random.Uint64N(9)}, FirstNs: int64(m.next) * 1e6}
	_, lease := m.ring.Reserve(8)
	b.LastNs, b.Parts = int64(b.End-1)*1e6, []Part{{Offsets: make([]uint32, b.Len()+1), Lease: lease}}
	for i := range uint32(b.Len()) {
		m.left[b.First+uint64(i)] = m.index.Released.Has(b.First + uint64(i))
	}
	m.next, m.nowNs = b.End, max(m.nowNs, int64(b.End)*1e6)
	m.batches, m.ends[int(b.First)] = append(m.batches, b.Range), m.memory.Head()
	m.index.Add(b)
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
	m.index.Release(ids.Of(r), m.nowNs)
}

// spill finishes the last write and starts the next, so that releases fall between.
func (m *model) spill() {
	for _, b := range m.writing {
		m.leave(b.Range)
		m.onDisk[int(b.First)] = true
		m.index.Spilled(b.Range, Place{File: 1, At: int64(b.First)}, m.nowNs)
	}
	m.writing = m.index.Due(m.nowNs-60e6, func(*Batch) bool { return m.random.IntN(8) > 0 })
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
			tail := m.memory.Head()
			for _, r := range slices.Backward(m.batches) {
				needed, key := !m.index.Released.Covers(r), int(r.First)
				if m.onDisk[key] && !needed || needed != (len(m.index.Overlapping(r)) == 1) {
					t.Fatalf("seed %d: batch %v: needed %v, on disk %v", seed, r, needed, m.onDisk[key])
				}
				if needed && !m.onDisk[key] {
					tail = m.ends[key] - 8
				}
			}
			if m.memory.Tail() != tail {
				t.Fatalf("seed %d: the ring's tail is at %d, and the first batch that is needed at %d", seed, m.memory.Tail(), tail)
			}
		}
		m.release(ids.Range{End: m.next})
		if m.gotEvents != m.wantEvents || m.gotAge != m.wantAge || m.memory.Tail() != m.memory.Head() || len(m.onDisk) > 0 {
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
		"before any mark": {func(m *Marks) { *m = Marks{Block: 10}; m.End() }, []uint64{0}},
	} {
		m := begun()
		test.end(&m)
		if !slices.Equal(m.Boundaries, test.want) || m.Head.NextID != test.want[len(test.want)-1] || m.Check(25, 9) != ErrEnded {
			t.Errorf("end %s: %+v", name, m)
		}
	}
}
