//go:build !purego

package event

func kernels() map[string]kernel {
	usable := map[string]kernel{}
	if hasAVX512 {
		usable["AVX-512"] = indexAVX512
	}
	if hasSSE42 {
		usable["SSE4.2"] = indexSSE42
	}
	return usable
}
