package sitefile

import (
	"fmt"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/site"
)

// maxNodes bounds what a file can make the parser allocate.
const maxNodes = 50_000

// expandHosts turns a pattern such as "farm[0-3,07-09].example" into its hosts.
func expandHosts(pattern string) ([]string, error) {
	hosts, err := expand("host", pattern)
	for i := 0; i < len(hosts) && err == nil; i++ {
		err = site.CheckHost(hosts[i])
	}
	return hosts, err
}

// expand lists the names of a pattern for hosts or disks. A pattern has at most one pair of brackets; leading zeros set
// the width.
func expand(kind, pattern string) ([]string, error) {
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
		if len(names)+int(last-first) >= maxNodes {
			return nil, fmt.Errorf("%s pattern %q names more than %d", kind, pattern, maxNodes)
		}
		for i := first; i <= last; i++ {
			name := fmt.Sprintf("%s%0*d%s", prefix, len(from), i, suffix)
			names = append(names, name)
		}
	}
	return names, nil
}
