//go:build !amd64 || purego

package event

func kernels() map[string]kernel { return nil }
