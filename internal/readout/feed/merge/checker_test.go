package merge

import (
	"testing"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

func TestWhatComesAfterTheEndIsIgnoredAfterARestartToo(t *testing.T) {
	ended := eventindex.Head{Started: true, Ended: true, BeamNs: 1000, NextID: 5}
	c := checker{marks: eventindex.Marks{Block: 1000, Head: ended, Boundaries: []uint64{0, 5}}, resumed: ended}
	if fresh, err := c.events(5, 7, 0); fresh || err != nil || c.mark(mark{beamNs: 1000, id: 5}) != nil || c.mark(mark{beamNs: 1500, id: 7}) != nil {
		t.Errorf("events gave %v, %v, or a mark was refused", fresh, err)
	}
}
