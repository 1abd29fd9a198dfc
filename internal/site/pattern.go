package site

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxNodes bounds what a pattern or a site file can make its reader allocate.
const MaxNodes = 50_000

// Expand lists the names of a pattern for hosts, disks or nodes. A pattern has at most one pair of brackets; leading zeros set
// the width.
func Expand(kind, pattern string) ([]string, error) {
	const maxPatternBytes = 1024
	prefix, rest, found := strings.Cut(pattern, "[")
	if !found {
		return []string{pattern}, nil
	}
	spans, suffix, closed := strings.Cut(rest, "]")
	if !closed {
		return nil, fmt.Errorf("%s pattern %q lacks its closing bracket", kind, pattern)
	}
	if len(prefix)+len(suffix) > maxPatternBytes {
		return nil, fmt.Errorf("%s pattern %.40q... is too long", kind, pattern)
	}
	var names []string
	for span := range strings.SplitSeq(spans, ",") {
		from, to, isRange := strings.Cut(strings.TrimSpace(span), "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 31)
		last, err2 := strconv.ParseUint(to, 10, 31)
		if err1 != nil || err2 != nil || last < first || len(from) > 10 {
			return nil, fmt.Errorf("%s pattern %q: %q is not a number or a rising range such as 0-479", kind, pattern, span)
		}
		if len(names)+int(last-first) >= MaxNodes {
			return nil, fmt.Errorf("%s pattern %q names more than %d", kind, pattern, MaxNodes)
		}
		for i := first; i <= last; i++ {
			name := fmt.Sprintf("%s%0*d%s", prefix, len(from), i, suffix)
			names = append(names, name)
		}
	}
	return names, nil
}
