//go:build !purego

package words

import "golang.org/x/sys/cpu"

// sumAndMaxOfMost is SumAndMax for as many of the first numbers as fill whole vectors.
func sumAndMaxOfMost(numbers []uint32) (done int, sum uint64, largest uint32) {
	if done = len(numbers) &^ 7; done == 0 || !cpu.X86.HasAVX2 {
		return 0, 0, 0
	}
	sum, largest = sumAndMaxAVX2(numbers[:done])
	return done, sum, largest
}

//go:noescape
func sumAndMaxAVX2(numbers []uint32) (sum uint64, largest uint32)
