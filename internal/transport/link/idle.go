package link

import "golang.org/x/sys/unix"

const (
	// restartSegments is how many segments TCP sends at once when it starts, or starts again.
	restartSegments = 10
	// Slow start is worth avoiding if the peer's window is this many times as large, which takes it three round trips to reach.
	worthAvoidingFrom = 6
)

// AvoidSlowStart keeps a link ready to send a whole window at once after it has been idle, or stops doing so. Call it
// before each message, with the link's present Path.
//
// Cubic and Reno halve their window for every 200 ms of silence, and only a setting of the whole machine stops that.
// BBR does not, so the link uses BBR if the kernel allows it. But BBR paces each link by its past speed, and so leaves
// a busy port partly idle. The caller must therefore pass wanted as false while a port is short (journal/idle-links.md).
func (s *Socket) AvoidSlowStart(wanted bool, path Path) {
	wanted = wanted && path.PeerWindow > worthAvoidingFrom*restartSegments*path.SegmentBytes
	if wanted == s.avoidsSlowStart {
		return
	}
	s.avoidsSlowStart = wanted
	_ = s.raw.Control(func(fd uintptr) {
		if s.avoidsSlowStart {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		} else {
			useUnpacedController(fd)
		}
	})
}
