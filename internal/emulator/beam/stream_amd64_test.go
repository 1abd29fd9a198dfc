//go:build !purego

package beam

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"valmont.example/kestrel/event"
)

func TestEveryKernelStreamsTheSameRecordsAtEveryAlignment(t *testing.T) {
	const collisions, boards = 40, 40
	random := rand.NewChaCha8([32]byte{})
	var payloads [collisions][boards][]byte
	for c := range payloads {
		for board := range payloads[c] {
			payloads[c][board] = make([]byte, random.Uint64()%12*8)
			_, _ = random.Read(payloads[c][board])
		}
	}
	b, err := newBlanks(collisions, 0, boards, func(c, board int) []byte { return payloads[c][board] })
	if err != nil {
		t.Fatal(err)
	}
	defer func(had bool) { hasAVX512 = had }(hasAVX512)
	for _, hasAVX512 = range []bool{hasAVX512, false} {
		for c := range collisions {
			id, beamNs, margin := random.Uint64()>>1, int64(random.Uint64()>>1), bytes.Repeat([]byte{0xAA}, 128)
			for skew := 0; skew < 64; skew += 8 {
				want := bytes.Clone(margin[:skew])
				for board, payload := range payloads[c] {
					want = event.AppendFragment(want, uint16(board), 7, id, beamNs, payload)
				}
				got := bytes.Repeat([]byte{0xAA}, len(want)+len(margin))
				b.stream(got[skew:len(want)], c, c, 7, id, beamNs)
				if !bytes.Equal(got, append(want, margin...)) {
					t.Fatalf("with AVX-512 %v, collision %d is wrong at the offset %d", hasAVX512, c, skew)
				}
			}
		}
	}
}

func TestTheIdentitysCRCIsTheSameOnEveryProcessor(t *testing.T) {
	if got, want := identityCRC(7, 1<<40+3, 1<<35+9), identityCRCGeneric(7, 1<<40+3, 1<<35+9); got != want {
		t.Errorf("the CRC is %x, want %x", got, want)
	}
}

func TestABatchIsTheSameWithoutVectorInstructions(t *testing.T) {
	defer func(had bool) { hasStream = had }(hasStream)
	hasStream = false
	checkBatches(t)
}
