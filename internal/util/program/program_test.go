package program

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAChangeInAnyChunkChangesTheHash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "program")
	hashOf := func(text []byte) uint64 {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		hash, err := hashFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return hash
	}
	for _, size := range []int{1 << 20, 1<<20 + 1} {
		plain := hashOf(make([]byte, size))
		for _, at := range []int{0, size / 2, size - 1} {
			text := make([]byte, size)
			if text[at] = 1; hashOf(text) == plain {
				t.Errorf("byte %d of %d has no effect", at, size)
			}
		}
	}
}
