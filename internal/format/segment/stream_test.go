package segment

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestAStreamedParcelHasTheBytesOfAnAppendedOne(t *testing.T) {
	p := &parcel.Parcel{Sheet: parcel.Sheet{Fill: 1}, Events: []parcel.Stored{
		{ID: 1, Data: make([]byte, 300)}, {ID: 2, Summary: []byte("tables")}, {ID: 3, Data: []byte("boards"), Summary: []byte("tables")},
	}}
	want := AppendParcel([]byte("before"), p)
	for batch := range len(want) + 2 {
		var sent []byte
		rest := StreamParcel([]byte("before"), p, func(gathered []byte) []byte {
			if len(gathered) < batch {
				return gathered
			}
			sent = append(sent, gathered...)
			return gathered[:0]
		})
		if got := append(sent, rest...); !bytes.Equal(got, want) {
			t.Fatalf("in batches of %d bytes: got %x, want %x", batch, got, want)
		}
	}
}
