package farm

import (
	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/hugepage"
)

// childBytes is roughly the private memory of one judging process.
const childBytes = 6 << 20

// StartBytes returns the memory that a farm node with the given number of workers sets aside when it starts, beyond what
// any node's process needs. It covers the builder's slots, stage two's chunks, and the judging processes of both
// stages.
func StartBytes(s *site.Site, workers int) uint64 {
	slice := builder.UsualSliceBytes(s, workers)
	slots := (timing.Depth + 1) * hugepage.RoundUp(slice+slice/8)
	chunks := (2*min(workers, 16) + 5) * hugepage.Bytes
	return uint64(slots + chunks + (2*workers+1)*childBytes)
}
