package readout

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/transport/link"
)

// fullSocket takes nothing, so all that is sent stays in the Sender.
type fullSocket struct{}

func (fullSocket) Offer([][]byte) (int, error) { return 0, nil }
func (fullSocket) Lend([][]byte) int           { return 0 }
func (fullSocket) Path() link.Path             { return link.Path{} }

// sentAs sends two records that the buffer divides in odd places, checks that they
// can be restored, and reports whether they were packed.
func sentAs(t *testing.T, p *packing, g wire.Grant) (wasPacked bool) {
	t.Helper()
	record := recordOf(3, 4, 5)
	s, both := &Sender{Socket: fullSocket{}, packing: p}, bytes.Repeat(record, 2)
	if err := s.sendRecords(&g, []uint32{uint32(len(record)), wire.Lost, 0, uint32(len(record))}, slices.Collect(slices.Chunk(both, 100)), true); err != nil {
		t.Fatal(err)
	}
	var piece wire.Piece
	in := wire.NewReader(bytes.NewReader(s.unsent))
	if body, err := in.Expect(wire.KindPiece); err != nil || piece.Decode(body) != nil {
		t.Fatalf("no piece was sent: %v", err)
	}
	got := make([]byte, piece.SentBytes())
	if err := in.Fill(got); err != nil {
		t.Fatal(err)
	}
	if piece.PackedBytes > 0 {
		u := packed.Unpacker{Rest: got}
		got = make([]byte, piece.Bytes)
		for r := range slices.Chunk(got, len(record)) {
			if err := u.Next(r); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !bytes.Equal(got, both) {
		t.Errorf("the records arrived as %x", got)
	}
	return piece.PackedBytes > 0
}

func TestAPieceIsPackedOnlyWithinTheBudgetAndNeverWithAHash(t *testing.T) {
	spent := newPacking()
	for range 1000 {
		spent.nanoseconds.ReserveN(time.Now(), int(packingBurst))
	}
	for name, c := range map[string]struct {
		packing    *packing
		hash, want bool
	}{
		"with time to spare": {newPacking(), false, true},
		"with a hash":        {newPacking(), true, false},
		"with no time left":  {spent, false, false},
		"on one machine":     {nil, false, false},
	} {
		if got := sentAs(t, c.packing, wire.Grant{WantHash: c.hash}); got != c.want {
			t.Errorf("%s: packed is %v", name, got)
		}
	}
}
