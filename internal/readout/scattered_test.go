package readout

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// checkingSocket takes any piece whole, and notes whether it has the wanted records.
type checkingSocket struct {
	Socket
	want  []byte
	sound *int
}

func (s checkingSocket) Offer(parts [][]byte) (int, error) {
	if len(parts) == 2 && bytes.Equal(parts[1], s.want) {
		*s.sound++
	}
	return len(parts[0]) + len(parts[len(parts)-1]), nil
}

func TestSendersShareTheMemoryInWhichScatteredEventsAreGathered(t *testing.T) {
	const events, recordBytes, builders = 2048, 256, 64
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	h, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 1, Start: time.Now(), Block: time.Hour, Depth: time.Hour})
	must(err)
	memory, err := ring.Private(4 << 20)
	must(err)
	defer func() { _, _ = h.Close(), memory.Close() }()
	var part eventindex.Part
	for id := range uint32(events + 1) {
		part.Offsets = append(part.Offsets, id*recordBytes)
	}
	part.Data, part.Lease = ring.NewReader(memory, new(atomic.Bool)).Reserve(events * recordBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(part.Data)
	must(h.Mark(0, 0, nil, nil))
	must(h.Mark(1, events, []*eventindex.Batch{eventindex.NewBatch(ids.Range{End: events}, 0, 0, part)}, nil))

	grant := wire.Grant{Fill: 1, Events: ids.Set{{First: 1, End: 100}, {First: 200, End: events}}}
	socket := checkingSocket{Socket: fullSocket{}, want: slices.Concat(part.Data[recordBytes:100*recordBytes], part.Data[200*recordBytes:]), sound: new(int)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range builders {
		must((&Sender{Socket: socket}).read(t.Context(), h, &grant))
	}
	runtime.ReadMemStats(&after)
	// Growing a buffer allocates five times its size, and under the race detector a pool drops one buffer in four.
	if each := int(after.TotalAlloc-before.TotalAlloc) / builders; *socket.sound != builders || each > 3*len(socket.want) {
		t.Errorf("%d of %d pieces are sound, and each of %d bytes took %d of new memory", *socket.sound, builders, len(socket.want), each)
	}
}
