package releasestore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/release"
)

var exampleIndex = index{
	pieces:   []reference{referenceTo([]byte("foo"))},
	contents: release.Contents{{Path: "models/tagger.onnx", Bytes: 3, Hash: "2c26b46b68ffc68ff99b453c1d30413413422d706483bfa0f98a5e886266e7ae"}},
}

// Stored releases are found by these IDs. They depend on the format of segments, and on the length of an empty sheet.
func TestTheStoredFormDoesNotChange(t *testing.T) {
	for got, want := range map[string]string{
		AnchorID(release.Hash(strings.Repeat("a", 64))).String():    "release-6a4260d488cea432-255",
		referenceTo(make([]byte, maxPieceBytes)).segment().String(): "release-bb9f8df61474d25e-4194908",
		fmt.Sprintf("%x", sha256.Sum256(exampleIndex.encode())):     "e215b244de34b8cdaf3458c4682530fd5b14c42a0e0318b72ec0b8d1cbf04809",
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func FuzzDecodeIndex(f *testing.F) {
	f.Add(exampleIndex.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if x, err := decodeIndex(data, exampleIndex.contents.Hash()); err == nil && !bytes.Equal(x.encode(), data) {
			t.Errorf("%q is read as %+v", data, x)
		}
	})
}
