package host

import (
	"math"
	"time"
)

// A readout is named as slow when its delays, which fade over delayMemory, add up to slowDelay.
const slowDelay, delayMemory = 600 * time.Millisecond, 2 * time.Second

// delay measures how long a readout has recently kept the dispatcher waiting. A slow readout may answer often enough
// never to count as stuck, while every slice still waits for it.
type delay struct {
	sum time.Duration
	at  time.Time
}

func (d *delay) add(now time.Time, waited time.Duration) {
	d.sum, d.at = d.left(now)+min(waited, delayMemory), now
}

func (d *delay) left(now time.Time) time.Duration {
	return time.Duration(float64(d.sum) * math.Exp(-now.Sub(d.at).Seconds()/delayMemory.Seconds()))
}

// endCall records how long a call took. It counts only the time up to the last step, because this process may itself
// have been stopped since then.
func (l *lead) endCall(now time.Time, p *peer) {
	if waited := l.node.stepped.Sub(p.called); !p.called.IsZero() && waited > l.node.Dispatch.Timing.Patience {
		p.delay.add(now, waited)
	}
	p.called = time.Time{}
}

// slow names the readouts that keep the dispatcher waiting. If most readouts do, the dispatcher's own link must be
// slow, and slow names this node instead. So it does if this process is being held up.
func (l *lead) slow(now time.Time) (names []string) {
	for i := range l.peers {
		if d := &l.peers[i].delay; d.sum > slowDelay && d.left(now) > slowDelay {
			names = append(names, l.node.Readouts[i].Name())
		}
	}
	if 2*len(names) > len(l.peers) && len(l.peers) > 1 || l.delay.left(now) > slowDelay || l.node.turn.Slow(now) {
		return []string{l.node.Self.Name()}
	}
	return names
}
