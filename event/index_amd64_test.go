//go:build !purego

package event

func kernels() map[string]kernel {
	usable := map[string]kernel{}
	if hasAVX512 {
		usable["AVX-512"] = func(w *walk) { walkAVX512(w, &clmul) }
	}
	if hasSSE42 {
		usable["SSE4.2"] = walkSSE42
	}
	return usable
}
