package judge

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestOpenBugTheCountsOfABacklogJoinAnotherBlock(t *testing.T) {
	h, filler := NewHistograms(engine.NewHost(nil), 1), &menu.Filler{Size: 1}
	for block := range uint64(mostParts) {
		h.partFor(place{filler: filler, block: block})
	}
	openbug.Expect(t, h.partFor(place{filler: filler, block: 1000}).block != 1000, "counts go to another block, and so perhaps to another run")
}
