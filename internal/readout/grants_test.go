package readout

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/wire"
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
