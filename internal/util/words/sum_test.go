package words

import (
	"math/rand/v2"
	"testing"
)

func TestSumAndMaxAgreesWithALoopAtEveryLength(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var (
			numbers []uint32
			sum     uint64
			largest uint32
		)
		for range 70 {
			if gotSum, gotLargest := SumAndMax(numbers); gotSum != sum || gotLargest != largest {
				t.Fatalf("%v give %d and %d, want %d and %d", numbers, gotSum, gotLargest, sum, largest)
			}
			n := random.Uint32() >> random.IntN(3)
			numbers, sum, largest = append(numbers, n), sum+uint64(n), max(largest, n)
		}
	}
}
