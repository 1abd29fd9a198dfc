//go:build !purego

package event

func kernels() map[string]kernel {
	usable := map[string]kernel{}
	if hasAVX512 {
		usable["AVX-512"] = func(data []byte, from int, run uint32, id uint64, firstBoard int, offsets []uint32, beamNs int64) bool {
			return indexAVX512(data, from, run, id, firstBoard, offsets, beamNs, &clmul)
		}
	}
	if hasSSE42 {
		usable["SSE4.2"] = indexSSE42
	}
	return usable
}
