package site

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// maxNodes bounds what a file can make the parser allocate.
const maxNodes = 50_000

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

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
			if err := checkHost(host); err != nil {
				return nil, err
			}
			hosts = append(hosts, host)
		}
	}
	return hosts, nil
}

func checkHost(host string) error {
	ip := net.ParseIP(host)
	switch {
	case ip.IsUnspecified():
		return fmt.Errorf("host %s is every address; give the one at which the other nodes reach it", host)
	case ip == nil && (len(host) > 253 || !hostName.MatchString(host)):
		return fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return nil
}

func checkNode(n Node) error {
	switch {
	case n.Rack < 0:
		return fmt.Errorf("rack %d is negative", n.Rack)
	case n.Workers < 0 || n.Workers > 0 && n.Role != Farm:
		return fmt.Errorf("workers must be a positive number, and is only for farm nodes")
	}
	return checkHost(n.Host)
}

// portMap records which node owns each port of each host.
type portMap map[hostPort]string

type hostPort struct {
	host string
	port int
}

// claim reserves n's ports, first choosing them if n.Port is 0.
func (m portMap) claim(n Node) (Node, error) {
	if n.Port == 0 {
		n.Port = defaultPort[n.Role]
		for m.owner(n) != "" {
			n.Port += PortsPerNode
		}
	}
	if n.Port < 1 || n.Port > 65536-PortsPerNode {
		return n, fmt.Errorf("port %d is out of range: a node needs it and the %d after it", n.Port, PortsPerNode-1)
	}
	if owner := m.owner(n); owner != "" {
		return n, fmt.Errorf("%s and %s overlap on ports %d-%d of %s", n.Name(), owner, n.Port, n.Port+PortsPerNode-1, n.Host)
	}
	for i := range PortsPerNode {
		m[hostPort{n.Host, n.Port + i}] = n.Name()
	}
	return n, nil
}

func (m portMap) owner(n Node) string {
	for i := range PortsPerNode {
		if name := m[hostPort{n.Host, n.Port + i}]; name != "" {
			return name
		}
	}
	return ""
}
