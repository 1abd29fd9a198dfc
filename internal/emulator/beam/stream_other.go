//go:build !amd64 || purego

package beam

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/uncached"
)

func (b *blanks) stream(dst []byte, collision, _ int, fill ids.Fill, id uint64, beamNs int64) {
	fillIn(dst, b.record(collision), fill, id, beamNs)
}

func identityCRC(fill ids.Fill, id uint64, beamNs int64) uint32 {
	return identityCRCGeneric(fill, id, beamNs)
}

func (b *blanks) stage(dst []byte, collisions []int32, times []int64, fill ids.Fill, first uint64, _ *uncached.Copying) (events, bytes int) {
	return b.stageGeneric(dst, collisions, times, fill, first)
}
