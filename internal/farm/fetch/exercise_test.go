package fetch

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestALinkCarriesAPieceOfPaddingBeforeItCountsAsUp(t *testing.T) {
	const readouts = 12
	r := startRig(t, readouts, ids.Range{}, nil)
	if got, want := r.padded.Load(), int64(readouts*r.PieceBytes()); got != want {
		t.Errorf("%d bytes of padding, want %d", got, want)
	}
	r.change(func() {
		if r.window.taken != 0 {
			t.Errorf("the padding still holds %d bytes of the window", r.window.taken)
		}
	})
}
