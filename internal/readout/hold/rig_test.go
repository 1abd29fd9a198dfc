package hold

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rig is a hold whose event id comes at id milliseconds. Tests that use time run
// it in a synctest bubble, where the disk takes none.
type rig struct {
	*testing.T
	*Hold
	writer *Writer
	next   uint64
}

func newRig(t *testing.T, memoryBytes int64, change ...func(*Config)) *rig {
	t.Helper()
	memory, err := NewMemory(memoryBytes)
	must(t, err)
	t.Cleanup(func() { must(t, memory.Close()) })
	c := Config{Dir: t.TempDir(), Run: 9, Start: time.Now(), Block: time.Second, Buffer: 2 * time.Second, SpillBytes: 64 << 20, Memory: memory, Metrics: telemetry.NewSet()}
	for _, f := range change {
		f(&c)
	}
	r := openRig(t, c)
	must(t, r.Mark(0, 0))
	return r
}

func openRig(t *testing.T, c Config) *rig {
	t.Helper()
	h, err := Open(c)
	must(t, err)
	r := &rig{T: t, Hold: h, writer: h.NewWriter()}
	t.Cleanup(func() {
		r.writer.Close()
		_ = h.Close() // some tests break the disk
	})
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordOf is mostly about 1 KB, but now and then empty or longer than two small pages.
func recordOf(id uint64) []byte {
	size := 8 * (id * 7919 % 251)
	if id%97 == 50 {
		size = 9000
	}
	record := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(le.AppendUint64(make([]byte, 24), id))).Read(record)
	return record
}

// write adds and marks n events, which must not cross a block boundary.
func (r *rig) write(n uint64) error {
	for range n {
		record := recordOf(r.next)
		r.writer.Add(r.next, int64(r.next)*1e6, append(r.writer.Space(len(record)), record...))
		r.next++
	}
	return r.Mark(int64(r.next)*1e6, r.next, r.writer)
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
	names, err := filepath.Glob(filepath.Join(r.dir, "*.spill"))
	must(r.T, err)
	return names
}

func span(first, end uint64) ids.Range { return ids.Range{First: first, End: end} }
func set(first, end uint64) ids.Set    { return ids.Of(span(first, end)) }
