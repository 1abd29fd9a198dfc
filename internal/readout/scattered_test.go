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
	rest, sound, written := s.want, true, len(parts[0])
	for _, part := range parts[1:] {
		var found bool
		rest, found = bytes.CutPrefix(rest, part)
		sound, written = sound && found, written+len(part)
	}
	if sound && len(rest) == 0 {
		*s.sound++
	}
	return written, nil
}

func (s checkingSocket) Lend(parts [][]byte) int {
	written, _ := s.Offer(parts)
	return written
}

func TestNoSenderNeedsMemoryOfItsOwnForPartOfASlice(t *testing.T) {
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

	for name, c := range map[string]struct {
		grant wire.Grant
		want  []byte
		most  int // of new memory, for each piece
	}{
		"scattered events are not copied": {
			wire.Grant{Fill: 1, Events: ids.Set{{First: 1, End: 100}, {First: 200, End: events}}},
			slices.Concat(part.Data[recordBytes:100*recordBytes], part.Data[200*recordBytes:]), len(part.Data) / 8,
		},
		// Growing a buffer allocates five times its size, and under the race detector a pool drops one buffer in four.
		"records are cut down in shared memory": {wire.Grant{Fill: 1, Events: ids.Set{{End: events}}, Boards: 1}, part.Data, 3 * len(part.Data)},
	} {
		socket := checkingSocket{Socket: fullSocket{}, want: c.want, sound: new(int)}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range builders {
			must((&Sender{Socket: socket}).read(t.Context(), h, &c.grant))
		}
		runtime.ReadMemStats(&after)
		if each := int(after.TotalAlloc-before.TotalAlloc) / builders; *socket.sound != builders || each > c.most {
			t.Errorf("%s: %d of %d pieces are sound, and each of %d bytes took %d of new memory", name, *socket.sound, builders, len(c.want), each)
		}
	}
}
