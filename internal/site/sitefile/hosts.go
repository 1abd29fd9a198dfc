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
// A pattern has at most one pair of brackets; leading zeros set the width.
func expandHosts(pattern string) ([]string, error) {
	prefix, rest, found := strings.Cut(pattern, "[")
	if !found {
		return []string{pattern}, nil
	}
	spans, suffix, closed := strings.Cut(rest, "]")
	if !closed {
		return nil, fmt.Errorf("host pattern %q lacks its closing bracket", pattern)
	}
	var hosts []string
	for span := range strings.SplitSeq(spans, ",") {
		from, to, isRange := strings.Cut(strings.TrimSpace(span), "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 31)
		last, err2 := strconv.ParseUint(to, 10, 31)
		if err1 != nil || err2 != nil || last < first || len(from) > 10 {
			return nil, fmt.Errorf("host pattern %q: %q is not a number or a rising range such as 0-479", pattern, span)
		}
		if len(hosts)+int(last-first) >= maxNodes {
			return nil, fmt.Errorf("host pattern %q names more than %d hosts", pattern, maxNodes)
		}
		for i := first; i <= last; i++ {
			host := fmt.Sprintf("%s%0*d%s", prefix, len(from), i, suffix)
			if err := site.CheckHost(host); err != nil {
				return nil, err
			}
			hosts = append(hosts, host)
		}
	}
	return hosts, nil
}
