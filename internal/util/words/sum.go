package words

// SumAndMax adds up the numbers, and finds the largest. That is 0 if there are none.
func SumAndMax(numbers []uint32) (sum uint64, largest uint32) {
	done, sum, largest := sumAndMaxOfMost(numbers)
	for _, n := range numbers[done:] {
		sum, largest = sum+uint64(n), max(largest, n)
	}
	return sum, largest
}
