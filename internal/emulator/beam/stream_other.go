//go:build !amd64 || purego

package beam

import "valmont.example/kestrel/internal/format/ids"

func (b *blanks) stream(dst []byte, collision, _ int, fill ids.Fill, id uint64, beamNs int64) {
	fillIn(dst, b.record(collision), fill, id, beamNs)
}

func identityCRC(fill ids.Fill, id uint64, beamNs int64) uint32 {
	return identityCRCGeneric(fill, id, beamNs)
}
