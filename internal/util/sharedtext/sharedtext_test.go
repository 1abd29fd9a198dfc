package sharedtext

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func noise(length int) []byte {
	text := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // it never fails
	return text
}

func TestATextComesBackAsItWas(t *testing.T) {
	for _, length := range []int{0, 1, leastChunk, leastChunk + 1, longestChunk, longestChunk + 1, 100_000} {
		for _, text := range [][]byte{noise(length), make([]byte, length), bytes.Repeat([]byte("a"), length)} {
			given := slices.Clone(text)
			held := Of(given)
			clear(given)
			clear(held.Bytes())
			if !bytes.Equal(held.Bytes(), text) {
				t.Errorf("a text of %d bytes has changed", length)
			}
		}
	}
}

func TestAnInsertionChangesOnlyTheChunksAroundIt(t *testing.T) {
	text := noise(200_000)
	before := Of(text)
	for at := 0; at < len(text); at += 9973 {
		added := 0
		for _, chunk := range Of(slices.Concat(text[:at], []byte("off: true"), text[at:])).chunks {
			if !slices.Contains(before.chunks, chunk) {
				added += len(chunk.Value())
			}
		}
		if added == 0 || added > len(text)/20 {
			t.Errorf("an insertion at %d takes %d bytes", at, added)
		}
	}
}
