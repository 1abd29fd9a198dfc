package link

import (
	"net"
	"time"
)

// ProbeAmong sets how often the kernel probes the link while it is idle, given how many such links one listener has. Go's
// default is every 15 s, which on a site with a million idle links is 130,000 packets a second.
func (s *Socket) ProbeAmong(links int) {
	const usualIdle, idlePerLink = 15 * time.Second, 60 * time.Millisecond
	if idle := time.Duration(links) * idlePerLink; idle > usualIdle {
		_ = s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idle}) // the default only costs more
	}
}
