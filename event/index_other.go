//go:build !amd64 || purego

package event

// runKernel leaves every record to indexAnyOrder.
func (*walk) runKernel() {}
