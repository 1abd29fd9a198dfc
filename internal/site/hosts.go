package site

import (
	"fmt"
	"net"
	"regexp"
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// CheckHost fails unless other nodes could reach one at that name or address.
func CheckHost(host string) error {
	ip := net.ParseIP(host)
	switch {
	case ip.IsUnspecified():
		return fmt.Errorf("host %s is every address; give the one at which the other nodes reach it", host)
	case ip == nil && (len(host) > 253 || !hostName.MatchString(host)):
		return fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return nil
}

// CheckNode checks a node's host, rack and workers.
func CheckNode(n Node) error {
	switch {
	case n.Rack < 0:
		return fmt.Errorf("rack %d is negative", n.Rack)
	case n.Workers < 0 || n.Workers > 0 && n.Role != Farm:
		return fmt.Errorf("workers must be a positive number, and is only for farm nodes")
	}
	return CheckHost(n.Host)
}

// Ports records which node owns each port of each host.
type Ports map[hostPort]string

type hostPort struct {
	host string
	port int
}

// Claim reserves n's ports, first choosing them if n.Port is 0.
func (m Ports) Claim(n Node) (Node, error) {
	if n.Port == 0 {
		n.Port = DefaultPort[n.Role]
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

func (m Ports) owner(n Node) string {
	for i := range PortsPerNode {
		if name := m[hostPort{n.Host, n.Port + i}]; name != "" {
			return name
		}
	}
	return ""
}
