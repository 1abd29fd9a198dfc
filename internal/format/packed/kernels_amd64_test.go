//go:build !purego

package packed

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestKernelsAgreeWithThePortableCode(t *testing.T) {
	t.Run("the best", compareKernels)
	defer func(had bool) { hasAVX512 = had }(hasAVX512)
	hasAVX512 = false
	t.Run("without AVX-512", compareKernels)
}

func compareKernels(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})
	for range 20000 {
		w, phi := widths{random.UintN(13), 1 + random.UintN(8), 1 + random.UintN(20), random.UintN(25)}, random.Uint64()>>phiAt<<phiAt
		if !w.valid() {
			continue
		}
		size := 8 * random.IntN(40)
		in, got, want := make([]byte, size+slackBytes), make([]byte, size+slackBytes), make([]byte, size+slackBytes)
		_, _ = source.Read(in)
		few := in[:min(size, 8*random.IntN(4))] // many random words would set every bit
		if random.IntN(2) == 0 {
			few = make([]byte, size)
			for range min(size, 3) {
				few[random.IntN(size)] = 1 << random.IntN(8)
			}
		}
		plain, edges := survey(few, phi)
		if wantPlain, wantEdges := surveyPortably(few, phi); plain != wantPlain || edges != wantEdges {
			t.Fatalf("%x: found %x and %x, not %x and %x", few, plain, edges, wantPlain, wantEdges)
		}
		squeeze(got, in[:size], phi, w)
		if squeezePortably(want, in[:size], phi, w); !bytes.Equal(got, want) {
			t.Fatalf("%+v: %x is squeezed to %x, not %x", w, in, got, want)
		}
		expand(got[:size], in, phi, w)
		if expandPortably(want[:size], in, phi, w); !bytes.Equal(got, want) {
			t.Fatalf("%+v: %x is expanded to %x, not %x", w, in, got, want)
		}
	}
}
