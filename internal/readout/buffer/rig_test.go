package buffer

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rig is a buffer whose event id comes at id milliseconds. Tests that use time run
// it in a synctest bubble, where the disk takes none.
type rig struct {
	*testing.T
	*Buffer
	memory  *ring.Ring
	packets *ring.Reader
	next    uint64
	shared  bool // its memory stands for a board's ring
}

func newRig(t *testing.T, memoryBytes int64, change ...func(*Config)) *rig {
	t.Helper()
	c := Config{Disk: disk.Uncached{Folder: disk.Folder(t.TempDir())}, Fill: 9, Start: time.Now(), Block: time.Second, Depth: 2 * time.Second, SpillBytes: 64 << 20, Metrics: telemetry.NewSet()}
	for _, f := range change {
		f(&c)
	}
	r := openRig(t, c, memoryBytes)
	must(t, r.Mark(0, 0, nil, nil))
	return r
}

func openRig(t *testing.T, c Config, memoryBytes int64) *rig {
	t.Helper()
	h, err := Open(c)
	must(t, err)
	memory, err := ring.Private(memoryBytes)
	must(t, err)
	r := &rig{T: t, Buffer: h, memory: memory, packets: ring.NewReader(memory, new(atomic.Bool))}
	t.Cleanup(func() {
		_ = h.Close() // some tests break the disk
		must(t, memory.Close())
	})
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordOf is mostly about 1 KB, but now and then empty or much longer.
func recordOf(id uint64) []byte {
	size := 8 * (id * 7919 % 251)
	if id%97 == 50 {
		size = 9000
	}
	record := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(le.AppendUint64(make([]byte, 24), id))).Read(record)
	return record
}

// write marks n events, which must not cross a block boundary, in packets of two.
func (r *rig) write(n uint64) error {
	var packets []*eventindex.Batch
	var overflow ids.Set
	for end := r.next + n; r.next < end; r.next = min(r.next+2, end) {
		events, part := span(r.next, min(r.next+2, end)), eventindex.Part{Offsets: []uint32{0}}
		var data []byte
		for id := events.First; id < events.End; id++ {
			data = append(data, recordOf(id)...)
			part.Offsets = append(part.Offsets, uint32(len(data)))
		}
		if part.Data, part.Lease = r.packets.Reserve(len(data) + 8); part.Lease == nil {
			overflow.Add(events)
			continue
		}
		defer part.Lease.Unpin()
		part.Lease.Reserved = !r.shared
		copy(part.Data, data)
		packets = append(packets, &eventindex.Batch{Range: events, FirstNs: int64(events.First) * 1e6, LastNs: int64(events.End-1) * 1e6, Parts: []eventindex.Part{part}})
	}
	return r.Mark(int64(r.next)*1e6, r.next, packets, overflow)
}

func (r *rig) usedBytes() uint64 { return r.memory.Head() - r.memory.Tail() }

// folder is the buffer's own, if its disk is real.
func (r *rig) folder() string {
	return filepath.Join(string(r.config.Disk.(disk.Uncached).Folder), r.dir)
}

// beam writes events by the clock for a multiple of 10 ms.
func (r *rig) beam(d time.Duration) {
	for range d / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		must(r.T, r.write(10))
	}
}

// contents is what a range reads as. Records are compared with recordOf.
type contents struct{ held, lost, overflow ids.Set }

func (r *rig) tryRead(ctx context.Context, want ids.Range, pause func()) (c contents, err error) {
	err = r.Read(ctx, want, new(Scratch), func(index []uint32, data [][]byte) error {
		pause()
		rest := bytes.Join(data, nil)
		for i, n := range index {
			switch id := want.First + uint64(i); {
			case n == wire.Lost:
				c.lost.Add(ids.One(id))
			case n == wire.Overflow:
				c.overflow.Add(ids.One(id))
			case !bytes.Equal(rest[:n], recordOf(id)):
				r.Errorf("event %d has the wrong bytes", id)
			default:
				c.held.Add(ids.One(id))
				rest = rest[n:]
			}
		}
		if len(rest) > 0 {
			r.Errorf("%d bytes too many for %v", len(rest), want)
		}
		return nil
	})
	return c, err
}

func (r *rig) read(first, end uint64) contents {
	r.Helper()
	c, err := r.tryRead(r.Context(), span(first, end), func() {})
	must(r.T, err)
	return c
}

func (r *rig) wantHeld(first, end uint64) {
	r.Helper()
	if c := r.read(first, end); !slices.Equal(c.held, set(first, end)) {
		r.Fatalf("%v reads as %+v", span(first, end), c)
	}
}

func (r *rig) count(name string) uint64 { return uint64(r.config.Metrics.Counter(name).Value()) }

func (r *rig) residence() telemetry.Distribution {
	return r.config.Metrics.Histogram("residence_us").Distribution()
}

func (r *rig) spillFiles() []string {
	names, err := filepath.Glob(filepath.Join(r.folder(), "*.spill"))
	must(r.T, err)
	return names
}

func span(first, end uint64) ids.Range { return ids.Range{First: first, End: end} }
func set(first, end uint64) ids.Set    { return ids.Of(span(first, end)) }
