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

// ProbeOften has the kernel probe an idle link each second, so that Unheard tells of a peer whose machine has gone. The
// link is given up no sooner than by default.
func (s *Socket) ProbeOften() {
	const mostProbes = 127 // that Linux allows

	_ = s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: mostProbes}) // fails only for a closed link
}

// Unheard is the time since the peer's kernel last sent data or an acknowledgement.
func (s *Socket) Unheard() time.Duration {
	info, _ := s.tcpInfo()
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}
