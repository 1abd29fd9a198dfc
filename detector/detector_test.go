package detector

import (
	"encoding/hex"
	"testing"
)

// The bytes are the example in docs/detector.md.
func TestHitEncoding(t *testing.T) {
	payload := AppendHits(nil, NewHit(0x123456, -2, -3, 0x789))
	if got := hex.EncodeToString(payload); got != "89d7efffff563412" {
		t.Errorf("the payload is %s", got)
	}
	if h := HitAt(payload, 0); h.Phi() != 0x123456 || h.Z() != -2 || h.Time() != -3 || h.Amplitude() != 0x789 {
		t.Errorf("read back %d, %d, %d, %d", h.Phi(), h.Z(), h.Time(), h.Amplitude())
	}
	if h := NewHit(-1, 1<<30, 0, 1<<20); h.Phi() != PhiSteps-1 || h.Z() != MaxZ || h.Amplitude() != MaxAmplitude {
		t.Errorf("phi should wrap and the rest saturate, got %#x", h)
	}
	for time := -128; time < 128; time++ {
		if got := NewHit(0, -1, int8(time), 0).InTime(); got != (time >= -Gate && time <= Gate) {
			t.Errorf("InTime is %v at %d", got, time)
		}
	}
}

func TestSectorsTileEveryLayer(t *testing.T) {
	if _, err := NewLayout(MinBoards - 1); err == nil {
		t.Error("too few boards were accepted")
	}
	for _, boards := range []int{MinBoards, 12, 48, 61, 480, 4096} {
		layout, err := NewLayout(boards)
		if err != nil {
			t.Fatal(err)
		}
		covered := 0
		for board := range boards {
			layer, from, to := layout.Sector(board)
			if int(layer)*PhiSteps+from != covered || layout.Board(layer, from) != board || layout.Board(layer, to-1) != board {
				t.Fatalf("board %d of %d has layer %d from %d to %d", board, boards, layer, from, to)
			}
			covered += to - from
		}
		if covered != Layers*PhiSteps {
			t.Errorf("%d boards leave a gap", boards)
		}
	}
}
