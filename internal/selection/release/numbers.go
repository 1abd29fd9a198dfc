package release

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// maxNumber bounds the members of Numbers, so that a short text cannot stand for a huge list.
const maxNumber = 1 << 20

// Numbers is a rising list of boards or of places. Its text gives ranges, as in "0-47 100".
type Numbers []int

// MarshalText implements encoding.TextMarshaler.
func (n Numbers) MarshalText() ([]byte, error) {
	var words []string
	for len(n) > 0 {
		last := 0
		for last+1 < len(n) && n[last+1] == n[last]+1 {
			last++
		}
		word := strconv.Itoa(n[0])
		if last > 0 {
			word += "-" + strconv.Itoa(n[last])
		}
		words, n = append(words, word), n[last+1:]
	}
	return []byte(strings.Join(words, " ")), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Numbers) UnmarshalText(text []byte) error {
	*n = nil
	least := 0
	for word := range strings.FieldsSeq(strings.ReplaceAll(string(text), ",", " ")) {
		from, to, _ := strings.Cut(word, "-")
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(cmp.Or(to, word))
		if errors.Join(firstErr, lastErr) != nil || first < least || last < first || last >= maxNumber {
			return fmt.Errorf("%.100q must be rising numbers and ranges, such as \"0-47 100\"", text)
		}
		for least = first; least <= last; least++ {
			*n = append(*n, least)
		}
	}
	return nil
}
