package words

import (
	"slices"
	"testing"
)

func TestNumbersAreLittleEndianAtAnyAlignment(t *testing.T) {
	numbers, got := []uint32{0x04030201, 0xFF000005}, make([]uint32, 2)
	encoded := Append(Append([]byte{9}, numbers), nil)
	if want := []byte{9, 1, 2, 3, 4, 5, 0, 0, 0xFF}; !slices.Equal(encoded, want) {
		t.Errorf("the bytes are %v, want %v", encoded, want)
	}
	if Read(got, append(encoded[1:], 7)); !slices.Equal(got, numbers) {
		t.Errorf("they read as %x", got)
	}
}
