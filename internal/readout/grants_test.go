package readout

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/pace"
)

func TestAPieceEndsWithinItsGrant(t *testing.T) {
	index := []uint32{4, wire.Lost, 3, 0, 3}
	for _, c := range []struct {
		maxBytes, events int
		want             string
	}{{0, 5, "aaaabbbccc"}, {10, 5, "aaaabbbccc"}, {9, 4, "aaaabbb"}, {4, 2, "aaaa"}, {1, 1, "aaaa"}} {
		kept, size := within(index, c.maxBytes)
		got := bytes.Join(firstBytes([][]byte{[]byte("aa"), []byte("aabb"), []byte("bccc")}, size), nil)
		if len(kept) != c.events || string(got) != c.want {
			t.Errorf("within %d bytes: %d events, %q", c.maxBytes, len(kept), got)
		}
	}
}

// Each refusal brings another grant, which costs a readout that is behind the processor that it lacks.
func TestAReadoutThatIsBehindKeepsGrantsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 1, Start: time.Now(), Block: time.Hour, Depth: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = h.Close() }()
		if err := h.Mark(0, 0, nil, nil); err != nil {
			t.Fatal(err)
		}
		s := &Sender{Clock: pace.System}
		if s.await(t.Context(), h, 10) {
			t.Fatal("events that never came were said to be there")
		}
		if began := time.Now(); s.await(t.Context(), h, 20) || time.Since(began) > 0 {
			t.Error("a grant that was queued behind a wait in vain waited again")
		}
		time.AfterFunc(time.Second, func() { _ = h.Mark(1, 10, nil, nil) })
		refusals := 0
		for time.Sleep(20 * time.Millisecond); !s.await(t.Context(), h, 10); time.Sleep(20 * time.Millisecond) {
			refusals++
		}
		if refusals > 4 {
			t.Errorf("%d refusals in a second", refusals)
		}
	})
}
