//go:build !amd64 || purego

package beam

func (b *blanks) stream(dst []byte, collision, _ int, run uint32, id uint64, beamNs int64) {
	fillIn(dst, b.record(collision), run, id, beamNs)
}
