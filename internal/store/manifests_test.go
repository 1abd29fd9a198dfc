package store_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/store/storetest"
)

func TestALargeManifestIsSentInPieces(t *testing.T) {
	t.Parallel()
	ledger, text := new(fakeLedger), make([]byte, nodeapi.MaxManifestPiece+100)
	_, _ = rand.Read(text)
	storetest.Start(t, 1, ledger.join)
	ledger.order(0, nodeapi.StoreOrders{WriteManifest: &nodeapi.Manifest{Name: 7, Text: text}})
	id := ledger.await(t, 0, "the manifest is offered", offers).Offers[0].Segment
	var got []byte
	for more := true; more; {
		ledger.order(0, nodeapi.StoreOrders{ReadManifests: []segment.ID{id}, ReadFrom: map[uint64]int{7: len(got)}})
		piece := ledger.await(t, 0, "a piece is sent", func(r nodeapi.StoreSync) bool { return len(r.Manifests) > 0 && r.Manifests[0].Offset == len(got) }).Manifests[0]
		if got, more = append(got, piece.Text...), piece.More; len(piece.Text) > nodeapi.MaxManifestPiece {
			t.Fatalf("a piece has %d bytes", len(piece.Text))
		}
	}
	if !bytes.Equal(got, text) {
		t.Error("the pieces are not the manifest")
	}
}
