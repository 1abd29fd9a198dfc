package reco

const WorkLimit = workLimit

// EachInstructionSet calls run with each set of kernels that this processor has, the portable code first.
func EachInstructionSet(run func(name string)) {
	best := kernels
	defer func() { kernels = best }()
	for kernels = portable; kernels <= best; kernels++ {
		run([...]string{"portable", "AVX2", "AVX-512"}[kernels])
	}
}
