package site

import (
	"math"
	"strconv"
	"strings"
)

// BoardRange reads a board's number, such as "7", or a range of them, such as "0-15".
func BoardRange(text string) (first, last int, ok bool) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, err := strconv.Atoi(from)
	if err == nil {
		last, err = strconv.Atoi(to)
	}
	return first, last, err == nil && first <= last && last <= math.MaxUint16
}
