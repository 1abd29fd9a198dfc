package words

import (
	"slices"
	"testing"
)

// rising returns offsets whose records all differ in length.
func rising(count int) (offsets []uint32) {
	for i := range uint32(count) {
		offsets = append(offsets, 16+8*i*i)
	}
	return offsets
}

func TestLengthsAreTheDifferencesOfAnyNumberOfOffsets(t *testing.T) {
	for count := range 40 {
		offsets, got, want := rising(count+5), make([]uint32, count+4), make([]uint32, count+4)
		for i := range count {
			want[i] = offsets[i+1] - offsets[i]
		}
		if Lengths(got[:count], offsets); !slices.Equal(got, want) {
			t.Errorf("%d lengths: got %v, want %v", count, got, want)
		}
	}
}

func TestOneWrongOffsetIsFoundAtAnyPlace(t *testing.T) {
	for count := range 40 {
		sound := append(rising(count), 1)[:count] // what lies beyond the list must not count
		if !Rise(sound) {
			t.Errorf("%v do not rise", sound)
		}
		for at, offset := range sound {
			wrong := []uint32{offset + 1, offset + 2, offset + 4, offset | 1<<31}
			if at > 0 {
				wrong = append(wrong, sound[at-1], sound[at-1]-8)
			}
			for _, w := range wrong {
				if offsets := slices.Replace(slices.Clone(sound), at, at+1, w); Rise(offsets) {
					t.Errorf("%v rise", offsets)
				}
			}
		}
	}
	if wrapping := []uint32{0, 1 << 30, 2 << 30, 3 << 30, 0, 8, 16, 24, 32}; Rise(wrapping) {
		t.Errorf("%v rise", wrapping)
	}
}
